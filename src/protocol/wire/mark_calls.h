#pragma once

// The calls by which disks that go back in time are noticed.

#include "protocol/topology/testimony.h"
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

// Whether a LeaveMark would succeed. kRetry if not. It promises nothing.
struct CheckMarks {
  static constexpr ReplicaCall kType = ReplicaCall::kCheckMarks;
  using Reply = rpc::Done;

  bool anew = false;  // Otherwise it will do that etcd took the last mark, if that is recent.
  WEIR_FIELDS(anew)
};

// An operator's word that the node runs on its latest disks, which ends its Continuity::doubt. It
// is durable before the reply.
struct TrustDisks {
  static constexpr ReplicaCall kType = ReplicaCall::kTrustDisks;
  using Reply = rpc::Done;

  Fixed64 boot_id;  // A later one may run on other disks, and answers kRevoked.
  WEIR_FIELDS(boot_id)
};

// The node first heeds that count of setbacks, if it is news: see Continuity::doubt.
struct Testify {
  static constexpr ReplicaCall kType = ReplicaCall::kTestify;
  using Reply = Testimony;

  uint64_t setbacks = 0;
  WEIR_FIELDS(setbacks)
};

// Asks a lane how far its node has seen the range's log commit. Zeros if it never served the range.
struct RecallCommit {
  static constexpr OwnerCall kType = OwnerCall::kRecallCommit;
  struct Reply {
    Epoch epoch = 0;
    Position commit = 0;
    WEIR_FIELDS(epoch, commit)
  };

  Fixed64 range;
  WEIR_FIELDS(range)
};

}  // namespace weir::wire
