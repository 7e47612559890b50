#pragma once

// The calls of `weir restore --follow`, `weir promote` and `weir demote`. Both are safe to repeat,
// however late, and are answered once what they did has committed.

#include "protocol/log/secondary.h"
#include "protocol/wire/owner_calls.h"

namespace weir::wire {

// The detail of the kDenied for a user's write.
inline constexpr std::string_view kReadOnly =
    "this cluster is read-only, as it is a secondary or has been demoted";

// Has the range that holds the key enter that phase, unless it is in that one or a later one.
struct EnterPhase {
  static constexpr OwnerCall kType = OwnerCall::kEnterPhase;
  struct Reply {
    Bounds bounds;  // The range's.
    Route route;
    log::Secondary state;
    bool shows = false;  // It answers reads.
    WEIR_FIELDS(bounds, route, state, shows)
  };

  std::string_view key;
  log::Phase phase;  // With the number 0, it only asks.
  // For the first range: all ranges have committed these keys' rows of that phase.
  std::optional<Bounds> loaded;
  // For the first range: this is a proposal, which holds only while the range is in that phase.
  std::optional<log::Phase::Rank> after;
  WEIR_FIELDS(key, phase, loaded, after)
};

// Gives keys the values that they have at a phase's target, in the range that holds the interval's
// start. kInvalid with kPhaseIsOver unless the range is loading in that phase.
struct LoadRows {
  static constexpr OwnerCall kType = OwnerCall::kLoadRows;
  static constexpr std::string_view kPhaseIsOver = "the secondary has gone on to another phase";
  // Also with kInvalid. The pin keeps merges from carrying clears out, so waiting would not help.
  static constexpr std::string_view kTooManyClears = "the range takes no more range deletes";
  static constexpr size_t kRowsSizeMax = 2 * kMiB;
  // A row with this deadline erases its key.
  static constexpr UnixMs kErased = 1;
  using Reply = Route;  // The keys beyond its end need another call.

  log::Phase::Rank phase;
  Bounds interval;        // Not empty.
  std::string_view rows;  // As in a Scan's page. If there are none, the interval is cleared.
  WEIR_FIELDS(phase, interval, rows)
};

}  // namespace weir::wire
