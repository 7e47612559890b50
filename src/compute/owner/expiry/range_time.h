#pragma once

#include <optional>

#include "compute/owner/expiry/replica_clocks.h"
#include "compute/owner/expiry/time_stops.h"

namespace weir::owner {

// Tells the time for one range, and logs it. A key is gone once a time record has reached its
// deadline, so clocks choose only when such a record is written.
//
// One is written when an answer would otherwise show a key past its deadline, and now and then so
// that replicas can free the space. A range without deadlines gets none, and reads no clock.
class RangeTime {
 public:
  RangeTime(Lane& lane, Replicator& log);

  ReplicaClocks& clocks() { return clocks_; }
  // The range's time, given the clocks'. It never goes back.
  TimeSpan At(TimeSpan clocks) const;
  // Whether a write must ask for the time to set that step's deadline. A Unix time that lies ahead
  // needs none.
  bool IsNeededFor(const Operation& step) const;
  // How far the logged time seems to be ahead of the clocks, and how far doubt keeps it behind
  // them.
  UnixMs GuessLead() const;
  UnixMs GuessLag() const;

  // Whether a read at the commit point may meet a value with a deadline.
  bool has_deadlines() const {
    return log_.state().deadline_max != 0 || log_.commit() < logged_at_;
  }
  // Whether the deadline, which may be 0, may have passed. It is a guess, and only says when to
  // ask.
  bool MayHavePassed(UnixMs deadline);
  // The same for a replica's answer. Its request came before this turn, so one guess does for all.
  bool MayHavePassedWhenAsked(UnixMs deadline);
  // Whether that may be so of any value at the commit point.
  bool AnyMayHavePassed();

  // How far short of the commit point a replica may stand, and still have the last time record.
  uint64_t slack() const { return log_.commit() - std::min(log_.commit(), logged_at_); }

  // Logs the time, up to the first stop, unless the log has reached that deadline already. False if
  // a stop keeps it short of both.
  bool Reach(UnixMs deadline, TimeSpan now);
  // For a deadline that a transaction has been decided to have passed. Its close must not wait for
  // a reader, who finds the time too late and begins again.
  void BreakStopsToReach(UnixMs deadline) { LogTime(deadline); }
  // Does as Reach() once no stop is in the way, and waits for the commit.
  void CommitPastStops(UnixMs deadline, TimeSpan now, Replicator::Waiter waiter);
  // After which a stop may have ended. The waiter gets false if the range is lost.
  void Pause(Replicator::Waiter waiter);
  // Reads the clocks, reaches the deadline or their time, and waits for the commit. The waiter also
  // gets false if they do not answer.
  void ReachAndCommit(UnixMs deadline, Replicator::Waiter waiter);
  // The same for all deadlines, but other ranges are frozen meanwhile. So it waits for no stop, and
  // logs nothing if this one is `frozen` too. TimesAtCommit() then shows what is missing.
  void PrepareFreeze(bool frozen, Replicator::Waiter waiter);
  // For a hold without a freeze.
  void StopAt(const wire::TimeStop& stop, Replicator::Waiter waiter);
  // Ends the stop, if there is one.
  wire::ExpiryTimes TimesAtCommit(const wire::TimeStop& stop);
  void GiveUpWaiters();

  void OnDeadlineLogged(UnixMs deadline) {
    if (deadline <= log_.state().time) return;
    if (!timer_.armed()) timer_.After(kPeriodMin);
  }

 private:
  static constexpr Duration kPeriodMin = 1s;
  static constexpr Duration kPeriodMax = 8s;  // While nothing else is logged.

  using Step = absl::AnyInvocable<void(TimeSpan, Replicator::Waiter)>;

  UnixMs GuessLatest() const;
  // No value that is alive at the end of the log expires earlier. 0 if none has a deadline.
  UnixMs NextDeadline() const { return log_.state().deadlines.FirstAfter(log_.state().time); }
  // At the commit point, if keys should have expired by `due`.
  wire::ExpiryTimes TimesGiven(UnixMs due) const;
  void LogTime(UnixMs time);
  // Hands the waiter on to the step, unless the clocks do not answer.
  void WithClocks(Replicator::Waiter waiter, Step step);
  void Approach(const wire::TimeStop& stop, Replicator::Waiter waiter);
  void EndPause(bool goes_on);
  void OnTimer();

  Lane& lane_;
  Replicator& log_;
  Position logged_at_ = 0;  // The end of the last time record.
  Position looked_at_ = 0;  // The end of the log after the timer last ran.
  Duration period_ = kPeriodMin;
  ReplicaClocks clocks_;
  Instant guessed_in_ = Instant::min();  // That turn.
  UnixMs guess_ = 0;
  UnixMs due_ = 0;  // What the clocks showed before the last freeze.
  TimeStops stops_;
  std::vector<Replicator::Waiter> paused_;
  io::Timer pause_timer_{lane_.loop, [this] { EndPause(true); }};
  io::Timer timer_;
};

}  // namespace weir::owner
