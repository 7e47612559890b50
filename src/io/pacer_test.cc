#include "io/pacer.h"

#include <gtest/gtest.h>

namespace weir::io {
namespace {

TEST(Pacer, SpacesTurnsOnlyWhileTheLoopIsBusy) {
  Pacer pacer;
  Instant now{1s};
  uint64_t count = 0;
  const auto after_a_second_at = [&](uint64_t rate) {
    return pacer.Spacing(now += 1s, count += rate);
  };
  EXPECT_EQ(after_a_second_at(19'000), 0us);
  EXPECT_EQ(after_a_second_at(40'000), 250us);
  EXPECT_EQ(after_a_second_at(1'000'000), 500us);
  EXPECT_EQ(after_a_second_at(1), 0us);
}

TEST(Pacer, ALongerSpacingBeginsAtALowerRate) {
  EXPECT_EQ(Pacer(1ms).Spacing(Instant{1s}, 20'000), 500us);
  EXPECT_EQ(Pacer(0ms).Spacing(Instant{1s}, 1'000'000), 0us);
}

}  // namespace
}  // namespace weir::io
