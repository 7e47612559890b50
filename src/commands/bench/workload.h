#pragma once

#include <deque>

#include "commands/bench/driver.h"
#include "commands/bench/random.h"
#include "commands/bench/settings.h"
#include "commands/bench/trips.h"

namespace weir::bench {

// What tells one run's keys and values from every other's.
struct RunId {
  uint64_t seed = 0;
  uint32_t epoch_s = 0;
};

// Chooses the key of each operation of one thread.
class Workload {
 public:
  Workload(const Settings& settings, RunId run, uint32_t thread);

  // Issues a SET, lookup or scan, and with a new key the delete of the oldest. False if there is no
  // room for a new key, because deletes have been failing for too long.
  [[nodiscard]] bool Issue(Kind kind, Instant due, bool surging, Driver& driver);

  // Deletes that failed. One is issued again with each new key, so that live data stays flat.
  // There are no more of them than lingering keys.
  std::deque<Request>& undeleted() { return undeleted_; }
  std::deque<Trips>& populations() { return populations_; }

 private:
  Trips& PickPopulation(bool surging);
  KeyNumber PickLookup(Trips& trips);
  KeyNumber PickStatus(Trips& trips);
  bool IssueNewKey(Trips& trips, Instant due, Driver& driver);
  // The surging prefix has no hot keys.
  double HotShare(const Trips& trips) const {
    return &trips == &populations_.front() ? shape_.hot_share : 0;
  }

  Shape shape_;
  Random random_;
  std::deque<Trips> populations_;  // The main one, and the surging prefix if there is one.
  std::deque<Request> undeleted_;
};

}  // namespace weir::bench
