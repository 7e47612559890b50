#include "memory/store/file/checkpoint_file.h"

#include "common/base/counter.h"
#include "memory/store/file/folder.h"

namespace weir::store {
namespace {

Counter damaged_copies("weir_store_damaged_checkpoints_total",
                       "Copies of checkpoints that were found damaged or missing.");

io::TwinNames NamesOf(RangeId range) {
  return {io::NumberedName(kCheckpointPrefix, range),
          io::NumberedName(kCheckpointCopyPrefix, range)};
}

}  // namespace

absl::Status SaveCheckpointFile(io::Disk& disk, RangeId range, std::string_view contents) {
  return io::SaveTwinFile(disk, NamesOf(range), contents);
}

absl::Status RemoveCheckpointFile(io::Disk& disk, RangeId range) {
  for (const std::string& name : NamesOf(range)) {
    if (absl::Status status = disk.Remove(name); !status.ok() && !absl::IsNotFound(status)) {
      return status;
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<io::TwinFile> LoadCheckpointFile(io::Disk& disk, RangeId range) {
  absl::StatusOr<io::TwinFile> file = io::LoadTwinFile(disk, NamesOf(range));
  if (absl::IsNotFound(file.status()) || absl::IsDataLoss(file.status())) {
    damaged_copies.Add(2);
    return absl::DataLossError(file.status().message());
  }
  if (file.ok() && file->damaged) damaged_copies.Add();
  return file;
}

std::optional<RangeId> RangeOfCheckpointFile(std::string_view name) {
  const std::optional<RangeId> range = io::NumberInName(kCheckpointPrefix, name);
  return range ? range : io::NumberInName(kCheckpointCopyPrefix, name);
}

}  // namespace weir::store
