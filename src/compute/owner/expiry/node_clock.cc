#include "compute/owner/expiry/node_clock.h"

#include "protocol/wire/replica_calls.h"

namespace weir::owner {
namespace {

constexpr Duration kPeriod = 1s;
constexpr Duration kAgeMax = 30s;
// A slow answer says little. It is soon asked for again, and displaces no better one that is
// recent.
constexpr Duration kSlowAnswer = 10ms;
constexpr Duration kPeriodIfSlow = 100ms;
// If this node's two clocks differ by more about a reading's age, one of them has jumped or slept.
constexpr Duration kDisagreementMax = 250ms;

}  // namespace

std::optional<TimeSpan> NodeClock::Read(io::Loop& loop, Peer& peer) {
  const Instant now = loop.now();
  if (reading_) {
    const Duration age = now - reading_->answered;
    const Duration wall_age = Duration(loop.WallTime()) - reading_->own_wall_time;
    if (age > kAgeMax || abs(wall_age - age) > kDisagreementMax) reading_.reset();
  }
  if ((!reading_ || now >= next_question_) && !std::exchange(asking_, true)) {
    peer.calls().Call(wire::ReadClock{}, [this, &loop, asked = now](const auto& result) {
      asking_ = false;
      const Duration wait = loop.now() - asked;
      const bool is_slow = wait > kSlowAnswer;
      next_question_ = loop.now() + (is_slow ? kPeriodIfSlow : kPeriod);
      const bool is_worse = is_slow && reading_ && wait > reading_->answered - reading_->asked &&
                            asked - reading_->asked < kAgeMax / 2;
      if (!result.ok() || is_worse || result.reply.wall_time > uint64_t{INT64_MAX} / 2) return;
      reading_ = {Duration(result.reply.wall_time.value), asked, loop.now(),
                  Duration(loop.WallTime())};
    });
  }
  if (!reading_) return std::nullopt;
  return SpanOf(reading_->wall_time + (now - reading_->answered),
                reading_->wall_time + (now - reading_->asked));
}

}  // namespace weir::owner
