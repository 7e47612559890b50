#pragma once

#include "compute/planner/traffic.h"

namespace weir::control {

// The planner's part that finds ranges that have stayed small and quiet, to be joined to the ones
// below. Their owners have the last word.
class Joins {
 public:
  struct Join {
    Route upper;
    LaneId lower_owner;
  };
  struct Steps {
    std::vector<Join> joins;
    // A range may soon be due, so the next look should have inventories too.
    bool watchful = false;
  };

  explicit Joins(uint64_t range_size) : range_size_(range_size) {}

  // Requires a cluster view that was drawn with inventories.
  Steps Decide(Instant now, const ClusterState& state, const ClusterView& cluster_view,
               const Traffic& traffic);

 private:
  struct Candidate {
    Instant due;
    Duration pause{};  // Before the last try; zero if there was none.
    uint64_t tried_bytes = 0;
  };

  bool IsSpent(const RangeView& view, const Traffic& traffic) const;

  uint64_t range_size_;
  absl::flat_hash_map<RangeId, Candidate> candidates_;
};

}  // namespace weir::control
