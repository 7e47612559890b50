#pragma once

// The steady time on a memory node's disk. See docs/formats/node.md. Both calls block.

#include <optional>

#include "common/io/disk/disk.h"

namespace weir::replica {

// Below this level the disks may go back to a release that leaves the file as it is. All the time
// under that would then pass for a stop, so the file names the run that has saved it.
inline constexpr uint32_t kSavedTimeLevel = 3;
inline constexpr uint32_t kSavedUptimeLevel = 4;

struct SavedTime {
  Duration time{};
  std::optional<Duration> uptime;  // The machine's at that time, unless it has booted since.

  bool operator==(const SavedTime&) const = default;
};

// Nothing if the file is missing or damaged, or names a run before the disks' last.
// `machine_boot` differs for each boot of each machine, and is empty if it is not known.
absl::StatusOr<std::optional<SavedTime>> LoadSteadyTime(io::Disk& disk, uint64_t last_run,
                                                        std::string_view machine_boot);
absl::Status SaveSteadyTime(io::Disk& disk, const SavedTime& saved, uint32_t level, uint64_t run,
                            std::string_view machine_boot);

}  // namespace weir::replica
