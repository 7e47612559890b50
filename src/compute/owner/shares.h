#pragma once

#include "common/base/types.h"

namespace weir::owner {

// One lane's shares of its node's memory budget, as an owner.
struct Shares {
  size_t connections = 192 * kMiB;  // Input that waits, and replies that are unread.
  size_t reads = 192 * kMiB;        // Reads under way, and values that wait for something else.
  size_t log = 128 * kMiB;          // All the ranges' log windows.
  size_t waiting_writes = 64 * kMiB;
  size_t parked_calls = 64 * kMiB;
  size_t results = 64 * kMiB;  // All the ranges' retry tables.
  size_t uses = 128 * kMiB;    // Who has used which key.
  size_t values = 16 * kMiB;   // The latest sums, and what was read ahead.
};

}  // namespace weir::owner
