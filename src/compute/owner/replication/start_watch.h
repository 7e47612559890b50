#pragma once

#include "compute/owner/replication/replicator.h"

namespace weir::owner {

// Keeps a log whose start record cannot commit from closing a range that could be served.
// It sets no time limit: a start may need a long copy, which a new take-over would break off.
class StartWatch {
 public:
  StartWatch(Lane& lane, Replicator& log, Replicator::Listener& listener);

 private:
  void Look();
  // Whether a quorum of voters answers, but no member that has the end of the adopted log does.
  bool WaitsForSilentHolder() const;

  Replicator& log_;
  Replicator::Listener& listener_;
  uint64_t round_ = 0;
  io::Timer timer_;
};

}  // namespace weir::owner
