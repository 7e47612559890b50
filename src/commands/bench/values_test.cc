#include "commands/bench/values.h"

#include <gtest/gtest.h>

#include <array>
#include <cmath>
#include <nlohmann/json.hpp>

#include "commands/bench/random.h"
#include "weir/types.h"

namespace weir::bench {
namespace {

TEST(ValuesTest, EveryBitMatters) {
  for (const auto& [size, json] :
       {std::pair(10, false), {17, false}, {300, false}, {10, true}, {300, true}, {1000, true}}) {
    Values values(size, size, json);
    std::string value(values.Make(Scramble(1), 5));
    EXPECT_EQ(values.Recognize(Scramble(1), value), 5);
    EXPECT_EQ(values.Recognize(Scramble(2), value), std::nullopt);
    EXPECT_EQ(values.Recognize(Scramble(1), value + "x"), std::nullopt);
    EXPECT_EQ(values.Recognize(Scramble(1), ""), std::nullopt);
    for (size_t bit = 0; bit < 8 * value.size(); ++bit) {
      value[bit / 8] ^= 1 << bit % 8;
      EXPECT_EQ(values.Recognize(Scramble(1), value), std::nullopt);
      value[bit / 8] ^= 1 << bit % 8;
    }
  }
}

TEST(ValuesTest, EveryOffsetHasFullEntropy) {
  constexpr int kCount = 10'000;
  Values values(300, 300);
  std::vector<std::array<int, 256>> counts(300);
  for (Version version = 1; version <= kCount; ++version) {
    const std::string_view value = values.Make(Scramble(version / 2), version);
    for (size_t i = 0; i < value.size(); ++i) ++counts[i][static_cast<uint8_t>(value[i])];
  }
  for (const auto& at_offset : counts) {
    double bits = 0;
    for (const double count : at_offset)
      bits -= count / kCount * std::log2((count + 1e-9) / kCount);
    EXPECT_GT(bits, 7.9);
  }
}

TEST(ValuesTest, EventsAreJsonOfAboutTheSize) {
  Values values(300, 300, true);
  double total = 0;
  for (Version version = 1; version <= 1000; ++version) {
    const std::string_view value = values.Make(Scramble(version), version);
    EXPECT_TRUE(nlohmann::json::accept(value)) << value;
    total += value.size();
  }
  EXPECT_NEAR(total / 1000, 300, 6);
  EXPECT_NEAR(Values(kValueSizeMax, kValueSizeMax, true).Make(1, 1).size(), kValueSizeMax - 150,
              150);
}

TEST(ValuesTest, MixedSizesSpanTheirRange) {
  Values values(kValueSizeMin, kValueSizeMax);
  std::vector<size_t> sizes;
  double total = 0;
  for (Version version = 1; version <= 1000; ++version) {
    total += sizes.emplace_back(values.Make(1, version).size());
  }
  EXPECT_EQ(std::ranges::min(sizes), kValueSizeMin);
  EXPECT_GT(std::ranges::max(sizes), 0.9 * kValueSizeMax);
  EXPECT_NEAR(total / 1000 / values.mean_size(), 1, 0.25);
}

}  // namespace
}  // namespace weir::bench
