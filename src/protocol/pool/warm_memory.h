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
  // The caller keeps what it counts within `budget`.
  explicit WarmMemory(size_t budget);
  ~WarmMemory();

  // Who will first touch the memory. A job can take its own faults, so it leaves the reserve alone.
  enum class For : bool { kJob, kLoop };

  // Whole pages, which are cold if demand has outrun the reserve. Empty only if the kernel refuses
  // more address space. The caller accounts for them with Count(), or not at all.
  std::span<char> Take(size_t size, For user);
  void Give(std::span<char> pages);
  // Of the memory that is in use within the budget, whether it was taken here or from the heap.
  void Count(int64_t change);

 private:
  using Lock = std::unique_lock<std::mutex>;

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
  size_t taken_ = 0;   // As counted.
  size_t demand_ = 0;  // Bytes taken for loops lately; it fades with time.
  Instant demand_faded_at_ = Now();
  size_t reserve_goal_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace weir::pool
