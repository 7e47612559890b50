#pragma once

#include "common/io/disk/read_queue.h"
#include "memory/store/file/sorted_file.h"

namespace weir::store {

// Who reads, and so what a block that is not in memory may cost.
enum class Access : uint8_t {
  kResident,  // For a user, without blocking.
  kBlocking,  // For a user.
  kBulk,      // For a job: reads far ahead, and leaves the cache as it is.
  kSalvage,   // Like kBulk, but reads as little as a user would.
};

// What a read with Access::kResident fails with where it would have had to block.
inline absl::Status WouldBlock() { return {absl::StatusCode::kUnavailable, ""}; }

// Gets verified blocks from memory or from the disk, reading further ahead the longer it is used
// on one file.
class BlockReader {
 public:
  // With Access::kBulk it reads `bulk_size` ahead, but not beyond a chunk.
  explicit BlockReader(Access access, size_t bulk_size = kChunkSize)
      : access_(access), bulk_size_(bulk_size) {}

  // The block lasts until the next call. The file must last until then too. If it goes to the
  // disk, it also reads at least `ahead` bytes more of the chunk.
  absl::Status Read(const SortedFile& file, size_t block, BlockView& view, size_t ahead = 0);
  // If there is such a block in the chunk that it has just read from memory.
  void PrefetchTrailer(const SortedFile& file, size_t block) const;
  // Spares the next Read() pinning that chunk.
  void Adopt(Chunk::Pin pin) { pin_ = std::move(pin); }
  void Release() {
    pin_.reset();
    buffered_ = nullptr;
  }

  // After Read() would have blocked: the size of the block that it needs.
  size_t missed_size() const { return missed_file_->ExtentOf(missed_block_).size; }
  // After Read() would have blocked: what the caller may fetch in its own way. Once that has
  // succeeded, Read() finds the block. Nothing if even this would block.
  std::optional<io::ReadRequest> RequestMissed();

  uint64_t disk_bytes() const { return disk_bytes_; }

 private:
  bool IsOnward(const SortedFile& file) const {
    return buffered_ != nullptr && buffered_file_ == &file;
  }
  absl::Status Miss(const SortedFile& file, size_t block);
  // Chooses the bytes for the block and any reading ahead. The caller reads them into the buffer.
  io::ReadRequest Prepare(const SortedFile& file, const SortedFile::Extent& extent,
                          size_t ahead = 0);

  Access access_;
  size_t bulk_size_;
  Chunk::Pin pin_;
  const SortedFile* missed_file_ = nullptr;
  size_t missed_block_ = 0;
  std::shared_ptr<io::File> requested_;
  io::SectorBuffer buffer_;
  // The buffer holds these bytes of this chunk.
  const SortedFile* buffered_file_ = nullptr;
  const Chunk* buffered_ = nullptr;
  size_t begin_ = 0;
  size_t end_ = 0;
  Buffer unpacked_;  // The last block, if it was packed.
  uint64_t disk_bytes_ = 0;
};

}  // namespace weir::store
