#pragma once

#include <absl/status/status.h>

#include "common/base/keys.h"
#include "testing/sim/checks/history.h"

namespace weir::sim {

// What a reader got between opening a feed and catching up.
struct FeedHistory {
  Bounds interval;
  // The calls that began after the opening had ended, and that had ended before the last read.
  size_t first_call = 0;
  size_t end_call = 0;
  // The values without a deadline that each batch put, and its additions to tallies. The snapshot
  // at which the feed began counts as a batch, for its additions.
  std::vector<std::vector<ValueId>> batches;
  bool has_loss = false;  // A recovery may have cut any transaction across groups.
};

// Each acknowledged put or addition of those calls comes once, together with the others of its
// call, and in the order of real time within its group. No refused one comes at all. The additions
// of any other call come together or not at all, so each batch conserves money.
absl::Status CheckFeed(const History& history, const FeedHistory& feed);

}  // namespace weir::sim
