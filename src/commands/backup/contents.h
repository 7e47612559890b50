#pragma once

#include <deque>

#include "commands/backup/files.h"
#include "commands/backup/range_deletes.h"
#include "commands/backup/worker_pool.h"
#include "protocol/wire/operations.h"

namespace weir::backup {

// What some whole files hold, and where. For any key, a later block overrides an earlier one.
// It takes about 100 bytes and two keys for each block.
class Contents {
 public:
  struct File {
    std::string path;
    FileRole role;
    // If null, it is opened for each read. A folder has more files than a process may keep open.
    std::shared_ptr<const InputFile> opened;
  };

  struct Entry {
    uint64_t sequence = 0;  // Rises through the files.
    Mark mark;
    uint32_t file = 0;
    uint32_t rows_size = 0;
    Bounds keys;
  };

  // For files that are only to be checked.
  static Bounds NoKeys() { return {"-", "-"}; }

  // Only `keys` are of interest.
  Contents(std::vector<File> files, Bounds keys, WorkerPool& worker_pool)
      : files_(std::move(files)), keys_(std::move(keys)), worker_pool_(&worker_pool) {}

  // Reads and checks all of the files, which must come before all else. A bad file does not stop
  // the worker pool. Without a stage it shows no progress.
  absl::Status Check(const std::string& stage);
  // After a failed Check().
  const std::string& bad_path() const { return files_[bad_file_].path; }

  // By their first keys.
  const std::deque<Entry>& blocks() const { return blocks_; }
  const RangeDeletes& range_deletes() const { return range_deletes_; }
  // The rows point into `block`. Thread-safe, and only for files on a disk.
  absl::StatusOr<std::vector<wire::StoredRow>> Read(const Entry& entry, Block& block) const;

  const Bounds& keys() const { return keys_; }
  // These two count the rows that are overridden too.
  uint64_t row_count() const { return row_count_; }
  uint64_t rows_size() const { return rows_size_; }
  // The most bytes of rows in the blocks that span any one key.
  uint64_t OverlapSize() const;
  uint64_t taken_at() const { return taken_at_; }  // Of the last file.

 private:
  class Checker;

  absl::StatusOr<std::shared_ptr<const InputFile>> Open(size_t file) const;

  std::vector<File> files_;
  Bounds keys_;
  WorkerPool* worker_pool_;
  std::deque<Entry> blocks_;
  RangeDeletes range_deletes_;
  size_t bad_file_ = 0;
  uint64_t taken_at_ = 0;
  uint64_t row_count_ = 0;
  uint64_t rows_size_ = 0;
};

}  // namespace weir::backup
