#pragma once

#include <map>
#include <optional>
#include <tuple>

#include "compute/owner/lane.h"
#include "compute/owner/replication/replicator.h"

namespace weir::owner {

// Reads the clocks of one range's replicas. The lane's own clock has no vote, as it may share a
// machine with one of them. Nor does it bring old answers up to date, which would give them all its
// error. So whoever needs the time names a moment, and waits for answers to later questions.
class ReplicaClocks {
 public:
  ReplicaClocks(Lane& lane, Replicator& log) : lane_(lane), log_(log) {}

  void AskSince(Moment moment);
  // The span has begun by now, and had not ended at that moment. Nothing until a quorum has
  // answered, and for a while longer if it disagrees.
  std::optional<TimeSpan> Since(Moment moment);
  // The same, but on a secondary it is what the clocks say, and not the time of its phase.
  std::optional<TimeSpan> TrueTimeSince(Moment moment);
  // Gets what Since() gives; nothing if that took too long. It never runs at once.
  using Waiter = absl::AnyInvocable<void(std::optional<TimeSpan>)>;
  void Await(Moment moment, Waiter waiter);
  void GiveUpWaiters();

  // Of NodeClock::Guess().
  std::optional<TimeSpan> Guess() const;

 private:
  template <class Visit>
  void ForEachClock(Visit visit) const;
  std::optional<TimeSpan> Vote(Moment moment) const;
  void Listen();
  void Review();
  void OnDelay();

  Lane& lane_;
  Replicator& log_;
  std::multimap<uint64_t, std::pair<Moment, Waiter>> waiters_;  // By the moment's number.
  // The writes of one turn all ask the same.
  struct {
    std::tuple<Moment, Instant, uint64_t> when;  // The moment, the turn and the count of answers.
    std::optional<TimeSpan> span;
  } last_vote_;
  bool listening_ = false;
  io::Deferred review_{lane_.loop, [this] { Review(); }};
  io::Timer delay_timer_{lane_.loop, [this] { OnDelay(); }};
  Lifetime lifetime_;
};

}  // namespace weir::owner
