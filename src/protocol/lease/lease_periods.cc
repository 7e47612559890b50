#include "protocol/lease/lease_periods.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/base/counter.h"

namespace weir::lease {
namespace {

constexpr Duration kSpacingMax = 250ms;
// A witness that is later may be dead, and requests must not wait for it.
constexpr Duration kRegularsPatience = 10ms;
constexpr size_t kEndedCountMax = 256;

Counter fences("weir_lease_fences_total",
               "Times that this node was fenced for having lost its lease");

}  // namespace

LeasePeriods::LeasePeriods(io::Loop& loop, Duration length, Ask ask, size_t witness_count)
    : loop_(loop),
      length_(length),
      ask_(std::move(ask)),
      witness_count_(witness_count),
      timer_(loop, [this] { Tick(); }) {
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
  const Standing now = standing();
  if (lease_period != kNoLeasePeriod && lease_period == now.lease_period) return now.expiry;
  const std::lock_guard lock(mutex_);
  const auto ended = std::ranges::lower_bound(ended_, lease_period, {}, &Ended::lease_period);
  const bool is_known = ended != ended_.end() && ended->lease_period == lease_period &&
                        ended->pause_count == pause_count();
  return is_known ? ended->expiry : std::nullopt;
}

Instant LeasePeriods::ExpiryAfter(Instant contact_at) const {
  Instant oldest = contact_at;
  for (const Pulse& pulse : pulses_) oldest = std::min(oldest, pulse.last());
  return oldest + length_;
}

LeasePeriods::Standing LeasePeriods::standing() const {
  const Standing standing{lease_period_, confirmed_, ExpiryAfter(contact_at_)};
  return standing.lease_period == lease_period_ ? standing : Standing{};
}

std::vector<std::string> LeasePeriods::unreached() const {
  const std::lock_guard lock(mutex_);
  return unreached_;
}

void LeasePeriods::AfterConfirming(Instant time, io::Loop& loop, Task then) {
  loop_.Post([this, waiter = Waiter{time, &loop, std::move(then)}]() mutable {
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
  if (!waiters_.empty() && asked_at_ <= confirmed()) AskNow(Urgency::kHastened);
}

void LeasePeriods::AskNow(Urgency urgency) {
  asked_at_ = loop_.now();
  // A witness that is no longer asked may be the only one to span some stretch.
  const bool lacks_span = gap_since_ || confirmed() < published_at_;
  ask_(asked_at_, lacks_span ? Urgency::kOverdue : urgency);
}

void LeasePeriods::Tick() {
  timer_.After(spacing());
  EndIfExpired();
  const bool overdue = contact_at_.load() < std::exchange(ticked_, loop_.now());
  AskNow(overdue ? Urgency::kOverdue : Urgency::kRoutine);
}

void LeasePeriods::OnReading(const std::string& witness, const Reading& reading) {
  if (!pause_detectors_[witness].Take(reading, length_)) {
    if (reading.asked > confirmed()) Confirm();
    return;
  }
  // So none spans this pause, and Confirm() counts it.
  std::erase_if(pause_detectors_, [&](const auto& other) { return other.first != witness; });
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

// If the process freezes after the check, what it then publishes has expired as well.
void LeasePeriods::OnContact(const Contact& contact) {
  EndIfExpired();
  const Instant now = loop_.ExactNow();
  if (contact.at < contact_at_.load() || ExpiryAfter(contact.at) <= now) return;
  if (lease_period_ != kNoLeasePeriod && contact.unreached != unreached_) {
    // Nodes that have only just gone missing have until the expiry.
    if (!std::ranges::includes(unreached_, contact.unreached)) return;
    End();
  }
  contact_at_ = contact.at;
  stranded_ = contact.stranded;
  if (lease_period_ == kNoLeasePeriod) Begin(contact, now);
}

void LeasePeriods::Begin(const Contact& contact, Instant now) {
  if (contact.unreached != unreached_) {
    if (!contact.unreached.empty()) {
      spdlog::info("this node refuses writes to the ranges that have no quorum without {}",
                   fmt::join(contact.unreached, ", "));
    }
    const std::lock_guard lock(mutex_);
    unreached_ = contact.unreached;
  }
  // Those who connected while the process was starting have not waited for longer than this.
  began_ = last_lease_period_ == kNoLeasePeriod ? now - length_ / 2 : now;
  published_at_ = now;
  lease_period_ = ++last_lease_period_;
}

void LeasePeriods::EndIfExpired() {
  if (loop_.ExactNow() >= ExpiryAfter(contact_at_)) End();
}

// On any thread.
void LeasePeriods::End() {
  {
    const std::lock_guard lock(mutex_);
    Ended ended{lease_period_, began_, ExpiryAfter(contact_at_), pause_count()};
    if (ended.lease_period == kNoLeasePeriod) return;
    ended_at_ = loop_.ExactNow();
    lease_period_ = kNoLeasePeriod;
    // For the ranges that it did not cover, the silence before it has lasted until now.
    if (!unreached_.empty()) {
      ended.expiry = ended_.empty() ? std::nullopt : ended_.back().expiry;
      if (!ended_.empty()) ended.pause_count = ended_.back().pause_count;
    }
    ended_.push_back(ended);
    if (ended_.size() > kEndedCountMax) ended_.pop_front();
  }
  fences.Add();
  spdlog::info(
      "this node has lost its lease, and takes the writes that were sent until now for late");
}

}  // namespace weir::lease
