#include "common/io/loop/pacer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <map>

namespace weir::io {
namespace {

class PacerTest : public testing::Test {
 protected:
  // The requests that arrive in a turn of that length.
  using Clients = std::function<double(Duration)>;

  static Clients Offering(double rate) {
    return [rate](Duration turn) { return rate * (turn / 1.0s); };
  }
  // Each request takes two turns, and that long besides.
  static Clients Waiting(double count, Duration elsewhere) {
    return [=](Duration turn) { return count * (turn / 1.0s) / ((2 * turn + elsewhere) / 1.0s); };
  }

  // Runs for two seconds, and returns the spacing in which most of them were spent.
  Duration Run(const Clients& clients, uint64_t calls_per_turn) {
    std::map<Duration, Duration> spent;
    for (const Instant end = now_ + 2s; now_ < end;) {
      const Duration spacing =
          pacer_.Spacing(now_, now_.time_since_epoch().count(),
                         {static_cast<uint64_t>(requests_), calls_, busy_time_});
      const Duration turn = std::max<Duration>(spacing, 50us);
      requests_ += clients(turn);
      calls_ += calls_per_turn;
      busy_time_ += turn * busy_percent_ / 100;
      now_ += turn;
      spent[spacing] += turn;
    }
    return std::ranges::max_element(spent, {}, [](auto entry) { return entry.second; })->first;
  }

  Pacer pacer_{2ms};
  Instant now_{1s};
  double requests_ = 0;
  uint64_t calls_ = 0;
  Duration busy_time_{};
  int busy_percent_ = 60;
};

TEST_F(PacerTest, SpacesTurnsOnlyWhileTheLoopIsBusy) {
  EXPECT_EQ(Run(Offering(4000), 100), 0us);
  EXPECT_EQ(Run(Offering(50'000), 100), 2ms);
  EXPECT_EQ(Run(Offering(4000), 100), 0us);
}

TEST_F(PacerTest, TheSpacingFollowsTheSocketsThatATurnTouches) {
  EXPECT_EQ(Run(Offering(100'000), 4), 500us);
  EXPECT_EQ(Run(Offering(100'000), 30), 2ms);
  EXPECT_EQ(Run(Offering(100'000), 3), 500us);
}

TEST_F(PacerTest, ALoopWithTimeToSpareWaitsOnlyToBoundItsPackets) {
  ASSERT_EQ(Run(Offering(100'000), 16), 2ms);
  busy_percent_ = 10;
  EXPECT_EQ(Run(Offering(100'000), 1), 0us);
  EXPECT_EQ(Run(Offering(100'000), 16), 500us);
  EXPECT_EQ(Run(Offering(100'000), 100), 2ms);
}

TEST_F(PacerTest, ClientsThatWaitForTheirAnswersAreNotSlowed) {
  for (const double count : {2, 50, 5000}) {
    const double before = requests_;
    EXPECT_EQ(Run(Waiting(count, 100us), 30), 0us);
    EXPECT_GT(requests_ - before, 0.9 * count * (2s / 200us));
  }
}

TEST_F(PacerTest, GivesUpItsSpacingWhenSuchClientsComeLater) {
  ASSERT_EQ(Run(Offering(100'000), 30), 2ms);
  EXPECT_EQ(Run(Waiting(500, 100us), 30), 0us);
}

TEST_F(PacerTest, CanBeSwitchedOff) {
  pacer_ = Pacer(0ms);
  EXPECT_EQ(Run(Offering(1'000'000), 100), 0us);
}

}  // namespace
}  // namespace weir::io
