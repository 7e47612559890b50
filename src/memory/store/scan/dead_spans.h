#pragma once

#include <atomic>
#include <mutex>

#include "memory/store/memtable/memtables.h"
#include "memory/store/tree.h"

namespace weir::store {

// An interval in which a scan passed many keys and found no value.
struct DeadSpan {
  Bounds keys;
  Position since = 0;
  uint64_t key_count = 0;
  bool reverse = false;  // The scan's direction.
};

// What page readers tell their tree. Thread-safe.
class ScanReports {
 public:
  void Add(DeadSpan span);
  bool empty() const { return empty_.load(std::memory_order_relaxed); }
  std::vector<DeadSpan> Take();

  // Dead keys of files, in pages that were mostly those.
  std::atomic<uint64_t> dead_count = 0;
  // For RunCost::Add(), from cold lookups too.
  std::atomic<uint64_t> run_cost = 0;

 private:
  std::mutex mutex_;
  std::vector<DeadSpan> spans_;
  std::atomic<bool> empty_ = true;
};

// Lets scans leap over what earlier ones found dead, such as the head of a queue, without waiting
// for a merge. No key of a span has a value at any position from its `since` on.
class DeadSpans {
 public:
  // Takes a reported span, less what has been written since. `flushed` is the files' newest
  // version.
  void Add(DeadSpan span, const Memtables& memtables, Position flushed);
  // For every value that the tree takes in.
  void OnValue(std::string_view key) {
    if (!spans_.empty()) Shorten(key);
  }
  // The query's interval without the spans at which it begins; nothing if they cover it.
  std::optional<Bounds> Skip(const PageQuery& query);

 private:
  void Shorten(std::string_view key);
  void DropOne();

  std::vector<DeadSpan> spans_;  // They may overlap.
  Bounds hull_;                  // Covers them all.
  uint64_t unused_for_ = 0;      // Values taken in since a span was of use.
};

}  // namespace weir::store
