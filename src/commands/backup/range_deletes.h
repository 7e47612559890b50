#pragma once

#include <map>
#include <queue>

#include "common/base/keys.h"
#include "protocol/wire/operations.h"

namespace weir::backup {

// Removes the rows of an interval that have a lower sequence.
struct RangeDelete {
  Bounds keys;
  UnixMs expired_by = 0;  // If not 0, it removes only the rows whose deadline is no later.
  WEIR_FIELDS(keys, expired_by)

  uint64_t sequence = 0;
};

// A set of those, by their first keys. A range reports its expiries every few seconds, so one that
// a later one includes is dropped.
class RangeDeletes {
 public:
  using Map = std::multimap<std::string, RangeDelete>;

  // Answers for ascending keys.
  class Sweep {
   public:
    explicit Sweep(const RangeDeletes& all) : next_(all.map_.begin()), end_(all.map_.end()) {}

    bool Removes(const wire::StoredRow& row, uint64_t sequence);

   private:
    Map::const_iterator next_;
    Map::const_iterator end_;
    // Those that have begun. Some may have ended.
    std::priority_queue<std::pair<uint64_t, const Bounds*>> deletes_;
    std::vector<const RangeDelete*> expiries_;
  };

  void Add(const RangeDelete& added);
  const Map& map() const { return map_; }

 private:
  Map map_;
};

}  // namespace weir::backup
