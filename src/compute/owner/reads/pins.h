#pragma once

#include <deque>
#include <map>

#include "compute/owner/replication/replicator.h"

namespace weir::owner {

// Logs the pins of lasting snapshots, and ends each when its time is up.
class Pins {
 public:
  Pins(io::Loop& loop, Replicator& log);

  // Whether so many records have yet to commit that no more may be added or renewed.
  bool IsBacklogged();
  // False if the range has too many. The position must still be readable.
  [[nodiscard]] bool Add(const wire::Pin& request);
  // The oldest snapshot, if the range has too many for another; otherwise 0.
  uint64_t Blocking() const;
  // These two say whether there was one.
  bool Renew(uint64_t snapshot);
  // Also bars a pin that has yet to arrive.
  bool Remove(uint64_t snapshot);

 private:
  void Log(log::Pin pin);
  void Watch(const log::Pin& pin);
  void Expire();

  io::Loop& loop_;
  Replicator& log_;
  std::map<uint64_t, Instant> ends_;  // By snapshot.
  std::deque<Position> uncommitted_;  // The ends of pin records.
  io::Timer timer_;
};

}  // namespace weir::owner
