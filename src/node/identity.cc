#include "node/identity.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/format_version.h"
#include "base/keys.h"

namespace weir::node {
namespace {

constexpr uint8_t kVersion = 1;

}  // namespace

absl::StatusOr<std::string> ReadIdentity(io::Disk& disk, const std::string& folder,
                                         const std::string& node_name) {
  const auto contents = io::LoadSmallFile(disk, kIdentityFile);
  if (absl::IsNotFound(contents.status())) return "";
  if (absl::IsDataLoss(contents.status())) {
    // It only guards against mistakes, so damage to it must not keep a replica down.
    spdlog::warn("{}/{} is damaged, and will be written anew", folder, kIdentityFile);
    return "";
  }
  WEIR_TRY(contents.status());
  WEIR_TRY(CheckLeadingVersion(folder + "/" + kIdentityFile, *contents, kVersion));
  uint8_t version = 0;
  std::string cluster_id;
  std::string owner;
  if (!Decode(*contents, version, cluster_id, owner)) {
    return absl::DataLossError(fmt::format("{}/{} is malformed", folder, kIdentityFile));
  }
  if (owner != node_name) {
    return absl::FailedPreconditionError(fmt::format("{} holds the data of the node {}, not of {}",
                                                     folder, Printable(owner), node_name));
  }
  return cluster_id;
}

absl::Status WriteIdentity(io::Disk& disk, const std::string& cluster_id,
                           const std::string& node_name) {
  return io::SaveSmallFile(disk, kIdentityFile, Encoded(kVersion, cluster_id, node_name));
}

}  // namespace weir::node
