#include "compute/owner/expiry/time_keeper.h"

namespace weir::owner {
namespace {

constexpr Duration kBackoffMin = 1ms;
// A start may lie far ahead, by a wrong clock. The range's own timer waits for that.
constexpr Duration kBackoffMax = 16s;

}  // namespace

void TimeKeeper::OnProgress() {
  if (log_.state().deadline_max == 0 || !log_.serving()) return;
  tickets_.resize(log_.followers().size());
  auto seen = tickets_.begin();
  for (const Follower& follower : log_.followers()) {
    uint64_t& ticket = *seen++;
    if (!follower.attached() || follower.ticket().handle.value == ticket) continue;
    ticket = follower.ticket().handle.value;
    attached_ = lane_.clocks.Now();
    backoff_ = kBackoffMin;
    timer_.Within(0s);
  }
}

// A vote may be over before the node that has started answers, so its start is asked for first.
void TimeKeeper::Look() {
  const log::RangeState& state = log_.state();
  if (state.deadline_max == 0 || state.sealed != 0) return;
  bool all_have_answered = true;
  std::optional<UnixMs> first_start;  // Of those that the logged time has not passed.
  for (const Follower& follower : log_.followers()) {
    if (!follower.attached()) continue;
    NodeClock& clock = lane_.clocks.Of(follower.peer());
    clock.AskSince(attached_);
    const std::optional<ClockReading> reading = clock.Since(attached_);
    all_have_answered = all_have_answered && reading;
    if (!reading) continue;
    const auto start = static_cast<UnixMs>(reading->start / 1ms);
    if (start >= state.time) first_start = std::min(first_start.value_or(start), start);
  }
  if (all_have_answered && !first_start) return;
  if (first_start) {
    time_.clocks().Await(lane_.clocks.Now(), [this, first_start](std::optional<TimeSpan> now) {
      if (!now || now->earliest <= *first_start) return;
      now->last_start = std::max(now->last_start, *first_start);
      time_.KeepKnown(*now);
    });
  }
  if (backoff_ < kBackoffMax) timer_.After(std::exchange(backoff_, 2 * backoff_));
}

void TimeKeeper::PrepareForJoin(UnixMs reached, Replicator::Waiter waiter) {
  time_.clocks().Await(lane_.clocks.Now(), [this, reached, waiter = std::move(waiter)](
                                               std::optional<TimeSpan> now) mutable {
    if (!now) return waiter(false);
    now->earliest = std::min(now->earliest, reached);
    time_.KeepKnown(*now);
    log_.AfterCommit(std::move(waiter));
  });
}

}  // namespace weir::owner
