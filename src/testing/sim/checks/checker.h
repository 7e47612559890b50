#pragma once

#include <absl/status/status.h>

#include "testing/sim/checks/history.h"

namespace weir::sim {

// Whether, for each linked set of groups, the calls can be put in one order that
//  - gives every outcome that a client saw, with each call's steps together;
//  - has a failed call change nothing, and pass all its checks but the last;
//  - has a value vanish by itself only after its deadline, and for good;
//  - has no write to a key between a watch and a check that it passed;
//  - has every call that is done, no refused one, and each unknown one at most once;
//  - has a call before all that began after it was done;
//  - has one client's writes to a key in the order in which they began, unless one spans groups
//    and the other is of another party;
//  - has no write after a read or a write of its key that began once it had been given up.
absl::Status CheckGroups(const History& history);

// Whether reads of several such sets each saw one instant, and agree on the order of the writes.
// It judges the keys whose order of versions is known: those that one client alone writes, with
// unconditional puts. The history must have passed CheckGroups().
absl::Status CheckSnapshots(const History& history);

// Whether no read shows one of two values of a group that were put with one deadline, and the other
// one's key as absent, unless some write may have parted them. It holds whatever the clocks do.
absl::Status CheckTwins(const History& history);

inline absl::Status Check(const History& history) {
  const absl::Status groups = CheckGroups(history);
  return groups.ok() ? CheckSnapshots(history) : groups;
}

}  // namespace weir::sim
