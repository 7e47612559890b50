#pragma once

#include "common/base/gauge.h"
#include "common/io/loop/loop.h"
#include "node/options.h"

namespace weir::node {

// Shows a node's memory budget, and keeps the allocator within it. The allocator holds on to freed
// pages, which saves CPU. While the process is large, it is told to give them back at once.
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
