#pragma once

#include "memory/replica/replica.h"

namespace weir::sim {

// What one memory node holds of one range, as a fence would find it.
struct Holding {
  struct Split {
    Position end = 0;
    RangeId child = 0;
  };

  // Changes nothing in the replica.
  static Holding Of(replica::Replica& replica);
  // Cheap, and differs whenever Of() would.
  static uint64_t Fingerprint(replica::Replica& replica);

  bool empty() const { return standing == wire::Standing::kEmpty; }
  bool votes() const { return standing == wire::Standing::kVoter; }

  wire::Standing standing = wire::Standing::kEmpty;
  Epoch promised = 0;
  bool fenced = false;     // Since the node started.
  log::Rank removal_mark;  // Zero if it has none.
  bool buried = false;     // The removal mark is final.
  Position applied = 0;
  // With all that has arrived, committed or not.
  log::History history;
  std::vector<std::string> set;
  log::Witnesses witnesses;
  bool swapping = false;
  bool sealed = false;
  std::vector<Split> unapplied_splits;
};

}  // namespace weir::sim
