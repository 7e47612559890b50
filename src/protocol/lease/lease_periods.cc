#include "protocol/lease/lease_periods.h"

#include <spdlog/spdlog.h>

#include "common/base/counter.h"

namespace weir::lease {
namespace {

constexpr Duration kPeriodMax = 250ms;
// A clock that is further ahead is another clock: the witness has restarted.
constexpr Duration kPauseMax = 30 * 24h;

Counter fences("weir_lease_fences_total",
               "Times that this node was fenced for having lost its lease");

}  // namespace

LeasePeriods::LeasePeriods(io::Loop& loop, Duration length, size_t quorum, Ask ask)
    : loop_(loop), length_(length), quorum_(quorum), ask_(std::move(ask)), timer_(loop, [this] {
        Tick();
      }) {
  timer_.After(0ns);
}

LeasePeriod LeasePeriods::UnbrokenSince(Instant time) const {
  const LeasePeriod lease_period = lease_period_;
  return began_.load() <= time ? lease_period : kNoLeasePeriod;
}

LeasePeriods::Standing LeasePeriods::standing() const {
  const LeasePeriod lease_period = lease_period_;
  const Instant confirmed = confirmed_;
  return lease_period == lease_period_ ? Standing{lease_period, confirmed, confirmed + length_}
                                       : Standing{};
}

void LeasePeriods::Hasten() {
  if (hastened_.exchange(true)) return;
  loop_.Post([this] {
    hastened_ = false;
    ask_(loop_.now(), /*overdue=*/false);
  });
}

void LeasePeriods::Tick() {
  timer_.After(std::min(length_ / 4, kPeriodMax));
  EndIfExpired();
  ask_(loop_.now(), /*overdue=*/confirmed_.load() < std::exchange(ticked_, loop_.now()));
}

void LeasePeriods::OnAnswer(const std::string& witness, Instant asked, uint64_t clock) {
  const Reading reading{clock, asked, loop_.ExactNow()};
  if (asked > reading.answered) return;
  const auto last = answers_.find(witness);
  if (last != answers_.end() && ShowsPause(last->second, reading)) {
    answers_.clear();
    End();
  }
  answers_[witness] = reading;
  const size_t count = std::ranges::count_if(
      answers_, [&](const auto& answer) { return answer.second.asked >= asked; });
  if (count >= quorum_) Confirm(asked);
}

// A virtual machine's clock may stand still while it is paused.
bool LeasePeriods::ShowsPause(const Reading& before, const Reading& after) const {
  const Duration missed = Distance(before.MostAt(after.answered), after.value);
  return missed > length_ * 2 / 3 && missed < kPauseMax;
}

// If the process freezes after the check, what it then publishes has expired as well.
void LeasePeriods::Confirm(Instant asked) {
  EndIfExpired();
  const Instant now = loop_.ExactNow();
  if (asked < confirmed_.load() || asked + length_ <= now) return;
  confirmed_ = asked;
  if (lease_period_ != kNoLeasePeriod) return;
  // Those who connected while the process was starting have not waited for longer than this.
  began_ = last_lease_period_ == kNoLeasePeriod ? now - length_ / 2 : now;
  lease_period_ = ++last_lease_period_;
}

void LeasePeriods::EndIfExpired() {
  if (loop_.ExactNow() >= confirmed_.load() + length_) End();
}

void LeasePeriods::End() {
  if (lease_period_.exchange(kNoLeasePeriod) == kNoLeasePeriod) return;
  fences.Add();
  spdlog::info("this node has lost its lease, and refuses the writes that were sent until now");
}

}  // namespace weir::lease
