#pragma once

#include <vector>

#include "compute/owner/replication/replicator.h"

namespace weir::owner {

// Freezes a range's commit point for the snapshots that are being taken. Those that arrive during
// a freeze share its point and its deadline, which is near only once something waits to commit.
class Holds {
 public:
  Holds(io::Loop& loop, Replicator& log)
      : loop_(loop), log_(log), deadline_(loop, [this] { Thaw(); }) {}

  // Widens the bounds to those at the commit point. Otherwise the holder would go on to wait for
  // the upper part of a split that its own hold keeps from committing.
  uint64_t Begin(Bounds& bounds);
  // Whether the commit point has stood still since that Begin().
  bool End(uint64_t hold);
  bool frozen() const { return !holders_.empty(); }
  void OnProgress();
  // A split has just been appended to a range that had this end.
  void OnSplit(const std::string& end);

 private:
  struct Split {
    Position mark;
    std::string end_before;
  };

  void DropCommittedSplits();
  void Thaw();

  io::Loop& loop_;
  Replicator& log_;
  std::vector<uint64_t> holders_;
  std::vector<Split> splits_;
  Instant began_;
  bool delaying_ = false;
  io::Timer deadline_;
};

}  // namespace weir::owner
