#pragma once

// The calls with which an owner compares the replicas of its range.

#include "protocol/wire/replica_calls.h"

namespace weir::wire {

// Reads a page like ReadRows, and answers with the sum of its rows' hashes. So the digest of some
// keys does not depend on where their pages end.
struct Digest {
  static constexpr ReplicaCall kType = ReplicaCall::kDigest;
  struct Reply {
    Fixed64 sum;
    std::optional<Bounds> rest;
    Credence credence;
    WEIR_FIELDS(sum, rest, credence)
  };

  ReadPoint point;
  Bounds interval;
  uint64_t page_size = 0;
  WEIR_FIELDS(point, interval, page_size)
};

// Tells a replica what a comparison has found of its rows, which changes its Credence. Any finding
// against it is durable before the reply.
struct JudgeRows {
  static constexpr ReplicaCall kType = ReplicaCall::kJudgeRows;
  using Reply = rpc::Done;
  enum class Finding : uint8_t {
    kConfirmed,
    kDisputed,  // The copies differ, and nothing shows whether this one is right.
    kOutvoted,  // This also revokes the ticket.
  };

  Ticket ticket;
  Bounds keys;
  Finding finding = Finding::kDisputed;
  WEIR_FIELDS(ticket, keys, finding)
};

// How far a range's comparison has come. Replicas keep it in memory, for the next owner.
struct ComparisonNote {
  uint64_t serial = 0;  // The highest is the latest. 0 if there is no note.
  std::string next_key;
  uint64_t wait_ms = 0;  // Until that key's turn.
  WEIR_FIELDS(serial, next_key, wait_ms)
};

// Leaves the note with the replica, unless that has a later one.
struct NoteComparison {
  static constexpr ReplicaCall kType = ReplicaCall::kNoteComparison;
  struct Reply {
    ComparisonNote note;
    uint64_t scrub_period_ms = 0;
    uint64_t bytes = 0;  // Of the copy.
    std::vector<Bounds> disputed;
    WEIR_FIELDS(note, scrub_period_ms, bytes, disputed)
  };

  Ticket ticket;
  ComparisonNote note;
  WEIR_FIELDS(ticket, note)
};

}  // namespace weir::wire
