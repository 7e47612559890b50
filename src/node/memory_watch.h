#pragma once

#include "common/base/gauge.h"
#include "common/io/loop/loop.h"
#include "node/options.h"

namespace weir::node {

// For the heap that threads take from now on, in pieces of 32 MiB.
void SetHugePages(bool wanted);

// Shows a node's memory budget, and keeps the allocator within it. The allocator holds on to freed
// pages, which saves CPU. While the process is large, it is told to give them back at once.
//
// If there is memory to spare, the heap that the loops take at the start is on huge pages. What a
// burst adds is not, since a huge page is resident as a whole.
class MemoryWatch {
 public:
  // `usual` is the size up to which freed pages do no harm.
  MemoryWatch(io::Loop& loop, const NodeOptions& options, uint64_t budget, uint64_t usual);

 private:
  void Look();

  io::Loop& loop_;
  const uint64_t usual_;
  Gauge::Part budget_;
  Instant thrifty_until_;
  io::Timer timer_{loop_, [this] { Look(); }};
};

}  // namespace weir::node
