#pragma once

// The steady time on a memory node's disk. See docs/formats/node.md. Both calls block.

#include <optional>

#include "common/io/disk/disk.h"

namespace weir::replica {

// Below this level the disks may go back to a release that leaves the file as it is. All the time
// under that would then pass for a stop, so the file names the run that has saved it.
inline constexpr uint32_t kSavedTimeLevel = 3;

// Nothing if the file is missing or damaged, or names a run before the disks' last.
absl::StatusOr<std::optional<Duration>> LoadSteadyTime(io::Disk& disk, uint64_t last_run);
absl::Status SaveSteadyTime(io::Disk& disk, Duration time, uint32_t level, uint64_t run);

}  // namespace weir::replica
