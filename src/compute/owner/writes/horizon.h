#pragma once

#include <deque>

#include "compute/owner/replication/replicator.h"

namespace weir::owner {

// Logs the horizon, below which a range forgets its clients' writes. A write in doubt that falls
// below it can never be settled, so it moves only when that frees enough: to an hour behind this
// node's clock for a little, and to the least lag for more. A large table also loses what it has
// held for as long as that lag, so that no wrong clock can keep it full.
class Horizon {
 public:
  Horizon(io::Loop& loop, Replicator& log, size_t old_size_max);

  // For when a write has just been logged.
  void RaiseIfDue();
  // Sees to it that a table of some size ages without further writes.
  void Watch();
  void Stop() { timer_.Cancel(); }
  // As far as this node's clock may take it now.
  uint64_t HighestByClock() const { return Before(wire::Write::kHorizonLag); }

 private:
  // The highest number that the table held at one time.
  struct Mark {
    Instant time;
    uint64_t number;
  };

  bool table_is_small() const;
  bool table_is_large() const;
  uint64_t Before(Duration lag) const;
  uint64_t Highest() const;
  uint64_t ByAge();

  io::Loop& loop_;
  Replicator& log_;
  const size_t old_size_max_;
  Instant due_;
  std::deque<Mark> marks_;  // Since the table has been large.
  io::Timer timer_;
};

}  // namespace weir::owner
