#pragma once

#include <algorithm>
#include <array>

#include "base/types.h"

namespace weir::owner {

// Follows the lowest position at which a range's readers may still read.
class Floor {
 public:
  // A new owner does not know what the old one's readers use, so it starts at 0.
  explicit Floor(Instant now) : period_end_(now + kPeriod) {}

  // Stays at or below that position for a second at least.
  void Keep(Position position, Instant now) {
    Rotate(now);
    lowest_[0] = std::min(lowest_[0], position);
  }

  Position At(Position commit, Instant now) {
    Rotate(now);
    const Position floor = std::min({commit, lowest_[0], lowest_[1]});
    highest_ = std::max(highest_, floor);
    return floor;
  }

  // The highest that At() has returned. Replicas may have dropped what is below.
  Position highest() const { return highest_; }

 private:
  static constexpr Duration kPeriod = 1500ms;

  void Rotate(Instant now) {
    if (now < period_end_) return;
    lowest_ = {UINT64_MAX, lowest_[0]};
    period_end_ = now + kPeriod;
  }

  std::array<Position, 2> lowest_ = {0, 0};  // Read in this period, and in the last.
  Instant period_end_;
  Position highest_ = 0;
};

}  // namespace weir::owner
