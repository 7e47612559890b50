#include "memory/replica/writes/indexer.h"

namespace weir::replica {
namespace {

// A turn indexes about half a millisecond's worth, and counts each visit as so many bytes more.
constexpr size_t kTurnSize = 512 * kKiB;
constexpr size_t kVisitSize = 4 * kKiB;

}  // namespace

void Indexer::Visits::Add(Replica& replica) {
  std::unique_lock lock(mutex_);
  added_.push_back(&replica);
  if (std::exchange(awake_, true)) return;
  lock.unlock();
  loop_.Post([this] { timer_.After(period_); });
}

bool Indexer::Visits::TakeAdded() {
  {
    const std::lock_guard lock(mutex_);
    due_.swap(added_);
    awake_ = !due_.empty();
  }
  std::erase_if(due_, [this](Replica* replica) { return !seen_.insert(replica).second; });
  seen_.clear();
  return !due_.empty();
}

void Indexer::Visits::Run() {
  if (due_.empty() && !TakeAdded()) return;
  for (size_t size = 0; size < kTurnSize && !due_.empty();) {
    Replica& replica = *due_.back();
    due_.pop_back();
    if (!due_.empty()) Prefetch(due_.back(), sizeof(Replica));
    if (!replica.inbox().has_news()) continue;
    size += kVisitSize + replica.inbox().news_size();
    const std::lock_guard lock(replica);
    replica.Absorb();
  }
  timer_.After(due_.empty() ? period_ : 0ns);
}

}  // namespace weir::replica
