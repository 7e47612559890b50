#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <utility>
#include <vector>

#include "common/base/types.h"
#include "common/io/net/stream.h"

namespace weir::io {

class Timer;

// The only source of time, chance and network for protocol code, so that the simulator can run
// that code unchanged. One turn handles input and posted tasks, then due timers, then deferred
// tasks, and then sends all output. Only Post() may be called from another thread.
class Loop {
 public:
  explicit Loop(uint64_t seed) : random_(seed) {}
  Loop(const Loop&) = delete;
  Loop& operator=(const Loop&) = delete;
  virtual ~Loop() = default;

  // Monotonic; read at the start of the turn.
  Instant now() const { return now_; }
  // When the turn before began. Input that had arrived by then was offered in that turn, unless its
  // stream was paused or had more than its share.
  Instant previous_turn() const { return previous_turn_; }
  // The same clock, read afresh. The process may have been frozen since the turn began.
  virtual Instant ExactNow() const { return now_; }
  // Monotonic too, but it also counts any time for which the machine knows that it slept.
  virtual Duration Uptime() const { return ExactNow().time_since_epoch(); }
  // Nanoseconds since 1970. It may jump, so no answer may depend on it.
  virtual uint64_t WallTime() const = 0;

  uint64_t Random() { return random_(); }

  // Runs the task in a later turn.
  virtual void Post(Task task) = 0;
  // Runs the task at the end of this turn, which is how work is batched.
  void Defer(Task task) { deferred_.push_back(std::move(task)); }

  // A loop that counts many requests may space its turns out, to serve them in larger batches.
  void CountRequest(uint64_t count = 1) { request_count_ += count; }
  // The next turn follows without a pause. Within that time, if one is given, so does every turn,
  // and sends keep to no cadence.
  void Hurry(Duration length = 0ns) { hurried_until_ = std::max(hurried_until_, now_ + length); }
  Instant hurried_until() const { return hurried_until_; }
  // Whether the input that is being handled has had its share of this turn.
  bool ShareIsUsed() const { return share_end_ != Instant::max() && ExactNow() >= share_end_; }
  // A stream has input that this turn leaves for the next.
  void NoteInputLeft() { input_left_ = true; }
  // For how long every turn has left input over.
  Duration behind_for() const { return behind_since_ ? now_ - *behind_since_ : 0ns; }
  // For a while, paced turns are half as far apart. It is for requests that take many turns.
  void HalveSpacing() { halved_until_ = now_ + 100ms; }
  // How far apart the turns are being kept. Whoever turns the loop sets it.
  Duration spacing() const { return spacing_; }
  void set_spacing(Duration spacing) { spacing_ = spacing; }
  // Likewise, the share of about the last half second that went into turns.
  double busy_share() const { return busy_share_; }
  void set_busy_share(double share) { busy_share_ = share; }

  // Never blocks or fails: trouble is reported by closing the stream.
  virtual std::unique_ptr<Stream> Dial(const Endpoint& endpoint) = 0;
  // It may dial so many nodes of one kind, which decides whether lanes share their connections.
  void NotePeerCount(size_t count) { peer_count_ = std::max(peer_count_, count); }

 protected:
  size_t peer_count() const { return peer_count_; }
  void BeginTurn(Instant now) { previous_turn_ = std::exchange(now_, now); }
  // Runs due timers, then deferred tasks, those deferred meanwhile included.
  void FinishTurn();
  // But for those that run last, so it may also be used amid a turn.
  void RunDeferred();
  // After each turn.
  void NoteBacklog(bool in_sockets) {
    if (!std::exchange(input_left_, false) && !in_sockets) return behind_since_.reset();
    if (!behind_since_) behind_since_ = now_;
  }
  bool behind() const { return behind_since_.has_value(); }
  void set_share_end(Instant end) { share_end_ = end; }
  // When a turn is next needed even without input; Instant::max() if never.
  Instant next_deadline() const;
  uint64_t request_count() const { return request_count_; }
  bool hurried() const { return now_ <= hurried_until_; }
  bool spacing_halved() const { return now_ < halved_until_; }

 private:
  friend class Deferred;
  friend class Timer;

  Instant now_;
  Instant previous_turn_;
  uint64_t request_count_ = 0;
  size_t peer_count_ = 0;
  Instant hurried_until_;
  Instant halved_until_;
  Instant share_end_ = Instant::max();
  bool input_left_ = false;
  std::optional<Instant> behind_since_;
  Duration spacing_{};
  double busy_share_ = 0;
  std::mt19937_64 random_;
  std::multimap<Instant, Timer*> timers_;
  std::vector<Task> deferred_;
  std::vector<Task> last_;
};

// A task that is often deferred to the end of a turn. Unlike one that a Lifetime guards, it costs
// no allocation.
class Deferred {
 public:
  // A turn may run its deferred tasks early, to send the replies that its answers have led to. A
  // task that closes a batch of calls runs last instead, so that the turn makes only one batch.
  enum class Runs : bool { kInOrder, kLast };

  Deferred(Loop& loop, Task task, Runs runs = Runs::kInOrder)
      : tasks_(runs == Runs::kLast ? loop.last_ : loop.deferred_), task_(std::move(task)) {}
  Deferred(const Deferred&) = delete;
  Deferred& operator=(const Deferred&) = delete;
  ~Deferred() { Cancel(); }

  // Does nothing if the task is waiting already. The task may destroy this, as its last act.
  void Schedule() {
    if (place_) return;
    place_ = tasks_.size();
    tasks_.emplace_back([this] {
      place_.reset();
      task_();
    });
  }
  void Cancel() {
    if (place_) tasks_[*std::exchange(place_, std::nullopt)] = [] {};
  }

 private:
  std::vector<Task>& tasks_;
  Task task_;
  std::optional<size_t> place_;
};

// A one-shot timer that can be set again. Its task may destroy it, as the last thing it does.
class Timer {
 public:
  Timer(Loop& loop, Task task) : loop_(loop), task_(std::move(task)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { Cancel(); }

  void At(Instant deadline);
  void After(Duration delay) { At(loop_.now() + delay); }
  // Like At(), but keeps an earlier deadline.
  void NoLaterThan(Instant deadline) {
    if (!armed_ || deadline < entry_->first) At(deadline);
  }
  void Within(Duration delay) { NoLaterThan(loop_.now() + delay); }
  void Cancel();
  bool armed() const { return armed_; }

 private:
  friend class Loop;

  Loop& loop_;
  Task task_;
  std::multimap<Instant, Timer*>::iterator entry_;
  bool armed_ = false;
};

}  // namespace weir::io
