#pragma once

#include "commands/backup/files.h"
#include "commands/backup/worker_pool.h"
#include "protocol/wire/operations.h"

namespace weir::backup {

// What a whole dump holds, and where. It takes about 24 bytes for each MiB of rows.
class Contents {
 public:
  struct Entry {
    Mark mark;
    uint32_t section = 0;
    uint32_t rows_size = 0;
  };

  // Reads and checks all of the file, which must outlive the result.
  static absl::StatusOr<Contents> Check(const InputFile& file, WorkerPool& worker_pool);

  // In key order.
  const std::vector<Entry>& blocks() const { return blocks_; }
  // The rows point into `block`. Thread-safe, and only for a regular file.
  absl::StatusOr<std::vector<wire::StoredRow>> Read(size_t index, Block& block) const;

  uint64_t rows_size() const { return rows_size_; }
  std::string Describe() const;

 private:
  explicit Contents(const InputFile& file) : file_(&file) {}

  const InputFile* file_;
  std::vector<Entry> blocks_;
  uint64_t taken_at_ = 0;
  uint64_t key_count_ = 0;
  uint64_t rows_size_ = 0;
};

}  // namespace weir::backup
