#include "proxy/resp/connection/backlog.h"

namespace weir::resp {
namespace {

// Beyond it, input counts as having come with the last.
constexpr size_t kArrivalCountMax = 256;
constexpr Duration kArrivalSpacing = 1ms;
constexpr Duration kRelapseTime = 1min;

}  // namespace

void Backlog::OnQueued(uint64_t end, Instant now, Duration age) {
  const Instant arrived = now - age;
  flows_until_ = now + kPause;
  if (!arrivals_.empty() &&
      (arrivals_.size() == kArrivalCountMax || arrived < arrivals_.back().time + kArrivalSpacing)) {
    arrivals_.items().back().end = end;
  } else {
    arrivals_.Push({end, arrived});
  }
}

bool Backlog::Sheds(Instant now, uint64_t end, bool excused, bool has_stalled,
                    rpc::Overload::Kind kind) {
  while (!arrivals_.empty() && arrivals_.front().end < end) arrivals_.Pop();
  const Duration wait = arrivals_.empty() ? 0ns : now - arrivals_.front().time;
  if (kRivalDeadlineMs > 0) {
    const bool is_late = !excused && (wait > kRivalDeadlineMs * 1ms || now < overflows_until_);
    if (is_late) overload_.Activate(now);
    return is_late;
  }
  if (has_stalled && !overloaded(now) && wait < kWaitMax && !overflows(now)) excused = true;
  const bool was_overloaded = overloaded(now);
  overload_.Observe(now, excused                  ? 0ns
                         : now < overflows_until_ ? 1h
                         : now < flows_until_     ? wait
                                                  : 0ns);
  if (!was_overloaded && overloaded(now)) of_lane_.Activate(now);
  if (kRivalRelapses != 0 && !excused && now < std::min(relapses_until_, flows_until_) &&
      of_lane_.active(now))
    overload_.Activate(now);
  if (!overloaded(now)) return false;
  relapses_until_ = now + kRelapseTime;
  // Refusing more also works off the part that is still at the client.
  const bool sheds = overload_.Sheds(now, now < overflows_until_ ? 2 * wait : wait, kind);
  of_lane_.Count(now, sheds);
  return sheds;
}

}  // namespace weir::resp
