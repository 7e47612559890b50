#include "memory/node/stored_lineage.h"

#include <fmt/core.h>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/format_version.h"
#include "common/base/lists.h"
#include "common/io/disk/twin_file.h"

namespace weir::node {
namespace {

constexpr uint8_t kVersionWithoutSurvivors = 1;
constexpr uint8_t kVersion = 2;
const io::TwinNames kFiles = {"node-lineage", "node-lineage-copy"};

}  // namespace

absl::StatusOr<control::Lineage> LoadLineage(io::Disk& disk, const std::string& folder) {
  const absl::StatusOr<io::TwinFile> file = io::LoadTwinFile(disk, kFiles);
  if (absl::IsNotFound(file.status())) return control::Lineage();
  const std::string path = fmt::format("{}/{}", folder, kFiles[0]);
  if (absl::IsDataLoss(file.status())) {
    return absl::DataLossError(fmt::format(
        "{} and its copy are damaged, so this node may hold a rival history. Start it on empty "
        "folders. Or delete those two files: it then joins only if the latest recovery names it",
        path));
  }
  WEIR_TRY(file.status());
  Reader reader(file->contents);
  uint8_t version = 0;
  std::vector<control::RecoveryId> recoveries;
  control::Lineage lineage;
  bool whole = reader(version, recoveries);
  if (version != kVersionWithoutSurvivors) {
    WEIR_TRY(CheckLeadingVersion(path, file->contents, kVersion));
    whole = whole && reader(lineage.named, lineage.survivors) && Has(recoveries, lineage.named);
  }
  if (!whole || !reader.done()) return absl::FailedPreconditionError(path + " is malformed");
  lineage.recoveries = {recoveries.begin(), recoveries.end()};
  return lineage;
}

absl::Status StoreLineage(io::Disk& disk, const control::Lineage& lineage) {
  const std::vector recoveries(lineage.recoveries.begin(), lineage.recoveries.end());
  return io::SaveTwinFile(disk, kFiles,
                          LevelOf(lineage) < control::kSurvivorsLevel
                              ? Encoded(kVersionWithoutSurvivors) + Encoded(recoveries)
                              : Encoded(kVersion) + Encoded(recoveries) + Encoded(lineage.named) +
                                    Encoded(lineage.survivors));
}

}  // namespace weir::node
