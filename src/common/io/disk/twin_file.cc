#include "common/io/disk/twin_file.h"

#include <spdlog/spdlog.h>

#include "common/base/check.h"

namespace weir::io {

absl::Status SaveTwinFile(Disk& disk, const TwinNames& names, std::string_view contents) {
  for (const std::string& name : names) WEIR_TRY(SaveSmallFile(disk, name, contents));
  return absl::OkStatus();
}

absl::Status OverwriteTwinFile(Disk& disk, const TwinNames& names, std::string_view contents,
                               const absl::Status& shortage) {
  if (!LoadSmallFile(disk, names[0]).ok() || !disk.Open(names[1]).ok()) return shortage;
  WEIR_TRY(disk.Sync());  // These must be the files that the names have after a power cut.
  // The second may be out of date, so the first stays in force until it is not.
  WEIR_TRY(OverwriteSmallFile(disk, names[1], contents));
  return OverwriteSmallFile(disk, names[0], contents);
}

absl::Status RenewTwinFile(Disk& disk, const TwinNames& names, std::string_view contents) {
  const absl::Status overwritten =
      OverwriteTwinFile(disk, names, contents, absl::DataLossError("not whole"));
  return overwritten.ok() ? overwritten : SaveTwinFile(disk, names, contents);
}

absl::StatusOr<TwinFile> LoadTwinFile(Disk& disk, const TwinNames& names) {
  std::vector<std::string> copies;
  std::vector<absl::Status> faults;
  for (const std::string& name : names) {
    absl::StatusOr<std::string> copy = LoadSmallFile(disk, name);
    if (absl::IsDataLoss(copy.status()) || absl::IsNotFound(copy.status())) {
      faults.push_back(copy.status());
      continue;
    }
    WEIR_TRY(copy.status());
    copies.push_back(*std::move(copy));
  }
  if (copies.empty() && std::ranges::all_of(faults, absl::IsNotFound)) {
    return absl::NotFoundError("Both of its copies are missing");
  }
  for (const absl::Status& fault : faults) spdlog::warn("{}", std::string(fault.message()));
  if (copies.empty()) return absl::DataLossError("Both of its copies are damaged");
  return TwinFile{copies.front(), copies.size() == 1, copies.front() != copies.back()};
}

}  // namespace weir::io
