#include "memory/node/superblock.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/base/check.h"
#include "common/base/format_version.h"
#include "memory/node/migration.h"

namespace weir::node {
namespace {

absl::StatusOr<Superblock> Parse(const std::string& path, std::string_view contents) {
  if (std::optional<Superblock> old = ParseOldIdentity(contents)) return *std::move(old);
  WEIR_TRY(CheckLeadingVersion(path, contents, Superblock::kVersion));
  Superblock block;
  // First, as a higher level may bring more fields.
  if (Reader(contents)(block.version, block.format_level) && block.format_level > kKnownLevel) {
    return absl::FailedPreconditionError(fmt::format(
        "{} has format level {}, and this Weir knows only up to {}: use a newer release", path,
        block.format_level, kKnownLevel));
  }
  if (!Decode(contents, block)) return absl::FailedPreconditionError(path + " is malformed");
  return block;
}

}  // namespace

absl::StatusOr<Superblock> LoadSuperblock(io::Disk& disk, const std::string& folder) {
  absl::Status fault = absl::NotFoundError(folder + " has no superblock");
  for (const std::string& name : kSuperblockFiles) {
    const std::string path = fmt::format("{}/{}", folder, name);
    const absl::StatusOr<std::string> contents = io::LoadSmallFile(disk, name);
    if (contents.ok()) return Parse(path, *contents);
    if (absl::IsNotFound(contents.status())) continue;
    if (!absl::IsDataLoss(contents.status())) return contents.status();
    spdlog::warn("{} is damaged, and will be written anew", path);
    fault = contents.status();
  }
  return fault;
}

absl::Status SaveSuperblock(io::Disk& disk, const Superblock& block) {
  return io::RenewTwinFile(disk, kSuperblockFiles, Encoded(block));
}

absl::Status SaveFirstCopy(io::Disk& disk, const Superblock& block) {
  return io::SaveSmallFile(disk, kSuperblockFiles[0], Encoded(block));
}

bool LacksSuperblock(io::Disk& disk) {
  return std::ranges::all_of(kSuperblockFiles, [&](const std::string& name) {
    return absl::IsNotFound(disk.Open(name).status());
  });
}

}  // namespace weir::node
