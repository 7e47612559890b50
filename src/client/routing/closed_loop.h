#pragma once

#include <algorithm>
#include <utility>

#include "common/base/types.h"

namespace weir::client {

// Recognises a program that bounds its own calls in flight: their peak is the same in every period.
// Late answers slow such a program down, and a refusal would only make room for its next call.
//
// A steady load may look the same. It stops doing so as soon as it has more in flight.
class ClosedLoopDetector {
 public:
  void OnIssued(Instant now, size_t count) {
    if (now >= period_end_) EndPeriod(now);
    peak_ = std::max(peak_, count);
  }

  bool detected() const { return level_count_ >= kLevelCountMin && peak_ <= window_ + margin(); }

 private:
  // Together well below the time that a queue needs to find itself overloaded.
  static constexpr Duration kPeriod = 80ms;
  static constexpr int kLevelCountMin = 2;

  size_t margin() const { return window_ / 32; }

  void EndPeriod(Instant now) {
    const bool is_level = peak_ <= window_ + margin() && peak_ + margin() >= window_;
    level_count_ = is_level ? std::min(level_count_ + 1, kLevelCountMin) : 0;
    if (!is_level) window_ = peak_;
    peak_ = 0;
    period_end_ = now + kPeriod;
  }

  Instant period_end_;
  size_t peak_ = 0;  // In this period.
  size_t window_ = 0;
  int level_count_ = 0;  // Periods in a row whose peak was the window.
};

}  // namespace weir::client
