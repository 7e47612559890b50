#pragma once

#include <algorithm>
#include <array>
#include <deque>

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

  // Stays at or below that position until it is released. Positions are held in rising order.
  void Hold(Position position) {
    if (held_.empty() || held_.back().position != position) held_.push_back({position});
    ++held_.back().count;
  }
  void Release(Position position) {
    --std::ranges::lower_bound(held_, position, {}, &Held::position)->count;
    while (!held_.empty() && held_.front().count == 0) held_.pop_front();
  }
  // For the upper part of a split, which hears of no releases.
  Floor Inherited(Instant now) const {
    Floor copy = *this;
    if (!held_.empty()) copy.Keep(held_.front().position, now);
    copy.held_.clear();
    return copy;
  }

  Position At(Position commit, Instant now) {
    Rotate(now);
    const Position floor =
        std::min({held_.empty() ? commit : held_.front().position, lowest_[0], lowest_[1]});
    highest_ = std::max(highest_, floor);
    return floor;
  }

  // The highest that At() has returned. Replicas may have dropped what is below.
  Position highest() const { return highest_; }

 private:
  static constexpr Duration kPeriod = 1500ms;

  struct Held {
    Position position;
    size_t count = 0;
  };

  void Rotate(Instant now) {
    if (now < period_end_) return;
    lowest_ = {UINT64_MAX, lowest_[0]};
    period_end_ = now + kPeriod;
  }

  std::array<Position, 2> lowest_ = {0, 0};  // Read in this period, and in the last.
  Instant period_end_;
  std::deque<Held> held_;
  Position highest_ = 0;
};

}  // namespace weir::owner
