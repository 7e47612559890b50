#pragma once

// The calls by which a standby that misses an owner's beats asks for it through a memory node.

#include "protocol/wire/inventory_calls.h"

namespace weir::wire {

// From a lane that beats. It is answered when the lane is summoned, which then calls again at once.
struct Attend {
  static constexpr ReplicaCall kType = ReplicaCall::kAttend;
  using Reply = rpc::Done;

  LaneId lane_id;
  WEIR_FIELDS(lane_id)
};

// Succeeds at that lane's next Attend.
struct Summon {
  static constexpr ReplicaCall kType = ReplicaCall::kSummon;
  using Reply = rpc::Done;

  LaneId lane_id;
  WEIR_FIELDS(lane_id)
};

}  // namespace weir::wire
