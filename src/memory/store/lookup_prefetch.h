#pragma once

#include "memory/store/file_set.h"

namespace weir::store {

class MemtableIndex;
class Memtables;

// Begins a lookup, one dependent cache miss in each step, so that the misses of many lookups
// overlap. Tree::Get() goes on from its search of the files, if those are still the tree's. The
// memtables may have changed by then, so of them it only fetches what Get() will touch.
class LookupPrefetch {
 public:
  // The key must outlive it.
  explicit LookupPrefetch(std::string_view key) : key_(key), hash_(Hash(key)) {}

  bool done() const { return stage_ == Stage::kDone; }
  // If so the next step is Tree::StepPrefetch(), and otherwise Step(), which needs no lock.
  bool needs_tree() const { return stage_ < Stage::kFiles; }

  void Step(const Memtables& memtables, const std::shared_ptr<const FileSet>& files);
  void Step() {
    if (stage_ == Stage::kFiles && !search_->Step(key_)) stage_ = Stage::kDone;
  }

  std::string_view key() const { return key_; }
  uint64_t hash() const { return hash_; }
  // Null unless it has begun a search of these files.
  RunSearch* SearchOf(const FileSet& files) { return files_.get() == &files ? &*search_ : nullptr; }
  // Whether the memtables' newest index lacked the key, and the tree's last version at that time.
  bool missed_index() const { return missed_index_; }
  Position last_version = 0;
  // For that search.
  BlockReader& reader() { return reader_; }

 private:
  // What the last step has asked for, in the order in which a lookup needs it.
  enum class Stage : uint8_t { kNothing, kHeads, kRoute, kSlot, kSheet, kEntry, kFiles, kDone };

  Stage Next(const MemtableIndex& index);

  std::string_view key_;
  uint64_t hash_;
  Stage stage_ = Stage::kNothing;
  bool missed_index_ = false;
  uint32_t entry_number_ = 0;
  std::shared_ptr<const FileSet> files_;
  std::optional<RunSearch> search_;
  BlockReader reader_{Access::kResident};
};

}  // namespace weir::store
