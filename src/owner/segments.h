#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "wire/replica_calls.h"

namespace weir::owner {

// The segments that one replica has granted, and how much more to ask it for. Sizes follow the
// write rate, so that a segment lasts about a tenth of a second.
class Segments {
 public:
  struct Place {
    uint64_t handle;
    uint64_t offset;
  };

  void Add(const wire::Segment& segment) { granted_.push_back(segment); }

  // Takes room for one record, giving up the segments that it does not fit.
  std::optional<Place> Take(size_t size, Instant now) {
    while (!granted_.empty() && granted_.front().size - used_ < size) {
      const Duration lasted = now - std::exchange(current_since_, now);
      if (lasted < 50ms) size_wanted_ = std::min(2 * size_wanted_, kSizeMax);
      if (lasted > 400ms) size_wanted_ = std::max(size_wanted_ / 2, wire::kSegmentSizeMin);
      granted_.pop_front();
      used_ = 0;
    }
    if (granted_.empty()) return std::nullopt;
    return Place{granted_.front().handle, std::exchange(used_, used_ + size)};
  }

  // How many should be in hand or asked for. A range that is hardly written needs no spare.
  size_t count_wanted() const {
    if (size_wanted_ > wire::kSegmentSizeMin) return 4;
    return used_ > wire::kSegmentSizeMin / 2 ? 2 : 1;
  }
  size_t count() const { return granted_.size(); }
  size_t size_wanted() const { return size_wanted_; }

  // Whether an idle range would hold more than it should.
  bool oversized() const {
    return count() > 2 || std::ranges::any_of(granted_, [](const wire::Segment& segment) {
             return segment.size > wire::kSegmentSizeMin;
           });
  }

 private:
  static constexpr size_t kSizeMax = 2 * kMiB;

  std::deque<wire::Segment> granted_;
  size_t used_ = 0;  // Of the first.
  Instant current_since_;
  size_t size_wanted_ = wire::kSegmentSizeMin;
};

}  // namespace weir::owner
