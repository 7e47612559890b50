#pragma once

#include "store/tree.h"

namespace weir::replica {

// Decides when a tree flushes or merges only to free space. Tombstones are too small to fill a
// memtable, and a tree that takes no more writes would keep its garbage for ever.
class Tidier {
 public:
  struct Wishes {
    bool flush = false;
    bool sweep = false;
    bool later = false;  // One of them will come with time alone.
  };

  Wishes Judge(const store::TreeStats& stats, Instant now, bool disk_tight) {
    if (std::exchange(last_version_, stats.last_version) != stats.last_version) written_at_ = now;
    if (stats.erased_bytes == 0) {
      erased_at_.reset();
    } else if (!erased_at_) {
      erased_at_ = now;
    }

    Wishes wishes;
    const auto from = [&](Instant start, Duration delay) {
      wishes.later = wishes.later || now < start + delay;
      return now >= start + delay;
    };
    const uint64_t bytes = stats.file_bytes + stats.sealed_bytes + stats.active_bytes;
    const uint64_t erased = stats.erased_bytes;
    wishes.flush =
        (disk_tight && erased > bytes / 64 && from(*erased_at_, kTightDelay)) ||
        (erased > std::max(bytes / 4, kErasedBytesMin) && from(*erased_at_, kBusyDelay)) ||
        (erased > bytes / kIdleShare && from(written_at_, kIdleDelay));
    wishes.sweep =
        stats.garbage_bytes > stats.stored_bytes / kIdleShare && from(written_at_, kIdleDelay);
    return wishes;
  }

  void OnFlush() { erased_at_.reset(); }

 private:
  static constexpr Duration kTightDelay = 250ms;
  // Under steady deletes a shorter one would take the disk from the journal.
  static constexpr Duration kBusyDelay = 15s;
  // By then the owner's floor has usually passed the last write.
  static constexpr Duration kIdleDelay = 4s;
  static constexpr uint64_t kErasedBytesMin = 4 * kMiB;
  static constexpr uint64_t kIdleShare = 10;

  Position last_version_ = 0;
  Instant written_at_;
  std::optional<Instant> erased_at_;  // Since when the active memtable has tombstones.
};

}  // namespace weir::replica
