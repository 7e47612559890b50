#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/io/disk/disk.h"
#include "common/io/net/quotas.h"
#include "memory/store/background_tasks.h"
#include "memory/store/engine.h"
#include "memory/store/file/file_cache.h"

namespace weir::store {

// For io::NumberedName().
inline constexpr std::string_view kSortedPrefix = "sorted-";
inline constexpr std::string_view kCheckpointPrefix = "range-";
inline constexpr std::string_view kCheckpointCopyPrefix = "range-copy-";

// What all the files of one engine share. Thread-safe.
class Folder {
 public:
  Folder(io::Disk& disk, pool::Arena& arena, io::Executor& background,
         const Engine::Options& options)
      : disk(disk),
        options(options),
        index_memory(arena.index_memory()),
        cache(arena),
        background_tasks(background) {}

  // From now on no file is removed.
  void Close();
  // Cold lookups would often have to open their file first.
  bool short_of_descriptors() const { return file_count_ > slot_count_ / 2; }

  io::Disk& disk;
  const Engine::Options options;
  std::pmr::memory_resource* const index_memory;
  FileCache cache;
  BackgroundTasks background_tasks;
  std::atomic<uint64_t> next_file_id = 1;
  std::atomic<uint64_t> disk_bytes = 0;
  std::atomic<uint64_t> memtable_heap_bytes = 0;
  std::atomic<uint64_t> claim_change_count = 0;
  std::atomic<uint64_t> damaged_count = 0;  // Files that were found damaged, so far.
  std::atomic<size_t> loading_count = 0;    // Chunks on their way into memory.

 private:
  friend class StoredFile;

  // Files compete for descriptors by this.
  uint64_t SlotOf(uint64_t id) const { return id % slot_count_; }

  struct Descriptor {
    uint64_t id = 0;
    std::shared_ptr<io::File> file;
  };

  const size_t slot_count_ = std::min<size_t>(io::FileQuota(), 1 << 17);
  std::atomic<size_t> file_count_ = 0;
  std::atomic<bool> closed_ = false;
  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, Descriptor> descriptors_;
};

// Owns a sorted file's name and disk space. All calls block, and so does the destructor, which
// removes the file.
class StoredFile {
 public:
  // A new file, which the first Append() creates.
  explicit StoredFile(Folder& folder) : StoredFile(folder, folder.next_file_id++, 0) {}
  StoredFile(Folder& folder, uint64_t id, uint64_t size);
  StoredFile(const StoredFile&) = delete;
  ~StoredFile();

  // Keeps the destructor from removing the file.
  void Disown() { owned_ = false; }

  // A guess at the final size, by which the first Append() finds an old file to overwrite.
  void Expect(uint64_t size) { expected_size_ = size; }
  // In whole sectors.
  absl::Status Append(std::string_view bytes);
  // Makes the contents durable and ends the writing.
  absl::Status Finish();

  // Thread-safe. A missing or short file is a DataLoss error.
  absl::Status Read(uint64_t offset, std::span<char> into) const;
  // Never blocks. Null if the file would have to be opened, or waited for.
  std::shared_ptr<io::File> IfOpen() const;
  // Looks at what has the file's name now, which an open descriptor would not show.
  absl::Status CheckSize() const;
  // Marks the file as damaged, for as long as the node runs.
  absl::Status Damaged(std::string_view what) const;
  bool damaged() const { return damaged_; }

  Folder& folder() const { return folder_; }
  uint64_t id() const { return id_; }
  std::string name() const { return io::NumberedName(kSortedPrefix, id_); }
  uint64_t size() const { return size_; }

 private:
  // Requires the folder's lock.
  std::shared_ptr<io::File> FindOpen() const;
  absl::StatusOr<std::shared_ptr<io::File>> Open() const;
  absl::StatusOr<std::shared_ptr<io::File>> OpenAfresh() const;

  Folder& folder_;
  const uint64_t id_;
  uint64_t size_;
  uint64_t expected_size_ = 0;
  bool owned_ = true;
  mutable std::atomic<bool> damaged_ = false;
  std::unique_ptr<io::File> writing_;
};

}  // namespace weir::store
