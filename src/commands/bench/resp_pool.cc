#include "commands/bench/resp_pool.h"

namespace weir::bench {
namespace {

// If so many in a row have no room, the pool is as good as full.
constexpr size_t kTriedCountMax = 32;
constexpr size_t kSweepSizeMin = 256;

}  // namespace

size_t RespPool::ForRead() {
  if (batch_left_ == 0 || connections_[current_]->room() <= 0) BeginBatch();
  --batch_left_;
  return current_;
}

size_t RespPool::ForWrite(uint64_t key_hash) {
  if (last_writes_.size() >= sweep_size_) {
    absl::erase_if(last_writes_, [this](const auto& entry) { return !InFlight(entry.second); });
    sweep_size_ = kSweepSizeMin + 3 * last_writes_.size();
  }
  const auto [entry, is_new] = last_writes_.try_emplace(key_hash);
  LastWrite& last = entry->second;
  if (is_new || !InFlight(last)) last.place = ForRead();
  last.number = connections_[last.place]->begun_count();
  return last.place;
}

void RespPool::BeginBatch() {
  const size_t count = connections_.size();
  const size_t first = (current_ + 1) % count;
  current_ = first;
  for (size_t i = 1; i < std::min(count, kTriedCountMax); ++i) {
    if (std::cmp_greater_equal(connections_[current_]->room(), batch_size_)) break;
    const size_t place = (first + i) % count;
    if (connections_[place]->room() > connections_[current_]->room()) current_ = place;
  }
  batch_left_ = batch_size_;
}

}  // namespace weir::bench
