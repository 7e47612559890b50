#include "protocol/lease/lease_periods.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>

#include "common/base/check.h"
#include "common/base/counter.h"

namespace weir::lease {
namespace {

constexpr Duration kSpacingMax = 250ms;
// A witness that is later may be dead, and requests must not wait for it.
constexpr Duration kRegularsPatience = 10ms;
constexpr Duration kOverdueAfter = kRegularsPatience / 2;
// A busy lane always has a request that waits, so its questions would follow each other at once. An
// idle one may have a lone client, which each wait slows.
constexpr Duration kBusyLanesSpacing = 3ms;
constexpr size_t kEndedCountMax = 256;
// Longer than a handshake may take, after which the connection is a Caller.
constexpr Duration kNeedLength = 15s;
// While round trips take nearly as long as a lease, each answer begins one that soon runs out. So
// lapses that are no further apart than this get one line in the log.
constexpr Duration kSpellGap = 5s;

Counter fences("weir_lease_fences_total",
               "Times that this node was fenced for having lost its lease");

}  // namespace

LeasePeriods::LeasePeriods(io::Loop& loop, Duration length, Ask ask, size_t witness_count)
    : loop_(loop),
      length_(length),
      ask_(std::move(ask)),
      witness_count_(witness_count),
      timer_(loop, [this] { Tick(); }),
      started_(loop.ExactNow()) {
  timer_.After(0ns);
}

void LeasePeriods::Watch(io::Loop& loop) {
  pulses_.emplace_back(loop, spacing(), length_, [this] { End(); });
}

void LeasePeriods::WatchDoor(io::Loop& door) {
  door_.emplace(door, spacing(), length_, [this, &door] { door_stalled_until_ = door.ExactNow(); });
}

Duration LeasePeriods::spacing() const { return std::min(length_ / 4, kSpacingMax); }

LeasePeriod LeasePeriods::UnbrokenSince(Instant time) const {
  const LeasePeriod lease_period = lease_period_;
  return began_.load() <= time ? lease_period : kNoLeasePeriod;
}

LeasePeriod LeasePeriods::OfConnection(Instant opened_after, Instant now) const {
  const bool held_up =
      door_ && (door_->last() <= now - length_ || opened_after < door_stalled_until_.load());
  if (held_up) return kNoLeasePeriod;
  if (const LeasePeriod current = UnbrokenSince(opened_after); current != kNoLeasePeriod)
    return current;
  const std::lock_guard lock(mutex_);
  const auto later = std::ranges::upper_bound(ended_, opened_after, {}, &Ended::began);
  return later == ended_.begin() ? kNoLeasePeriod : std::prev(later)->lease_period;
}

std::optional<Instant> LeasePeriods::ExpiryOf(LeasePeriod lease_period) const {
  const std::lock_guard lock(mutex_);
  if (lease_period < first_remembered_ || lease_period > last_lease_period_) return std::nullopt;
  Instant first_lapse = Instant::max();
  for (auto ended = std::ranges::lower_bound(ended_, lease_period, {}, &Ended::lease_period);
       ended != ended_.end(); ++ended) {
    first_lapse = std::min(first_lapse, ended->exceptions.expiry);
    if (!ended->expiry) continue;
    if (ended->pause_count != pause_count()) return std::nullopt;
    return std::min(*ended->expiry, first_lapse);
  }
  WEIR_CHECK(lease_period_ == last_lease_period_);
  return ExpiryAfter(contact_at_);
}

LeasePeriods::Exceptions LeasePeriods::ExceptionsOf(LeasePeriod lease_period) const {
  const std::lock_guard lock(mutex_);
  const auto ended = std::ranges::lower_bound(ended_, lease_period, {}, &Ended::lease_period);
  return ended != ended_.end() ? ended->exceptions : exceptions_;
}

void LeasePeriods::NeedContacts(Instant now) { needed_until_ = now + kNeedLength; }

// The connections have waited since the door last looked, so later signs of life count no longer.
void LeasePeriods::OnKnock(const io::Loop& door) {
  const std::lock_guard lock(mutex_);
  NeedContacts(door.ExactNow());
  if (sign_of_life_at_ <= door.previous_turn()) return;
  sign_of_life_at_ = door.previous_turn();
  contact_at_ = std::min(contact_at_.load(), sign_of_life_at_);
}

Instant LeasePeriods::ExpiryAfter(Instant contact_at) const {
  Instant oldest = contact_at;
  for (const Pulse& pulse : pulses_) oldest = std::min(oldest, pulse.last());
  return oldest + length_;
}

LeasePeriods::Standing LeasePeriods::standing() const {
  while (true) {
    const Standing standing{lease_period_, confirmed_, ExpiryAfter(contact_at_), has_exceptions_};
    if (standing.lease_period == lease_period_) return standing;
  }
}

void LeasePeriods::AfterConfirming(Instant time, io::Loop& loop, Task then) {
  const auto patience = duration_cast<Duration>(kBusyLanesSpacing * loop.busy_share());
  loop_.Post([this, waiter = Waiter{time, &loop, std::move(then), patience}]() mutable {
    waiters_.push_back(std::move(waiter));
    ServeWaiters();
  });
}

// One question at a time does for all. If it is lost, the next routine one takes its place.
void LeasePeriods::ServeWaiters() {
  const auto is_due = [this](const Waiter& waiter) { return waiter.time < confirmed(); };
  for (Waiter& waiter : waiters_) {
    if (is_due(waiter)) waiter.loop->Post(std::move(waiter.then));
  }
  std::erase_if(waiters_, is_due);
  if (waiters_.empty() || asked_at_ > confirmed()) return;
  const Instant due =
      asked_at_ + std::ranges::min_element(waiters_, {}, &Waiter::patience)->patience;
  due <= loop_.now() ? AskNow(Urgency::kHastened) : haste_timer_.At(due);
}

void LeasePeriods::AskNow(Urgency urgency) {
  asked_at_ = loop_.now();
  // A witness that is no longer asked may be the only one to span some stretch.
  ask_(asked_at_, LacksSpan() ? Urgency::kOverdue : urgency);
}

void LeasePeriods::Tick() {
  timer_.After(spacing());
  EndIfExpired();
  const bool overdue = contact_at_.load() < ticked_ ||
                       (!waiters_.empty() && asked_at_ < loop_.now() - kOverdueAfter);
  ticked_ = loop_.now();
  const bool rests = ticked_ < rests_until_ && current() != kNoLeasePeriod && waiters_.empty() &&
                     !LacksSpan() && !NeedsContacts(ticked_);
  rests ? OnSignOfLife(ticked_, stranded_from_.load() <= ticked_)
        : AskNow(overdue ? Urgency::kOverdue : Urgency::kRoutine);
  LogChanges();
}

void LeasePeriods::OnReading(const std::string& witness, const Reading& reading) {
  if (!pause_detectors_[witness].Take(reading, length_)) {
    if (reading.asked > confirmed()) Confirm();
    return;
  }
  // So none spans this pause, and Confirm() counts it.
  for (auto& [other, detector] : pause_detectors_) {
    if (other != witness) detector.Reset();
  }
  End();
}

Instant LeasePeriods::SpannedFrom(Instant time) const {
  absl::InlinedVector<Instant, 8> ends;
  for (const auto& [witness, detector] : pause_detectors_) {
    if (detector.span().from <= time) ends.push_back(detector.span().until);
  }
  std::ranges::sort(ends, std::greater());
  return ends.size() >= witness_count_ ? ends[witness_count_ - 1] : Instant::min();
}

Instant LeasePeriods::AgreedOf(Instant until) {
  Instant agreed = until;
  for (const std::string& witness : regulars_) {
    const auto detector = pause_detectors_.find(witness);
    if (detector == pause_detectors_.end()) continue;
    const Instant spanned = detector->second.span().until;
    if (spanned >= confirmed() - kRegularsPatience) agreed = std::min(agreed, spanned);
  }
  agreed = std::clamp(std::max(agreed, excused_until_), confirmed(), until);
  if (agreed >= awaited_until_) regulars_timer_.Cancel();
  if (agreed < until && !regulars_timer_.armed()) {
    awaited_until_ = until;
    regulars_timer_.At(loop_.ExactNow() + kRegularsPatience);
  }
  return agreed;
}

void LeasePeriods::Confirm() {
  Instant until = SpannedFrom(confirmed());
  if (until > confirmed()) {
    until = AgreedOf(until);
  } else {
    const Instant now = loop_.ExactNow();
    if (SpannedFrom(now) <= confirmed()) return;
    // A pause from before the lease period need not end it.
    until = SpannedFrom(lease_period_ != kNoLeasePeriod ? published_at_ : now);
    if (until <= confirmed()) {
      gap_since_ = gap_since_.value_or(now);
      if (now < *gap_since_ + 2 * spacing()) return;
      End();
      until = SpannedFrom(now);
    }
    ++pause_count_;
  }
  gap_since_.reset();
  confirmed_ = until;
  ServeWaiters();
}

void LeasePeriods::OnContact(const Contact& contact) {
  EndIfExpired();
  const std::lock_guard lock(mutex_);
  Renew(contact, loop_.ExactNow());
  if (!has_exceptions_ && contact_at_.load() == contact.at && contact.unreached.empty())
    knew_all_at_ = std::max(knew_all_at_, contact.at);
}

void LeasePeriods::OnSignOfLife(Instant asked, bool stranded) {
  EndIfExpired();
  const std::lock_guard lock(mutex_);
  const Instant now = loop_.ExactNow();
  if (NeedsContacts(now)) return;
  sign_of_life_at_ = std::max(sign_of_life_at_, asked);
  Renew({.at = asked, .stranded = stranded}, now);
}

// If the process freezes after the checks, what it then publishes has expired as well.
void LeasePeriods::Renew(const Contact& contact, Instant now) {
  const bool is_whole = contact.unreached.empty();
  // Of two witnesses, the one that misses nothing may be the slower.
  const bool is_news = contact.at >= contact_at_.load() ||
                       (is_whole && has_exceptions_ && contact.at + length_ > exceptions_.expiry);
  if (!is_news || ExpiryAfter(contact.at) <= now) return;
  if (lease_period_ != kNoLeasePeriod) {
    // Nodes that have only just gone missing have until the expiry.
    if (!std::ranges::includes(exceptions_.unreached, contact.unreached)) return;
    if (contact.unreached != exceptions_.unreached) {
      Break();
    } else if (now >= exceptions_.expiry && contact.informed_at > exceptions_.expiry) {
      Remember({lease_period_, began_, std::nullopt, exceptions_});
      return Begin(contact, now);
    }
  }
  if (lease_period_ == kNoLeasePeriod) return Begin(contact, now);
  contact_at_ = contact.at;
  stranded_from_ = !contact.stranded ? Instant::max() : is_whole ? now : exceptions_.expiry;
}

// The ranges that it misses may since have moved to nodes that it has never heard of. So their
// silence counts from when it last reached all ranges, or knew of all nodes. A witness of release
// 0.4 does not say when that was.
Instant LeasePeriods::SilentSince(const Contact& contact, Instant now) const {
  const bool says_when = contact.informed_at != Instant::min();
  return std::max(knew_all_at_, says_when ? std::min(contact.informed_at, now) : started_);
}

void LeasePeriods::Begin(const Contact& contact, Instant now) {
  const bool is_whole = contact.unreached.empty();
  if (!is_whole) knew_all_at_ = SilentSince(contact, now);
  exceptions_ = is_whole ? Exceptions{} : Exceptions{contact.unreached, knew_all_at_ + length_};
  has_exceptions_ = true;  // Until the last lease period has been withdrawn.
  contact_at_ = contact.at;
  stranded_from_ = contact.stranded ? now : Instant::max();
  // Those who connected while the process was starting have not waited for longer than this.
  began_ = last_lease_period_ == kNoLeasePeriod ? now - length_ / 2 : now;
  if (lease_period_ == kNoLeasePeriod) {
    published_at_ = now;
    first_unbroken_ = last_lease_period_ + 1;
  }
  lease_period_ = ++last_lease_period_;
  has_exceptions_ = !is_whole;
}

void LeasePeriods::Remember(Ended ended) {
  ended_.push_back(std::move(ended));
  if (ended_.size() <= kEndedCountMax) return;
  if (ended_[0].expiry) {
    first_remembered_ = ended_[0].lease_period + 1;
  } else {
    ended_[1].exceptions = std::move(ended_[0].exceptions);
  }
  ended_.pop_front();
}

void LeasePeriods::EndIfExpired() {
  if (loop_.ExactNow() >= ExpiryAfter(contact_at_)) End();
}

// On any thread.
void LeasePeriods::End() {
  const std::lock_guard lock(mutex_);
  Break();
}

void LeasePeriods::Break() {
  if (lease_period_ == kNoLeasePeriod) return;
  Remember({lease_period_, began_, ExpiryAfter(contact_at_), exceptions_, pause_count()});
  ended_at_ = loop_.ExactNow();
  lease_period_ = kNoLeasePeriod;
  fences.Add();
}

// Not where they happen, as the lanes must not wait for the log.
void LeasePeriods::LogChanges() {
  const Instant ended_at = ended_at_;
  if (ended_at > std::exchange(logged_end_, ended_at) + kSpellGap) {
    spdlog::info(
        "this node has lost its lease, and takes the writes that were sent until now for late");
  }
  const bool has_lapsed = current() != kNoLeasePeriod && loop_.now() >= exceptions_.expiry;
  if (has_lapsed && exceptions_.unreached != logged_unreached_) {
    spdlog::info("this node has lost its lease for the ranges that have no quorum without {}",
                 fmt::join(exceptions_.unreached, ", "));
  }
  logged_unreached_ = has_lapsed ? exceptions_.unreached : std::vector<std::string>();
}

}  // namespace weir::lease
