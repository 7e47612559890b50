#pragma once

#include <deque>

#include "io/loop.h"
#include "journal/journal.h"

namespace weir::replica {

// Gives the journal the first claim on the disk. While steps of flushes and merges arrive, it times
// how long the journal takes to commit what it holds. If that was quick, all steps go for a moment.
// Otherwise one goes, a flush if there is one, after a pause that grows with the delay.
class DiskGate {
 public:
  DiskGate(io::Loop& loop, journal::Journal& journal)
      : loop_(loop), journal_(journal), pause_(loop, [this] { Admit(1); }) {}

  void PassFlush(Task step) { Pass(flushes_, std::move(step)); }
  void PassMerge(Task step) { Pass(merges_, std::move(step)); }

  // An open gate holds nothing back.
  void SetOpen(bool open);

 private:
  void Pass(std::deque<Task>& queue, Task step);
  void Probe();
  void Admit(size_t count);

  io::Loop& loop_;
  journal::Journal& journal_;
  // Each job has one step at a time, which bounds these.
  std::deque<Task> flushes_;
  std::deque<Task> merges_;
  bool open_ = false;
  bool probing_ = false;
  Instant clear_until_;
  io::Timer pause_;
};

}  // namespace weir::replica
