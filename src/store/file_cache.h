#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <span>

#include "pool/arena.h"

namespace weir::store {

// Whole blocks of a file, about 1 MiB of them, that are in memory or not as one. Thread-safe.
// Readers take no lock, so a merge at low priority can never hold one up.
class Chunk {
 public:
  struct Unpin {
    void operator()(Chunk* chunk) const { chunk->state_.fetch_sub(1, std::memory_order_release); }
  };
  // Keeps a chunk in memory. The holder must also keep the file.
  using Pin = std::unique_ptr<Chunk, Unpin>;

  static constexpr uint8_t kHeatMax = 2;

  // Null if the chunk is not in memory.
  Pin TryPin() {
    uint32_t state = state_.load(std::memory_order_relaxed);
    while (state >= kResident) {
      if (state_.compare_exchange_weak(state, state + 1, std::memory_order_acquire)) {
        return Pin(this);
      }
    }
    return nullptr;
  }
  // Requires a pin.
  const char* data() const { return data_; }
  // Notes a user's read, which puts off eviction.
  void Touch() { heat_.store(kHeatMax, std::memory_order_relaxed); }

  // True for one caller if the chunk is absent. That caller must call Fill(), with null to give up.
  bool Claim() { return Change(kAbsent, kClaimed); }
  void Fill(pool::Block block, uint8_t heat);

  // Set before the chunk is shared.
  uint64_t offset = 0;
  uint32_t size = 0;
  uint32_t first_block = 0;
  uint32_t end_block = 0;

 private:
  friend class FileCache;

  // Each pin adds one to kResident.
  static constexpr uint32_t kAbsent = 0;
  static constexpr uint32_t kClaimed = 1;
  static constexpr uint32_t kResident = 2;

  bool Change(uint32_t from, uint32_t to) {
    return state_.compare_exchange_strong(from, to, std::memory_order_acquire);
  }

  std::atomic<uint32_t> state_ = kAbsent;
  std::atomic<uint8_t> heat_ = 0;
  const char* data_ = nullptr;
  pool::Block block_;
};

// Shares the arena's budget for files among all chunks, by a clock. Filters and indexes are on the
// heap, and leave that much less for chunks. Thread-safe, but not for event loops.
class FileCache {
 public:
  enum class Demand : uint8_t {
    kFree,    // Evicts nothing.
    kSpare,   // Takes only free memory and that of chunks that nobody reads.
    kWanted,  // Also cools the chunks that it passes, until one can be evicted.
  };

  explicit FileCache(pool::Arena& arena) : arena_(arena) {}

  void Add(uint64_t file, std::span<Chunk> chunks, size_t index_bytes);
  void Remove(uint64_t file);

  // Null if no room could be made.
  pool::Block Allocate(size_t size, Demand demand);

 private:
  struct File {
    std::span<Chunk> chunks;
    size_t index_bytes;
  };

  pool::Block TryAllocate(size_t size);
  Chunk& AdvanceHand();

  pool::Arena& arena_;
  std::mutex mutex_;
  std::map<uint64_t, File> files_;
  std::atomic<size_t> index_bytes_ = 0;
  size_t chunk_count_ = 0;
  decltype(files_)::iterator hand_file_ = files_.end();
  size_t hand_chunk_ = 0;
};

}  // namespace weir::store
