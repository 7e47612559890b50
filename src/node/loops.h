#pragma once

#include <deque>
#include <vector>

#include "common/io/loop/loop_thread.h"
#include "common/io/loop/thread_pool.h"
#include "common/io/net/listener.h"
#include "node/countdown.h"

namespace weir::node {

// A node's event loops. They stand still before Start() and after Stop(), so that what lives on
// them can be built and destroyed by one thread.
class Loops {
 public:
  explicit Loops(io::Credentials credentials) : credentials_(std::move(credentials)) {}
  ~Loops() { Stop(); }

  io::EventLoop& Add(std::string thread_name) {
    threads_.emplace_back(std::move(thread_name), credentials_, io::LoopThread::Begin::kOnStart);
    return threads_.back().loop();
  }

  // A crew of `count` lanes, numbered from `first`.
  std::vector<io::EventLoop*> AddLanes(uint32_t first, uint32_t count, Duration turn_spacing) {
    std::vector<io::EventLoop*> lanes;
    for (uint32_t index = first; index < first + count; ++index) {
      lanes.push_back(&Add("lane-" + std::to_string(index)));
      lanes.back()->set_turn_spacing(turn_spacing);
    }
    io::EventLoop::FormCrew(lanes);
    return lanes;
  }

  // For leases, which must be on time however busy the machine is.
  io::EventLoop& AddUrgent(std::string thread_name) {
    io::EventLoop& loop = Add(std::move(thread_name));
    loop.Post(io::RaiseThisThread);
    return loop;
  }

  void Start() {
    for (io::LoopThread& thread : threads_) thread.Start();
  }

  // The same, but `last` starts only once `meanwhile` has returned.
  void Start(const io::EventLoop& last, Task meanwhile) {
    for (io::LoopThread& thread : threads_) {
      if (&thread.loop() != &last) thread.Start();
    }
    meanwhile();
    for (io::LoopThread& thread : threads_) {
      if (&thread.loop() == &last) thread.Start();
    }
  }

  void Stop() {
    // All are told before any is waited for.
    for (io::LoopThread& thread : threads_) thread.loop().Stop();
    for (io::LoopThread& thread : threads_) thread.Stop();
  }

 private:
  io::Credentials credentials_;
  std::deque<io::LoopThread> threads_;
  std::jthread rereader_ = io::KeepRereading({credentials_.secret, credentials_.password},
                                             credentials_.users, credentials_.tls);
};

// From another thread. When it returns, the lanes have been handed all that the listener accepted.
inline void ClosePort(io::EventLoop& door, io::Listener& listener) {
  constexpr Duration kPatience = 16s;
  Countdown closed;
  door.Post([&listener, done = closed.Add()]() mutable {
    listener.Close();
    done();
  });
  closed.Wait(kPatience);
}

}  // namespace weir::node
