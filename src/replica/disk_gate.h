#pragma once

#include <deque>

#include "io/loop.h"
#include "journal/journal.h"

namespace weir::replica {

// Gives the journal the first claim on the disk. A step of a flush or a merge waits until the
// journal has committed all that it held when the step arrived. If that was quick, all waiting
// steps go. Otherwise one goes, a flush if there is one, after a pause that grows with the delay.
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
  io::Timer pause_;
};

}  // namespace weir::replica
