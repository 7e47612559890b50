#include "client/writes/deadlines.h"

#include "protocol/wire/owner_calls.h"

namespace weir::client {
namespace {

// A reading makes writes due early by a thousandth of its age, and by the time that its answer
// took.
constexpr Duration kReadingPeriod = 4s;
constexpr Duration kReadingAgeMax = 10s;
constexpr Duration kSlowReading = 10ms;
constexpr Duration kPeriodAfterSlowReading = 25ms;
// A process without a lease may never get a reading confirmed.
constexpr Duration kConfirmationPatience = 250ms;
// However long the lease, a write must be overdue before it can end as unknown: its client may then
// write the key again at once.
constexpr Duration kTimeToDueMax = 4500ms;
// An older lane knows no uses, so it is given the lease's expiry for a write that is overdue.
constexpr uint16_t kOverdueWireVersion = 14;

}  // namespace

Deadlines::Deadlines(io::Loop& loop, lease::LeasePeriods& lease_periods, Task on_reading)
    : loop_(loop), lease_periods_(lease_periods), on_reading_(std::move(on_reading)) {}

lease::LeasePeriods::Standing Deadlines::ReadStanding() {
  const lease::LeasePeriods::Standing standing = lease_periods_.standing();
  if (standing.lease_period == lease::kNoLeasePeriod || lease_periods_.Lasts(lease_period_))
    return standing;
  lease_period_ = standing.lease_period;
  // If this clock has stood still, older readings would make new writes seem long overdue.
  for (auto& [link, lane] : lanes_) lane.read_at = lane.next_reading = Instant::min();
  return standing;
}

Deadlines::Verdict Deadlines::For(Link& link, lease::Birth birth, Deadline& deadline) {
  deadline = {};
  // First, so that every pause before `confirmed` has been counted when the expiry is looked up.
  const lease::LeasePeriods::Standing standing = ReadStanding();
  const std::optional<Instant> expiry = birth.lease_period == standing.lease_period
                                            ? standing.expiry
                                            : lease_periods_.ExpiryOf(birth.lease_period);
  if (!expiry) return Verdict::kRefuse;
  Instant due = std::min(*expiry, birth.at + std::min(lease_periods_.length(), kTimeToDueMax));
  const Instant now = loop_.now();
  Lane& lane = lanes_[&link];
  if (lane.read_at < now - kReadingAgeMax || birth.at > lane.stale_after) {
    lane.clock = {};
    lane.stale_after = Instant::max();
  }
  const lease::Reading* reading = lane.clock.InUse(standing.confirmed);
  // Until the lane's version is known, a call would leave out that the write is overdue, or
  // since when it misses some ranges.
  const bool is_current = birth.lease_period == standing.lease_period;
  const bool is_plain = due >= now && is_current && !standing.has_exceptions;
  if (reading == nullptr || (!is_plain && !link.caller().connected())) return Await(link, lane);
  if (!is_plain && link.caller().wire_version() < kOverdueWireVersion) {
    if (!is_current && (due < now || lease_periods_.Lasts(birth.lease_period)))
      return Verdict::kRefuse;
    if (due < now) due = *expiry;
  }
  lane.in_use = *reading;
  deadline.time = reading->LeastAt(std::max(due, now));
  if (due < now) deadline.overdue_us = (now - due + (now - due) / 1000) / 1us + 1;
  if (now >= lane.next_reading) Read(link, lane, Need::kAhead);
  return Verdict::kSend;
}

void Deadlines::AddSilence(Link& link, wire::WriteBatch& batch) {
  const lease::LeasePeriods::Standing standing = lease_periods_.standing();
  if (batch.lease_period == standing.lease_period && !standing.has_exceptions) return;
  lease::LeasePeriods::Exceptions exceptions = lease_periods_.ExceptionsOf(batch.lease_period);
  if (exceptions.unreached.empty()) return;
  const lease::Reading& reading = lanes_[&link].in_use;
  batch.unreached = std::move(exceptions.unreached);
  batch.silence = {reading.LeastAt(exceptions.expiry - lease_periods_.length()),
                   reading.LeastAt(exceptions.expiry)};
}

Deadlines::Verdict Deadlines::Await(Link& link, Lane& lane) {
  if (!lane.clock.has_next() || !link.caller().connected()) Read(link, lane, Need::kNow);
  const bool is_vain = lease_periods_.current() == lease::kNoLeasePeriod &&
                       loop_.now() >= lane.awaited_since + kConfirmationPatience;
  return is_vain ? Verdict::kRefuse : Verdict::kWait;
}

void Deadlines::Anticipate(Link& link) {
  ReadStanding();
  if (loop_.now() >= lanes_[&link].next_reading) Probe(link);
}

void Deadlines::Read(Link& link, Lane& lane, Need need) {
  const auto is_reading = need == Need::kNow ? &Lane::reads_for_writes : &Lane::reads_ahead;
  if (link.down() || std::exchange(lane.*is_reading, true)) return;
  lane.awaited_since = loop_.now();
  auto done = [this, &link, need, is_reading, asked = loop_.now(),
               asked_in = lease_period_](const auto& result) {
    Lane& answered = lanes_[&link];
    answered.*is_reading = false;
    if (result.ok() && asked_in == lease_period_)
      OnReading(answered, {result.reply.clock, asked, loop_.ExactNow()});
    if (need == Need::kAhead) return;
    link.Note(result.code);
    on_reading_();
  };
  // The writes that wait are not in flight, so this call must show whether the lane is silent.
  need == Need::kNow ? void(link.caller().Call(wire::Extend{}, done))
                     : link.line().Aside(wire::Extend{}, done);
}

void Deadlines::OnReading(Lane& lane, const lease::Reading& reading) {
  if (std::exchange(lane.read_at, reading.answered) < reading.answered - kReadingAgeMax)
    lane.clock = {};
  const Duration round_trip = reading.answered - reading.asked;
  const bool is_slow = round_trip >= kSlowReading;
  // It could make a new write seem overdue. While writes keep coming, the next is there by then.
  const bool is_very_slow = round_trip >= lease_periods_.length() / 2;
  const bool is_usual = std::exchange(lane.was_very_slow, is_very_slow);
  lane.stale_after =
      is_very_slow ? reading.answered + round_trip + 2 * kPeriodAfterSlowReading : Instant::max();
  lane.next_reading = reading.answered + (is_slow ? kPeriodAfterSlowReading : kReadingPeriod);
  if (!lane.clock.Take(reading)) return;
  // Only a second one shows that waiting for a better is vain.
  if (is_very_slow && !is_usual) lane.stale_after = reading.answered;
  lease_periods_.AfterConfirming(reading.answered - 1ns, loop_,
                                 lifetime_.Guard([this] { on_reading_(); }));
}

}  // namespace weir::client
