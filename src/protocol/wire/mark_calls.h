#pragma once

// The call that makes two copies of a write safe from disks that go back in time.

#include "protocol/wire/replica_calls.h"

namespace weir::wire {

// Answered once the node's mark in etcd covers all that the replica held at the call. A start on a
// disk without that then notices the loss. kRetry if etcd does not take the mark.
struct LeaveMark {
  static constexpr ReplicaCall kType = ReplicaCall::kLeaveMark;
  using Reply = rpc::Done;

  Ticket ticket;
  WEIR_FIELDS(ticket)
};

}  // namespace weir::wire
