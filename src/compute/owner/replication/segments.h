#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <optional>

#include "protocol/wire/replica_calls.h"

namespace weir::owner {

// Room for one record.
struct Need {
  size_t size = 0;
  wire::Priority priority = wire::Priority::kPut;

  bool operator==(const Need&) const = default;
};

// The segments that one replica has granted, and what to ask it for next. Sizes follow the write
// rate, so that a segment lasts about a tenth of a second.
class Segments {
 public:
  struct Place {
    uint64_t handle;
    uint64_t offset;
  };

  // Takes in the answer to a request of that priority.
  void Add(const wire::Room& room, wire::Priority priority, Instant now);

  bool Fits(Need need) const {
    return need.priority >= lowest_ && (need.size < left_ || Find(need.size) < granted_.size());
  }
  // Takes room for one record, giving up the segments before the first that it fits.
  std::optional<Place> Take(size_t size, Instant now);

  // Why the replica is known to be holding that priority back, if it is.
  wire::Shortage ShortageFor(wire::Priority priority, Instant now) const;
  Instant next_request(wire::Priority priority) const { return StateOf(priority).next_request; }
  // How many more to have asked for ahead of need.
  size_t spares_wanted() const;
  size_t size_wanted() const { return size_wanted_; }

  // Whether an idle range would hold more than it should.
  bool oversized() const;
  // When to give back a large segment whose record has not come: it may be all that the pool had.
  std::optional<Instant> single_expiry() const;
  // The end of what a usual record needs.
  const void* hot_end() const { return &current_since_; }

 private:
  // Of the requests of one priority.
  struct State {
    wire::Shortage shortage = wire::Shortage::kNone;  // For which the last request was refused.
    Duration backoff{};
    Instant next_request;
  };

  const State& StateOf(wire::Priority priority) const {
    return states_[static_cast<size_t>(priority)];
  }
  // The index of the first segment with that much room, or their count.
  size_t Find(size_t size) const;

  void OnGrantedChanged();

  uint64_t handle_ = 0;  // These three are of the first segment.
  size_t used_ = 0;
  size_t left_ = 0;  // 0 if it is a single one.
  size_t size_wanted_ = wire::kSegmentSizeMin;
  wire::Priority lowest_ = wire::Priority::kPut;  // That may use the segments.
  bool paced_ = false;
  bool brisk_ = false;  // A burst may use up even the smallest segment before another can come.
  bool has_single_ = false;
  absl::InlinedVector<wire::Segment, 1> granted_;
  Instant current_since_;
  Instant single_since_;
  std::array<State, 4> states_;
};

}  // namespace weir::owner
