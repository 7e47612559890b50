#include "protocol/pool/warm_memory.h"

#include <pthread.h>
#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "common/base/clock.h"
#include "common/base/counter.h"

namespace weir::pool {
namespace {

constexpr size_t kPageSize = 4 * kKiB;
constexpr size_t kMappingSizeMin = 256 * kMiB;
// The reserve covers about this long at the recent rate of allocation, within these bounds.
constexpr std::chrono::duration<double> kReserveTime = 200ms;
constexpr size_t kReserveMin = 2 * kHugePageSize;
constexpr size_t kReserveMax = 128 * kMiB;

Counter cold_bytes("weir_pool_cold_allocated_bytes_total",
                   "Pool memory handed to a loop before its pages were faulted in.");

}  // namespace

WarmMemory::WarmMemory(size_t budget)
    : budget_(budget), reserve_goal_(kReserveMin), thread_([this] { Tend(); }) {}

WarmMemory::~WarmMemory() {
  {
    const Lock lock(mutex_);
    stopping_ = true;
  }
  work_.notify_one();
  thread_.join();
  for (const Mapping& mapping : mappings_) {
    ASAN_UNPOISON_MEMORY_REGION(mapping.bytes().data(), mapping.bytes().size());
  }
}

std::span<char> WarmMemory::Take(size_t size, For user) {
  Lock lock(mutex_);
  const bool fits_fragment = warm_.BytesInBlocksFrom(std::bit_ceil(size)) > Reserve();
  const bool may_be_warm =
      user == For::kLoop || fits_fragment || Reserve() >= ReserveWanted() + size;
  std::span<char> pages = may_be_warm ? warm_.Take(size) : std::span<char>();
  if (pages.empty()) {
    pages = TakeCold(size);
    if (user == For::kLoop) cold_bytes.Add(pages.size());
  }
  if (user == For::kLoop) demand_ += pages.size();
  // The slack makes one wake-up serve many allocations.
  const bool wake = Reserve() < ReserveWanted() / 4 * 3;
  lock.unlock();
  if (wake) work_.notify_one();
  ASAN_UNPOISON_MEMORY_REGION(pages.data(), pages.size());
  return pages;
}

void WarmMemory::Give(std::span<char> pages) {
  ASAN_POISON_MEMORY_REGION(pages.data(), pages.size());
  const Lock lock(mutex_);
  warm_.Put(pages);
  if (OverBudget()) work_.notify_one();
}

void WarmMemory::Count(int64_t change) {
  const Lock lock(mutex_);
  taken_ += change;
  if (OverBudget()) work_.notify_one();
}

void WarmMemory::Tend() {
  pthread_setname_np(pthread_self(), "prefault");
  Lock lock(mutex_);
  while (!stopping_) {
    FollowDemand();
    if (OverBudget()) {
      Cool(lock);
    } else if (Reserve() >= ReserveWanted() || !Warm(lock)) {
      work_.wait(lock);
    }
  }
}

void WarmMemory::FollowDemand() {
  const Instant now = Now();
  const double fade = std::exp(-((now - demand_faded_at_) / kReserveTime));
  demand_ = static_cast<size_t>(static_cast<double>(demand_) * fade);
  demand_faded_at_ = now;
  reserve_goal_ = std::min(kReserveMin + demand_ / kHugePageSize * kHugePageSize, kReserveMax);
}

bool WarmMemory::Warm(Lock& lock) {
  const std::span<char> block = TakeCold(kHugePageSize);
  if (block.empty()) return false;
  lock.unlock();
  ASAN_UNPOISON_MEMORY_REGION(block.data(), block.size());
  // Every small page, because the kernel may have no huge one to give.
  for (size_t offset = 0; offset < block.size(); offset += kPageSize) block[offset] = 0;
  ASAN_POISON_MEMORY_REGION(block.data(), block.size());
  lock.lock();
  warm_.Put(block);
  return true;
}

void WarmMemory::Cool(Lock& lock) {
  std::span<char> block;
  if (Reserve() < ReserveWanted() + kHugePageSize) block = warm_.TakeSmallerThan(kHugePageSize);
  if (block.empty()) block = warm_.Take(kHugePageSize);
  lock.unlock();
  madvise(block.data(), block.size(), MADV_DONTNEED);
  lock.lock();
  cold_.Put(block);
}

std::span<char> WarmMemory::TakeCold(size_t size) {
  if (const std::span<char> block = cold_.Take(size); !block.empty()) return block;
  // A free list's blocks are aligned to their size.
  const size_t block_size = std::max(std::bit_ceil(size), kMappingSizeMin);
  Mapping mapping(block_size, block_size);
  if (mapping.bytes().empty()) return {};
  cold_.Put(mapping.bytes());
  mappings_.push_back(std::move(mapping));
  return cold_.Take(size);
}

size_t WarmMemory::Reserve() const { return warm_.BytesInBlocksFrom(kHugePageSize); }

size_t WarmMemory::ReserveWanted() const {
  return std::min(reserve_goal_, budget_ - std::min(budget_, taken_));
}

// The margin exceeds what a full reserve can add, so warming and cooling cannot chase each other.
bool WarmMemory::OverBudget() const {
  return taken_ + warm_.bytes() > std::max(budget_, taken_) + budget_ / 32 + 2 * kHugePageSize;
}

}  // namespace weir::pool
