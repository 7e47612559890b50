#include "protocol/wire/credence.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

namespace weir::wire {
namespace {

using testing::ElementsAre;

TEST(Credence, DisputedKeysAreJoinedCutAndNarrowed) {
  Credence credence;
  for (const Bounds& keys : {Bounds{"x", ""}, {"", "c"}, {"e", "g"}, {"c", "f"}}) {
    credence.Dispute(keys);
  }
  EXPECT_THAT(credence.disputed, ElementsAre(Bounds{"", "g"}, Bounds{"x", ""}));
  credence.Settle({"b", "d"});
  credence.Settle({"y", ""});
  EXPECT_THAT(credence.disputed, ElementsAre(Bounds{"", "b"}, Bounds{"d", "g"}, Bounds{"x", "y"}));
  credence.Narrow({"e", "x"});
  EXPECT_THAT(credence.disputed, ElementsAre(Bounds{"e", "g"}));
}

TEST(Credence, NoDisputedKeyIsForgottenAtTheLimit) {
  Credence credence;
  const auto key = [](int index) { return std::to_string(100 + index * 37 % 100); };
  for (int i = 0; i < 100; ++i) credence.Dispute({key(i), key(i) + "a"});
  EXPECT_LE(credence.disputed.size(), Credence::kDisputedCountMax);
  for (int i = 0; i < 100; ++i) EXPECT_TRUE(credence.Disputes(std::string_view(key(i))));
}

TEST(Credence, ReadsItsGoldenSample) {
  Credence credence;
  ASSERT_TRUE(Decode(absl::HexStringToBytes("02016d00010161016201"), credence));
  EXPECT_EQ(credence, (Credence{{"m", ""}, {{"a", "b"}}, true}));
}

}  // namespace
}  // namespace weir::wire
