#pragma once

#include "base/keys.h"
#include "store/block.h"
#include "store/file_format.h"
#include "store/filter.h"
#include "store/folder.h"
#include "store/key_index.h"

namespace weir::store {

class SortedFile;
using FilePtr = std::shared_ptr<const SortedFile>;

// An immutable file of records, with its index and filter in memory. Thread-safe. When the last
// pointer goes, the file is removed in the background.
class SortedFile : public std::enable_shared_from_this<SortedFile> {
 public:
  // Where a block lies.
  struct Extent {
    Chunk& chunk;
    size_t offset;  // In the chunk.
    size_t size;
  };

  // Both block, and take `stored` only if they succeed. The first reads and checks the metadata.
  static absl::StatusOr<FilePtr> Open(std::unique_ptr<StoredFile>& stored, const FileRef& ref);
  static absl::StatusOr<FilePtr> Parse(std::unique_ptr<StoredFile>& stored, const FileRef& ref,
                                       std::string_view meta_bytes);

  explicit SortedFile(const FileMeta& meta);
  ~SortedFile();

  // The only block that can hold the key's newest version up to `at`.
  size_t BlockFor(std::string_view key, Position at) const;
  // No later block holds a key below this one.
  size_t BlockBefore(std::string_view key) const { return separators_.CountBelow(key); }
  // No key of the block is below it.
  std::string StartOf(size_t block) const;
  // The blocks that may hold keys inside the bounds, as a first and an end.
  std::pair<size_t, size_t> BlocksIn(const Bounds& bounds) const;
  size_t block_count() const { return places_.size(); }

  Extent ExtentOf(size_t block) const;
  // For bytes that came from the disk.
  absl::Status Verify(size_t block, std::string_view bytes) const;
  // Notes that a user's read missed the chunk, which may bring it into memory in the background.
  void Missed(Chunk& chunk) const;

  bool Overlaps(const Bounds& bounds) const {
    return last_key_ >= bounds.start && (bounds.end.empty() || first_key_ < bounds.end);
  }
  const std::string& first_key() const { return first_key_; }
  const std::string& last_key() const { return last_key_; }
  const Filter& filter() const { return filter_; }
  const FileStats& stats() const { return stats_; }
  const FileRef& ref() const { return ref_; }
  const StoredFile& stored() const { return *stored_; }
  std::span<Chunk> chunks() const { return chunks_; }
  size_t index_bytes() const;

 private:
  struct Place {
    uint16_t chunk;
    uint16_t offset;  // In units of the block alignment.
  };
  struct Continuation {
    size_t block;
    Position below;
  };

  bool IndexBlocks(std::string_view encoded);
  absl::Status Load(const Chunk& chunk, char* into) const;

  Filter filter_;
  KeyIndex separators_;  // Of all blocks but the first.
  std::vector<Place> places_;
  std::vector<Continuation> continuations_;
  mutable std::vector<Chunk> chunks_;
  std::string first_key_;
  std::string last_key_;
  FileStats stats_;
  uint64_t salt_;
  FileRef ref_;
  std::unique_ptr<StoredFile> stored_;
};

}  // namespace weir::store
