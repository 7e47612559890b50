#pragma once

#include "io/disk.h"

// The file "node-identity" says whose data a folder holds.
namespace weir::node {

constexpr const char* kIdentityFile = "node-identity";

// The id of the folder's cluster, or empty if it is new. Fails if it is another node's.
// `folder` is only for messages.
absl::StatusOr<std::string> ReadIdentity(io::Disk& disk, const std::string& folder,
                                         const std::string& node_name);

absl::Status WriteIdentity(io::Disk& disk, const std::string& cluster_id,
                           const std::string& node_name);

}  // namespace weir::node
