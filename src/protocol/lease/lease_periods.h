#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "common/base/prefetch.h"
#include "protocol/lease/contact.h"
#include "protocol/lease/pause_detector.h"
#include "protocol/lease/pulse.h"

namespace weir::lease {

// Counts the stretches for which a process has held its lease without a break.
using LeasePeriod = uint64_t;
// While it has none, and for writes that depend on no lease.
inline constexpr LeasePeriod kNoLeasePeriod = 0;

// No later than a Redis write's client sent it, and nothing moves it. The client may give up 100 ms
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
// Pulse of each loop, and the last Contact with the replicas. One that has run out is never
// resumed. Nothing here stops a write, since the process could freeze after any check: each write
// carries its due time and the exceptions to its owner, which does.
//
// A lease period also ends, for all ranges, when its exceptions change: a partition that hides some
// memory nodes may hold any client's bytes too. When the same exceptions can be dated from later,
// it gives way to the next without a break, so that each connection finds the end of its old input.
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
    bool has_exceptions = false;
  };

  // For a range that has had no quorum without those memory nodes at some time since the
  // silence began, the lease ran out at `expiry`, which is one length after that.
  struct Exceptions {
    std::vector<std::string> unreached;  // Sorted.
    Instant expiry = Instant::max();
  };

  // A client's connection, from which the network may hold bytes back.
  class Caller {
   public:
    explicit Caller(const LeasePeriods* lease_periods) : lease_periods_(lease_periods) {
      if (lease_periods_ != nullptr) ++lease_periods_->caller_count_;
    }
    Caller(const Caller&) = delete;
    Caller& operator=(const Caller&) = delete;
    ~Caller() {
      if (lease_periods_ != nullptr) --lease_periods_->caller_count_;
    }

   private:
    const LeasePeriods* const lease_periods_;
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
  // It will not be read for a long time.
  void ForgetWitness(const std::string& witness) { pause_detectors_.erase(witness); }
  void OnContact(const Contact& contact);
  // Some memory nodes have answered a question from then. That does for a contact while none is
  // needed.
  void OnSignOfLife(Instant asked, bool stranded);
  // Until then it asks no routine question while no contact is needed, and the last sign holds.
  void RestUntil(Instant time) { rests_until_ = time; }
  // The next question follows the last within kBriskSpacing.
  void AskBriskly() { timer_.NoLaterThan(ticked_ + kBriskSpacing); }

  // The rest is thread-safe.
  Duration length() const { return length_; }
  LeasePeriod current() const { return lease_period_; }
  // Whether it is the current one, or has led to that without a break.
  bool Lasts(LeasePeriod lease_period) const {
    return lease_period <= current() && lease_period >= first_unbroken_;
  }
  // Whether anyone relies on contacts, or is about to.
  bool NeedsContacts(Instant now) const { return now < needed_until_.load() || caller_count_ > 0; }
  void NeedContacts(Instant now);
  // For the door, before it accepts connections.
  void OnKnock(const io::Loop& door);
  // The current lease period if it had begun by then, and otherwise kNoLeasePeriod.
  LeasePeriod UnbrokenSince(Instant time) const;
  // For a connection that the door has just passed on: the last lease period to begin before it was
  // opened. kNoLeasePeriod if that is unknown, or if the door kept it waiting.
  LeasePeriod OfConnection(Instant opened_after, Instant now) const;
  Standing standing() const;
  // Nothing if this clock may have stood still since then, or if it has been forgotten.
  std::optional<Instant> ExpiryOf(LeasePeriod lease_period) const;
  Exceptions ExceptionsOf(LeasePeriod lease_period) const;
  // Whether it has a lease that covers any range.
  bool MayWrite(Instant now) const {
    return now < std::min(standing().expiry, stranded_from_.load());
  }
  // So lately that the next lease period may be about to begin, as after a stall.
  bool HasJustLapsed(Instant now) const { return now < ended_at_.load() + kLengthMin; }
  // For longer than a stall of the machine explains.
  bool HasLongLapsed(Instant now) const { return contact_at_.load() + length_ + 1s < now; }
  // Up to then, every pause that stopped this clock has been counted.
  Instant confirmed() const { return confirmed_; }
  uint64_t pause_count() const { return pause_count_; }
  // Runs `then` on that loop once confirmed() is past `time`. Only on that loop.
  void AfterConfirming(Instant time, io::Loop& loop, Task then);

 private:
  struct Waiter {
    Instant time;
    io::Loop* loop;
    Task then;
    Duration patience;  // Its question may wait for so long after the last.
  };

  struct Ended {
    LeasePeriod lease_period = kNoLeasePeriod;  // It may stand for some before it too.
    Instant began;
    std::optional<Instant> expiry;  // Nothing if the next followed without a break.
    Exceptions exceptions;
    uint64_t pause_count = 0;  // When the expiry was fixed.
  };

  bool LacksSpan() const { return gap_since_ || confirmed() < published_at_; }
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
  void EndIfExpired();
  void End();
  void LogChanges();
  // These need the mutex.
  void Renew(const Contact& contact, Instant now);
  Instant SilentSince(const Contact& contact, Instant now) const;
  void Begin(const Contact& contact, Instant now);
  void Remember(Ended ended);
  void Break();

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
  Instant rests_until_ = Instant::min();
  Instant published_at_;  // Of the last lease period that followed a break.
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
  io::Timer haste_timer_{loop_, [this] { ServeWaiters(); }};
  io::Timer timer_;
  const Instant started_;
  Instant logged_end_ = Instant::min();
  std::vector<std::string> logged_unreached_;

  // A lease period is published after all that describes it, and withdrawn before the next's.
  std::atomic<LeasePeriod> lease_period_ = kNoLeasePeriod;
  std::atomic<LeasePeriod> first_unbroken_ = 1;
  std::atomic<Instant> began_{};
  std::atomic<Instant> ended_at_ = Instant::min();
  std::atomic<Instant> contact_at_{};
  std::atomic<bool> has_exceptions_ = false;
  std::atomic<Instant> stranded_from_ = Instant::max();
  std::atomic<Instant> needed_until_ = Instant::min();
  mutable std::atomic<size_t> caller_count_ = 0;
  std::atomic<Instant> door_stalled_until_ = Instant::min();
  // Lanes read these for every write.
  alignas(kCacheLineSize) std::atomic<Instant> confirmed_{};
  alignas(kCacheLineSize) std::atomic<uint64_t> pause_count_ = 0;
  alignas(kCacheLineSize) mutable std::mutex
      mutex_;              // Guards the rest, and each change of the lease period or its expiry.
  Exceptions exceptions_;  // Of the latest lease period. Only the loop changes them.
  Instant knew_all_at_ = Instant::min();      // No range was on nodes that it had not heard of.
  Instant sign_of_life_at_ = Instant::min();  // The last that did for a contact.
  std::deque<Ended> ended_;                   // The latest, in order.
  LeasePeriod first_remembered_ = 1;
};

// Tells a router about the writes that it is given next. It belongs to one loop.
struct Origin {
  LeasePeriods& lease_periods;
  Birth birth;
  // The command may outlast its due time. If it does, its keys are reserved for a second try.
  bool is_long = false;
};

}  // namespace weir::lease
