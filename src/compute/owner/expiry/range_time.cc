#include "compute/owner/expiry/range_time.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "common/base/counter.h"

namespace weir::owner {
namespace {

Counter records("weir_owner_time_records_total",
                "Records that moved a range's time on, so that keys expire");

}  // namespace

RangeTime::RangeTime(Lane& lane, Replicator& log)
    : lane_(lane), log_(log), timer_(lane.loop, [this] { OnTimer(); }) {
  if (!has_deadlines()) return;
  ReadClocks();  // They then answer before the start record commits.
  OnDeadlineLogged();
}

std::optional<TimeSpan> RangeTime::Now() {
  if (std::exchange(clocks_read_, lane_.loop.now()) != lane_.loop.now() || !clocks_)
    clocks_ = ReadClocks();
  if (!clocks_) return std::nullopt;
  const UnixMs logged = log_.state().time;
  return TimeSpan{std::max(clocks_->earliest, logged), std::max(clocks_->latest, logged)};
}

std::optional<TimeSpan> RangeTime::ReadClocks() {
  absl::InlinedVector<TimeSpan, 4> spans;
  for (const Follower& follower : log_.followers()) {
    if (!follower.member() || !follower.attached()) continue;
    Peer& peer = follower.peer();
    if (const auto span = lane_.clocks[peer.name()].Read(lane_.loop, peer)) spans.push_back(*span);
  }
  if (spans.size() < 2) return std::nullopt;
  // Not otherwise, since this node may share its machine with a replica.
  if (const Duration own(lane_.loop.WallTime()); spans.size() == 2)
    spans.push_back(SpanOf(own, own));
  std::ranges::sort(spans, std::greater(), &TimeSpan::earliest);
  const UnixMs earliest = spans[1].earliest;
  std::ranges::sort(spans, {}, &TimeSpan::latest);
  return TimeSpan{earliest, std::max(earliest, spans[1].latest)};
}

bool RangeTime::MayHavePassed(UnixMs deadline) {
  if (deadline == 0) return false;
  const std::optional<TimeSpan> now = Now();
  return !now || deadline <= now->earliest;
}

bool RangeTime::AnyMayHavePassed() {
  return log_.commit() < logged_at_ || MayHavePassed(log_.state().deadline_min);
}

void RangeTime::Reach(UnixMs deadline) {
  const log::RangeState& state = log_.state();
  // The replicas of a sealed range must give the same rows at any time.
  if (deadline <= state.time || state.sealed != 0) return;
  const std::optional<TimeSpan> now = Now();
  if (!now || now->earliest <= state.time) return;
  records.Add();
  log_.Append(log::Kind::kTime, log::Time{now->earliest});
  logged_at_ = log_.appended();
}

void RangeTime::ReachAndCommit(UnixMs deadline, Replicator::Waiter waiter) {
  if (deadline > log_.state().time && (!Now() || !log_.responsive())) return waiter(false);
  Reach(deadline);
  log_.AfterCommit(std::move(waiter));
}

void RangeTime::OnTimer() {
  const log::RangeState& state = log_.state();
  if (state.deadline_max == 0) return;
  period_ = log_.appended() == looked_at_ ? std::min(2 * period_, kPeriodMax) : kPeriodMin;
  if (log_.serving() && log_.commit() >= logged_at_ && MayHavePassed(state.deadline_min)) {
    Reach(state.deadline_max);
  }
  looked_at_ = log_.appended();
  timer_.After(period_);
}

}  // namespace weir::owner
