#pragma once

#include <string>

#include "io/loop.h"

namespace weir::io {

// Counts and logs the times that a loop kept its work waiting for over 10 ms, whether a turn took
// that long or the thread woke late for it. Only a timer or a pause between turns shows lateness:
// nothing says since when input has been there.
//
// It logs one stall, and then sums up the next second's in one line. It lives on the loop's thread.
class StallWatch {
 public:
  // The log calls the loop by the name of this thread.
  explicit StallWatch(Loop& loop);

  // The thread was to pause between two turns until `due`, and has now woken.
  void OnPaused(Instant due, Instant now);
  // The loop's clock has just been read. `due` is when the turn was wanted, even without input.
  void OnTurnBegun(Instant due);
  void OnTurnEnded(Instant now);

 private:
  void Report(Duration turn_length);
  void SumUp();

  Loop& loop_;
  const std::string name_;
  Instant free_since_ = Instant::max();  // The end of the last turn or pause.
  Duration lateness_{};                  // Of this turn.
  Duration cpu_time_{};                  // The thread's, shortly before this turn.
  Instant cpu_time_read_;
  size_t unlogged_count_ = 0;
  Duration unlogged_longest_{};
  Timer quiet_timer_;
};

}  // namespace weir::io
