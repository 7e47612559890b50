#include "testing/sim/actors/front_end.h"

namespace weir::sim {

FrontEnd::FrontEnd(World& world, Loop& loop, const std::vector<std::string>& witnesses,
                   Duration length)
    : world_(world),
      loop_(loop),
      witnesses_(loop, witnesses, [](const auto& /*nodes*/) {}),
      lease_periods_(loop, length, [this](Instant /*asked*/, auto urgency) { Ask(urgency); }) {}

// Without a lease, they belong to a lease period that is long over.
void FrontEnd::Stamp() {
  const lease::LeasePeriod current = lease_periods_.current();
  origin_.birth = {loop_.ExactNow(), current != lease::kNoLeasePeriod ? current : UINT64_MAX};
}

void FrontEnd::Ask(lease::LeasePeriods::Urgency urgency) {
  const lease::LeasePeriod asked_in = lease_periods_.current();
  witnesses_.Ask(urgency, [this, asked_in, when = world_.now()](
                              const auto& witness, const auto& reading, const auto& contact) {
    lease_periods_.OnReading(witness, reading);
    lease_periods_.OnContact(contact);
    // A question from before the lease period rules out no pause in it.
    const bool is_current =
        asked_in != lease::kNoLeasePeriod && asked_in == lease_periods_.current();
    if (is_current && lease_periods_.confirmed() >= reading.asked)
      answered_question_ = std::max(answered_question_, when);
  });
}

}  // namespace weir::sim
