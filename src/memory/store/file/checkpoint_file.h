#pragma once

#include <optional>

#include "common/io/disk/twin_file.h"

// A checkpoint is kept in two small files, so that damage to one loses nothing. All calls block.
namespace weir::store {

// After a crash meanwhile, each copy is the old checkpoint or the new one.
absl::Status SaveCheckpointFile(io::Disk& disk, RangeId range, std::string_view contents);

absl::Status RemoveCheckpointFile(io::Disk& disk, RangeId range);

// DataLoss if neither copy can be read.
absl::StatusOr<io::TwinFile> LoadCheckpointFile(io::Disk& disk, RangeId range);

// Nothing unless the name is that of either copy.
std::optional<RangeId> RangeOfCheckpointFile(std::string_view name);

}  // namespace weir::store
