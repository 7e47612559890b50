#include "memory/node/stored_lineage.h"

#include <fmt/core.h>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/format_version.h"
#include "common/io/disk/twin_file.h"

namespace weir::node {
namespace {

constexpr uint8_t kVersion = 1;
const io::TwinNames kFiles = {"node-lineage", "node-lineage-copy"};

struct Stored {
  uint8_t version = kVersion;
  std::vector<control::RecoveryId> recoveries;
  WEIR_FIELDS(version, recoveries)
};

}  // namespace

absl::StatusOr<control::Lineage> LoadLineage(io::Disk& disk, const std::string& folder) {
  const absl::StatusOr<io::TwinFile> file = io::LoadTwinFile(disk, kFiles);
  if (absl::IsNotFound(file.status())) return control::Lineage();
  const std::string path = fmt::format("{}/{}", folder, kFiles[0]);
  if (absl::IsDataLoss(file.status())) {
    return absl::DataLossError(fmt::format(
        "{} and its copy are damaged, so this node may hold a rival history. Start it on empty "
        "folders. Or, if no recovery has run without it since etcd lost data, delete those files",
        path));
  }
  WEIR_TRY(file.status());
  WEIR_TRY(CheckLeadingVersion(path, file->contents, kVersion));
  Stored stored;
  if (!Decode(file->contents, stored)) return absl::FailedPreconditionError(path + " is malformed");
  return control::Lineage(stored.recoveries.begin(), stored.recoveries.end());
}

absl::Status StoreLineage(io::Disk& disk, const control::Lineage& lineage) {
  return io::SaveTwinFile(disk, kFiles,
                          Encoded(Stored{.recoveries = {lineage.begin(), lineage.end()}}));
}

}  // namespace weir::node
