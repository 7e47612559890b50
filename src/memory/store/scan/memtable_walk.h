#pragma once

#include <mutex>

#include "memory/store/memtable/memtable_groups.h"
#include "memory/store/memtable/memtable_order.h"
#include "memory/store/scan/key_walk.h"

namespace weir::store {

// What scans need of a memtable. Only they build it, each adding what has arrived since the last,
// so a replica that serves no scans pays nothing. The tree's own calls never take the lock.
struct ScanIndexes {
  explicit ScanIndexes(const Memtable& memtable) : groups(memtable), order(memtable) {}

  std::mutex mutex;
  MemtableGroups groups;
  MemtableOrder order;
};

// What the memtable walks of one page share.
struct MemtableScan {
  std::optional<uint64_t> group_hash;  // If the interval lies inside one group.
  Access access;
  // Without blocking, indexing may take this many times 5 ns.
  size_t indexing_budget = 120'000;
};

// Covers at least the first `count` entries. The arguments must outlive the walk.
std::unique_ptr<KeyWalk> WalkMemtable(const Memtable& memtable, size_t count,
                                      const PageQuery& query, MemtableScan& scan);

}  // namespace weir::store
