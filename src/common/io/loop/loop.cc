#include "common/io/loop/loop.h"

#include <algorithm>

namespace weir::io {

void Loop::FinishTurn() {
  while (!timers_.empty() && timers_.begin()->first <= now_) {
    Timer* timer = timers_.begin()->second;
    timer->Cancel();
    timer->task_();
  }
  RunDeferred();
  for (size_t next = 0; next < last_.size();) {
    Task task = std::move(last_[next++]);
    task();
    if (next == last_.size()) RunDeferred();
  }
  last_.clear();
}

void Loop::RunDeferred() {
  // By index, because a task may defer more.
  for (size_t next = 0; next < deferred_.size();) {
    Task task = std::move(deferred_[next++]);
    task();
  }
  deferred_.clear();
}

Instant Loop::next_deadline() const {
  if (!deferred_.empty() || !last_.empty()) return now_;
  return timers_.empty() ? Instant::max() : timers_.begin()->first;
}

void Timer::At(Instant deadline) {
  Cancel();
  if (deadline <= loop_.now()) loop_.Hurry();
  // Never in this turn, so that a timer that sets itself again cannot starve the loop.
  entry_ = loop_.timers_.emplace(std::max(deadline, loop_.now() + 1ns), this);
  armed_ = true;
}

void Timer::Cancel() {
  if (armed_) loop_.timers_.erase(entry_);
  armed_ = false;
}

}  // namespace weir::io
