#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>
#include <vector>

#include "common/base/codec.h"
#include "common/io/disk/disk.h"

namespace weir::replica {

// Keeps the node's disk id (see wire::Continuity) on its data disk, in two copies, with the list of
// the checkpoints that the disk must hold. Thread-safe. All calls block.
class DiskIdFile {
 public:
  struct Record {
    static constexpr uint8_t kVersion = 2;

    uint8_t version = kVersion;
    Fixed64 disk_id;  // 0 if none is stored.
    // The disk id that the journal's last Receipt named when this one began; 0 if that is not to be
    // trusted. A crash may keep the journal from learning of this one.
    Fixed64 previous_disk_id;
    // Both are in order. The second lists those whose loss this disk id has already allowed for.
    std::vector<Fixed64> ranges;
    std::vector<Fixed64> lost_ranges;
    uint64_t archive_generation = 0;  // The MarkArchive has reached it. Version 1 ends before this.
    WEIR_FIELDS(version, disk_id, previous_disk_id, ranges, lost_ranges, archive_generation)
  };

  explicit DiskIdFile(io::Disk& disk) : disk_(disk) {}

  // It is no error if the file is missing or damaged.
  absl::StatusOr<Record> Load();
  // Writes only if a copy holds something else.
  absl::Status Save(Record record);
  // For a range whose checkpoint has been saved, before anything relies on that.
  absl::Status AddRange(RangeId range);
  // Once the archive is saved, and before the checkpoints of its new ranges are removed.
  absl::Status NoteArchive(uint64_t generation, absl::FunctionRef<bool(RangeId)> is_archived);

 private:
  absl::Status SaveLocked(Record record);

  io::Disk& disk_;
  std::mutex mutex_;
  Record record_;
  bool whole_ = false;  // Both copies hold it.
};

}  // namespace weir::replica
