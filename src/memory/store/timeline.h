#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "memory/store/record.h"
#include "memory/store/tree.h"

namespace weir::store {

// The records of a log that remove values without naming them: ticks of the range's time, which
// end the values whose deadlines they reach, and clears, which end all values of an interval.
//
// It turns both into positions. So what a read sees depends on its position alone, and no replica
// reads a clock. It is not changed once it is shared.
class Timeline {
 public:
  struct Tick {
    Position version = 0;
    UnixMs time = 0;
    WEIR_FIELDS(version, time)
  };
  struct Clear {
    Position version = 0;
    Bounds keys;
    WEIR_FIELDS(version, keys)
  };

  // So many clears are worth a flush, and then a merge of everything.
  static constexpr size_t kClearCountDue = 512;

  static std::shared_ptr<const Timeline> Empty();

  // Versions rise, and so do times.
  void Add(Tick tick);
  void Add(Clear clear);
  // Forgets the ticks that give no allowed position its time.
  void DropTicks(const Retention& retention);
  void DropClears(absl::FunctionRef<bool(const Clear&)> is_spent);

  // The position from which a clear hides the record; kNewest if none does.
  Position ClearedAt(const Record& record) const {
    return record.version < last_clear_ ? FindClear(record) : kNewest;
  }
  // The position from which the deadline has passed; kNewest if it has not, or if it is 0.
  Position ExpiredAt(UnixMs deadline) const {
    return deadline != 0 && deadline <= time() ? FindTick(deadline) : kNewest;
  }
  bool Hides(const Record& record, Position at) const {
    const Position end = std::min(ClearedAt(record), ExpiredAt(record.deadline));
    return end != kNewest && end <= at;
  }

  UnixMs time() const { return ticks_.empty() ? 0 : ticks_.back().time; }
  // Of the last tick or clear; 0 if there was none.
  Position version() const {
    return std::max(last_clear_, ticks_.empty() ? 0 : ticks_.back().version);
  }
  // By their first keys.
  const std::vector<Clear>& clears() const { return clears_; }

  // Of those up to that version. One with long bounds counts as several.
  size_t CountClears(Position up_to = kNewest) const;

  void PutTo(Writer& out) const { out(ticks_, clears_); }
  [[nodiscard]] bool GetFrom(Reader& in);

 private:
  Position FindClear(const Record& record) const;
  Position FindTick(UnixMs deadline) const;
  void IndexClears();

  std::vector<Tick> ticks_;
  Position last_clear_ = 0;
  std::vector<Clear> clears_;
  std::vector<uint32_t> furthest_;  // For each clear: of it and those before, the last to end.
};

using TimelinePtr = std::shared_ptr<const Timeline>;

// The lowest position that is allowed.
inline Position Lowest(const Retention& retention) {
  return retention.pins.empty() ? retention.floor : retention.pins.front();
}

}  // namespace weir::store
