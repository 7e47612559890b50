#pragma once

#include <array>
#include <deque>

#include "common/io/loop/loop.h"
#include "memory/journal/journal.h"

namespace weir::replica {

// Gives the journal the first claim on the disk. While steps of flushes and merges arrive, it times
// how long the journal takes to commit what it holds. The longer that is, the fewer steps of each
// kind run at once, down to one. If it is far too long, they also pause. A backlog of large reads
// pauses too, but goes on even if the journal never commits, as on a full device.
class DiskGate {
 public:
  enum class Mode : uint8_t {
    kPatient,
    kPressed,  // The work cannot wait, whatever slows the journal. No pauses, and more at once.
    kOpen,     // Nothing is held back.
  };
  enum Kind : uint8_t { kFlush, kMerge, kRead };

  DiskGate(io::Loop& loop, journal::Journal& journal)
      : loop_(loop),
        journal_(journal),
        pause_(loop, [this] { EndPause(); }),
        reads_due_(loop, [this] { AdmitReads(); }) {}

  void Pass(Kind kind, Task step);
  // How many of a job's steps may follow each other on one pass. Each pass costs two wake-ups and
  // a wait for the loop, so it is several while the journal is quick.
  size_t steps_per_pass() const { return mode_ == Mode::kOpen || quick_ ? 4 : 1; }
  // Only the steps that report these count as running.
  void OnStepBegun(Kind kind) { ++lines_[kind].running_count; }
  void OnStepEnded(Kind kind);

  void SetMode(Mode mode);

 private:
  struct Line {
    std::deque<Task> waiting;  // Bounded by one step for each job, and by the ReadGate.
    size_t running_count = 0;
  };

  void Probe();
  void OnProbed(Duration delay);
  void EndPause();
  void Admit();
  void AdmitReads();
  bool HasRoom(const Line& line) const;

  io::Loop& loop_;
  journal::Journal& journal_;
  std::array<Line, 3> lines_;
  Mode mode_ = Mode::kPatient;
  size_t window_ = 1;    // Of each kind.
  Instant clear_until_;  // By the last commit that was timed.
  bool quick_ = false;   // Likewise.
  bool probing_ = false;
  io::Timer pause_;
  io::Timer reads_due_;
};

}  // namespace weir::replica
