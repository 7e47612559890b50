#pragma once

#include "common/base/hash.h"
#include "common/base/keys.h"
#include "memory/store/file/block.h"
#include "memory/store/file/file_format.h"
#include "memory/store/file/filter.h"
#include "memory/store/file/folder.h"
#include "memory/store/file/key_index.h"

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

  // Both wait for the disk, and take `stored` only if they succeed. The first reads and checks the
  // metadata.
  static absl::StatusOr<FilePtr> Open(std::unique_ptr<StoredFile>& stored, const FileRef& ref);
  static absl::StatusOr<FilePtr> Parse(std::unique_ptr<StoredFile>& stored, const FileRef& ref,
                                       std::string_view meta_bytes);

  // Stands for a damaged file whose metadata is lost. It may hold any key between the reference's
  // two, in one block that cannot be read.
  static FilePtr StandIn(std::unique_ptr<StoredFile> stored, const FileRef& ref);

  SortedFile(FileRef ref, const FileMeta& meta, std::pmr::memory_resource* index_memory);
  ~SortedFile();

  // False only if it has no version of the key. Far more exact than the filter with `hash` alone.
  bool MayHold(std::string_view key) const { return MayHold(Hash(key), Hash(GroupOf(key))); }
  // The group goes first, as the key before has often fetched its line.
  bool MayHold(uint64_t hash, uint64_t group_hash) const {
    return filter_.MayContain(group_hash) && filter_.MayContain(hash);
  }
  // The only block that can hold the key's newest version up to `at`.
  size_t BlockFor(std::string_view key, Position at) const {
    return BlockFor(key, at, separators_.Begin(key, true));
  }
  // The same in steps, as in KeyIndex.
  KeyIndex::Search BeginSearch(std::string_view key, PrefetchBurst& burst) const {
    separators_.PrefetchTop(burst);
    return separators_.Begin(key, true);
  }
  bool StepSearch(KeyIndex::Search& search, PrefetchBurst& burst) const {
    return separators_.Step(search, reinterpret_cast<const char*>(places_.data()), burst);
  }
  size_t BlockFor(std::string_view key, Position at, const KeyIndex::Search& search) const;
  // No later block holds a key below this one.
  size_t BlockBefore(std::string_view key) const { return separators_.CountBelow(key); }
  // No key of the block is below it.
  std::string StartOf(size_t block) const;
  // Every key of the block is below it.
  std::string EndOf(size_t block) const;
  // The blocks that may hold keys inside the bounds, as a first and an end.
  std::pair<size_t, size_t> BlocksIn(const Bounds& bounds) const;
  size_t block_count() const { return places_.size(); }
  // No block that may hold keys inside the bounds is larger, unpacked.
  size_t BlockSizeMaxIn(const Bounds& bounds) const;

  Chunk& ChunkOf(size_t block) const { return chunks_[places_[block].chunk]; }
  // In memory, and on the disk. They differ if the chunk is packed.
  Extent ExtentOf(size_t block) const;
  Extent StoredExtentOf(size_t block) const;
  // In the file. The block after the last is the metadata.
  uint64_t OffsetOf(size_t block) const;
  // For bytes that came from the disk.
  absl::Status Verify(size_t block, std::string_view stored) const;
  // For a packed block, likewise. It fills the size of its extent, and verifies that too.
  absl::Status Unpack(size_t block, std::string_view stored, char* into) const;
  // Blocks. Reads from the disk, and verifies all that the bytes are a part of.
  absl::StatusOr<std::string> ReadVerified(uint64_t offset, uint64_t size) const;
  // Notes that a user's read missed the chunk, which may bring it into memory in the background.
  void Missed(Chunk& chunk) const;

  bool Overlaps(const Bounds& bounds) const {
    return last_key() >= bounds.start && (bounds.end.empty() || first_key() < bounds.end);
  }
  const std::string& first_key() const { return ref_.first_key; }
  const std::string& last_key() const { return ref_.last_key; }
  const Filter& filter() const { return filter_; }
  const FileStats& stats() const { return stats_; }
  const FileRef& ref() const { return ref_; }
  const StoredFile& stored() const { return *stored_; }
  std::span<Chunk> chunks() const { return chunks_; }
  size_t index_bytes() const;
  // What a byte of its records takes on the disk; 1 unless it has packed chunks.
  double stored_share() const { return stored_share_; }
  uint64_t StoredBytes(uint64_t record_bytes) const {
    return static_cast<uint64_t>(stored_share_ *
                                 static_cast<double>(std::min(record_bytes, uint64_t{1} << 62)));
  }
  bool stands_in() const { return stands_in_; }

  // By the trees that use only a part of it.
  mutable std::atomic<uint64_t> claimed_bytes = 0;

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
  bool PlaceChunks(const PackedSizes& packed);
  bool SetVersions(std::span<const Position> versions);
  uint64_t UnpackedOffsetOf(size_t block) const;
  absl::Status DamagedAt(size_t block) const;
  absl::Status Load(const Chunk& chunk, char* into) const;

  Filter filter_;
  KeyIndex separators_;  // Of all blocks but the first.
  std::pmr::vector<Place> places_;
  std::vector<Continuation> continuations_;
  mutable std::vector<Chunk> chunks_;
  std::pmr::vector<uint16_t> packed_offsets_;  // As in a Place. Empty if no chunk is packed.
  double stored_share_ = 1;
  FileStats stats_;
  uint64_t salt_;
  uint32_t block_size_max_ = 0;
  bool stands_in_ = false;
  FileRef ref_;
  std::unique_ptr<StoredFile> stored_;
};

}  // namespace weir::store
