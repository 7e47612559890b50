#pragma once

#include "commands/backup/continuous/folder.h"

namespace weir::backup {

// Removes the generations of those keys' share that no restore to that time or a later one needs.
absl::Status DropBefore(const Folder& folder, const Bounds& keys, UnixMs time);

}  // namespace weir::backup
