#pragma once

#include "common/io/loop/loop.h"

namespace weir::lease {

// A node's monotonic clock as others get to see it. It starts at a random number and wraps around,
// so no reading of another node's clock, or of this node's before a restart, comes near it.
class Clock {
 public:
  explicit Clock(io::Loop& loop) : loop_(loop), base_(loop.Random()) {}

  uint64_t Read() const { return At(loop_.ExactNow()); }
  uint64_t At(Instant time) const { return base_ + time.time_since_epoch().count(); }
  // What takes its place after so many restarts.
  Clock Restarted(uint64_t count) const {
    constexpr uint64_t kStride = 0x9e3779b97f4a7c15;  // Its multiples lie far apart.
    Clock restarted = *this;
    restarted.base_ += count * kStride;
    return restarted;
  }

 private:
  io::Loop& loop_;
  uint64_t base_;
};

// How far one reading of a Clock lies after another.
inline Duration Distance(uint64_t from, uint64_t to) {
  return Duration(static_cast<int64_t>(to - from));
}

// What another node's Clock showed at some instant between a question and its answer.
struct Reading {
  // The least and the most that it may show at that time. NTP changes a clock's pace by half a
  // thousandth at most. A greater error makes a fence fall early or late by as much.
  uint64_t LeastAt(Instant time) const { return Advanced(time - answered, -1); }
  uint64_t MostAt(Instant time) const { return Advanced(time - asked - held, +1); }

  uint64_t Advanced(Duration by, int error_sign) const {
    return value + (by + error_sign * std::chrono::abs(by) / 1000).count();
  }

  uint64_t value = 0;
  Instant asked;
  Instant answered;
  Duration held{};  // For so long the other node had had the question by then.
};

}  // namespace weir::lease
