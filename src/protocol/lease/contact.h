#pragma once

#include <string>
#include <vector>

#include "common/base/types.h"

namespace weir::lease {

// Says that a process was in touch with a quorum of every range's replicas, so that no partition
// can have hidden another writer from it. The exceptions are the ranges that have no quorum without
// the `unreached` memory nodes.
struct Contact {
  Instant at;  // Or a little later.
  // Sorted. Empty unless some range is known to be an exception.
  std::vector<std::string> unreached;
  bool stranded = false;  // Every range is an exception.
  // It knew of every memory node that had joined by then.
  Instant informed_at = Instant::min();
};

}  // namespace weir::lease
