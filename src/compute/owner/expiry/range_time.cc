#include "compute/owner/expiry/range_time.h"

#include <algorithm>

#include "common/base/counter.h"

namespace weir::owner {
namespace {

Counter records("weir_owner_time_records_total",
                "Records that moved a range's time on, so that keys expire");

}  // namespace

RangeTime::RangeTime(Lane& lane, Replicator& log)
    : lane_(lane), log_(log), clocks_(lane, log), timer_(lane.loop, [this] { OnTimer(); }) {
  if (!has_deadlines()) return;
  clocks_.AskSince(lane.clocks.Now());  // So that the first reads have a guess.
  OnDeadlineLogged();
}

TimeSpan RangeTime::At(TimeSpan clocks) const {
  const UnixMs logged = log_.state().time;
  return {std::max(clocks.earliest, logged), std::max(clocks.latest, logged)};
}

UnixMs RangeTime::GuessLead() const {
  const UnixMs logged = log_.state().time;
  // This spares an idle range the questions.
  if (std::cmp_less_equal(logged, Duration(lane_.loop.WallTime()) / 1ms)) return 0;
  const std::optional<TimeSpan> now = clocks_.Guess().Result();
  return now ? logged - std::min(logged, now->latest) : 0;
}

bool RangeTime::MayHavePassed(UnixMs deadline) {
  if (deadline == 0) return false;
  const std::optional<TimeSpan> now = clocks_.Guess().Result();
  return !now || deadline <= At(*now).latest;
}

bool RangeTime::AnyMayHavePassed() {
  return log_.commit() < logged_at_ || MayHavePassed(log_.state().deadline_min);
}

void RangeTime::Reach(UnixMs deadline, TimeSpan now) {
  const log::RangeState& state = log_.state();
  // The replicas of a sealed range must give the same rows at any time.
  if (deadline <= state.time || state.sealed != 0) return;
  if (now.earliest <= state.time || now.earliest < state.deadline_min) return;
  records.Add();
  log_.Append(log::Kind::kTime, log::Time{now.earliest});
  logged_at_ = log_.appended();
}

void RangeTime::ReachAndCommit(UnixMs deadline, Replicator::Waiter waiter) {
  if (deadline <= log_.state().time) return log_.AfterCommit(std::move(waiter));
  if (!log_.responsive()) return waiter(false);
  clocks_.Await(lane_.clocks.Now(),
                [this, deadline, waiter = std::move(waiter)](std::optional<TimeSpan> now) mutable {
                  if (!now) return waiter(false);
                  Reach(deadline, *now);
                  log_.AfterCommit(std::move(waiter));
                });
}

void RangeTime::OnTimer() {
  const log::RangeState& state = log_.state();
  if (state.deadline_max == 0) return;
  period_ = log_.appended() == looked_at_ ? std::min(2 * period_, kPeriodMax) : kPeriodMin;
  if (log_.serving() && log_.commit() >= logged_at_ && MayHavePassed(state.deadline_min)) {
    clocks_.Await(lane_.clocks.Now(), [this](std::optional<TimeSpan> now) {
      if (now) Reach(log_.state().deadline_max, *now);
      looked_at_ = log_.appended();
    });
  }
  looked_at_ = log_.appended();
  timer_.After(period_);
}

}  // namespace weir::owner
