#include "proxy/resp/connection/backlog.h"

namespace weir::resp {
namespace {

// Beyond it, input counts as having come with the last.
constexpr size_t kArrivalCountMax = 256;
constexpr Duration kArrivalSpacing = 1ms;
// Longer than a client needs to overload its connection again, once its backlog has been refused.
constexpr Duration kReportMemory = 2s;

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

bool Backlog::Sheds(Instant now, uint64_t end, bool excused, rpc::Overload::Kind kind) {
  while (!arrivals_.empty() && arrivals_.front().end < end) arrivals_.Pop();
  const Duration wait = arrivals_.empty() ? 0ns : now - arrivals_.front().time;
  overload_.Observe(now, excused                  ? 0ns
                         : now < overflows_until_ ? 1h
                         : now < flows_until_     ? wait
                                                  : 0ns);
  // Refusing more also works off the part that is still at the client.
  return overload_.Sheds(now, now < overflows_until_ ? 2 * wait : wait, kind);
}

bool OverloadedConnections::Report(int64_t connection, Instant now) {
  const std::lock_guard lock(mutex_);
  if (latest_[0].connection != connection) latest_[1] = latest_[0];
  latest_[0] = {connection, now + kReportMemory};
  return now < latest_[1].until;
}

}  // namespace weir::resp
