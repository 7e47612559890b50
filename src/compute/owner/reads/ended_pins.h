#pragma once

#include <algorithm>

#include "protocol/wire/owner_calls.h"

namespace weir::owner {

// The snapshots that have lately been closed in one range. A copy of a Pin can arrive at any later
// time from a connection that its client gave up, and must not open its snapshot again.
//
// So a stamp can be pinned only by a lane that knows of every close since it was named: the one
// that named it, for as long as it has had those keys without a break.
class EndedPins {
 public:
  static constexpr size_t kCountMax = 256;

  // No effect on the list that the upper part of a split has inherited.
  void Begin(Epoch epoch) { first_epoch_ = std::min(first_epoch_, epoch); }

  // The snapshot's stamp, if it has one here, is at or below `commit`.
  void Add(uint64_t snapshot, Position commit) {
    if (ended_.size() == kCountMax) {
      BarUpTo(ended_.front().commit);
      ended_.erase(ended_.begin());
    }
    ended_.push_back({snapshot, commit});
  }

  void BarUpTo(Position position) { forgotten_ = std::max(forgotten_, position); }

  bool MayHaveEnded(uint64_t snapshot, wire::Stamp at) const {
    return at.epoch < first_epoch_ || at.position <= forgotten_ ||
           std::ranges::count(ended_, snapshot, &Ended::snapshot) > 0;
  }
  // No position up to this one can be pinned.
  Position forgotten() const { return forgotten_; }

 private:
  struct Ended {
    uint64_t snapshot;
    Position commit;
  };

  Epoch first_epoch_ = std::numeric_limits<Epoch>::max();
  Position forgotten_ = 0;
  std::vector<Ended> ended_;  // Oldest first.
};

}  // namespace weir::owner
