#pragma once

// The calls of `weir purge`. See control/admin/purge.h for their order.

#include "protocol/wire/inventory_calls.h"
#include "protocol/wire/owner_calls.h"

namespace weir::wire {

// Has the owner log the time, and name a confirmed position. At that position all values are dead
// that were before the call.
//
// The retry table may hold such values too, in the outcomes of writes that reported them.
struct PreparePurge {
  static constexpr OwnerCall kType = OwnerCall::kPreparePurge;
  struct Reply {
    Descriptor range;
    Stamp at;
    Fixed64 number;  // The highest up to `number_max` whose outcome holds a value; or else 0.
    WEIR_FIELDS(range, at, number)
  };

  RangeId range = 0;
  Fixed64 number_max;
  // Those writes' clients have had Write::kHorizonLag to retry, so they are forgotten first.
  bool forget = false;
  WEIR_FIELDS(range, number_max, forget)
};

// Begins or continues a memory node's purge, and answers at once. The node drops a purge that it is
// not asked about for kPatience, or when it restarts, and the next call then begins anew.
struct Purge {
  static constexpr ReplicaCall kType = ReplicaCall::kPurge;
  static constexpr Duration kPatience = 15s;
  struct Mark {
    Fixed64 range;
    Stamp at;  // From PreparePurge.
    WEIR_FIELDS(range, at)
  };
  struct Reply {
    // Not 0 if its disks hold none of the dead values. The same for as long as that has been so
    // without a break: a copy that is filled from a peer may bring some back.
    Fixed64 clean;
    std::string waits_for;  // Otherwise. It follows the node's name in a sentence.
    bool working = false;   // On something that ends by itself, however long it takes.
    Fixed64 snapshot;       // One that is in the way, or 0.
    WEIR_FIELDS(clean, waits_for, working, snapshot)
  };

  Fixed64 id;  // Not 0. A node does one purge at a time, the one with the lowest id.
  Bounds keys;
  // By range. Each copy must reach its mark, and one that has none must be freed.
  std::vector<Mark> marks;
  bool ended = false;  // The caller will not ask again.
  WEIR_FIELDS(id, keys, marks, ended)
};

}  // namespace weir::wire
