#pragma once

#include <vector>

#include "common/base/codec.h"

namespace weir::wire {

// How far back a memory node's memory reaches. Both kinds of number are random, and never 0.
struct Continuity {
  static constexpr size_t kBootIdCountMax = 16;
  static constexpr int kDoubtShift = 32;

  Fixed64 boot_id() const { return boot_ids.empty() ? Fixed64{} : boot_ids.front(); }
  // Whether the node may have gone back to an old disk since that boot id, as nothing could show.
  bool Doubts(uint64_t earlier_boot_id) const { return Doubts(doubt.value, earlier_boot_id); }
  static bool Doubts(uint32_t doubt, uint64_t boot_id) {
    return doubt != 0 && boot_id >> kDoubtShift != doubt;
  }

  // Drawn anew whenever the node notices that it may have lost something. So within one disk id it
  // has a record of all that it acknowledged, unless its disk was rolled back unnoticed.
  Fixed64 disk_id;
  // One for each start, the present one first. The others ended in clean stops from which the node
  // is known to have resumed, so not even a rollback lies between them.
  std::vector<Fixed64> boot_ids;
  // 0 unless a start has lacked the evidence that its disk is not an old one, and no operator has
  // vouched for that since. It is the upper half of that start's boot id, and of each later one.
  Since<14, uint32_t, IfUnknown::kOmit> doubt;
  WEIR_FIELDS(disk_id, boot_ids, doubt)
};

}  // namespace weir::wire
