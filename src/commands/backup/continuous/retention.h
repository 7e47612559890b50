#pragma once

#include "commands/backup/continuous/folder.h"

namespace weir::backup {

// Removes the share's generations that no restore to that time or a later one needs.
absl::Status DropBefore(const Folder& folder, const std::string& share, UnixMs time);

}  // namespace weir::backup
