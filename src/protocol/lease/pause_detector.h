#pragma once

#include <algorithm>
#include <array>
#include <deque>

#include "protocol/lease/clock.h"

namespace weir::lease {

// A virtual machine's clock may stand still while it is paused. This finds such a pause by the
// readings of one other node's clock.
//
// A pause shows in one step between readings, or in two. What the other clock gains in every step
// is drift, and is not added up.
class PauseDetector {
 public:
  enum class Finding : uint8_t {
    kPause,
    kNoPause,  // None of the whole `length`, from an earlier reading until this one's question.
    kNothing,
  };

  Finding Take(const Reading& reading, Duration length) {
    Finding finding = Finding::kNothing;
    if (!readings_.empty()) NoteStep(readings_.back(), reading);
    for (const Reading& before : readings_) {
      const Duration least = LeastGain(before, reading);
      const Duration most = Distance(before.LeastAt(reading.asked), reading.value) - reading.held;
      // One step's gain counts in full, or pauses that follow each other would pass for drift.
      const Duration drift = DriftIn(reading.answered - before.answered - length / 4);
      if (least >= kPauseMax || least <= -kPauseMax) return Restart(reading, Finding::kNothing);
      if (least - drift > length * 2 / 3) return Restart(reading, Finding::kPause);
      if (&before == &readings_.front() && most - drift < length) finding = Finding::kNoPause;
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

  static constexpr double kDriftRateMax = 3;

  static Duration LeastGain(const Reading& before, const Reading& reading) {
    return Distance(before.MostAt(reading.answered), reading.value);
  }

  void NoteStep(const Reading& before, const Reading& reading) {
    const Duration span = reading.answered - before.asked;
    // Readings that are this close tell more of the network than of the clocks.
    if (span <= 4 * (reading.answered - reading.asked - reading.held)) return;
    std::shift_left(rates_.begin(), rates_.end(), 1);
    rates_.back() = std::chrono::duration<double>(LeastGain(before, reading)) / std::max(span, 1ns);
  }

  Duration DriftIn(Duration span) const {
    const double rate = std::clamp(std::ranges::min(rates_), 0.0, kDriftRateMax);
    return std::chrono::duration_cast<Duration>(std::max(span, 0ns) * rate);
  }

  Finding Restart(const Reading& reading, Finding finding) {
    readings_ = {reading};
    return finding;
  }

  std::deque<Reading> readings_;
  std::array<double, 4> rates_{};  // At which the other clock gained at least, in the last steps.
};

}  // namespace weir::lease
