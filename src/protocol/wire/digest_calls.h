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
    WEIR_FIELDS(sum, rest)
  };

  ReadPoint point;
  Bounds interval;
  uint64_t page_size = 0;
  WEIR_FIELDS(point, interval, page_size)
};

// How far a range's comparison has come. Replicas keep it in memory, for the next owner.
struct ComparisonNote {
  uint64_t serial = 0;  // The highest is the latest. 0 if there is no note.
  std::string next_key;
  uint64_t wait_ms = 0;  // Until that key's turn.
  std::vector<Difference> differences;
  WEIR_FIELDS(serial, next_key, wait_ms, differences)
};

// Leaves the note with the replica, unless that has a later one.
struct NoteComparison {
  static constexpr ReplicaCall kType = ReplicaCall::kNoteComparison;
  struct Reply {
    ComparisonNote note;
    uint64_t scrub_period_ms = 0;
    uint64_t bytes = 0;  // Of the copy.
    WEIR_FIELDS(note, scrub_period_ms, bytes)
  };

  Ticket ticket;
  ComparisonNote note;
  WEIR_FIELDS(ticket, note)
};

}  // namespace weir::wire
