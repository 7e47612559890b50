#include "memory/node/stored_cluster.h"

#include <filesystem>

#include "common/base/check.h"
#include "common/io/disk/posix_disk.h"
#include "memory/node/stored_lineage.h"
#include "memory/node/superblock.h"

namespace weir::node {

absl::StatusOr<std::optional<control::ClusterRecord>> ReadStoredCluster(
    const std::string& data_dir) {
  control::ClusterRecord record;
  absl::Status damage;
  // Releases before 0.3 named the cluster only in the first.
  for (const std::string& folder : {data_dir, data_dir + "/files"}) {
    std::error_code error;
    if (!std::filesystem::exists(folder, error) && !error) break;
    const auto disk = io::PeekAtPosixDisk(folder);
    WEIR_TRY(disk.status());
    if (const absl::StatusOr<Superblock> block = LoadSuperblock(**disk, folder); block.ok()) {
      record.id = block->cluster_id;
      record.level = static_cast<uint32_t>(block->format_level);
    } else if (absl::IsDataLoss(block.status())) {
      damage = block.status();
    } else if (!absl::IsNotFound(block.status())) {
      return block.status();
    }
    absl::StatusOr<control::Lineage> lineage = LoadLineage(**disk, folder);
    WEIR_TRY(lineage.status());
    record.lineage = *std::move(lineage);
  }
  if (!record.id.empty()) return record;
  WEIR_TRY(damage);
  return std::nullopt;
}

}  // namespace weir::node
