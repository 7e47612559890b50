#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "common/base/types.h"

namespace weir::resp {

// Sees to it that the limits of a lane's overloaded connections take away only a queue, and not
// their rate. A LoadLimit cannot tell a queue from a way whose delay keeps changing, and would
// shrink without end there. So all are lifted for a while if the lane then carries clearly less
// than it has without them. See journal/redis-window.md.
class LimitWatch {
 public:
  bool allows_limits(Instant now) const { return now >= lifted_until_; }

  // `was_held` if its connection had reached its limit.
  void CountAnswer(Instant now, bool was_held) {
    if (now >= period_start_ + kPeriod) EndPeriod(now);
    ++count_;
    any_held_ |= was_held;
  }

 private:
  static constexpr Duration kPeriod = 100ms;
  static constexpr Duration kLiftTime = 4s;
  static constexpr double kShareMin = 0.8;
  // In each period. So a slow spell that brings an overload about does not become the measure.
  static constexpr double kFading = 0.97;

  void EndPeriod(Instant now) {
    const double seconds = (now - std::exchange(period_start_, now)) / 1.0s;
    rate_ = (rate_ + static_cast<double>(std::exchange(count_, 0)) / seconds) / 2;
    if (!std::exchange(any_held_, false)) {
      free_rate_ = std::max(rate_, kFading * free_rate_);
    } else if (rate_ < kShareMin * free_rate_) {
      lifted_until_ = now + kLiftTime;
    }
  }

  Instant period_start_;
  size_t count_ = 0;
  bool any_held_ = false;
  // Answers a second: lately, and at best while no limit held a connection.
  double rate_ = 0;
  double free_rate_ = 0;
  Instant lifted_until_;
};

}  // namespace weir::resp
