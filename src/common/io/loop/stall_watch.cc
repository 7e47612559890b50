#include "common/io/loop/stall_watch.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>
#include <ctime>

#include "common/base/counter.h"

namespace weir::io {
namespace {

constexpr Duration kStallLength = 10ms;
constexpr Duration kQuietTime = 1s;
// A sample takes two system calls. The parts of a stall may be wrong by this much.
constexpr Duration kSamplePeriod = 2ms;

Counter stalls("weir_loop_stalls_total", "Times that a loop kept its work waiting for over 10 ms.");

std::string ThreadName() {
  char name[16] = "";
  prctl(PR_GET_NAME, name);
  return name;
}

double Ms(Duration length) { return std::chrono::duration<double, std::milli>(length).count(); }

}  // namespace

StallWatch::StallWatch(Loop& loop)
    : loop_(loop),
      name_(ThreadName()),
      schedstat_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)),
      quiet_timer_(loop, [this] { SumUp(); }) {}

// The file holds "RUNNING RUNNABLE SLICES", but its first figure is only as new as the last tick.
StallWatch::Usage StallWatch::ReadUsage() const {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  Usage usage{.running = time.tv_sec * 1s + time.tv_nsec * 1ns};
  char text[64] = "";
  const bool has_text = pread(schedstat_.get(), text, sizeof(text) - 1, 0) > 0;
  if (has_text) usage.runnable = std::strtoll(text + std::strcspn(text, " "), nullptr, 10) * 1ns;
  return usage;
}

Duration StallWatch::Sample(Instant now) {
  if (now - sampled_at_ < kSamplePeriod) return 0ns;
  sampled_at_ = now;
  const Usage before = std::exchange(usage_, ReadUsage());
  return usage_.runnable - before.runnable;
}

void StallWatch::OnPaused(Instant due, Instant now) {
  lateness_ = now - std::max(due, free_since_);
  free_since_ = now;
}

void StallWatch::OnTurnBegun(Instant due) {
  const Instant now = begun_ = loop_.now();
  const Instant wanted = std::min(due, now - Sample(now));
  lateness_ += now - std::max(wanted, free_since_);
}

void StallWatch::OnTurnEnded(Instant now) {
  const Duration turn_length = now - begun_;
  if (lateness_ + turn_length > kStallLength) Report(turn_length);
  // Or what this turn waited for a CPU would be counted again for the next.
  if (turn_length > kSamplePeriod) Sample(now);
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
  quiet_timer_.At(begun_ + turn_length + kQuietTime);
  const Duration running = std::min(ReadUsage().running - usage_.running, turn_length);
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
