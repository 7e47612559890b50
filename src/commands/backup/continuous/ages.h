#pragma once

#include "commands/backup/continuous/folder.h"

namespace weir::backup {

// How old a share's points are at least, counted back from its last. Any process's wall clock may
// have stamped a point, so this goes by the monotonic clock alone. It misses the time for which the
// share's process was stopped. Thread-safe.
class Ages {
 public:
  // If the share's file of ages cannot be read, all its points count as new.
  Ages(const Folder& folder, const std::string& share);

  // The share's last point. Now and then this saves the file.
  absl::Status Note(UnixMs point, Instant now);
  absl::Status Save();
  // The last point that is known to be that old, or 0.
  UnixMs LastOlderThan(Duration age) const;

 private:
  struct Sample {
    UnixMs point = 0;
    uint64_t age_ms = 0;
    WEIR_FIELDS(point, age_ms)
  };

  const Folder& folder_;
  const std::string name_;
  mutable std::mutex mutex_;
  std::vector<Sample> samples_;  // The oldest first. The older they are, the further apart.
  std::optional<Instant> noted_at_;
  Duration unsaved_{};
};

}  // namespace weir::backup
