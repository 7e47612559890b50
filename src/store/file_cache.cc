#include "store/file_cache.h"

#include "base/counter.h"

namespace weir::store {
namespace {

Counter evicted_bytes("weir_store_cache_evicted_bytes_total", "Bytes of files put out of memory.");

constexpr auto kUse = pool::Arena::Use::kFiles;

// How many chunks one allocation may look at.
constexpr size_t kSpareStepsMax = 64;
constexpr size_t kWantedStepsMax = 8192;

}  // namespace

void Chunk::Fill(pool::Block block, uint8_t heat) {
  block_ = std::move(block);
  data_ = block_ ? block_->data() : nullptr;
  heat_.store(heat, std::memory_order_relaxed);
  state_.store(block_ ? kResident : kAbsent, std::memory_order_release);
}

void FileCache::Add(uint64_t file, std::span<Chunk> chunks, size_t index_bytes) {
  const std::lock_guard lock(mutex_);
  files_.emplace(file, File{chunks, index_bytes});
  index_bytes_ += index_bytes;
  chunk_count_ += chunks.size();
}

void FileCache::Remove(uint64_t file) {
  const std::lock_guard lock(mutex_);
  const auto found = files_.find(file);
  if (found == files_.end()) return;
  if (hand_file_ == found) {
    ++hand_file_;
    hand_chunk_ = 0;
  }
  chunk_count_ -= found->second.chunks.size();
  index_bytes_ -= found->second.index_bytes;
  files_.erase(found);
}

pool::Block FileCache::Allocate(size_t size, Demand demand) {
  if (size > arena_.budget(kUse)) return nullptr;
  if (pool::Block block = TryAllocate(size); block || demand == Demand::kFree) return block;

  const std::lock_guard lock(mutex_);
  size_t steps = demand == Demand::kWanted
                     ? std::min(chunk_count_ * (Chunk::kHeatMax + 1), kWantedStepsMax)
                     : std::min(chunk_count_, kSpareStepsMax);
  for (; steps > 0; --steps) {
    Chunk& chunk = AdvanceHand();
    if (const uint8_t heat = chunk.heat_.load(std::memory_order_relaxed); heat > 0) {
      if (demand == Demand::kWanted) chunk.heat_.store(heat - 1, std::memory_order_relaxed);
    } else if (chunk.Change(Chunk::kResident, Chunk::kClaimed)) {
      chunk.Fill(nullptr, 0);
      evicted_bytes.Add(chunk.size);
      if (pool::Block block = TryAllocate(size)) return block;
    }
  }
  return nullptr;
}

pool::Block FileCache::TryAllocate(size_t size) {
  if (arena_.used(kUse) + index_bytes_ + size > arena_.budget(kUse)) return nullptr;
  return arena_.Allocate(size, kUse);
}

Chunk& FileCache::AdvanceHand() {
  if (hand_file_ != files_.end() && hand_chunk_ == hand_file_->second.chunks.size()) {
    ++hand_file_;
    hand_chunk_ = 0;
  }
  if (hand_file_ == files_.end()) hand_file_ = files_.begin();
  return hand_file_->second.chunks[hand_chunk_++];
}

}  // namespace weir::store
