#pragma once

#include <algorithm>
#include <vector>

#include "common/base/codec.h"
#include "common/base/types.h"

namespace weir::log {

// A few spans of time that hold all of a range's deadlines. No key expires between them.
class DeadlineSpans {
 public:
  // Any time from `first` to `last` may be a deadline.
  DeadlineSpans(UnixMs first, UnixMs last) {
    if (last != 0) spans_.push_back({first, last});
  }

  // Forgets the spans that `time` has left behind.
  void Add(UnixMs deadline, UnixMs time) {
    if (deadline <= time) return;
    spans_.erase(spans_.begin(), std::ranges::upper_bound(spans_, time, {}, &Span::last));
    const auto next = std::ranges::lower_bound(spans_, deadline, {}, &Span::last);
    if (next != spans_.end() && next->first <= deadline) return;
    spans_.insert(next, {deadline, deadline});
    CloseNarrowGaps();
  }

  // No deadline after `time` is earlier than this. 0 if there is none.
  UnixMs FirstAfter(UnixMs time) const {
    const auto span = std::ranges::upper_bound(spans_, time, {}, &Span::last);
    return span == spans_.end() ? 0 : std::max(span->first, time + 1);
  }

  bool has_gaps() const { return spans_.size() > 1; }
  // For those that were decoded. `last` is the range's last deadline.
  bool AreValidUpTo(UnixMs last) const {
    UnixMs end = 0;
    for (const Span& span : spans_) {
      if (span.first <= end || span.last < span.first) return false;
      end = span.last;
    }
    return has_gaps() && spans_.size() <= kCountMax && end == last;
  }

 private:
  struct Span {
    UnixMs first;
    UnixMs last;
    WEIR_FIELDS(first, last)
  };

  static constexpr size_t kCountMax = 16;
  // Keys that expire closer together are expiring steadily, and a reader should name a stop.
  static constexpr UnixMs kGapMin = 1000;

  UnixMs GapBefore(size_t index) const { return spans_[index].first - spans_[index - 1].last; }

  void CloseNarrowGaps() {
    while (spans_.size() > 1) {
      size_t narrowest = 1;
      for (size_t index = 2; index < spans_.size(); ++index) {
        if (GapBefore(index) < GapBefore(narrowest)) narrowest = index;
      }
      if (spans_.size() <= kCountMax && GapBefore(narrowest) >= kGapMin) return;
      spans_[narrowest - 1].last = spans_[narrowest].last;
      spans_.erase(spans_.begin() + static_cast<ptrdiff_t>(narrowest));
    }
  }

  std::vector<Span> spans_;  // In order, and apart.

 public:
  WEIR_FIELDS(spans_)
};

}  // namespace weir::log
