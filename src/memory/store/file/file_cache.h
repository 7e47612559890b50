#pragma once

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <span>

#include "protocol/pool/arena.h"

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
  // Only a hint, without a pin.
  bool resident() const { return state_.load(std::memory_order_relaxed) >= kResident; }
  // Requires a pin.
  const char* data() const { return data_; }
  // Notes a user's read, whether the chunk is in memory or not. Racing reads may count as one.
  void Touch() { set_heat(std::min(heat() + 1, kHeatMax)); }

  bool packed() const { return stored_size != size; }

  // True for one caller if the chunk is absent. That caller must call Fill(), with null to give up.
  bool Claim() { return Change(kAbsent, kClaimed); }
  void Fill(pool::Block block);

  // Set before the chunk is shared.
  uint64_t offset = 0;  // In the file.
  uint64_t unpacked_offset = 0;
  Position version_min = 0;  // None of its records is older.
  uint32_t size = 0;         // In memory.
  uint32_t stored_size = 0;
  uint32_t first_block = 0;
  uint32_t end_block = 0;

 private:
  friend class FileCache;

  // Each pin adds one to kResident.
  static constexpr uint32_t kAbsent = 0;
  static constexpr uint32_t kClaimed = 1;
  static constexpr uint32_t kResident = 2;
  static constexpr uint32_t kHeatMax = 1 << 24;

  uint32_t heat() const { return heat_.load(std::memory_order_relaxed); }
  void set_heat(uint32_t heat) { heat_.store(heat, std::memory_order_relaxed); }

  bool Change(uint32_t from, uint32_t to) {
    return state_.compare_exchange_strong(from, to, std::memory_order_acquire);
  }

  std::atomic<uint32_t> state_ = kAbsent;
  std::atomic<uint32_t> heat_ = 0;  // Reads, halved as time passes.
  const char* data_ = nullptr;
  pool::Block block_;
};

// Spends the arena's budget for files on the chunks that are read most. Filters and indexes are on
// the heap, and leave that much less for chunks. Thread-safe, but not for event loops.
//
// A chunk's heat counts its reads, in memory or not, and all heats are halved as misses add up. A
// clock hand finds the coldest of a few resident chunks, which gives way only to a wanted output or
// to a chunk with twice its heat, or to the heap. A pinned chunk is never evicted.
class FileCache {
 public:
  enum class Demand : uint8_t {
    kSpare,   // Takes only free memory and that of chunks that nobody reads.
    kWanted,  // Also displaces the chunks that are read least.
  };

  explicit FileCache(pool::Arena& arena) : arena_(arena) {}

  void Add(uint64_t file, std::span<Chunk> chunks, size_t index_bytes);
  void Remove(uint64_t file);

  // Whether a new file should have one block in each sector. That halves what a cold lookup reads,
  // for up to 12% more disk and a larger index. So it is only for files that will be read cold.
  bool WantsSectorBlocks(Demand demand) const;
  // For a chunk that is being written. Null if no room could be made.
  pool::Block AllocateOutput(size_t size, Demand demand);
  void FillOutput(Chunk& chunk, pool::Block memory, Demand demand);

  // After a user's read from the disk: whether to try a load. This one takes no lock.
  bool CountMiss();
  // Null unless memory is free, or holds a chunk that is read far less than this one.
  pool::Block AllocateLoad(const Chunk& chunk);

  std::atomic<double> usual_read_share = 0;  // For Interest.

 private:
  struct File {
    std::span<Chunk> chunks;
    size_t index_bytes;
  };

  // These require the lock. The first evicts only chunks whose heat is below the limit.
  pool::Block Allocate(size_t size, uint32_t heat_limit);
  Chunk* ChooseVictim();
  void Age(uint64_t miss_count);
  Chunk& AdvanceHand();

  pool::Arena& arena_;
  std::mutex mutex_;
  std::map<uint64_t, File> files_;
  std::atomic<uint64_t> chunk_bytes_ = 0;
  std::atomic<uint64_t> miss_count_ = 0;
  std::atomic<uint32_t> usual_heat_ = 0;  // Of chunks in memory.
  size_t chunk_count_ = 0;
  uint64_t aged_miss_count_ = 0;
  uint64_t age_ = 0;  // Misses since heat was last halved.
  decltype(files_)::iterator hand_file_ = files_.end();
  size_t hand_chunk_ = 0;
};

}  // namespace weir::store
