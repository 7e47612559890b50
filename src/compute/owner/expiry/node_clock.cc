#include "compute/owner/expiry/node_clock.h"

#include <algorithm>

#include "protocol/wire/clock_calls.h"

namespace weir::owner {
namespace {

constexpr Duration kUnresponsiveAfter = 250ms;
constexpr Duration kPauseAfterFailure = 5ms;
// An older failure says nothing: the node may have returned, and nobody has asked it since.
constexpr Duration kFailureAgeMax = 4 * kPauseAfterFailure;
// Of the answer behind a guess.
constexpr Duration kAgeWanted = 1s;
constexpr Duration kAgeMax = 30s;
// A guess allows for a clock that is slow by one part in so many, which is more than a slew.
constexpr int kDriftDivisor = 8;

}  // namespace

NodeClock::NodeClock(io::Loop& loop, Peer& peer, NodeClocks& all)
    : loop_(loop), peer_(peer), all_(all) {}

void NodeClock::AskSince(Moment moment) {
  if (Since(moment)) return;
  if (moment.number > wanted_.number) wanted_ = moment;
  const bool pauses = failed_at_ && loop_.now() < *failed_at_ + kPauseAfterFailure;
  if (!asking_since_ && !pauses) question_.Schedule();
}

std::optional<ClockReading> NodeClock::Since(Moment moment) const {
  if (!answer_ || answer_->asked.number < moment.number) return std::nullopt;
  return answer_->reading;
}

bool NodeClock::responsive() const {
  if (failed_at_ && !is_starting_ && loop_.now() - *failed_at_ < kFailureAgeMax) return false;
  return loop_.now() - asking_since_.value_or(loop_.now()) < kUnresponsiveAfter;
}

void NodeClock::Ask() {
  asking_since_ = loop_.now();
  const auto on_answer = [this, asked = all_.OnQuestion(),
                          own_wall_time = Duration(loop_.WallTime())](const auto& result) {
    asking_since_.reset();
    const wire::ReadClock::Reply& reply = result.reply;
    is_starting_ = result.ok() && reply.starting.value;
    if (result.ok() && reply.IsSane() && !is_starting_) {
      failed_at_.reset();
      const ClockReading reading{Duration(reply.wall_time.value), Duration(reply.steady_time.value),
                                 reply.basis.value == wire::TimeBasis::kKept};
      answer_ = {reading, asked, own_wall_time};
      AskSince(wanted_);
    } else {
      failed_at_ = loop_.now();
    }
    all_.OnAnswer();
  };
  peer_.calls().Call(wire::ReadClock{}, on_answer);
}

std::optional<ClockReading> NodeClock::Guess() {
  // Either of this node's clocks may have stood still.
  const Duration age = answer_ ? std::max(loop_.now() - answer_->asked.at,
                                          abs(Duration(loop_.WallTime()) - answer_->own_wall_time))
                               : Duration::max();
  if (age > kAgeWanted && !asking_since_) AskSince(all_.Now());
  if (!answer_ || age > kAgeMax) return std::nullopt;
  const Duration passed = age + age / kDriftDivisor;
  const auto [wall, steady, is_kept] = answer_->reading;
  // A steady time that lags runs twice as fast.
  return ClockReading{wall + passed,
                      std::clamp(wall + passed, steady + passed, steady + 2 * passed), is_kept};
}

}  // namespace weir::owner
