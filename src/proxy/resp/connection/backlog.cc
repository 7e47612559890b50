#include "proxy/resp/connection/backlog.h"

#include <utility>

namespace weir::resp {
namespace {

// Beyond it, input counts as having come with the last.
constexpr size_t kArrivalCountMax = 256;
constexpr Duration kArrivalSpacing = 1ms;
constexpr Duration kBlameTime = 1min;
constexpr size_t kRefusalsPerServed = 3;
// Enough to be rid of a long backlog at once.
constexpr size_t kExcessCountMax = 1 << 18;

}  // namespace

void Backlog::OnQueued(uint64_t end, Instant now, Duration age) {
  const Instant arrived = now - age;
  flows_until_ = now + 2 * kPause;
  last_arrival_ = std::max(last_arrival_, arrived);
  if (!arrivals_.empty() && end <= arrivals_.back().end) return;
  if (!arrivals_.empty() &&
      (arrivals_.size() == kArrivalCountMax || arrived < arrivals_.back().time + kArrivalSpacing)) {
    arrivals_.items().back().end = end;
  } else {
    arrivals_.Push({end, arrived});
  }
}

void Backlog::Observe(Instant now, uint64_t end, bool excused) {
  while (!arrivals_.empty() && arrivals_.front().end < end) arrivals_.Pop();
  wait_ = arrivals_.empty() ? 0ns : now - arrivals_.front().time;
  const bool has_stalled = std::exchange(stall_count_, lane_.stall_count) != lane_.stall_count;
  if (has_stalled) flows_until_ = now + kPause;
  // Only the time for which its client went on sending counts, so a batch is no overload.
  const Duration span =
      arrivals_.empty() || now >= flows_until_ ? 0ns : last_arrival_ - arrivals_.front().time;
  const Duration wait = overflows(now) ? kWaitMax : std::min(span, kWaitMax);
  standing_.Observe(now, excused || (has_stalled && wait < kWaitMax) ? 0ns : wait);
  if (!standing_.active(now)) return;
  lane_.overload.Activate(now);
  blamed_until_ = now + kBlameTime;
}

bool Backlog::Sheds(Instant now, rpc::Overload::Kind kind, bool lane_is_behind) {
  // It fades the counts.
  lane_.overload.Observe(now, 0ns);
  if (!lane_is_behind) lane_.excess_count = 0;
  const bool is_full = now < full_until_;
  if (!is_full && !lane_is_behind) return false;
  // Refusing more also works off the part that is still at the client. And behind a full window,
  // each reply has that queue ahead of it too.
  const Duration wait = overflows(now) || is_full ? 2 * wait_ : wait_;
  const bool sheds = lane_.excess_count < kExcessCountMax && lane_.overload.Sheds(now, wait, kind);
  if (sheds) ++lane_.excess_count;
  if (!sheds) lane_.excess_count -= std::min(lane_.excess_count, kRefusalsPerServed);
  return sheds;
}

}  // namespace weir::resp
