#include "common/io/net/arrival_clock.h"

#include <gtest/gtest.h>

namespace weir::io {
namespace {

class Arrivals : public testing::Test {
 protected:
  // The age that input is given after waiting for 50 ms, if the wall clock steps around its stamp.
  Duration AgeWithSteps(Duration before, Duration after) {
    Pass(1s);
    const Duration stamp = now_.wall += before;
    now_.wall += after;
    Pass(50ms);
    clock_.OnInput(stamp, now_);
    return now_.steady - clock_.arrival();
  }

  void Pass(Duration time) { now_ = {now_.wall + time, now_.steady + time}; }

  ArrivalClock::Reading now_{1000h, Instant(5h)};
  ArrivalClock clock_{now_};
};

TEST_F(Arrivals, InputIsAsOldAsItsWait) { EXPECT_EQ(AgeWithSteps(0s, 0s), 50ms); }

TEST_F(Arrivals, AStepOfTheWallClockIsNoWait) { EXPECT_EQ(AgeWithSteps(0s, 1h), 50ms); }

TEST_F(Arrivals, NoStepMakesInputOlderOrMisdatesTheNext) {
  for (const Duration step : std::initializer_list<Duration>{-1h, -1ms, 1ms, 1h}) {
    for (const bool is_before : {false, true}) {
      const Duration age = is_before ? AgeWithSteps(step, 0s) : AgeWithSteps(0s, step);
      EXPECT_GE(age, 0ms);
      EXPECT_LE(age, 50ms);
      EXPECT_EQ(AgeWithSteps(0s, 0s), 50ms);
    }
  }
}

}  // namespace
}  // namespace weir::io
