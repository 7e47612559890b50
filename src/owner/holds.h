#pragma once

#include <vector>

#include "owner/replicator.h"

namespace weir::owner {

// Freezes a range's commit point for the snapshots that are being taken. Those that arrive during
// a freeze share its point and its deadline.
class Holds {
 public:
  Holds(io::Loop& loop, Replicator& log)
      : loop_(loop), log_(log), deadline_(loop, [this] { Thaw(); }) {}

  uint64_t Begin();
  // Whether the commit point has stood still since that Begin().
  bool End(uint64_t hold);

 private:
  void Thaw();

  io::Loop& loop_;
  Replicator& log_;
  std::vector<uint64_t> holders_;
  Instant began_;
  io::Timer deadline_;
};

}  // namespace weir::owner
