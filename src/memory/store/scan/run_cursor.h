#pragma once

#include "common/base/quota.h"
#include "memory/store/file_set.h"

namespace weir::store {

// A position among the records of files that are in key order. The files must outlive it. After a
// failure it cannot move.
class RunCursor {
 public:
  static constexpr size_t kRestSizeMax = 32 * kKiB;  // That StopAt() makes it read ahead.

  RunCursor(std::span<const FilePtr> files, Access access, size_t bulk_size = kChunkSize)
      : files_(files), reader_(access, bulk_size) {}

  // For a cursor that only goes forward: nothing from this key on is wanted, unless it is empty. So
  // it may end early, and reads the last few blocks at once. The key must outlive the cursor.
  void StopAt(std::string_view end) { end_ = end; }

  // To the first record that does not sort before the key's newest version up to `at`.
  absl::Status Seek(std::string_view key, Position at);
  // To the last record below the key; an empty key is above all others.
  absl::Status SeekBefore(std::string_view key);

  absl::Status Next() {
    if (block_.slot() + 1 == block_.count()) return NextBlock();
    block_.Next();
    return absl::OkStatus();
  }
  absl::Status Previous() { return MoveBefore(block_.slot()); }
  // Moves past the present chunk and those after it, or before it, for as long as all their
  // versions are above `at`. It reads none of them.
  absl::Status SkipNewerChunks(Position at, bool reverse);

  bool valid() const { return valid_; }
  const SortedFile& file() const { return *files_[file_]; }
  // Lasts until the cursor moves.
  const Record& record() const { return block_.record(); }
  // True only if this is the newest version of its key. It may be false even so.
  bool AtNewest() const { return block_.AtNewest(); }
  // Whether Next() would read a large block of the same file.
  bool BeforeLargeBlock() const {
    return block_.slot() + 1 == block_.count() && block_number_ + 1 < file().block_count() &&
           file().ExtentOf(block_number_ + 1).size > Quota::kSmallSize;
  }
  std::string NextBlockStart() const { return file().StartOf(block_number_ + 1); }
  // After a failure: no key that it could not read is below this.
  std::string BlockStart() const { return files_[file_]->StartOf(block_number_); }
  // Likewise: every such key is below this.
  std::string BlockEnd() const { return files_[file_]->EndOf(block_number_); }
  uint64_t disk_bytes() const { return reader_.disk_bytes(); }

 private:
  absl::Status Enter(size_t file, size_t block);
  absl::Status NextBlock();
  absl::Status MoveBefore(size_t slot);
  // The end of the wanted blocks of the present file, if that matters for reading this one.
  std::optional<size_t> EndFromDisk(size_t block) const;

  std::span<const FilePtr> files_;
  BlockReader reader_;
  std::string_view end_;
  bool valid_ = false;
  bool backward_ = false;  // Only a hint.
  size_t file_ = 0;
  size_t block_number_ = 0;
  BlockCursor block_;
};

}  // namespace weir::store
