#pragma once

#include <algorithm>

#include "common/io/loop/loop.h"
#include "protocol/wire/replica_calls.h"

namespace weir::replica {

// The wall clock without its leaps. It starts out equal, runs by the monotonic clock, and makes up
// for any difference by at most a second in each second. So a wall clock that is set wrong misleads
// it only by as long as that has lasted.
class SteadyTime {
 public:
  explicit SteadyTime(io::Loop& loop) : loop_(loop) { timer_.After(kPeriod); }

  wire::ReadClock::Reply Read() {
    const uint64_t wall = loop_.WallTime();
    const Duration before = std::exchange(uptime_, loop_.Uptime());
    const Duration passed = std::max(uptime_ - before, Duration{});
    // The leap may have come at the very end of that time.
    const Duration step_max = std::min(passed, kPeriod);
    time_ = std::clamp(Duration(wall), time_ + passed - step_max, time_ + passed + step_max);
    return {wall, static_cast<uint64_t>(time_.count()), {start_}};
  }

 private:
  static constexpr Duration kPeriod = 1s;

  void OnTimer() {
    Read();
    timer_.After(kPeriod);
  }

  io::Loop& loop_;
  const uint64_t start_ = loop_.WallTime();
  Duration time_{start_};
  Duration uptime_ = loop_.Uptime();
  io::Timer timer_{loop_, [this] { OnTimer(); }};
};

}  // namespace weir::replica
