#include "client/writes/deadlines.h"

#include "protocol/wire/owner_calls.h"

namespace weir::client {
namespace {

// A reading of this age shortens deadlines by 4 ms.
constexpr Duration kReadingPeriod = 4s;
constexpr Duration kConfirmationPoll = 250us;
// With so many unanswered, half of the shortest lease is spent on the way.
constexpr size_t kLaggingCallCount = 2;
// A lane that has been silent for so long is no longer asked about writes that were given up.
constexpr Duration kSilenceMax = 5s;

}  // namespace

Deadlines::Deadlines(io::Loop& loop, lease::LeasePeriods& lease_periods, uint64_t client)
    : loop_(loop),
      lease_periods_(lease_periods),
      client_(client),
      confirmation_timer_(loop, [this] { AwaitConfirmation(); }) {}

lease::LeasePeriods::Standing Deadlines::ReadStanding() {
  const lease::LeasePeriods::Standing standing = lease_periods_.standing();
  if (standing.lease_period == lease_period_) return standing;
  std::vector<std::string> unreached = lease_periods_.unreached();
  if (HasEnded(standing.lease_period)) return {};
  lease_period_ = standing.lease_period;
  unreached_ = std::move(unreached);
  return standing;
}

uint64_t Deadlines::For(Link& link, lease::LeasePeriod lease_period) {
  const lease::LeasePeriods::Standing standing = ReadStanding();
  if (standing.lease_period != lease_period) return 0;
  Lane& lane = lanes_[&link];
  const uint64_t deadline = lane.clock.DeadlineOf(standing);
  if (loop_.now() >= lane.next_reading) Send(link, lane, lease_period, deadline);
  return deadline;
}

void Deadlines::Extend(Link& link) {
  const lease::LeasePeriods::Standing standing = ReadStanding();
  if (standing.lease_period == lease::kNoLeasePeriod) return;
  Lane& lane = lanes_[&link];
  const uint64_t deadline = lane.clock.DeadlineOf(standing);
  if (deadline == lane.deadline_sent) return;
  if (lane.call_count >= kLaggingCallCount) {
    if (!lane.bypass) lane.bypass = std::make_unique<Bypass>(loop_);
    lane.bypass->Send(link.caller().endpoint(), {client_, standing.lease_period, deadline});
  }
  Send(link, lane, standing.lease_period, deadline);
}

void Deadlines::Doubt(Link& link) {
  if (Lane& lane = lanes_[&link]; lane.call_count == 0) lane.next_reading = {};
}

void Deadlines::NoteGivenUp(Link& link) {
  Lane& lane = lanes_[&link];
  lane.given_up_in = lease_periods_.current();
  lane.given_up_at = lane.heard_at = loop_.now();
  if (std::ranges::count(given_up_, &link) == 0) given_up_.push_back(&link);
}

bool Deadlines::ExtendGivenUp() {
  std::erase_if(given_up_, [this](Link* link) {
    Lane& lane = lanes_[link];
    if (HasEnded(lane.given_up_in) || loop_.now() >= lane.heard_at + kSilenceMax)
      lane.given_up_in = lease::kNoLeasePeriod;
    return lane.given_up_in == lease::kNoLeasePeriod;
  });
  for (Link* link : given_up_) Extend(*link);
  return !given_up_.empty();
}

void Deadlines::Send(Link& link, Lane& lane, lease::LeasePeriod lease_period, uint64_t deadline) {
  lane.next_reading = loop_.now() + kReadingPeriod;
  lane.deadline_sent = deadline;
  ++lane.call_count;
  const bool asks = lane.given_up_in == lease_period;
  link.line().Aside(wire::Extend{client_, lease_period, deadline, {asks}},
                    [this, &link, asks, asked = loop_.now()](const auto& result) {
                      Lane& lane = lanes_[&link];
                      --lane.call_count;
                      if (result.ok() && asks && asked > lane.given_up_at) {
                        lane.heard_at = loop_.now();
                        if (!result.reply.has_uncommitted.value)
                          lane.given_up_in = lease::kNoLeasePeriod;
                      }
                      if (!result.ok()) {
                        lane.next_reading = {};
                      } else if (lane.clock.Take({result.reply.clock, asked, loop_.ExactNow()})) {
                        lease_periods_.Hasten();
                        if (std::ranges::count(unconfirmed_, &link) == 0)
                          unconfirmed_.push_back(&link);
                        confirmation_timer_.Within(kConfirmationPoll);
                      }
                    });
}

// The lease is kept on another thread, which knows nothing of this loop.
void Deadlines::AwaitConfirmation() {
  std::erase_if(unconfirmed_, [this](Link* link) {
    if (lease_periods_.current() == lease::kNoLeasePeriod || link->line().waiting() == 0)
      return true;
    Extend(*link);
    return !lanes_[link].clock.has_next();
  });
  if (!unconfirmed_.empty()) confirmation_timer_.After(kConfirmationPoll);
}

}  // namespace weir::client
