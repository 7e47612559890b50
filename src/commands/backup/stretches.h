#pragma once

#include "commands/backup/contents.h"
#include "commands/backup/session.h"

namespace weir::backup {

// Cuts the contents' keys into one stretch for each job, with about equal shares of the files.
// With 0 jobs it suits the cluster.
std::vector<Bounds> CutIntoStretches(const Contents& contents, const Target& target,
                                     size_t job_count);

// Gives each stretch a range to begin with. That only saves time, so a failure is merely told.
void SplitForStretches(const Target& target, std::span<const Bounds> stretches);

}  // namespace weir::backup
