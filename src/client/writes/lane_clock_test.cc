#include "client/writes/lane_clock.h"

#include <gtest/gtest.h>

namespace weir::client {
namespace {

constexpr Instant kStart(1h);
// The lane's clock wraps around during the tests.
constexpr uint64_t kBase = UINT64_MAX - 1000;

lease::Reading Read(Duration asked, Duration shown, Duration answered) {
  return {kBase + shown.count(), kStart + asked, kStart + answered};
}

// On the lane's clock, of a lease period that was confirmed then and lasts for 90 ms more.
Duration Deadline(LaneClock& clock, Duration confirmed) {
  return lease::Distance(kBase,
                         clock.InUse(kStart + confirmed)->LeastAt(kStart + confirmed + 90ms));
}

TEST(LaneClock, ADeadlineIsNeverLate) {
  LaneClock clock;
  EXPECT_TRUE(clock.Take(Read(0ms, 1ms, 5ms)));
  EXPECT_EQ(Deadline(clock, 915ms), 1000ms);  // The answer's 4 ms, and one for the clocks' pace.
}

TEST(LaneClock, ASlowAnswerSpoilsNoGoodReading) {
  LaneClock clock;
  clock.Take(Read(0ms, 0ms, 0ms));
  const Duration deadline = Deadline(clock, 1s);
  EXPECT_FALSE(clock.Take(Read(100ms, 101ms, 300ms)));
  EXPECT_EQ(Deadline(clock, 1s), deadline);
}

TEST(LaneClock, AJumpCountsOnlyOnceTheLeaseIsConfirmedAfterIt) {
  LaneClock clock;
  clock.Take(Read(0ms, 0ms, 0ms));
  EXPECT_LE(Deadline(clock, 10ms), 100ms);
  EXPECT_TRUE(clock.Take(Read(11ms, 5s, 12ms)));
  EXPECT_LE(Deadline(clock, 11ms), 101ms);
  EXPECT_GT(Deadline(clock, 12ms), 5s);
}

}  // namespace
}  // namespace weir::client
