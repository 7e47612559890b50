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
  // A stretch without a pause of a whole `length`.
  struct Span {
    Instant from = Instant::max();
    Instant until = Instant::min();
  };

  // True if it shows a pause.
  bool Take(const Reading& reading, Duration length) {
    bool spans = false;
    ptrdiff_t spent_count = 0;
    // So slow an answer can show a pause, but rule none out, nor help a later answer to.
    const bool is_slow = reading.answered - reading.asked - reading.held >= length;
    if (!readings_.empty()) NoteStep(readings_.back(), reading);
    for (ptrdiff_t index = 0; index < std::ssize(readings_); ++index) {
      const Reading& before = readings_[index];
      const Duration least = LeastGain(before, reading);
      const Duration most = Distance(before.LeastAt(reading.asked), reading.value) - reading.held;
      // One step's gain counts in full, or pauses that follow each other would pass for drift.
      const Duration drift = DriftIn(reading.answered - before.answered - length / 4);
      const bool is_same_clock = least < kPauseMax && least > -kPauseMax;
      if (!is_same_clock || least - drift > length * 2 / 3) {
        readings_.assign(is_slow ? 0 : 1, reading);
        return is_same_clock;
      }
      if (most - drift >= length) continue;
      spans = spans || index == 0;
      // A slow answer may be from the midst of a pause. An earlier one is kept to show all of it.
      if (spans && before.answered <= reading.asked) spent_count = index;
    }
    if (spans) {
      if (readings_.front().answered > span_.until) span_.from = readings_.front().answered;
      span_.until = std::max(span_.until, reading.asked);
    }
    readings_.erase(readings_.begin(), readings_.begin() + spent_count);
    if (!is_slow) readings_.push_back(reading);
    if (readings_.size() > kReadingCountMax) spans ? readings_.pop_back() : readings_.pop_front();
    return false;
  }

  // Afterwards it spans nothing from before now. It still knows the drift.
  void Reset() {
    span_ = {};
    readings_.clear();
  }

  // The latest.
  const Span& span() const { return span_; }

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

  Span span_;
  std::deque<Reading> readings_;
  std::array<double, 4> rates_{};  // At which the other clock gained at least, in the last steps.
};

}  // namespace weir::lease
