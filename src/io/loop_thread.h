#pragma once

#include <memory>
#include <string>
#include <thread>

#include "io/event_loop.h"

namespace weir::io {

// An event loop and the thread that turns it, from construction until Stop(). Stopping is apart
// from destruction so that what lives on the loop can be destroyed in between.
class LoopThread {
 public:
  explicit LoopThread(const std::string& name, Credentials credentials = {});
  ~LoopThread() { Stop(); }

  EventLoop& loop() { return *loop_; }

  // Runs the task on the loop and waits for it. Not from the loop's own thread, nor after Stop().
  void Call(Task task);

  // Runs the tasks posted so far, and joins.
  void Stop();

 private:
  std::unique_ptr<EventLoop> loop_;
  std::thread thread_;
};

}  // namespace weir::io
