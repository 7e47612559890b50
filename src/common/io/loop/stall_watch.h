#pragma once

#include <string>

#include "common/base/clock.h"
#include "common/io/loop/loop.h"
#include "common/io/net/socket.h"

namespace weir::io {

// Counts and logs the times that a loop kept its work waiting for over 10 ms, whether a turn took
// that long or the thread woke late for it. A thread is late by what it overslept a timer or a
// pause, or by what it waited for a CPU. So a frozen process shows only in loops that had a timer
// due.
//
// It logs one stall, and then sums up the next second's in one line. It lives on the loop's thread.
class StallWatch {
 public:
  // The log calls the loop by the name of this thread.
  explicit StallWatch(Loop& loop);

  // The thread's totals.
  struct Usage {
    Duration running{};
    Duration runnable{};  // Waiting for a CPU.
  };
  // As of the last sample, which is a few turns old at most.
  Usage usage() const { return usage_; }
  const std::string& name() const { return name_; }

  // The thread was to pause between two turns until `due`, and has now woken.
  void OnPaused(Instant due, Instant now);
  // The loop's clock has just been read. `due` is when the turn was wanted, even without input.
  void OnTurnBegun(Instant due);
  void OnTurnEnded(Instant now);

 private:
  Usage ReadUsage() const;
  // Returns how long the thread has waited for a CPU since the last sample; 0 if that is recent.
  Duration Sample(Instant now);
  void Report(Duration turn_length);
  void SumUp();

  Loop& loop_;
  const std::string name_;
  const FileDescriptor schedstat_;
  Instant free_since_ = Now();  // The end of the last turn or pause.
  Instant begun_;
  Duration lateness_{};  // Of this turn.
  Usage usage_ = ReadUsage();
  Instant sampled_at_;
  size_t unlogged_count_ = 0;
  Duration unlogged_longest_{};
  Timer quiet_timer_;
};

}  // namespace weir::io
