#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "protocol/lease/contact.h"
#include "protocol/lease/pause_detector.h"
#include "protocol/lease/progress.h"
#include "protocol/lease/pulse.h"

namespace weir::lease {

// Counts the stretches for which a process has held its lease without a break.
using LeasePeriod = uint64_t;
// While it has none, and for writes that depend on no lease.
inline constexpr LeasePeriod kNoLeasePeriod = 0;

// When a Redis write began to wait, as far as its port can tell. Its client may give up 100 ms
// later, so the write is due one lease's length after `at`, or at the expiry of its lease period if
// that is sooner. Its owner logs it only if no other connection has used its keys since it was due.
struct Birth {
  Instant at;
  LeasePeriod lease_period = kNoLeasePeriod;  // It was not sent before this one began.
};

// The lease of a process that writes on behalf of others. While it is frozen or cut off, their
// writes may wait unseen, so it must know when each such silence began.
//
// A lease period lasts until `length` after the oldest sign of life on a write's way: the last
// Pulse of each loop, and the last Contact with the replicas. All its contacts have the same
// exceptions, and it covers no write to those ranges. One that has run out is never resumed.
// Nothing here stops a write, since the process could freeze after any check: each write carries
// its due time and the exceptions to its owner, which does.
//
// A pause may also stop this process's clock. Only the witnesses' clocks show that, so a stretch
// that too few of them span counts as such a pause. Those that answer first may have shared it, so
// their word waits a little for the others'.
class LeasePeriods {
 public:
  // At the default time-out it is 90 ms, and a silence of up to 65 ms ends no lease period.
  static constexpr Duration LengthFor(Duration lease_timeout) {
    return std::max<Duration>(lease_timeout * 9 / 10, kLengthMin);
  }
  static constexpr Duration kLengthMin = 90ms;
  // Between the questions for the shortest lease.
  static constexpr Duration kBriskSpacing = kLengthMin / 4;

  struct Standing {
    LeasePeriod lease_period = kNoLeasePeriod;
    Instant confirmed;  // Up to then, no pause that stopped this clock can have gone unnoticed.
    Instant expiry;
  };

  enum class Urgency : uint8_t { kRoutine, kHastened, kOverdue };
  // Asks witnesses, whose answers lead to OnReading() and then OnContact().
  using Ask = absl::AnyInvocable<void(Instant asked, Urgency urgency)>;

  // It takes `witness_count` witnesses to rule out a pause.
  LeasePeriods(io::Loop& loop, Duration length, Ask ask, size_t witness_count = 1);

  // Only before the loops run. A stall of the first kind of loop ends the lease period. One of the
  // door, which accepts connections, matters only to those that waited for it.
  void Watch(io::Loop& loop);
  void WatchDoor(io::Loop& door);

  // Those that are asked every question, and are in touch.
  void SetRegulars(std::vector<std::string> witnesses) { regulars_ = std::move(witnesses); }
  void OnReading(const std::string& witness, const Reading& reading);
  void OnContact(const Contact& contact);
  // The next question follows the last within kBriskSpacing.
  void AskBriskly() { timer_.NoLaterThan(ticked_ + kBriskSpacing); }

  // The rest is thread-safe.
  Duration length() const { return length_; }
  LeasePeriod current() const { return lease_period_; }
  // The current lease period if it had begun by then, and otherwise kNoLeasePeriod.
  LeasePeriod UnbrokenSince(Instant time) const;
  // For a connection that the door has just passed on: the last lease period to begin before it was
  // opened. kNoLeasePeriod if that is unknown, or if the door kept it waiting.
  LeasePeriod OfConnection(Instant opened_after, Instant now) const;
  Standing standing() const;
  // Nothing if this clock may have stood still since then, or if it has been forgotten.
  std::optional<Instant> ExpiryOf(LeasePeriod lease_period) const;
  // Of the latest lease period's contacts.
  std::vector<std::string> unreached() const;
  // Whether it has a lease that covers any range.
  bool MayWrite(Instant now) const { return standing().expiry > now && !stranded_; }
  // So lately that the next lease period may be about to begin, as after a stall.
  bool HasJustLapsed(Instant now) const { return now < ended_at_.load() + kLengthMin; }
  // For longer than a stall of the machine explains.
  bool HasLongLapsed(Instant now) const { return contact_at_.load() + length_ + 1s < now; }
  // Up to then, every pause that stopped this clock has been counted.
  Instant confirmed() const { return confirmed_; }
  uint64_t pause_count() const { return pause_count_; }
  // Runs `then` on that loop once confirmed() is past `time`.
  void AfterConfirming(Instant time, io::Loop& loop, Task then);

 private:
  struct Waiter {
    Instant time;
    io::Loop* loop;
    Task then;
  };

  struct Ended {
    LeasePeriod lease_period = kNoLeasePeriod;
    Instant began;
    std::optional<Instant> expiry;
    uint64_t pause_count = 0;  // When the expiry was fixed.
  };

  void AskNow(Urgency urgency);
  // Until when enough witnesses rule out a pause since then.
  Instant SpannedFrom(Instant time) const;
  // How much of that the regulars have agreed to, but for those that are late.
  Instant AgreedOf(Instant until);
  void Confirm();
  void ServeWaiters();
  Duration spacing() const;
  Instant ExpiryAfter(Instant contact_at) const;
  void Tick();
  void Begin(const Contact& contact, Instant now);
  void EndIfExpired();
  void End();

  io::Loop& loop_;
  const Duration length_;
  Ask ask_;
  const size_t witness_count_;
  std::map<std::string, PauseDetector> pause_detectors_;  // By witness.
  std::deque<Pulse> pulses_;
  std::optional<Pulse> door_;
  LeasePeriod last_lease_period_ = kNoLeasePeriod;
  Instant ticked_;
  Instant asked_at_;
  Instant published_at_;  // Of the last lease period.
  // Since when witnesses have spanned only stretches that begin after `confirmed_`.
  std::optional<Instant> gap_since_;
  std::vector<std::string> regulars_;
  Instant awaited_until_;  // What the other witnesses spanned when the wait for a regular began.
  Instant excused_until_;  // The same, of the last wait that ran out.
  io::Timer regulars_timer_{loop_, [this] {
                              excused_until_ = awaited_until_;
                              Confirm();
                            }};
  std::vector<Waiter> waiters_;
  io::Timer timer_;

  // A lease period is published after all that describes it, and withdrawn before the next's.
  std::atomic<LeasePeriod> lease_period_ = kNoLeasePeriod;
  std::atomic<Instant> began_{};
  std::atomic<Instant> ended_at_ = Instant::min();
  std::atomic<Instant> contact_at_{};
  std::atomic<Instant> confirmed_{};
  std::atomic<uint64_t> pause_count_ = 0;
  std::atomic<bool> stranded_ = false;
  std::atomic<Instant> door_stalled_until_ = Instant::min();
  mutable std::mutex mutex_;            // Guards the rest, and each end of a lease period.
  std::vector<std::string> unreached_;  // Only the loop changes it.
  std::deque<Ended> ended_;             // The latest, in order.
};

// Tells a router about the writes that it is given next. It belongs to one loop.
struct Origin {
  LeasePeriods& lease_periods;
  Birth birth;
  // Of their connection, if they may be born anew. It outlasts them.
  const Progress* progress = nullptr;
  // The command may outlast its due time. If it does, its keys are reserved for a second try.
  bool is_long = false;
};

}  // namespace weir::lease
