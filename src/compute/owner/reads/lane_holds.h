#pragma once

#include <list>

#include "compute/owner/served_range.h"

namespace weir::owner {

// Serves the calls that hold and release all of a lane's ranges in an interval.
class LaneHolds {
 public:
  // Null unless the lane serves the range.
  using Find = absl::AnyInvocable<ServedRange*(RangeId)>;

  LaneHolds(Lane& lane, Find find) : lane_(lane), find_(std::move(find)) {}

  // `ranges` are those in the interval.
  void Serve(rpc::ReplyTo to, const wire::HoldLane& request, const ServedRange& of_key,
             std::span<ServedRange* const> ranges);
  void Serve(rpc::ReplyTo to, const wire::ReleaseLane& request);

 private:
  struct HeldRange {
    RangeId range;
    uint64_t hold;
    wire::HeldPart part;
  };

  struct Hold {
    uint64_t id;
    Instant expiry;
    std::vector<HeldRange> ranges;
    size_t size = 0;
  };

  void ReplyOnceUnlocked(rpc::ReplyTo to, const wire::HoldLane& request,
                         wire::HoldLane::Reply reply, std::span<ServedRange* const> ranges);

  Lane& lane_;
  Find find_;
  std::list<Hold> holds_;  // Oldest first.
  size_t size_ = 0;
};

}  // namespace weir::owner
