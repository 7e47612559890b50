#pragma once

#include "protocol/wire/inventory_calls.h"

namespace weir::owner {

// Finds the copies of some keys among all those of one node. After a crash, each of a lane's ranges
// searches the same answer. The copies must outlive it.
class IndexedInventory {
 public:
  explicit IndexedInventory(const std::vector<wire::ReplicaSummary>& copies);

  // Those that have applied or logged any of the keys, in their first order.
  std::vector<const wire::ReplicaSummary*> CopiesOf(const Bounds& keys) const;

 private:
  struct Entry {
    const wire::ReplicaSummary* copy;
    std::string_view start;
    std::string_view end;
    std::string_view highest_end;  // Of this entry and all before it.
  };

  std::vector<Entry> entries_;  // By their starts.
};

}  // namespace weir::owner
