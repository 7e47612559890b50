#include "compute/owner/expiry/range_time.h"

#include <algorithm>

#include "common/base/counter.h"
#include "protocol/wire/operations.h"

namespace weir::owner {
namespace {

constexpr Duration kPauseLength = 1ms;
// For a reader's freeze, once its time has come.
constexpr Duration kStopPatience = 200ms;
// A reader of many ranges logs their times itself. The timer would move them apart again before a
// slow one has frozen them all.
constexpr Duration kRestAfterReader = 2s;

Counter records("weir_owner_time_records_total",
                "Records that moved a range's time on, so that keys expire");

}  // namespace

RangeTime::RangeTime(Lane& lane, Replicator& log)
    : lane_(lane), log_(log), clocks_(lane, log), timer_(lane.loop, [this] { OnTimer(); }) {
  if (!has_deadlines()) return;
  clocks_.AskSince(lane.clocks.Now());  // So that the first reads have a guess.
  timer_.After(kPeriodMin);
}

TimeSpan RangeTime::At(TimeSpan clocks) const {
  const UnixMs logged = log_.state().time;
  const UnixMs lead = logged - std::min(logged, clocks.latest);
  clocks.earliest = std::max(clocks.earliest, logged);
  clocks.latest = std::max(clocks.latest, logged);
  clocks.disputed = std::min(clocks.disputed, clocks.latest - clocks.earliest) + lead;
  return clocks;
}

// If this lane's clock is wrong, a key is put that has expired already, and its first reader asks.
bool RangeTime::IsNeededFor(const Operation& step) const {
  if (step.expiry != Operation::Expiry::kAt) return wire::SetsDeadline(step);
  return std::cmp_less_equal(step.expiry_ms, log_.state().time) ||
         step.expiry_ms <= Duration(lane_.loop.WallTime()) / 1ms;
}

UnixMs RangeTime::GuessLead() const {
  const UnixMs logged = log_.state().time;
  // This spares an idle range the questions.
  if (std::cmp_less_equal(logged, Duration(lane_.loop.WallTime()) / 1ms)) return 0;
  const std::optional<TimeSpan> now = clocks_.Guess();
  return now ? logged - std::min(logged, now->latest) : 0;
}

UnixMs RangeTime::GuessLag() const {
  if (!has_deadlines()) return 0;
  const TimeSpan now = At(clocks_.Guess().value_or(TimeSpan{}));
  return std::min(now.disputed, now.latest - now.earliest);
}

UnixMs RangeTime::GuessLatest() const {
  const std::optional<TimeSpan> now = clocks_.Guess();
  return now ? At(*now).latest : UINT64_MAX;
}

bool RangeTime::MayHavePassed(UnixMs deadline) {
  return deadline != 0 && deadline <= GuessLatest();
}

bool RangeTime::MayHavePassedWhenAsked(UnixMs deadline) {
  if (deadline == 0) return false;
  if (std::exchange(guessed_in_, lane_.loop.now()) != lane_.loop.now()) guess_ = GuessLatest();
  return deadline <= std::max(guess_, log_.state().time);
}

bool RangeTime::AnyMayHavePassed() {
  return log_.commit() < logged_at_ || MayHavePassed(NextDeadline());
}

bool RangeTime::Reach(UnixMs deadline, TimeSpan now) {
  const log::RangeState& state = log_.state();
  // The replicas of a sealed range must give the same rows at any time.
  if (deadline <= state.time || state.sealed != 0 || now.earliest < NextDeadline()) return true;
  LogTime(std::min(now.earliest, stops_.First(lane_.loop.now())));
  return state.time >= std::min(deadline, now.earliest);
}

void RangeTime::LogTime(UnixMs time) {
  if (time <= log_.state().time) return;
  records.Add();
  log_.Append(log::Kind::kTime, log::Time{time});
  logged_at_ = log_.appended();
}

void RangeTime::Pause(Replicator::Waiter waiter) {
  paused_.push_back(std::move(waiter));
  pause_timer_.Within(kPauseLength);
}

void RangeTime::EndPause(bool goes_on) {
  for (Replicator::Waiter& waiter : std::exchange(paused_, {})) waiter(goes_on);
}

void RangeTime::GiveUpWaiters() {
  clocks_.GiveUpWaiters();
  EndPause(false);
}

void RangeTime::ReachAndCommit(UnixMs deadline, Replicator::Waiter waiter) {
  if (deadline <= log_.state().time) return log_.AfterCommit(std::move(waiter));
  WithClocks(std::move(waiter), [this, deadline](TimeSpan now, Replicator::Waiter then) {
    CommitPastStops(deadline, now, std::move(then));
  });
}

void RangeTime::WithClocks(Replicator::Waiter waiter, Step step) {
  if (!log_.responsive()) return waiter(false);
  clocks_.Await(lane_.clocks.Now(), [waiter = std::move(waiter),
                                     step = std::move(step)](std::optional<TimeSpan> now) mutable {
    now ? step(*now, std::move(waiter)) : waiter(false);
  });
}

void RangeTime::CommitPastStops(UnixMs deadline, TimeSpan now, Replicator::Waiter waiter) {
  if (Reach(deadline, now)) return log_.AfterCommit(std::move(waiter));
  Pause([this, deadline, now, waiter = std::move(waiter)](bool goes_on) mutable {
    goes_on ? CommitPastStops(deadline, now, std::move(waiter)) : waiter(false);
  });
}

void RangeTime::PrepareFreeze(bool frozen, Replicator::Waiter waiter) {
  if (!frozen) timer_.After(kRestAfterReader);
  WithClocks(std::move(waiter), [this, frozen](TimeSpan now, Replicator::Waiter then) {
    due_ = now.earliest;
    if (frozen) return then(true);
    Reach(log_.state().deadline_max, now);
    log_.AfterCommit(std::move(then));
  });
}

void RangeTime::StopAt(const wire::TimeStop& stop, Replicator::Waiter waiter) {
  timer_.After(kRestAfterReader);
  const log::RangeState& state = log_.state();
  if (stop.time >= state.time) stops_.Add(stop, lane_.loop.now());
  if (state.deadline_max != 0 && stop.time >= state.time) return Approach(stop, std::move(waiter));
  ReachAndCommit(state.deadline_max, std::move(waiter));
}

void RangeTime::Approach(const wire::TimeStop& stop, Replicator::Waiter waiter) {
  const Instant asked = lane_.loop.now();
  WithClocks(std::move(waiter), [this, stop, asked](TimeSpan now, Replicator::Waiter then) {
    TimeStops::Entry* entry = stops_.Find(stop, lane_.loop.now());
    if (entry == nullptr) return then(false);
    // Clocks that stand still are as far off as those that are behind.
    const bool is_vain = now.earliest < stop.time && asked + kStopPatience >= entry->end;
    if (is_vain || stop.reached > now.earliest + kSkewMax) {
      entry->excused = true;
      return CommitPastStops(log_.state().deadline_max, now, std::move(then));
    }
    if (stop.time <= now.earliest) {
      entry->end = std::min(entry->end, lane_.loop.now() + kStopPatience);
      return CommitPastStops(stop.time, {stop.time, stop.time}, std::move(then));
    }
    Pause([this, stop, then = std::move(then)](bool goes_on) mutable {
      goes_on ? Approach(stop, std::move(then)) : then(false);
    });
  });
}

wire::ExpiryTimes RangeTime::TimesAtCommit(const wire::TimeStop& stop) {
  const TimeStops::Entry* entry = stops_.Find(stop, lane_.loop.now());
  const bool excused = entry != nullptr && entry->excused;
  stops_.Remove(stop);
  if (log_.state().secondary.follows()) return {};  // All ranges show one point.
  const wire::ExpiryTimes times =
      TimesGiven(std::max(stop.time == 0 ? due_ : 0, log_.state().time));
  if (!excused) return times;
  return {.excused_from = {times.from}, .excused_until = {times.until}};
}

wire::ExpiryTimes RangeTime::TimesGiven(UnixMs due) const {
  const log::RangeState& state = log_.state();
  if (log_.commit() < logged_at_) return {.from = due, .until = 0};
  const UnixMs until = NextDeadline();
  if (until == 0) return {.from = state.time};
  return {due >= until ? due : state.time, until};
}

void RangeTime::OnTimer() {
  const log::RangeState& state = log_.state();
  if (state.deadline_max == 0) return;
  period_ = log_.appended() == looked_at_ ? std::min(2 * period_, kPeriodMax) : kPeriodMin;
  if (log_.serving() && log_.commit() >= logged_at_ && MayHavePassed(NextDeadline())) {
    clocks_.Await(lane_.clocks.Now(), [this](std::optional<TimeSpan> now) {
      if (now) Reach(log_.state().deadline_max, *now);
      looked_at_ = log_.appended();
    });
  }
  looked_at_ = log_.appended();
  timer_.After(period_);
}

}  // namespace weir::owner
