#include "common/io/loop/periods.h"

#include <gmock/gmock.h>

namespace weir::io {
namespace {

struct PeriodsTest : testing::Test {
  // Says what the next step renews.
  std::string Step(int send_count, Duration overtime = 0ns) {
    for (int i = 0; i < send_count; ++i) periods.CountSend();
    const Phase before = periods.phase();
    EXPECT_TRUE(
        periods.EndStep(periods.start(), periods.start() + 1s, overtime, {100us, 2ms, 5ms}));
    const auto renews = [&](bool replies) {
      return periods.phase().renewal_count(replies) != before.renewal_count(replies);
    };
    return std::string(renews(false) ? "calls" : "") + (renews(true) ? "+replies" : "");
  }

  Periods periods;
};

TEST_F(PeriodsTest, AShortOneMakesUpForTheLastOnesSends) {
  EXPECT_EQ(Step(20), "calls+replies");
  EXPECT_EQ(periods.length(), 2ms);
  EXPECT_EQ(Step(3, /*overtime=*/100us), "calls+replies");
  EXPECT_EQ(periods.length(), 200us);
  EXPECT_EQ(Step(3, /*overtime=*/1s), "calls+replies");
  EXPECT_EQ(periods.length(), 0ns);
}

TEST_F(PeriodsTest, ALongOneSendsCallsAndRepliesInTurn) {
  EXPECT_EQ(Step(40), "calls");
  EXPECT_EQ(periods.length(), 2ms);
  EXPECT_EQ(Step(100), "+replies");
  EXPECT_EQ(periods.length(), 2ms);
  EXPECT_EQ(Step(0), "calls");
  EXPECT_EQ(periods.length(), 2500us);
  EXPECT_EQ(Step(5, /*overtime=*/1ms), "+replies");
  EXPECT_EQ(periods.length(), 1500us);
  EXPECT_EQ(Step(5), "calls+replies");
  EXPECT_EQ(periods.length(), 1ms);
}

TEST_F(PeriodsTest, OnlyOneLaneEndsAStep) {
  const Instant start = periods.start();
  Step(1);
  const Phase phase = periods.phase();
  EXPECT_FALSE(periods.EndStep(start, start + 2s, 0ns, {}));
  EXPECT_EQ(periods.phase(), phase);
}

}  // namespace
}  // namespace weir::io
