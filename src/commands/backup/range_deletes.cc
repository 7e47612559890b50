#include "commands/backup/range_deletes.h"

namespace weir::backup {
namespace {

// Both have the same first key.
bool Includes(const RangeDelete& one, const RangeDelete& other) {
  return one.sequence >= other.sequence && !one.keys.EndsBefore(other.keys.end) &&
         (one.expired_by == 0 || (other.expired_by != 0 && one.expired_by >= other.expired_by));
}

}  // namespace

void RangeDeletes::Add(const RangeDelete& added) {
  for (auto [next, end] = map_.equal_range(added.keys.start); next != end;) {
    if (Includes(next->second, added)) return;
    next = Includes(added, next->second) ? map_.erase(next) : std::next(next);
  }
  map_.emplace(added.keys.start, added);
}

bool RangeDeletes::Sweep::Removes(const wire::StoredRow& row, uint64_t sequence) {
  for (; next_ != end_ && next_->first <= row.key; ++next_) {
    const RangeDelete& one = next_->second;
    one.expired_by == 0 ? deletes_.emplace(one.sequence, &one.keys) : expiries_.push_back(&one);
  }
  while (!deletes_.empty() && !deletes_.top().second->Contains(row.key)) deletes_.pop();
  if (!deletes_.empty() && deletes_.top().first > sequence) return true;
  if (row.deadline == 0) return false;
  std::erase_if(expiries_, [&](const RangeDelete* one) { return !one->keys.Contains(row.key); });
  return std::ranges::any_of(expiries_, [&](const RangeDelete* one) {
    return one->sequence > sequence && row.deadline <= one->expired_by;
  });
}

}  // namespace weir::backup
