#pragma once

// The steady time on a memory node's disk. See docs/formats/node.md. Both calls block.

#include <optional>

#include "common/io/disk/disk.h"

namespace weir::replica {

// Nothing if the file is missing or damaged.
absl::StatusOr<std::optional<Duration>> LoadSteadyTime(io::Disk& disk);
absl::Status SaveSteadyTime(io::Disk& disk, Duration time);

}  // namespace weir::replica
