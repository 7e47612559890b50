#pragma once

#include <algorithm>
#include <array>

#include "wire/lease_messages.h"

namespace weir::lease {

// Judges from its beats whether a compute node is alive.
//
// Silence counts only while the judge is running, so its own stalls accuse nobody. And it is as
// patient as the node's recent late beats call for, so that overload cannot move ranges about.
class Pulse {
 public:
  Pulse(Instant now, Duration timeout) : timeout_(timeout), counted_to_(now), period_end_(now) {}

  void Hear(Instant now, bool brisk) {
    Count(now);
    if (brisk_ && silence_ < kOutageMin) gaps_[0] = std::max(gaps_[0], silence_);
    silence_ = 0ns;
    brisk_ = brisk;
  }

  // Gives an idle node one time-out to beat. False if it is expected to already.
  bool Hurry(Instant now) {
    if (brisk_ || lapsed()) return false;
    Hear(now, /*brisk=*/true);
    return true;
  }

  // To be called each look_period().
  void Count(Instant now) {
    silence_ += std::min(now - std::exchange(counted_to_, now), 2 * look_period());
    if (now < period_end_) return;
    gaps_ = {0ns, gaps_[0]};
    period_end_ = now + kMemoryPeriod;
  }

  Duration timeout() const { return timeout_; }
  Duration look_period() const {
    return brisk_ && !lapsed() ? timeout_ / 8 : wire::kIdleBeatPeriod;
  }
  // An idle node has missed a beat. Its clock may just be slow, so it is worth asking for one.
  bool overdue() const { return !brisk_ && !lapsed() && silence_ >= 2 * wire::kIdleBeatPeriod; }
  bool lapsed() const {
    const Duration patience = std::max(timeout_, std::max(gaps_[0], gaps_[1]) * 3 / 2);
    return silence_ >= patience + (brisk_ ? 0ns : 3 * wire::kIdleBeatPeriod);
  }

 private:
  // A longer gap was a failure, and says nothing of how late a working node can be.
  static constexpr Duration kOutageMin = 400ms;
  static constexpr Duration kMemoryPeriod = 5s;

  Duration timeout_;
  bool brisk_ = false;
  Duration silence_{};
  Instant counted_to_;
  // The longest gap between brisk beats in this period and in the last.
  std::array<Duration, 2> gaps_{};
  Instant period_end_;
};

}  // namespace weir::lease
