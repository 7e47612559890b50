#include "control/etcd/spread.h"

#include <gtest/gtest.h>

namespace weir::control {
namespace {

TEST(Spread, ReadsAnAlphabetOfSpansAndSingleCharacters) {
  EXPECT_EQ(Spread::Parse("p", "a-c0-1_a-")->alphabet, "-01_abc");
  EXPECT_EQ(Spread::Parse("p", "\x01-\xff")->alphabet.size(), 255);
  for (const char* alphabet : {"", "a", "aa", "z-a"})
    EXPECT_FALSE(Spread::Parse("p", alphabet).ok());
  EXPECT_FALSE(Spread::Parse("trip{7}/", "0-9").ok());
  EXPECT_FALSE(Spread::Parse(std::string(1 << 20, 'p'), "0-9").ok());
}

TEST(Spread, KnowsThePartOfItsLoadBelowAnyKey) {
  const Spread spread = *Spread::Parse("p/", "0-9");
  EXPECT_EQ(spread.PartIn({}), 1);
  EXPECT_EQ(spread.PartIn({"", "p/"}), 0);
  EXPECT_EQ(spread.PartIn({"p0", ""}), 0);
  EXPECT_DOUBLE_EQ(spread.PartBelow("p/25"), 0.25);
  EXPECT_DOUBLE_EQ(spread.PartBelow("p/2!9"), 0.2);
  EXPECT_DOUBLE_EQ(spread.PartBelow("p/2z9"), 0.3);
}

TEST(Spread, CutsAtTheShortestKeyThatIsNearEnough) {
  const Spread spread = *Spread::Parse("", "0-9a-f");
  EXPECT_EQ(spread.KeyAt(0.5, 0.001), "8");
  EXPECT_EQ(spread.KeyAt(0.4999, 0.001), "8");
  for (int i = 1; i < 1000; ++i) {
    EXPECT_NEAR(spread.PartBelow(spread.KeyAt(i / 1000.0, 1e-5)), i / 1000.0, 1.01e-5);
  }
}

}  // namespace
}  // namespace weir::control
