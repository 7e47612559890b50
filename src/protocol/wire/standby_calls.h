#pragma once

// The calls by which a standby watches an owner, and clients hear of what it has taken over.

#include "protocol/wire/owner_calls.h"

namespace weir::wire {

struct CoveredRange {
  Route route;
  LaneId home;  // Its owner before any standby took it.
  // No client has used it lately. It is taken only once one does, or after a long silence.
  Since<14, bool, IfUnknown::kOmit> is_idle;
  WEIR_FIELDS(route, home, is_idle)
};

// Most of its replicas have owed its owner an answer for so long.
struct StuckRange {
  RangeId id = 0;
  uint64_t lag_us = 0;
  WEIR_FIELDS(id, lag_us)
};

// A heartbeat from a lane to one of its standbys, with the changes to what that one covers. The
// standby answers several at once, so that most beats cost one packet.
struct Cover {
  static constexpr OwnerCall kType = OwnerCall::kCover;
  using Reply = rpc::Done;
  static constexpr size_t kUnansweredMax = 16;
  static constexpr int kBeatsPerPatience = 4;

  Fixed64 sender;  // Random, and new for each connection.
  // If no other beat follows within this time, take the ranges. 0 if none need follow.
  uint32_t patience_us = 0;
  std::vector<CoveredRange> added;
  std::vector<RangeId> removed;
  std::vector<StuckRange> stuck;  // Those that have been for half the patience.
  WEIR_FIELDS(sender, patience_us, added, removed, stuck)
};

// Answered once the lane has news that the caller lacks, or after some seconds with none.
struct AwaitMoves {
  static constexpr OwnerCall kType = OwnerCall::kAwaitMoves;
  struct Move {
    Route route;
    // The lane has only begun to take the range from a stalled owner, or will at the first request
    // for it, and may yet give up. Calls that wait for that owner should be sent here at once.
    bool tentative = false;
    WEIR_FIELDS(route, tentative)
  };
  struct Reply {
    uint64_t sequence = 0;
    std::vector<Move> moves;  // To this lane, lately.
    std::vector<LaneId> standbys;
    WEIR_FIELDS(sequence, moves, standbys)
  };

  uint64_t sequence = 0;  // Of the last reply on this connection; 0 if there was none.
  WEIR_FIELDS(sequence)
};

}  // namespace weir::wire
