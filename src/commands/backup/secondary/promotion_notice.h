#pragma once

// The two clusters share only the folder. So a promotion leaves a notice there, and the old
// primary's backup demotes its cluster when it finds that.

#include "commands/backup/continuous/folder.h"
#include "commands/backup/session.h"

namespace weir::backup {

// Leaves the notice, and waits a little for a backup that runs. OK if the old primary is demoted.
absl::Status TellOldPrimary(const Folder& folder, UnixMs point, WorkerPool& worker_pool);

// For a backup. It goes on until the worker pool stops, and only warns of any trouble.
absl::Status HeedPromotions(const Folder& folder, const Target& target, WorkerPool& worker_pool);

}  // namespace weir::backup
