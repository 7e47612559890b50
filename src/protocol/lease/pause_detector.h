#pragma once

#include <deque>

#include "protocol/lease/clock.h"

namespace weir::lease {

// A virtual machine's clock may stand still while it is paused. This finds such a pause by the
// readings of one other node's clock.
class PauseDetector {
 public:
  enum class Finding : uint8_t {
    kPause,
    kNoPause,  // None of the whole `length`, from an earlier reading until this one's question.
    kNothing,
  };

  Finding Take(const Reading& reading, Duration length) {
    Finding finding = Finding::kNothing;
    for (const Reading& before : readings_) {
      const Duration least = Distance(before.MostAt(reading.answered), reading.value);
      const Duration most = Distance(before.LeastAt(reading.asked), reading.value) - reading.held;
      if (least >= kPauseMax || least <= -kPauseMax) return Restart(reading, Finding::kNothing);
      if (least > length * 2 / 3) return Restart(reading, Finding::kPause);
      if (&before == &readings_.front() && most < length) finding = Finding::kNoPause;
    }
    readings_.push_back(reading);
    // A slow answer may be from the midst of a pause, so an earlier one is kept to show all of it.
    while (finding == Finding::kNoPause && readings_.size() > 1 &&
           readings_[1].answered <= reading.asked) {
      readings_.pop_front();
    }
    if (readings_.size() > kReadingCountMax) readings_.pop_front();
    return finding;
  }

 private:
  // A clock that is further off is another clock: its node has restarted.
  static constexpr Duration kPauseMax = 30 * 24h;
  static constexpr size_t kReadingCountMax = 8;

  Finding Restart(const Reading& reading, Finding finding) {
    readings_ = {reading};
    return finding;
  }

  std::deque<Reading> readings_;
};

}  // namespace weir::lease
