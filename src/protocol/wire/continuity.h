#pragma once

#include <vector>

#include "common/base/codec.h"

namespace weir::wire {

// A memory node lacks the evidence that it runs on its latest disks. A log that has named the node
// since then makes up for that.
struct DiskDoubt {
  static constexpr int kShift = 32;

  uint32_t number = 0;  // The upper half of each later boot id. 0 if there is no doubt.
  Fixed64 boot_id;      // Of the process that was running when it arose; 0 if a start found it.
  WEIR_FIELDS(number, boot_id)

  bool operator==(const DiskDoubt&) const = default;
  // Whether the node may have gone back to an old disk since that boot id.
  bool Covers(uint64_t named) const {
    return number != 0 && named >> kShift != number && (boot_id == 0 || named != boot_id);
  }
};

// How far back a memory node's memory reaches. Both kinds of number are random, and never 0.
struct Continuity {
  static constexpr size_t kBootIdCountMax = 16;

  Fixed64 boot_id() const { return boot_ids.empty() ? Fixed64{} : boot_ids.front(); }
  bool Doubts(uint64_t earlier_boot_id) const { return doubt.value.Covers(earlier_boot_id); }

  // Drawn anew whenever the node notices that it may have lost something. So within one disk id it
  // has a record of all that it acknowledged, unless its disk was rolled back unnoticed.
  Fixed64 disk_id;
  // One for each start, the present one first. The others ended in clean stops from which the node
  // is known to have resumed, so not even a rollback lies between them.
  std::vector<Fixed64> boot_ids;
  // It arises when a start lacks evidence, and at each setback of etcd. An operator can end it.
  Since<14, DiskDoubt, IfUnknown::kOmit> doubt;
  WEIR_FIELDS(disk_id, boot_ids, doubt)
};

}  // namespace weir::wire
