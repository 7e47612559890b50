#pragma once

#include <array>

#include "common/io/disk/disk.h"

// Contents that are kept in two small files, so that damage to one loses nothing. All calls block.
namespace weir::io {

using TwinNames = std::array<std::string, 2>;

// After a crash meanwhile, each copy has the old contents or the new.
absl::Status SaveTwinFile(Disk& disk, const TwinNames& names, std::string_view contents);
// For when that has failed with `shortage`. It overwrites one copy at a time, so a crash may leave
// one damaged. Returns the shortage if the first is damaged already, or either is missing.
absl::Status OverwriteTwinFile(Disk& disk, const TwinNames& names, std::string_view contents,
                               const absl::Status& shortage);
// Overwrites both copies if it finds them whole, which needs no room, and saves them anew if not.
absl::Status RenewTwinFile(Disk& disk, const TwinNames& names, std::string_view contents);

struct TwinFile {
  std::string contents;
  bool damaged = false;  // One copy is, or is missing.
  bool uneven = false;   // The second copy is of an earlier save.
};
// NotFound if both copies are missing, and otherwise DataLoss if neither can be read.
absl::StatusOr<TwinFile> LoadTwinFile(Disk& disk, const TwinNames& names);

}  // namespace weir::io
