#include "compute/owner/writes/horizon.h"

#include "compute/owner/writes/number_limit.h"

namespace weir::owner {
namespace {

constexpr Duration kPeriod = 10s;
constexpr Duration kRetryDelay = 1s;
constexpr size_t kLargeSize = 256 * kKiB;
// A client may stand still amid a write.
constexpr Duration kLongLag = 1h;

}  // namespace

// A new owner waits for the writes in doubt to be sent again, in case its clock is ahead. A large
// table cannot wait, as the next owner may come first.
Horizon::Horizon(io::Loop& loop, Replicator& log, size_t old_size_max)
    : loop_(loop),
      log_(log),
      old_size_max_(old_size_max),
      due_(loop.now() + (table_is_large() ? kRetryDelay : kPeriod)),
      timer_(loop, [this] {
        if (log_.serving() && log_.quorum_keeps_up() && log_.state().sealed == 0) RaiseIfDue();
        Watch();
      }) {
  // Nor will the clock forget numbers that are far ahead, so those count as old already.
  const uint64_t highest = table_is_large() ? Highest() : 0;
  if (highest > loop.WallTime() + wire::Write::kHorizonLag.count()) {
    marks_.push_back({loop.now() - wire::Write::kHorizonLag, highest});
  }
}

uint64_t Horizon::Before(Duration lag) const {
  const uint64_t wall = loop_.WallTime();
  return wall - std::min<uint64_t>(wall, lag.count());
}

uint64_t Horizon::Highest() const {
  return log_.retries().HighestUpTo(WriteNumberMax(loop_.WallTime()));
}

bool Horizon::table_is_large() const { return log_.retries().bytes() > kLargeSize; }

bool Horizon::table_is_small() const { return log_.retries().bytes() <= Quota::kSmallSize; }

void Horizon::Watch() {
  if (!table_is_small() && !timer_.armed()) {
    timer_.At(std::max(due_, loop_.now() + kRetryDelay));
  }
}

void Horizon::RaiseIfDue() {
  if (loop_.now() < due_) return;
  due_ = loop_.now() + kPeriod;
  const log::RetryTable& retries = log_.retries();
  uint64_t wanted = std::max(HighestByClock(), ByAge());
  if (retries.BytesBelow(wanted) <= Quota::kSmallSize) {
    wanted = Before(kLongLag);
    if (retries.BytesBelow(wanted) < old_size_max_) return;
  }
  if (wanted > retries.horizon()) log_.Append(log::Kind::kHorizon, log::Horizon{wanted});
}

uint64_t Horizon::ByAge() {
  if (!table_is_large()) {
    marks_.clear();
    return 0;
  }
  marks_.push_back({loop_.now(), Highest()});
  uint64_t horizon = 0;
  for (; loop_.now() - marks_.front().time >= wire::Write::kHorizonLag; marks_.pop_front()) {
    horizon = marks_.front().number + 1;
  }
  return horizon;
}

}  // namespace weir::owner
