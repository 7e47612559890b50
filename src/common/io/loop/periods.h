#pragma once

#include <atomic>
#include <cstdint>

#include "common/base/types.h"

namespace weir::io {

// Which sockets have had their send renewed, and how often.
struct Phase {
  // Calls are renewed by each step to an even number, and replies by each to an odd one.
  uint64_t renewal_count(bool of_replies) const { return (number + (of_replies ? 1 : 0)) / 2; }
  bool operator==(const Phase&) const = default;

  uint64_t number = 3;
};

// The periods of one loop, or of all lanes of a crew. A period lasts long enough to make up for the
// sends of the one before. A long one has two steps: calls leave with the first, and replies with
// the second. That halves the bursts, which would wait for each other on their way out.
//
// Any thread may use it. A race may lose a few sends of the count, or show a step with the last
// one's length.
class Periods {
 public:
  // Of the present step.
  Instant start() const { return start_; }
  Duration length() const { return length_; }
  Phase phase() const { return {phase_}; }
  bool is_half() const { return is_half_; }

  void CountSend() { send_count_.fetch_add(1, std::memory_order_relaxed); }

  struct Limits {
    Duration time_per_send{};
    Duration whole_max{};  // A longer period has two steps.
    Duration period_max{};
  };
  // The step has lasted `overtime` longer than it had to. False if another lane has ended it.
  bool EndStep(Instant its_start, Instant now, Duration overtime, const Limits& limits);

 private:
  std::atomic<Instant> start_ = Instant();
  std::atomic<Duration> length_ = Duration();
  std::atomic<uint64_t> phase_ = Phase().number;
  std::atomic<bool> is_half_ = false;
  std::atomic<int64_t> send_count_ = 0;
};

}  // namespace weir::io
