#pragma once

#include <algorithm>
#include <array>
#include <deque>

#include "compute/owner/reads/ended_pins.h"
#include "protocol/log/history.h"

namespace weir::owner {

// The read floor: the lowest position at which a range's readers may still read, pins apart.
// Replicas may drop any version that was overwritten at or below it.
class Floor {
 public:
  // A reader without a pin outlasts this many owners at least.
  static constexpr size_t kOwnerCount = log::History::kTermCountKept;

  explicit Floor(Instant now)
      : kept_{kPeriod, now + kPeriod}, kept_briefly_{kBriefPeriod, now, {UINT64_MAX, UINT64_MAX}} {}
  // A new owner does not know what the old ones' readers use, so at first it keeps all that the
  // last few could have named. Were it to keep everything, a range that moves often would drop
  // nothing.
  static Floor After(const log::History& history, Instant now) {
    Floor floor(now);
    const auto& terms = history.terms;
    if (terms.size() >= kOwnerCount)
      floor.kept_.lowest.fill(terms[terms.size() - kOwnerCount].start);
    return floor;
  }
  // Keeps nothing for earlier owners' readers.
  static Floor WithoutReaders(Instant now) {
    Floor floor(now);
    floor.kept_.lowest.fill(UINT64_MAX);
    return floor;
  }

  // Stays at or below that position for a second at least.
  void Keep(Position position, Instant now) { kept_.Add(position, now); }
  // For 150 ms at least. A busy range always has such a position, and its flushes keep every
  // version since.
  void KeepBriefly(Position position, Instant now) { kept_briefly_.Add(position, now); }

  // Stays at or below that position until EndRead(). Reads begin in rising order.
  void BeginRead(Position position) {
    if (reads_.empty() || reads_.back().position != position) reads_.push_back({position});
    ++reads_.back().count;
  }
  void EndRead(Position position) {
    --std::ranges::lower_bound(reads_, position, {}, &Read::position)->count;
    while (!reads_.empty() && reads_.front().count == 0) reads_.pop_front();
  }
  // For the upper part of a split, which hears of no EndRead().
  Floor Inherited(Instant now) const {
    Floor copy = *this;
    if (!reads_.empty()) copy.Keep(reads_.front().position, now);
    copy.reads_.clear();
    return copy;
  }

  Position At(Position commit, Instant now) {
    const Position floor = std::min({reads_.empty() ? commit : reads_.front().position,
                                     kept_.Lowest(now), kept_briefly_.Lowest(now)});
    highest_ = std::max(highest_, floor);
    return floor;
  }

  // The highest that At() has returned. Replicas may have dropped what is below.
  Position highest() const { return highest_; }
  // It is kept here, as it too limits what may be pinned, and passes to the upper part of a split.
  EndedPins& ended_pins() { return ended_pins_; }

 private:
  static constexpr Duration kPeriod = 1500ms;
  static constexpr Duration kBriefPeriod = 150ms;

  struct Read {
    Position position;
    size_t count = 0;
  };

  struct Kept {
    Position Lowest(Instant now) {
      if (now >= period_end) {
        lowest = {UINT64_MAX, lowest[0]};
        period_end = now + period;
      }
      return std::min(lowest[0], lowest[1]);
    }
    void Add(Position position, Instant now) {
      Lowest(now);
      lowest[0] = std::min(lowest[0], position);
    }

    Duration period;
    Instant period_end;
    std::array<Position, 2> lowest = {0, 0};  // Read in this period, and in the last.
  };

  Kept kept_;
  Kept kept_briefly_;
  std::deque<Read> reads_;
  Position highest_ = 0;
  EndedPins ended_pins_;
};

}  // namespace weir::owner
