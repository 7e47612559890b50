#include "compute/owner/expiry/replica_clocks.h"

namespace weir::owner {
namespace {

// Right clocks give a span as wide, by rounding alone.
constexpr UnixMs kWidthUsual = 2;
constexpr Duration kDelayPeriod = 3ms;
// From here on, every owner logs the time after a replica has started.
constexpr uint32_t kKeptTimeLevel = 2;

}  // namespace

template <class Visit>
void ReplicaClocks::ForEachClock(Visit visit) const {
  const Votes votes = log_.state().votes();
  for (const Follower& follower : log_.followers()) {
    // Attached or not: a new owner serves before the third is, whose clock may have to decide.
    if (!follower.member()) continue;
    visit(lane_.clocks.Of(follower.peer()), votes.Of(follower.peer().name()));
  }
}

void ReplicaClocks::AskSince(Moment moment) {
  ForEachClock([&](NodeClock& clock, size_t /*votes*/) { clock.AskSince(moment); });
}

// The lane's clock keeps the time going where there is no witness. It can only lift that one
// limit, so its error alone expires no key.
Duration ReplicaClocks::Known() const { return known_ + (lane_.loop.now() - known_at_); }

// A range without deadlines has not kept its time, and has no key that a wrong one could end. Nor
// has an owner of 0.3 kept it. A lost member will never vouch for a time. In these cases the lane's
// wall clock stands in. Otherwise it keeps the keys from three replicas that have started ahead.
ClockVote ReplicaClocks::NewVote() const {
  const bool stands_in =
      log_.state().deadline_max == 0 || log_.state().level < kKeptTimeLevel || log_.CountLost() > 0;
  const Duration wall_time(lane_.loop.WallTime());
  // What it showed before a leap back must not end a key, so it stands in only where there is none.
  const Duration highest = std::max(wall_time, first_wall_time_);
  const Duration presumed = log_.state().deadline_max == 0 ? highest : wall_time;
  ClockVote vote(log_.state().votes().needed(), std::max(Known(), stands_in ? presumed : 0ns));
  vote.Dispute(wall_time);
  if (!stands_in && log_.state().time != 0) vote.Veto(wall_time);
  return vote;
}

std::optional<TimeSpan> ReplicaClocks::Since(Moment moment) {
  ClockVote vote = NewVote();
  bool more_will_answer = false;
  ForEachClock([&](const NodeClock& clock, size_t votes) {
    if (const auto reading = clock.Since(moment)) return vote.Add(*reading, votes);
    vote.AddSilentMember();
    more_will_answer = more_will_answer || clock.responsive();
  });
  std::optional<TimeSpan> span = vote.Result();
  if (!span) return span;
  // A key would be late by the span's width, so one more answer is worth as long a wait.
  const auto waited = static_cast<UnixMs>((lane_.loop.now() - moment.at) / 1ms);
  if (more_will_answer && span->latest - span->earliest > kWidthUsual + waited) return std::nullopt;
  // Right clocks differ too, if they are read at different times.
  span->disputed -= std::min(span->disputed, waited);
  Learn(span->earliest);
  return span;
}

void ReplicaClocks::Learn(UnixMs reached) {
  const Duration time = reached * 1ms;
  if (time <= Known()) return;
  known_ = time;
  known_at_ = lane_.loop.now();
}

UnixMs ReplicaClocks::Credible(TimeSpan now) const {
  if (now.shown <= now.earliest) return now.earliest;
  const Duration known = now.earliest * 1ms;
  Duration time = known;
  for (auto& [name, peer] : lane_.peers) {
    if (const std::optional<ClockReading> reading = lane_.clocks.Of(peer).Guess())
      time = std::max(time, BorneOutBy(*reading, known));
  }
  return std::min(now.shown, static_cast<UnixMs>(time / 1ms));
}

ClockVote ReplicaClocks::Guess() const {
  ClockVote vote = NewVote();
  ForEachClock([&](NodeClock& clock, size_t votes) {
    const std::optional<ClockReading> reading = clock.Guess();
    reading ? vote.Add(*reading, votes) : vote.AddSilentMember();
  });
  return vote;
}

void ReplicaClocks::Await(Moment moment, Waiter waiter) {
  if (waiters_.empty()) delay_timer_.After(kDelayPeriod);
  waiters_.emplace(moment.number, std::pair(moment, std::move(waiter)));
  AskSince(moment);
  Listen();
}

void ReplicaClocks::GiveUpWaiters() {
  while (!waiters_.empty()) waiters_.extract(waiters_.begin()).mapped().second(std::nullopt);
}

void ReplicaClocks::Listen() {
  if (std::exchange(listening_, true)) return;
  lane_.clocks.AfterNextAnswer(lifetime_.Guard([this] {
    listening_ = false;
    review_.Schedule();
  }));
}

void ReplicaClocks::Review() {
  while (!waiters_.empty()) {
    const Moment moment = waiters_.begin()->second.first;
    const std::optional<TimeSpan> span = Since(moment);
    if (!span && lane_.loop.now() < moment.at + Replicator::kPatience) return Listen();
    waiters_.extract(waiters_.begin()).mapped().second(span);
  }
  delay_timer_.Cancel();
}

// A question may have failed, or a replica attached.
void ReplicaClocks::OnDelay() {
  if (waiters_.empty()) return;
  // Only verbs show that this lane is deposed or stuck.
  if (lane_.loop.now() >= waiters_.begin()->second.first.at + kDelayPeriod) log_.NextRound();
  AskSince(waiters_.rbegin()->second.first);
  delay_timer_.After(kDelayPeriod);
  review_.Schedule();
}

}  // namespace weir::owner
