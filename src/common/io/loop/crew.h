#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "common/io/loop/event_loop.h"
#include "common/io/loop/periods.h"

namespace weir::io {

class EpollLoop;

// Lanes that share their connections, and so make no more packets than one lane would.
//
// Those connections live on network loops, which have no threads. Whichever lane is awake turns
// them, one lane at a time. All lanes begin a step together: they read the network loops side by
// side, then each handles its own input, and the last to finish sends for all. So no thread wakes
// another on a request's way, and a lane that is slow or stuck holds up the rest for one poll.
//
// With light traffic there are no periods. A lane then sends its output at once, and each network
// loop wakes one of the lanes. If that is stuck, the next turn of any other stands in.
// See journal/lanes-in-phase.md.
class Crew {
 public:
  explicit Crew(std::span<EventLoop* const> lanes);
  ~Crew();

  EpollLoop& network_loop(size_t choice) { return *seats_[choice % seats_.size()].network_loop; }
  Periods& periods() { return periods_; }

  // Those on the shared connections, by all lanes.
  uint64_t socket_call_count() const { return socket_call_count_.load(std::memory_order_relaxed); }

  // The rest is for the lane in that seat, on its thread.

  // Takes the spacing that its pacer wants, and returns the longest that any lane's does.
  Duration AgreeOnSpacing(size_t seat, Duration wanted);
  // When it must poll even without input. The least instant means that input is left over.
  Instant Deadline(size_t seat) const;
  // It has begun a step, whose sends wait for all lanes that have work.
  void HoldSends(Instant now);
  void BeginTurn(size_t seat);
  // Brings all lanes their input. `rung` says that this seat's network loop has events.
  void Receive(size_t seat, bool rung);
  // Waits briefly for what other lanes are still reading.
  void AwaitReaders() const;
  void EndTurn(size_t seat);
  // The last to leave sends what is left, and closes the connections.
  void Leave(size_t seat);

 private:
  enum class Polls : bool { kNo, kYes };

  struct Seat {
    // Written by the seat's lane.
    alignas(64) EpollLoop* lane = nullptr;
    std::atomic<Duration> wanted_spacing = Duration();
    std::atomic<bool> in_turn = false;
    std::atomic<Instant> served_step = Instant();  // The start of its last whole turn's step.

    // Written by whichever lane has taken the network loop.
    alignas(64) std::unique_ptr<EpollLoop> network_loop;
    std::atomic<bool> taken = false;
    std::atomic<bool> being_read = false;
    std::atomic<Instant> polled_at = Instant();
    std::atomic<Instant> deadline = Instant();
    std::atomic<bool> holds_output = false;
    std::atomic<Phase> phase = Phase();
  };

  bool holds_sends() const { return held_since_.load() != Instant::max(); }
  void ReleaseSends();
  bool IsAwaited(const Seat& seat) const;
  bool HasOutput(const Seat& seat) const;
  // Turns the seat's network loop on `lane`'s thread, unless another lane is at it. Whoever leaves
  // it looks for further output, so none is stranded.
  void Turn(Seat& seat, EpollLoop& lane, Polls polls);

  std::vector<Seat> seats_;
  Periods periods_;
  std::atomic<Instant> held_since_ = Instant::max();
  std::atomic<Phase> released_phase_ = Phase();
  std::atomic<uint64_t> socket_call_count_ = 0;
  std::atomic<bool> has_many_peers_ = false;
  std::atomic<size_t> left_count_ = 0;
};

}  // namespace weir::io
