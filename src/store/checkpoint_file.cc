#include "store/checkpoint_file.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/counter.h"
#include "store/folder.h"

namespace weir::store {
namespace {

Counter damaged_copies("weir_store_damaged_checkpoints_total",
                       "Copies of checkpoints that were found damaged or missing.");

constexpr std::string_view kPrefixes[] = {kCheckpointPrefix, kCheckpointCopyPrefix};

}  // namespace

absl::Status SaveCheckpointFile(io::Disk& disk, RangeId range, std::string_view contents) {
  for (const std::string_view prefix : kPrefixes) {
    WEIR_TRY(io::SaveSmallFile(disk, io::NumberedName(prefix, range), contents));
  }
  return absl::OkStatus();
}

absl::StatusOr<CheckpointFile> LoadCheckpointFile(io::Disk& disk, RangeId range) {
  std::vector<std::string> copies;
  for (const std::string_view prefix : kPrefixes) {
    absl::StatusOr<std::string> copy = io::LoadSmallFile(disk, io::NumberedName(prefix, range));
    if (absl::IsDataLoss(copy.status()) || absl::IsNotFound(copy.status())) {
      damaged_copies.Add();
      spdlog::warn("{}", std::string(copy.status().message()));
      continue;
    }
    WEIR_TRY(copy.status());
    copies.push_back(*std::move(copy));
  }
  if (copies.empty()) return absl::DataLossError("Both of its copies are damaged");
  return CheckpointFile{copies.front(), copies.size() == 1, copies.front() != copies.back()};
}

std::optional<RangeId> RangeOfCheckpointFile(std::string_view name) {
  const std::optional<RangeId> range = io::NumberInName(kCheckpointPrefix, name);
  return range ? range : io::NumberInName(kCheckpointCopyPrefix, name);
}

}  // namespace weir::store
