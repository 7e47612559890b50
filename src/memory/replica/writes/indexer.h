#pragma once

#include <absl/container/flat_hash_set.h>

#include <mutex>
#include <vector>

#include "common/io/loop/loop.h"
#include "memory/replica/replica.h"

namespace weir::replica {

// Has replicas take in their new records on a call loop, a little later, so that a verb thread
// neither does that work nor pays for a wake-up with each batch.
//
// A visit to a replica costs dozens of cache misses, however little has arrived. So it comes soon
// only if much has. A read takes in what it needs by itself.
class Indexer {
 public:
  explicit Indexer(io::Loop& loop) : soon_(loop, 4ms), later_(loop, 64ms) {}

  // Thread-safe.
  void Notify(Replica& replica) { (replica.inbox().has_much() ? soon_ : later_).Add(replica); }

 private:
  // Visits all that were added, once in each period.
  class Visits {
   public:
    Visits(io::Loop& loop, Duration period)
        : loop_(loop), period_(period), timer_(loop, [this] { Run(); }) {}

    void Add(Replica& replica);

   private:
    // False if there are none.
    bool TakeAdded();
    void Run();

    io::Loop& loop_;
    const Duration period_;
    io::Timer timer_;
    std::vector<Replica*> due_;
    absl::flat_hash_set<Replica*> seen_;
    std::mutex mutex_;  // Guards the rest.
    std::vector<Replica*> added_;
    bool awake_ = false;
  };

  Visits soon_;
  Visits later_;
};

}  // namespace weir::replica
