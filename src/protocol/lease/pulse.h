#pragma once

#include <atomic>

#include "common/io/loop/loop.h"

namespace weir::lease {

// Shows other threads that a loop is turning.
class Pulse {
 public:
  // After a gap of `stall` or more, `on_stall` runs on the loop, before last() hides the gap.
  Pulse(io::Loop& loop, Duration period, Duration stall, Task on_stall)
      : loop_(loop), period_(period), stall_(stall), on_stall_(std::move(on_stall)) {
    timer_.After(0ns);
  }

  // Thread-safe. It is Instant::max() until the loop has begun to run.
  Instant last() const { return last_; }

 private:
  void Beat() {
    const Instant now = loop_.ExactNow();
    timer_.At(now + period_);
    if (last() <= now - stall_) on_stall_();
    last_ = now;
  }

  io::Loop& loop_;
  const Duration period_;
  const Duration stall_;
  Task on_stall_;
  std::atomic<Instant> last_ = Instant::max();
  io::Timer timer_{loop_, [this] { Beat(); }};
};

}  // namespace weir::lease
