#pragma once

#include <algorithm>

#include "protocol/wire/lease_messages.h"

namespace weir::lease {

// The failure detector: judges from its heartbeats whether a compute node is alive.
//
// Silence counts only while the judge is running, so its own stalls accuse nobody.
class FailureDetector {
 public:
  FailureDetector(Instant now, Duration timeout) : timeout_(timeout), counted_to_(now) {}

  // The next beat may take longer by `delay` than its pace says.
  void Hear(Instant now, wire::Pace pace, Duration delay = {}) {
    Count(now);
    silence_ = 0ns;
    pace_ = pace;
    delay_ = delay;
    hurried_ = false;
  }

  // Gives a node that is not brisk so long to beat. True if it has to be asked for that.
  bool Hurry(Instant now, Duration grace) {
    if (lapsed() || (brisk() && !hurried_)) return false;
    const bool is_news = !hurried_;
    is_news ? Hear(now, wire::Pace::kBrisk) : Count(now);
    silence_ = std::max(silence_, timeout_ - grace);
    hurried_ = true;
    return is_news;
  }

  // To be called look_period() after the last call of any of these, until it has lapsed.
  void Count(Instant now) {
    const Duration elapsed = now - std::exchange(counted_to_, now);
    silence_ += lapsed() ? elapsed : std::min(elapsed, look_period() + beat_period() / 4);
  }

  Duration timeout() const { return timeout_; }
  // A beat that is on time comes before the first look, which then costs no wake-up.
  Duration look_period() const { return beat_period() * (silence_ == 0ns ? 3 : 1) / 2; }
  // A beat that the node promised is missing.
  bool overdue() const { return silence_ >= 2 * beat_period(); }
  bool lapsed() const { return silence_ >= timeout_ + (brisk() ? 0ns : 3 * beat_period()); }

 private:
  bool brisk() const { return pace_ == wire::Pace::kBrisk; }
  Duration beat_period() const { return wire::BeatPeriod(pace_, timeout_) + delay_; }

  Duration timeout_;
  wire::Pace pace_ = wire::Pace::kSlow;
  Duration delay_{};
  bool hurried_ = false;
  Duration silence_{};
  Instant counted_to_;
};

}  // namespace weir::lease
