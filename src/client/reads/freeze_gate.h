#pragma once

#include <list>

#include "common/io/loop/loop.h"

namespace weir::client {

// Spaces out a client's freezes, so that greedy readers hold writes for a small part of the time.
//
// Snapshots that wait together freeze together, as a batch. One that comes after a calm starts at
// once. Otherwise batches start at round times of the wall clock, about four freezes apart, so
// that those of all greedy clients fall together too. A wrong clock costs only that.
class FreezeGate {
 public:
  // Runs with false if the wait was too long. After true, Leave() must follow.
  using Admit = absl::AnyInvocable<void(bool)>;

  explicit FreezeGate(io::Loop& loop) : loop_(loop), timer_(loop, [this] { Open(); }) {}

  // Never runs `admit` inside this call.
  void Enter(size_t range_count, Admit admit);
  // The releases are on their way.
  void Leave();

  // A drain costs a round trip, so snapshots begin with one only while they keep meeting locks.
  void NoteLocks() { drains_until_ = loop_.now() + 10s; }
  bool NeedsDrain() const { return loop_.now() < drains_until_; }
  // Of the last that ended in time.
  Duration drain_time() const { return drain_time_; }
  void NoteDrainTime(Duration time) { drain_time_ = time; }

 private:
  struct Waiter {
    size_t range_count;
    Duration deadline;  // By `clock_`.
    Admit admit;
  };

  void AdvanceClock();
  void Schedule();
  void Open();

  io::Loop& loop_;
  std::list<Waiter> waiters_;
  size_t inside_count_ = 0;
  Duration clock_{};  // It skips long gaps between polls.
  Instant clock_advanced_;
  // Of the last batch.
  Instant began_;
  Instant ended_;
  Duration usual_length_{};
  Instant drains_until_ = Instant::min();
  Duration drain_time_{};
  io::Timer timer_;
};

}  // namespace weir::client
