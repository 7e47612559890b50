#pragma once

#include <memory>
#include <memory_resource>
#include <span>

#include "common/base/types.h"

namespace weir::pool {

// Pool memory, aligned for direct I/O. It returns to the arena when the last pointer goes, so a
// reader that holds one can never see it reused.
using Block = std::shared_ptr<const std::span<char>>;

// The accounts of a memory node's pool. Thread-safe. It must outlive its blocks.
class Arena {
 public:
  enum class Use : uint8_t { kLog, kFiles };

  struct Options {
    size_t budget = 256 * kMiB;
    // Of that, what logs may take. Files get the rest.
    size_t log_budget = 128 * kMiB;
    // One log block of up to this size may be lent on top of that budget, if it is over an eighth
    // of it and a quarter is free. Flushes free no more, so a large record would wait for ever.
    size_t log_overdraft_max = 0;
    // Keeps a thread that faults pages in ahead of need. The simulator does without.
    bool prefault = false;
    // Overwrites freed blocks, so that a stale reader gets a wrong answer that tests can see.
    bool poison = false;
  };

  static std::unique_ptr<Arena> Create(const Options& options);
  virtual ~Arena() = default;

  // At least `size` bytes with any contents, or null if that use's budget is spent. Sizes are
  // rounded up to a power of two, from 4 KiB on.
  Block Allocate(size_t size, Use use) { return AllocateUpTo(budget(use), size, use); }
  // The same, with another limit in place of the budget: to leave a reserve, or to draw on one.
  virtual Block AllocateUpTo(size_t limit, size_t size, Use use) = 0;

  // Heap memory, such as an index, that stands in for part of that use's budget. The caller leaves
  // room for it. The arena keeps that much less free memory resident.
  virtual void CountHeap(Use use, int64_t change) = 0;
  virtual size_t heap_bytes(Use use) const = 0;
  // In place of the heap, for indexes and the like, which it does not count. Pieces of about whole
  // pages come from the pool's huge pages, which need no fault and make a cache miss cheaper.
  virtual std::pmr::memory_resource* index_memory() = 0;

  // In blocks.
  virtual size_t used(Use use) const = 0;
  virtual size_t budget(Use use) const = 0;
};

}  // namespace weir::pool
