#include "io/stall_watch.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <ctime>

#include "base/counter.h"

namespace weir::io {
namespace {

constexpr Duration kStallLength = 10ms;
constexpr Duration kQuietTime = 1s;
// Reading the thread's CPU time is a system call, so a turn's share may be too high by this much.
constexpr Duration kCpuTimePeriod = 1ms;

Counter stalls("weir_loop_stalls_total", "Times that a loop kept its work waiting for over 10 ms.");

std::string ThreadName() {
  char name[16] = "";
  prctl(PR_GET_NAME, name);
  return name;
}

double Ms(Duration length) { return std::chrono::duration<double, std::milli>(length).count(); }

Duration ThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

StallWatch::StallWatch(Loop& loop)
    : loop_(loop), name_(ThreadName()), quiet_timer_(loop, [this] { SumUp(); }) {}

void StallWatch::OnPaused(Instant due, Instant now) {
  lateness_ = now - std::max(due, free_since_);
  free_since_ = now;
}

void StallWatch::OnTurnBegun(Instant due) {
  const Instant now = loop_.now();
  lateness_ += now - std::min(now, std::max(due, free_since_));
  if (now - cpu_time_read_ < kCpuTimePeriod) return;
  cpu_time_read_ = now;
  cpu_time_ = ThreadCpuTime();
}

void StallWatch::OnTurnEnded(Instant now) {
  const Duration turn_length = now - loop_.now();
  if (lateness_ + turn_length > kStallLength) Report(turn_length);
  lateness_ = {};
  free_since_ = now;
}

void StallWatch::Report(Duration turn_length) {
  stalls.Add();
  const Duration length = lateness_ + turn_length;
  if (quiet_timer_.armed()) {
    ++unlogged_count_;
    unlogged_longest_ = std::max(unlogged_longest_, length);
    return;
  }
  quiet_timer_.At(loop_.now() + turn_length + kQuietTime);
  const Duration running = std::min(ThreadCpuTime() - cpu_time_, turn_length);
  spdlog::warn(
      "event loop {} stalled for {:.1f} ms: it woke {:.1f} ms late, ran for {:.1f} ms, and was off "
      "the CPU for {:.1f} ms of its turn",
      name_, Ms(length), Ms(lateness_), Ms(running), Ms(turn_length - running));
}

void StallWatch::SumUp() {
  if (unlogged_count_ == 0) return;
  spdlog::warn("event loop {} stalled again, for up to {:.1f} ms; stalls since its last line: {}",
               name_, Ms(unlogged_longest_), unlogged_count_);
  unlogged_count_ = 0;
  unlogged_longest_ = {};
  quiet_timer_.After(kQuietTime);
}

}  // namespace weir::io
