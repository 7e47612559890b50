#pragma once

#include "memory/store/file_set.h"

namespace weir::store {

class MemtableIndex;
class Memtables;

// Fetches into the processor's cache what a lookup will touch, one dependent miss in each step, so
// that the misses of many lookups overlap. It is only a hint, and no answer depends on it.
class LookupPrefetch {
 public:
  // The key must outlive it.
  explicit LookupPrefetch(std::string_view key);

  bool done() const { return stage_ == Stage::kDone; }
  // If so the next step is Tree::StepPrefetch(), and otherwise Step(), which needs no lock.
  bool needs_tree() const { return stage_ < Stage::kFilters; }

  void Step(Memtables& memtables, const std::shared_ptr<const FileSet>& files);
  void Step();

 private:
  // What the last step has asked for, in the order in which a lookup needs it.
  enum class Stage : uint8_t {
    kNothing,
    kHeads,
    kRoute,
    kSlot,
    kSheet,
    kEntry,
    kFilters,
    kFile,
    kIndex,
    kChunk,
    kTrailer,
    kDone
  };

  Stage Next(const MemtableIndex& index);
  Stage Next();

  std::string_view key_;
  uint64_t hash_;
  Stage stage_ = Stage::kNothing;
  uint8_t index_depth_ = 0;
  uint32_t entry_number_ = 0;
  std::shared_ptr<const FileSet> files_;
  std::optional<RunSearch> search_;
  const SortedFile* file_ = nullptr;
  size_t block_number_ = 0;
  Chunk::Pin pin_;
  std::string_view block_;
};

}  // namespace weir::store
