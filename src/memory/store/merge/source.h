#pragma once

#include "memory/store/file/sorted_file.h"
#include "memory/store/memtable/memtable.h"

namespace weir::store {

// All records of a job's input that lie inside some bounds, in order. Calls block.
class Source {
 public:
  virtual ~Source() = default;

  // To the first record at the first call, and from then on to the next.
  virtual absl::Status Advance() = 0;
  // The present record is kept, so the next ones' values are probably wanted too.
  virtual void ExpectValues() const {}
  virtual uint64_t disk_bytes() const { return 0; }

  // Null at the end. It lasts until the next Advance().
  const Record* record() const { return record_; }
  // If not empty, the key of a tombstone a few records on. It is only a hint.
  std::string_view coming_tombstone() const { return coming_tombstone_; }

 protected:
  std::string_view coming_tombstone_;
  const Record* record_ = nullptr;
};

// It sorts the memtable, which is immutable, as it goes. The bounds are not empty.
std::unique_ptr<Source> ReadMemtable(MemtablePtr memtable, Bounds bounds);
// The files are in key order. It reads about `read_size` bytes at a time.
std::unique_ptr<Source> ReadFiles(std::vector<FilePtr> files, Bounds bounds, size_t read_size);

}  // namespace weir::store
