#pragma once

#include <mutex>
#include <vector>

#include "io/loop.h"
#include "replica/replica.h"

namespace weir::replica {

// Has replicas take in their new records on a call loop, a little later, so that a verb thread
// neither does that work nor pays for a wake-up with each batch.
class Indexer {
 public:
  explicit Indexer(io::Loop& loop) : loop_(loop), timer_(loop, [this] { Run(); }) {}

  // Thread-safe.
  void Notify(Replica& replica) {
    std::unique_lock lock(mutex_);
    waiting_.push_back(&replica);
    if (std::exchange(awake_, true)) return;
    lock.unlock();
    loop_.Post([this] { timer_.After(kPeriod); });
  }

 private:
  static constexpr Duration kPeriod = 2ms;

  void Run() {
    {
      const std::lock_guard lock(mutex_);
      batch_.swap(waiting_);
      awake_ = !batch_.empty();
    }
    if (!batch_.empty()) timer_.After(kPeriod);
    for (Replica* replica : batch_) {
      const std::lock_guard lock(*replica);
      replica->Absorb();
    }
    batch_.clear();
  }

  io::Loop& loop_;
  io::Timer timer_;
  std::vector<Replica*> batch_;
  std::mutex mutex_;  // Guards the rest.
  std::vector<Replica*> waiting_;
  bool awake_ = false;
};

}  // namespace weir::replica
