#pragma once

#include <absl/functional/function_ref.h>

#include "memory/store/file/folder.h"
#include "memory/store/memtable/memtable_index.h"

namespace weir::store {

// A tree's unflushed memtables. Normally one index covers them all. A split freezes the index and
// gives it to both trees, each of which starts another.
class Memtables {
 public:
  Memtables(Folder& folder, uint64_t seed) : folder_(folder), seed_(seed) {}

  void Insert(const Record& record, const pool::Block& block);
  // Before so many calls of Find(). The index of the entries since the last split; null if there
  // are none.
  const MemtableIndex* BeginSearches(size_t count) {
    if (index_) index_->CountSearches(count);
    return index_.get();
  }
  // `missed` says that this index is known to lack the key.
  const Entry* Find(std::string_view key, uint64_t hash, Position at, bool missed = false) const;

  void Rotate();
  // Drops the oldest immutable memtables.
  void Drop(size_t count);
  // Rotates, and gives `other`, which is empty, the keys from `key` on. That share of the
  // memtables' bytes counts as the other's from now on.
  void Split(std::string_view key, Memtables& other, double share);

  // Visits some of the entries, with how many each stands for.
  void Sample(absl::FunctionRef<void(const Entry&, size_t)> visit) const;

  // Visits the entries above that version, newest first, for as long as `visit` returns true.
  bool VisitAbove(Position version, absl::FunctionRef<bool(const Entry&)> visit) const;

  // Oldest first.
  const std::vector<ImmutableMemtable>& immutable() const { return immutable_; }
  // Null if it would be empty.
  const std::shared_ptr<Memtable>& active() const { return active_; }
  uint64_t immutable_bytes() const;
  // Only then can Find() return an entry that has been flushed.
  bool has_frozen_index() const { return !frozen_.empty(); }

 private:
  struct Frozen {
    std::shared_ptr<const MemtableIndex> index;
    size_t unflushed_count;  // Finding an entry that is also in a file does no harm.
    Cut cut;
  };

  Folder& folder_;
  const uint64_t seed_;
  std::vector<ImmutableMemtable> immutable_;
  std::shared_ptr<Memtable> active_;
  std::vector<Frozen> frozen_;  // Oldest first.
  std::shared_ptr<MemtableIndex> index_;
};

}  // namespace weir::store
