#include "compute/owner/expiry/replica_clocks.h"

namespace weir::owner {
namespace {

// Right clocks give a span as wide, by rounding alone.
constexpr UnixMs kWidthUsual = 2;
constexpr Duration kDelayPeriod = 3ms;

// A secondary's time stands still between its points, and is the same in all ranges.
std::optional<TimeSpan> InPhase(std::optional<TimeSpan> span, const log::Secondary& secondary) {
  if (!span || !secondary.follows()) return span;
  return TimeSpan{secondary.phase.expired, secondary.phase.expired};
}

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

std::optional<TimeSpan> ReplicaClocks::Since(Moment moment) {
  return InPhase(TrueTimeSince(moment), log_.state().secondary);
}

std::optional<TimeSpan> ReplicaClocks::TrueTimeSince(Moment moment) {
  const std::tuple when(moment, lane_.loop.now(), lane_.clocks.answer_count());
  if (last_vote_.when != when) last_vote_ = {when, Vote(moment)};
  return last_vote_.span;
}

std::optional<TimeSpan> ReplicaClocks::Vote(Moment moment) const {
  ClockVote vote(log_.state().votes().needed());
  bool more_will_answer = false;
  ForEachClock([&](const NodeClock& clock, size_t votes) {
    if (const auto reading = clock.Since(moment)) return vote.Add(*reading, votes);
    more_will_answer = more_will_answer || clock.responsive();
  });
  std::optional<TimeSpan> span = vote.Result();
  if (!span) return span;
  if (more_will_answer && !vote.has_kept_time()) return std::nullopt;
  // A key would be late by the span's width, so one more answer is worth as long a wait.
  const auto waited = static_cast<UnixMs>((lane_.loop.now() - moment.at) / 1ms);
  if (more_will_answer && span->latest - span->earliest > kWidthUsual + waited) return std::nullopt;
  // Right clocks differ too, if they are read at different times.
  span->disputed -= std::min(span->disputed, waited);
  return span;
}

std::optional<TimeSpan> ReplicaClocks::Guess() const {
  ClockVote vote(log_.state().votes().needed());
  ForEachClock([&](NodeClock& clock, size_t votes) {
    if (const std::optional<ClockReading> reading = clock.Guess()) vote.Add(*reading, votes);
  });
  return InPhase(vote.Result(), log_.state().secondary);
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
