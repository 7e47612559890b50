#pragma once

#include <algorithm>
#include <optional>

#include "common/base/types.h"
#include "weir/types.h"

namespace weir::resp {

// Guesses how large the values are that a connection will read next.
class ValueSizes {
 public:
  // A fair guess, for the load that a read puts on its lane.
  std::optional<size_t> likely() const { return likely_; }
  // A cautious one, for its memory. It is what bounds the lookups in flight.
  size_t expected() const { return expected_; }

  void Note(size_t size) {
    expected_ = std::max({expected_min_, expected_ / 4 * 3, size});
    likely_ = std::max(likely_.value_or(0) / 4, size);
  }

  // The way to the store counts as it has been lately. The quickest lookup ever may be from an idle
  // cluster, and would then hold a busy one's connections to a few hundred lookups in flight.
  void NoteLookup(Instant now, Duration delay) {
    if (now >= period_end_) {
      period_end_ = now + kPeriod;
      Allow(std::min(std::exchange(quickest_, delay), delay));
    } else {
      quickest_ = std::min(quickest_, delay);
    }
  }

 private:
  // However small recent values were, the next ones may be of the largest size.
  static constexpr size_t kExpectedMin = 64 * kKiB;
  // That allows 256 lookups in flight, and as many more for each such time that one takes.
  static constexpr Duration kWindowTime = 250us;
  static constexpr Duration kPeriod = 50ms;

  void Allow(Duration delay) { expected_min_ = kExpectedMin / (1 + delay / kWindowTime); }

  size_t expected_ = kValueSizeMax;
  size_t expected_min_ = kExpectedMin;
  std::optional<size_t> likely_;
  Duration quickest_ = Duration::max();  // In this period.
  Instant period_end_;
};

}  // namespace weir::resp
