#pragma once

#include "common/base/gauge.h"
#include "common/io/loop/loop.h"
#include "node/options.h"

namespace weir::node {

// For the threads that have yet to allocate. Each then takes at least 2 MiB.
void PutHeapOnHugePages();

// Shows a node's memory budget, and keeps the allocator within it. The allocator holds on to freed
// pages, which saves CPU. While the process is large, it is told to give them back at once.
//
// A node with memory to spare has its heap on huge pages. The kernel may fill those up again where
// they were given back, so the process takes no more of them while it is near its budget.
class MemoryWatch {
 public:
  // `usual` is the size up to which freed pages do no harm.
  MemoryWatch(io::Loop& loop, const NodeOptions& options, uint64_t budget, uint64_t usual);

 private:
  void Look();

  io::Loop& loop_;
  const uint64_t usual_;
  const uint64_t spare_;
  Gauge::Part budget_;
  Instant thrifty_until_;
  io::Timer timer_{loop_, [this] { Look(); }};
};

}  // namespace weir::node
