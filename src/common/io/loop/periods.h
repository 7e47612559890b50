#pragma once

#include <atomic>
#include <cstdint>

#include "common/base/types.h"

namespace weir::io {

// The present period of one loop, or of all network loops of a process. Those then send at the same
// times, so a write leaves for all its replicas at once, and they share one allowance of packets.
// A race may lose a few sends of the count, which shortens one period.
class Periods {
 public:
  Instant start() const { return start_.load(std::memory_order_relaxed); }
  int64_t send_count() const { return send_count_.load(std::memory_order_relaxed); }

  void CountSend() { send_count_.fetch_add(1, std::memory_order_relaxed); }
  // Does nothing if another loop has ended that period already.
  void End(Instant its_start, Instant now) {
    if (start_.compare_exchange_strong(its_start, now, std::memory_order_relaxed)) {
      send_count_.store(0, std::memory_order_relaxed);
    }
  }

 private:
  std::atomic<Instant> start_ = Instant();
  std::atomic<int64_t> send_count_ = 0;
};

}  // namespace weir::io
