#pragma once

#include <atomic>
#include <cstdint>

#include "common/base/types.h"

namespace weir::io {

// The present period of one loop, or of all lanes of a crew. Any thread may use it. A race may lose
// a few sends of the count, or show a period with the last one's length.
class Periods {
 public:
  Instant start() const { return start_; }
  // How long it must last to make up for the sends of the one before.
  Duration debt() const { return debt_; }
  int64_t send_count() const { return send_count_.load(std::memory_order_relaxed); }

  void CountSend() { send_count_.fetch_add(1, std::memory_order_relaxed); }
  // False if another lane has ended that period already.
  bool End(Instant its_start, Instant now, Duration next_debt) {
    if (!start_.compare_exchange_strong(its_start, now)) return false;
    debt_ = next_debt;
    send_count_.store(0, std::memory_order_relaxed);
    return true;
  }

 private:
  std::atomic<Instant> start_ = Instant();
  std::atomic<Duration> debt_ = Duration();
  std::atomic<int64_t> send_count_ = 0;
};

}  // namespace weir::io
