#pragma once

#include "memory/store/file/packing.h"
#include "memory/store/file/sorted_file.h"

namespace weir::store {

// Writes one sorted file. Each chunk is built in the cache's memory, written or packed from there
// and left there; if the cache has no room it is built on the heap. All calls block, the destructor
// too, which discards an unfinished file.
class FileWriter {
 public:
  FileWriter(Folder& folder, uint64_t seed, FileCache::Demand demand);

  void Expect(uint64_t size) { stored_->Expect(expected_size_ = size); }
  // Records come in order. `hash` is the key's, and `new_key` says that it differs from the last.
  absl::Status Add(const Record& record, uint64_t hash, bool new_key);
  // Requires a record. The contents are durable when this succeeds.
  absl::StatusOr<FilePtr> Finish();

  // Add() keeps what can be told from the records alone. The rest is the caller's.
  FileStats& stats() { return stats_; }
  // The keys' hashes stay in memory until the end, so their number is bounded too.
  bool full() const {
    return unpacked_size_ + chunk_used_ >= folder_.options.file_size ||
           hashes_.size() >= kHashCountMax;
  }
  uint64_t disk_bytes() const { return stored_ ? stored_->size() : ref_.size(); }

 private:
  static constexpr size_t kHashCountMax = 1'000'000;

  absl::Status StartNextBlock(const Record& next, bool new_key, bool ends_chunk);
  bool MayPad() const;
  // In the chunk, if the block ended now.
  size_t BlockEnd() const;
  void EndBlock(bool ends_chunk);
  void StartChunk(size_t size_min);
  absl::Status EndChunk();
  bool NoteKey(std::string_view key, size_t shared_size, uint64_t hash);

  Folder& folder_;
  const FileCache::Demand demand_;
  const bool sector_blocks_ = folder_.cache.WantsSectorBlocks(demand_);
  std::unique_ptr<StoredFile> stored_;
  const uint64_t salt_;
  uint64_t expected_size_ = 0;
  FileRef ref_;
  FileStats stats_{.version_min = UINT64_MAX};

  BlockBuilder block_;
  std::string separator_;
  std::optional<Position> continues_below_;
  Buffer block_entries_;

  std::span<char> chunk_;
  size_t chunk_used_ = 0;                 // By finished blocks.
  std::vector<pool::Block> memories_;     // Of each chunk so far; null where it was on the heap.
  std::vector<Position> chunk_versions_;  // The lowest of each.
  io::SectorBuffer heap_;

  const bool may_pack_ = folder_.options.may_pack();
  ChunkPacker packer_;
  uint64_t unpacked_size_ = 0;  // Of the finished chunks.
  PackedSizes packed_sizes_;    // An unfinished chunk has its blocks' sizes so far.

  std::string first_key_;
  Position last_version_ = 0;
  size_t group_size_ = 0;       // Of the last key; 0 if it is in no group.
  size_t group_key_count_ = 0;  // Of that group.
  size_t key_count_ = 0;
  size_t grouped_key_count_ = 0;  // Those among the first few of a group.
  std::pmr::vector<uint64_t> hashes_{folder_.index_memory};  // Of keys and groups.
  KeyBuffer last_key_;
};

}  // namespace weir::store
