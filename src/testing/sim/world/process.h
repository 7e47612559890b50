#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "common/base/lifetime.h"
#include "common/io/loop/executor.h"
#include "common/io/loop/loop.h"
#include "testing/sim/settings.h"
#include "testing/sim/world/world.h"

namespace weir::sim {

class Network;
class Socket;

inline constexpr Duration kWallTimeAtStart = 1'800'000'000s;

// A machine: its name, which is also its address, and its clocks. It outlives its processes.
struct Host {
  Host(std::string name, World& world, const Physics& physics);

  // How long the run has lasted at `now`, by what drives both its clocks.
  Duration Ticks(Duration now) const;
  // From `now` on, both clocks stand still for `pause`, and then run at that pace.
  void SetPace(Duration now, int64_t percent, Duration pause = {});

  std::string name;
  bool is_memory_node = name.starts_with("memory-");
  Duration boot_offset{};
  int64_t clock_percent = 100;  // The pace of the monotonic clock.
  Duration wall_offset{};
  struct {
    Duration since{};
    Duration ticks_before{};
    int64_t percent = 100;
  } pace;
  // Whether its last process ended without closing its connections.
  bool dark = false;
};

// A simulated thread.
class Thread {
 public:
  virtual ~Thread() = default;

  void StallUntil(Duration time) { stalled_until_ = std::max(stalled_until_, time); }

 protected:
  Duration stalled_until_{};
  Lifetime lifetime_;
};

// An event loop whose turns are events of the world.
class Loop final : public io::Loop, public Thread {
 public:
  Loop(Network& network, Host& host);
  ~Loop() override;

  uint64_t WallTime() const override;
  void Post(Task task) override;
  std::unique_ptr<io::Stream> Dial(const io::Endpoint& endpoint) override;

  // The socket gets to read, or to send, in the next turn.
  void MarkReadable(std::shared_ptr<Socket> socket);
  void MarkWritable(std::shared_ptr<Socket> socket);
  void AfterEachTurn(Task task) { after_turn_ = std::move(task); }
  // No turn follows.
  void Stop();

  Host& host() const { return host_; }

 private:
  Instant ReadClock() const;
  void Wake();
  void ScheduleTurn(Duration time);
  void Turn();

  Network& network_;
  World& world_;
  Host& host_;
  Task after_turn_ = [] {};
  std::vector<Task> posted_;
  std::vector<std::shared_ptr<Socket>> readable_;
  std::vector<std::shared_ptr<Socket>> writable_;
  std::vector<Duration> scheduled_;  // The times of its events in the world, latest first.
  // In this turn. Each adds a nanosecond, since a real wall clock moves while now() does not.
  mutable uint64_t wall_reading_count_ = 0;
  bool turning_ = false;
  bool stopped_ = false;
};

// Runs each task some time after it was submitted. With several threads, tasks overtake each other.
class Executor final : public io::Executor, public Thread {
 public:
  Executor(Network& network, const Host& host, size_t thread_count);

  void Submit(Task task) override;
  // Drops the tasks that have not run, and all that are submitted later.
  void Stop();

 private:
  void StartWaiting();
  void Finish(uint64_t id);

  World& world_;
  const Physics& physics_;
  const Host& host_;
  size_t thread_count_;
  std::deque<Task> waiting_;
  std::map<uint64_t, Task> started_;
  uint64_t last_id_ = 0;
  bool stopped_ = false;
};

// The threads of one run of a program. Whatever uses them must go after Stop() and before this.
class Process {
 public:
  Process(Network& network, Host& host) : network_(network), host_(host) { host.dark = false; }
  ~Process() { Stop(); }

  Loop& AddLoop();
  Executor& AddExecutor(size_t thread_count);

  void StopLoops();
  void Stop();
  const std::vector<Thread*>& threads() const { return threads_; }

 private:
  Network& network_;
  Host& host_;
  std::vector<std::unique_ptr<Loop>> loops_;
  std::vector<std::unique_ptr<Executor>> executors_;
  std::vector<Thread*> threads_;
};

}  // namespace weir::sim
