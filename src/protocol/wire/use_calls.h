#pragma once

#include <optional>
#include <vector>

#include "protocol/wire/owner_calls.h"

namespace weir::wire {

// When some keys were last used and by which party, and when last by any other. A time is one more
// than the microseconds since then at least, or 0 for never.
struct PastUse {
  uint64_t last = 0;
  uint64_t party = 0;
  uint64_t other = 0;
  WEIR_FIELDS(last, party, other)
};

// A lane that served a range in that epoch.
struct UseSource {
  LaneId lane;
  Fixed64 range;
  Epoch epoch = 0;
  WEIR_FIELDS(lane, range, epoch)
};

// Asks the lane that served a range in that epoch who has used which keys, so that its next owner
// need not refuse all Redis writes that were due before the move. Each answer has one volume of the
// lane's memory, until none is missing. kExpired if the lane does not remember that epoch.
struct RecallUses {
  static constexpr OwnerCall kType = OwnerCall::kRecallUses;
  struct Key {
    Fixed64 hash;
    PastUse use;
    WEIR_FIELDS(hash, use)
  };
  struct Interval {
    Bounds keys;
    PastUse use;
    WEIR_FIELDS(keys, use)
  };
  struct Reply {
    Fixed64 volume;  // 0 in the last answer, which has the fields after `keys` instead.
    std::vector<Key> keys;
    std::vector<Interval> intervals;
    PastUse rest;       // Of this lane's uses that are in no interval, and in no known volume.
    PastUse inherited;  // Likewise, of those at the owners before it.
    std::optional<UseSource> source;  // It may know more of these.
    // A bit for each size of the intervals' prefixes, which are among the volumes' keys.
    uint64_t prefix_sizes = 0;
    WEIR_FIELDS(volume, keys, intervals, rest, inherited, source, prefix_sizes)
  };

  Fixed64 range;
  Epoch epoch = 0;
  uint64_t age_us = 0;         // Older uses are not needed key by key.
  std::vector<Fixed64> known;  // Volumes.
  WEIR_FIELDS(range, epoch, age_us, known)
};

}  // namespace weir::wire
