#pragma once

#include <deque>

#include "compute/owner/replication/replicator.h"

namespace weir::owner {

// Logs the horizon, below which a range forgets its clients' writes. It trails this node's clock,
// by far more if the table is small, and stands still while it is ahead of that. A large table also
// loses what it has held for as long as the lag, so that no wrong clock can keep it full.
class Horizon {
 public:
  Horizon(io::Loop& loop, Replicator& log);

  // For when a write has just been logged.
  void RaiseIfDue();
  // Sees to it that a table of some size ages without further writes.
  void Watch();
  void Stop() { timer_.Cancel(); }

 private:
  // The highest number that the table held at one time.
  struct Mark {
    Instant time;
    uint64_t number;
  };

  bool table_is_small() const;
  bool table_is_large() const;
  uint64_t Highest() const;
  uint64_t ByAge();

  io::Loop& loop_;
  Replicator& log_;
  Instant due_;
  std::deque<Mark> marks_;  // Since the table has been large.
  io::Timer timer_;
};

}  // namespace weir::owner
