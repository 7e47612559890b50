#pragma once

#include <algorithm>
#include <optional>

#include "common/base/types.h"

namespace weir::lease {

// When the client of a long Redis pipeline has heard from its port. Such a pipeline outlasts its
// writes' due times, so they are born anew at each reply. But after a gap of a lease's length the
// client may have given up, so those from before it keep their births. Nothing that the client
// cannot see may count. See journal/long-work-born-anew.md.
class Progress {
 public:
  explicit Progress(Duration length) : length_(length) {}

  Duration length() const { return length_; }
  Instant last() const { return last_; }

  void Note(Instant time) { Note(time, time); }
  // For a reply that the client got between those times.
  void Note(Instant earliest, Instant latest) {
    if (latest >= last_ + length_) {
      gap_start_ = last_;
      gap_end_ = std::max(gap_end_, latest);
    }
    Excuse(earliest);
  }
  // Until then it was the client that held the work up.
  void Excuse(Instant time) { last_ = std::max(last_, time); }

  Instant Renewed(Instant birth) const {
    return birth + length_ > gap_end_ ? std::max(birth, last_) : birth;
  }
  // When a gap began that had not ended by `time`.
  std::optional<Instant> GapAfter(Instant time, Instant now) const {
    if (gap_end_ > time) return gap_start_;
    return now >= last_ + length_ ? std::optional(last_) : std::nullopt;
  }

 private:
  const Duration length_;
  Instant last_;
  Instant gap_start_;
  Instant gap_end_;
};

}  // namespace weir::lease
