#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "common/base/clock.h"
#include "common/base/huge_pages.h"
#include "common/base/types.h"
#include "protocol/pool/free_list.h"

namespace weir::pool {

// Memory whose pages are already resident, so that an event loop neither calls the kernel nor
// takes a fault to use it. Thread-safe.
//
// A free block is warm (resident) or cold (address space only). A thread warms a reserve of whole
// huge pages ahead of demand, and cools blocks when fragments push the resident total past the
// budget. Address space is unlimited, so fragmentation can never make Take() fail.
class WarmMemory {
 public:
  // The caller keeps what it has taken within `budget`.
  explicit WarmMemory(size_t budget);
  ~WarmMemory();

  // `size` is a power of two. The block is cold if demand has outrun the reserve, and empty only
  // if the kernel refuses more address space.
  std::span<char> Take(size_t size);
  void Give(std::span<char> block);
  // Leaves that much more of the budget to others, or less.
  void Cede(int64_t change);
  // Like the first two, for any number of pages out of what is ceded.
  std::span<char> TakeCeded(size_t size);
  void GiveCeded(std::span<char> pages);

 private:
  using Lock = std::unique_lock<std::mutex>;

  // Both are for whole pages, of which `counted` bytes go into `taken_`.
  std::span<char> TakePages(size_t size, size_t counted);
  void GivePages(std::span<char> pages, size_t counted);
  void Tend();
  void FollowDemand();
  bool Warm(Lock& lock);
  void Cool(Lock& lock);

  // These require the lock.
  std::span<char> TakeCold(size_t size);
  size_t Reserve() const;
  size_t ReserveWanted() const;
  bool OverBudget() const;

  const size_t budget_;
  std::mutex mutex_;
  std::condition_variable work_;
  FreeList warm_;
  FreeList cold_;
  std::vector<Mapping> mappings_;
  size_t taken_ = 0;   // With what was ceded.
  size_t demand_ = 0;  // Bytes taken lately; it fades with time.
  Instant demand_faded_at_ = Now();
  size_t reserve_goal_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace weir::pool
