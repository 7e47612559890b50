#pragma once

#include "commands/backup/continuous/catalog.h"

namespace weir::backup {

// Drops the old generations of one share.
class Retention {
 public:
  // How long an interrupted restore keeps its point. It may never be resumed.
  static constexpr Duration kResumeTime = 24h;

  Retention(const Folder& folder, Bounds keys, WorkerPool& worker_pool)
      : folder_(folder), keys_(std::move(keys)), worker_pool_(worker_pool) {}

  // Removes those that no restore to that time or a later one needs, once it has read the files
  // that take their place. It spares the points of unfinished restores.
  absl::Status DropBefore(UnixMs time, Instant now = Now());

 private:
  struct Mark {
    std::filesystem::file_time_type touched;  // Only a change of it means anything.
    Instant idle_since;
  };
  // The earliest point that a restore may be reading or may resume: 0 while one runs.
  absl::StatusOr<UnixMs> FirstInUse(Instant now);
  // The start of the first generation that must stay.
  absl::StatusOr<UnixMs> FirstNeeded(UnixMs time, UnixMs oldest);

  const Folder& folder_;
  const Bounds keys_;
  WorkerPool& worker_pool_;
  std::map<std::string, absl::Status> damage_;  // By path. Those files are not read again.
  std::map<std::string, Mark> marks_;           // Those of unfinished restores, by name.
};

}  // namespace weir::backup
