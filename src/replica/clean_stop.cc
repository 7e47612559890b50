#include "replica/clean_stop.h"

#include "base/check.h"
#include "base/format_version.h"

namespace weir::replica {
namespace {

const std::string kFileName = "node-stopped-cleanly";

}  // namespace

absl::StatusOr<uint64_t> SaveCleanStop(io::Disk& disk, const CleanStop& stop) {
  absl::Status saved = io::SaveSmallFile(disk, kFileName, Encoded(stop));
  if (saved.ok()) return stop.token();
  if (!absl::IsResourceExhausted(saved)) return saved;
  // An empty file takes no room, and still tells the stop from a crash.
  WEIR_TRY(disk.Create(kFileName).status());
  WEIR_TRY(disk.Sync());
  return 0;
}

absl::StatusOr<std::optional<CleanStop>> LoadCleanStop(io::Disk& disk) {
  const absl::StatusOr<std::string> contents = io::LoadSmallFile(disk, kFileName);
  if (absl::IsNotFound(contents.status())) return std::nullopt;
  if (absl::IsDataLoss(contents.status())) return CleanStop();
  WEIR_TRY(contents.status());
  WEIR_TRY(CheckLeadingVersion(kFileName, *contents, CleanStop::kVersion));
  CleanStop stop;
  return Decode(*contents, stop) ? stop : CleanStop();
}

absl::Status RemoveCleanStop(io::Disk& disk) {
  WEIR_TRY(disk.Remove(kFileName));
  return disk.Sync();
}

}  // namespace weir::replica
