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

  uint64_t Begin() {
    if (holders_.empty()) {
      log_.Freeze(true);
      deadline_.After(kFreezeMax);
    }
    return holders_.emplace_back(loop_.Random());
  }

  // Whether the commit point has stood still since that Begin().
  bool End(uint64_t hold) {
    if (std::erase(holders_, hold) == 0) return false;
    if (holders_.empty()) Thaw();
    return true;
  }

 private:
  static constexpr Duration kFreezeMax = 20ms;

  void Thaw() {
    holders_.clear();
    deadline_.Cancel();
    log_.Freeze(false);
  }

  io::Loop& loop_;
  Replicator& log_;
  std::vector<uint64_t> holders_;
  io::Timer deadline_;
};

}  // namespace weir::owner
