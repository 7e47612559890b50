#pragma once

#include <atomic>
#include <memory>

#include "common/base/types.h"
#include "common/io/net/socket.h"

namespace weir::io {

// Carries tasks from any thread to a loop, in order. It takes no lock, so a low-priority thread
// that loses its core in the middle of Post() holds up neither the loop nor other posters.
// Posters bound it: each task answers work that the loop asked for.
class Inbox {
 public:
  Inbox();
  // Drops the tasks that are left.
  ~Inbox();

  void Post(Task task);
  // Its two halves, for a poster whom the loop outlives.
  void Put(Task task);
  void Ring();
  bool empty() const { return newest_ == nullptr; }

  // The rest is for the loop's thread.

  // Watch it edge-triggered; it is never read.
  const FileDescriptor& doorbell() const { return doorbell_; }
  // False if tasks are waiting. Otherwise the next Post() rings the doorbell.
  bool PrepareToSleep();
  // Posts need not ring it any more.
  void NoteAwake() { sleep_.store(0, std::memory_order_relaxed); }
  // Runs the tasks posted so far.
  void Run();

 private:
  struct Letter {
    Task task;
    Letter* next = nullptr;
  };

  // Hands over the tasks posted so far, oldest first.
  template <class Visit>
  void Drain(Visit visit);

  FileDescriptor doorbell_;
  uint64_t sleep_count_ = 0;
  // Owns the chain of letters.
  std::atomic<Letter*> newest_ = nullptr;
  // The number of the sleep that still needs a ring, or 0.
  std::atomic<uint64_t> sleep_ = 0;
  // A task may lead to the loop's destruction before its Post() has returned.
  std::atomic<uint32_t> poster_count_ = 0;
};

}  // namespace weir::io
