#include "protocol/pool/regions.h"

#include <array>
#include <utility>
#include <vector>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/hash.h"
#include "common/base/prefetch.h"

namespace weir::pool {
namespace {

constexpr size_t kChunkSize = 512;
constexpr size_t kChunkCount = 8192;
constexpr uint64_t kSlotCount = kChunkSize * kChunkCount;
constexpr size_t kPrefetchedSizeMax = 2 * kKiB;

// Other threads have read these lines since, so a plain prefetch would leave each store to wait.
void Claim(const void* object, size_t size) {
  PrefetchForWrite(static_cast<const char*>(object), size);
}

// A handle is (generation * kSlotCount + slot index) ^ key. The key changes with the seed, so a
// handle from an earlier start is as good as a random number.
//
// Slots never move or go away, so a verb finds its slot without any shared lock.
class RegionTable final : public Regions {
 public:
  explicit RegionTable(uint64_t seed) : key_(Hash(Encoded(seed))) {}

  Handle Register(std::shared_ptr<Region> region) override {
    const uint64_t index = TakeFreeIndex();
    Slot& slot = *Find(index ^ key_);
    const std::lock_guard lock(slot.mutex);
    do {
      slot.handle = ((slot.handle ^ key_) + kSlotCount) ^ key_;
    } while (slot.handle == 0);
    slot.address.store(region.get(), std::memory_order_relaxed);
    slot.block.store(region->block.get(), std::memory_order_relaxed);
    slot.memory.store(region->block ? region->block->data() : nullptr, std::memory_order_relaxed);
    slot.context.store(region->context, std::memory_order_relaxed);
    slot.region = std::move(region);
    return slot.handle;
  }

  Instant Revoke(Handle handle) override {
    Slot* slot = Find(handle);
    if (slot == nullptr) return Instant::min();
    std::shared_ptr<Region> region;  // Destroyed outside the locks.
    {
      const std::lock_guard lock(slot->mutex);
      if (!slot->Holds(handle)) return Instant::min();
      region = std::move(slot->region);
    }
    {
      const std::lock_guard lock(mutex_);
      free_.push_back(IndexOf(handle));
    }
    const std::lock_guard against_other_handles(region->verb_mutex);
    return region->used_at;
  }

  void Prefetch(std::span<const Target> targets) override {
    for (const Target& target : targets) {
      if (const Slot* slot = Find(target.handle)) PrefetchObject(*slot);
    }
    for (const Target& target : targets) {
      const Slot* slot = Find(target.handle);
      if (slot == nullptr) continue;
      Claim(slot->address.load(std::memory_order_relaxed), sizeof(Region));
      if (target.written_size == 0) continue;
      // The block's count of references lies just before it.
      Claim(slot->block.load(std::memory_order_relaxed), 1);
      Claim(slot->context.load(std::memory_order_relaxed), 1);
      weir::Prefetch(slot->memory.load(std::memory_order_relaxed),
                     std::min(target.written_size, kPrefetchedSizeMax), target.offset);
    }
  }

  bool Access(Handle handle, absl::FunctionRef<void(Region&)> verb) override {
    Slot* slot = Find(handle);
    if (slot == nullptr) return false;
    const std::lock_guard against_revocation(slot->mutex);
    if (!slot->Holds(handle)) return false;
    const std::lock_guard against_other_handles(slot->region->verb_mutex);
    verb(*slot->region);
    return true;
  }

 private:
  // Neighbours serve different threads, so they share no cache line.
  struct alignas(64) Slot {
    std::mutex mutex;
    Handle handle = 0;  // The last one issued, live only while there is a region.
    std::shared_ptr<Region> region;
    // For prefetching; they may dangle.
    std::atomic<const Region*> address = nullptr;
    std::atomic<const void*> block = nullptr;
    std::atomic<const void*> memory = nullptr;
    std::atomic<const void*> context = nullptr;

    bool Holds(Handle wanted) const { return handle == wanted && region != nullptr; }
  };
  using Chunk = std::array<Slot, kChunkSize>;

  uint64_t IndexOf(Handle handle) const { return (handle ^ key_) % kSlotCount; }

  Slot* Find(Handle handle) {
    const uint64_t index = IndexOf(handle);
    if (index >= slot_count_.load(std::memory_order_acquire)) return nullptr;
    return &(*chunks_[index / kChunkSize])[index % kChunkSize];
  }

  uint64_t TakeFreeIndex() {
    const std::lock_guard lock(mutex_);
    if (free_.empty()) {
      const uint64_t index = slot_count_;
      WEIR_CHECK(index < kSlotCount);
      if (index % kChunkSize == 0) chunks_[index / kChunkSize] = std::make_unique<Chunk>();
      (*chunks_[index / kChunkSize])[index % kChunkSize].handle = index ^ key_;
      ++slot_count_;
      return index;
    }
    const uint64_t index = free_.back();
    free_.pop_back();
    return index;
  }

  const uint64_t key_;
  std::atomic<uint64_t> slot_count_ = 0;  // Publishes the chunks.
  std::array<std::unique_ptr<Chunk>, kChunkCount> chunks_;
  std::mutex mutex_;
  std::vector<uint32_t> free_;
};

}  // namespace

std::unique_ptr<Regions> Regions::Create(uint64_t seed) {
  return std::make_unique<RegionTable>(seed);
}

}  // namespace weir::pool
