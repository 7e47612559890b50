#include "memory/store/file/file_cache.h"

#include "common/base/counter.h"
#include "common/base/gauge.h"

namespace weir::store {
namespace {

Counter evicted_bytes("weir_store_cache_evicted_bytes_total", "Bytes of files put out of memory.");
Gauge index_bytes_gauge("weir_store_index_bytes", "Memory of all files' indexes and filters.");

constexpr auto kUse = pool::Arena::Use::kFiles;

// A victim is the coldest of this many chunks in memory, if that few steps find them.
constexpr size_t kSampleSize = 16;
constexpr size_t kStepsMax = 8192;
// A large chunk may have to displace many small ones.
constexpr size_t kVictimCountMax = 256;

// Loading a chunk costs the disk as much as some hundred small reads. One in this many may ask.
constexpr uint64_t kMissesPerLoad = 256;
// Heat is halved after this many misses for each chunk. A wanted output counts as several.
constexpr uint64_t kMissesPerAging = 32;
constexpr uint64_t kMissesPerOutput = 128;
constexpr uint64_t kAgedCountMin = 64;
// Chunks that are equally popular must not displace each other by chance.
constexpr uint32_t kHeatMargin = 8;

}  // namespace

void Chunk::Fill(pool::Block block) {
  block_ = std::move(block);
  data_ = block_ ? block_->data() : nullptr;
  state_.store(block_ ? kResident : kAbsent, std::memory_order_release);
}

void FileCache::Add(uint64_t file, std::span<Chunk> chunks, size_t index_bytes) {
  const std::lock_guard lock(mutex_);
  files_.emplace(file, File{chunks, index_bytes});
  arena_.CountHeap(kUse, static_cast<int64_t>(index_bytes));
  index_bytes_gauge.Add(static_cast<int64_t>(index_bytes));
  chunk_count_ += chunks.size();
  chunk_bytes_ += chunks.back().unpacked_offset + chunks.back().size;
}

void FileCache::Remove(uint64_t file) {
  const std::lock_guard lock(mutex_);
  const auto found = files_.find(file);
  if (found == files_.end()) return;
  if (hand_file_ == found) {
    ++hand_file_;
    hand_chunk_ = 0;
  }
  const auto& [chunks, index_bytes] = found->second;
  chunk_count_ -= chunks.size();
  chunk_bytes_ -= chunks.back().unpacked_offset + chunks.back().size;
  arena_.CountHeap(kUse, -static_cast<int64_t>(index_bytes));
  index_bytes_gauge.Add(-static_cast<int64_t>(index_bytes));
  files_.erase(found);
}

bool FileCache::WantsSectorBlocks(Demand demand) const {
  const size_t budget = arena_.budget(kUse);
  const size_t indexes = arena_.heap_bytes(kUse);
  return demand == Demand::kWanted && chunk_bytes_ + indexes > budget && indexes < budget / 2;
}

pool::Block FileCache::AllocateOutput(size_t size, Demand demand) {
  const std::lock_guard lock(mutex_);
  if (demand == Demand::kWanted) Age(kMissesPerOutput);
  return Allocate(size, demand == Demand::kWanted ? UINT32_MAX : 1);
}

void FileCache::FillOutput(Chunk& chunk, pool::Block memory, Demand demand) {
  if (!memory || !chunk.Claim()) return;
  // The same job's next file may halve it, before anyone has had a chance to read it.
  if (demand == Demand::kWanted) chunk.set_heat(std::max<uint32_t>(usual_heat_, 2));
  chunk.Fill(std::move(memory));
}

bool FileCache::CountMiss() {
  return ++miss_count_ % kMissesPerLoad == 0 ||
         chunk_bytes_ + arena_.heap_bytes(kUse) <= arena_.budget(kUse);
}

pool::Block FileCache::AllocateLoad(const Chunk& chunk) {
  const std::lock_guard lock(mutex_);
  const uint64_t miss_count = miss_count_;
  Age(miss_count - std::exchange(aged_miss_count_, miss_count));
  return Allocate(chunk.size, (std::max(chunk.heat(), kHeatMargin) - kHeatMargin) / 2);
}

pool::Block FileCache::Allocate(size_t size, uint32_t heat_limit) {
  if (size > arena_.budget(kUse)) return nullptr;
  for (size_t i = 0; i < kVictimCountMax; ++i) {
    const size_t used = arena_.used(kUse) + arena_.heap_bytes(kUse);
    if (used + size <= arena_.budget(kUse)) {
      if (pool::Block block = arena_.Allocate(size, kUse)) return block;
    }
    Chunk* victim = ChooseVictim();
    // Indexes may outgrow the budget a little before they displace what is being read.
    const bool overdrawn = used > arena_.budget(kUse) + arena_.budget(kUse) / 8;
    if (victim == nullptr || (victim->heat() >= heat_limit && !overdrawn)) break;
    if (!victim->Change(Chunk::kResident, Chunk::kClaimed)) continue;
    victim->Fill(nullptr);
    evicted_bytes.Add(victim->size);
  }
  return nullptr;
}

Chunk* FileCache::ChooseVictim() {
  Chunk* coldest = nullptr;
  uint32_t sampled_count = 0;
  uint32_t heat_sum = 0;
  for (size_t steps = std::min(chunk_count_, kStepsMax); steps > 0; --steps) {
    Chunk& chunk = AdvanceHand();
    if (chunk.state_.load(std::memory_order_relaxed) != Chunk::kResident) continue;
    if (chunk.heat() == 0) return &chunk;
    if (coldest == nullptr || chunk.heat() < coldest->heat()) coldest = &chunk;
    heat_sum += chunk.heat();
    if (++sampled_count == kSampleSize) break;
  }
  if (sampled_count > 0) usual_heat_ = (3 * usual_heat_ + heat_sum / sampled_count) / 4;
  return coldest;
}

void FileCache::Age(uint64_t miss_count) {
  age_ += miss_count;
  if (age_ < std::max(chunk_count_, kAgedCountMin) * kMissesPerAging) return;
  age_ = 0;
  usual_heat_ = usual_heat_ / 2;
  for (const auto& [id, file] : files_) {
    for (Chunk& chunk : file.chunks) chunk.set_heat(chunk.heat() / 2);
  }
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
