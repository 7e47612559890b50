#pragma once

#include "commands/backup/continuous/folder.h"

namespace weir::backup {

// Takes changes in the order in which they were made, and writes them to a file as sorted blocks,
// of which a later one overrides an earlier one. Sorters of separate intervals may share the file.
class ChangeSorter {
 public:
  // It sorts that many bytes at a time.
  explicit ChangeSorter(BlockFile& file, size_t size_max = 32 * kMiB)
      : file_(file), size_max_(size_max) {}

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
  };

  std::string_view KeyOf(const Place& place) const {
    return {bytes_.view().data() + place.key_offset, place.key_size};
  }
  absl::Status FlushIfFull();

  BlockFile& file_;
  const size_t size_max_;
  Buffer bytes_;
  std::vector<Place> rows_;
  RangeDeletes range_deletes_;
};

}  // namespace weir::backup
