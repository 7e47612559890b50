#pragma once

#include <map>
#include <optional>

#include "common/io/loop/loop.h"
#include "compute/owner/expiry/clock_vote.h"
#include "compute/owner/replication/peer.h"

namespace weir::owner {

// A point in a lane's work. Moments are ordered by their numbers, which no clock can upset. Those
// between two questions have the same.
struct Moment {
  bool operator==(const Moment&) const = default;

  uint64_t number = 0;
  Instant at;  // Only to limit waits.
};

class NodeClocks;

// What a lane knows of one memory node's clock. It asks only while somebody wants to know, and one
// question at a time.
class NodeClock {
 public:
  NodeClock(io::Loop& loop, Peer& peer, NodeClocks& all);

  // Sees to it that a question leaves after that moment.
  void AskSince(Moment moment);
  // The answer to such a question, as it came.
  std::optional<ClockReading> Since(Moment moment) const;
  // Whether an answer is worth waiting for.
  bool responsive() const;

  // The most that the clock is likely to show by now; nothing unless it has answered lately. This
  // trusts the lane's own clock, so no key may expire by it, and no deadline count from it.
  std::optional<ClockReading> Guess();

 private:
  struct Answer {
    ClockReading reading;
    Moment asked;
    Duration own_wall_time;  // When it was asked for.
  };

  void Ask();

  io::Loop& loop_;
  Peer& peer_;
  NodeClocks& all_;
  std::optional<Answer> answer_;
  std::optional<Instant> asking_since_;
  std::optional<Instant> failed_at_;
  bool is_starting_ = false;  // That was why, so it will soon answer.
  Moment wanted_;
  io::Deferred question_{loop_, [this] { Ask(); }};  // One does for all moments of a turn.
};

// Those of all the lane's peers.
class NodeClocks {
 public:
  explicit NodeClocks(io::Loop& loop) : loop_(loop) {}

  // The peer must not outlive this.
  NodeClock& Of(Peer& peer) { return clocks_.try_emplace(&peer, loop_, peer, *this).first->second; }
  Moment Now() const { return {question_count_ + 1, loop_.now()}; }
  // For a question that leaves now. Later moments have a higher number.
  Moment OnQuestion() { return {++question_count_, loop_.now()}; }
  uint64_t answer_count() const { return answer_count_; }

  // Runs the task once any question has been answered, or has failed.
  void AfterNextAnswer(Task task) { listeners_.push_back(std::move(task)); }
  void OnAnswer() {
    ++answer_count_;
    for (Task& task : std::exchange(listeners_, {})) task();
  }

 private:
  io::Loop& loop_;
  std::map<const Peer*, NodeClock> clocks_;
  uint64_t question_count_ = 0;
  uint64_t answer_count_ = 0;
  std::vector<Task> listeners_;
};

}  // namespace weir::owner
