#pragma once

#include <string>
#include <vector>

#include "common/base/types.h"

namespace weir::lease {

// Says that a process was in touch with a quorum of every range's replicas, so that no partition
// can have hidden another writer from it. The exceptions are the ranges that have no quorum without
// the `unreached` memory nodes.
struct Contact {
  Instant at;                          // Or a little later.
  std::vector<std::string> unreached;  // Sorted.
  bool stranded = false;               // Every range is an exception.
};

}  // namespace weir::lease
