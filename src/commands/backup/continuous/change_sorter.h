#pragma once

#include "commands/backup/continuous/folder.h"

namespace weir::backup {

// Takes changes in the order in which they were made, and writes them to a file as sorted blocks,
// of which a later one overrides an earlier one. Sorters of separate intervals may share the file.
class ChangeSorter {
 public:
  // It sorts that many bytes at a time.
  explicit ChangeSorter(size_t size_max = 32 * kMiB) : size_max_(size_max) {}

  // Comes first. Using one sorter for file after file saves faulting its memory in again.
  void WriteTo(BlockFile& file) { file_ = &file; }
  absl::Status Set(const wire::StoredRow& row);
  absl::Status Delete(std::string_view key) { return Set({.key = key, .deadline = kDeleted}); }
  absl::Status DeleteRange(const Bounds& keys, UnixMs expired_by = 0);
  absl::Status Flush();

 private:
  // In `bytes_`. The offset also serves as its sequence.
  struct Place {
    uint32_t offset = 0;
    uint32_t size = 0;
    uint32_t key_offset = 0;
    uint32_t key_size = 0;
    UnixMs deadline = 0;
    uint64_t digit = 0;  // The part of its key by which it is being sorted.
  };

  std::string_view KeyOf(const Place& place) const {
    return {bytes_.view().data() + place.key_offset, place.key_size};
  }
  void Sort(std::span<Place> rows, size_t depth) const;
  absl::Status FlushIfFull();

  BlockFile* file_ = nullptr;
  const size_t size_max_;
  Buffer bytes_;
  std::vector<Place> rows_;
  RangeDeletes range_deletes_;
};

}  // namespace weir::backup
