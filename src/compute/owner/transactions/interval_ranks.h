#pragma once

#include <set>
#include <string_view>
#include <utility>
#include <vector>

#include "common/base/keys.h"
#include "protocol/wire/intent_calls.h"

namespace weir::owner {

// Intervals with ranks. A search takes logarithmic time, after one sort for all changes before it.
class IntervalRanks {
 public:
  // The interval must stay where it is until it is removed.
  void Add(const Bounds& keys, wire::Rank rank);
  void Remove(const Bounds& keys, wire::Rank rank);
  // Of those that contain the key. UINT64_MAX if none does.
  wire::Rank OldestAt(std::string_view key) const;

 private:
  void Sort() const;

  std::set<std::pair<wire::Rank, const Bounds*>> intervals_;
  // The oldest from each key on, up to the next. Empty after a change.
  mutable std::vector<std::pair<std::string_view, wire::Rank>> pieces_;
};

}  // namespace weir::owner
