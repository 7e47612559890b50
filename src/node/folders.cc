#include "node/folders.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <random>

#include "base/check.h"
#include "base/format_version.h"
#include "io/posix_disk.h"
#include "node/identity.h"
#include "node/reserve.h"

namespace weir::node {
namespace {

constexpr const char* kPairFile = "node-pair";
constexpr uint8_t kPairVersion = 1;
constexpr const char* kReplacedFile = "disk-replaced";

absl::StatusOr<uint64_t> ReadPairId(io::Disk& disk, const std::string& folder) {
  const auto contents = io::LoadSmallFile(disk, kPairFile);
  if (absl::IsNotFound(contents.status()) || absl::IsDataLoss(contents.status())) return 0;
  WEIR_TRY(contents.status());
  const std::string path = folder + "/" + kPairFile;
  WEIR_TRY(CheckLeadingVersion(path, *contents, kPairVersion));
  uint8_t version = 0;
  Fixed64 id;
  if (!Decode(*contents, version, id)) return absl::DataLossError(path + " is malformed");
  return id.value;
}

absl::Status WritePairId(io::Disk& disk, uint64_t id) {
  return io::SaveSmallFile(disk, kPairFile, Encoded(kPairVersion, Fixed64(id)));
}

uint64_t NewPairId() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>(1)(random);
}

}  // namespace

absl::StatusOr<Folders> Folders::Open(const std::string& data_dir, const std::string& journal_dir,
                                      const std::string& node_name) {
  Folders folders;
  folders.node_name_ = node_name;
  WEIR_TRY(folders.AddRoot(data_dir));
  if (!journal_dir.empty()) WEIR_TRY(folders.AddRoot(journal_dir));
  auto files = Inspect(data_dir + "/files");
  WEIR_TRY(files.status());
  folders.files_ = *std::move(files);
  auto journal = Inspect(folders.roots_.back().path + "/journal");
  WEIR_TRY(journal.status());
  folders.journal_ = *std::move(journal);
  WEIR_TRY(folders.CheckPair());
  for (const Root& root : folders.roots_) {
    if (!root.has_identity) WEIR_TRY(ProveUsable(*root.disk, root.path));
  }
  return folders;
}

absl::Status Folders::AddRoot(const std::string& path) {
  auto disk = io::OpenPosixDisk(path);
  WEIR_TRY(disk.status());
  const auto cluster_id = ReadIdentity(**disk, path, node_name_);
  WEIR_TRY(cluster_id.status());
  if (cluster_id_.empty()) cluster_id_ = *cluster_id;
  if (!cluster_id->empty() && *cluster_id != cluster_id_) {
    return absl::FailedPreconditionError(
        fmt::format("{} belongs to another cluster than {}", path, roots_.front().path));
  }
  const auto names = (*disk)->List();
  WEIR_TRY(names.status());
  roots_.push_back({.path = path,
                    .disk = *std::move(disk),
                    .has_identity = !cluster_id->empty(),
                    .declared_new = std::ranges::count(*names, kReplacedFile) > 0});
  return absl::OkStatus();
}

absl::StatusOr<Folders::Half> Folders::Inspect(const std::string& path) {
  std::error_code error;
  if (!std::filesystem::exists(path, error) && !error) return Half{.path = path};
  auto disk = io::OpenPosixDisk(path);
  WEIR_TRY(disk.status());
  const auto pair_id = ReadPairId(**disk, path);
  WEIR_TRY(pair_id.status());
  const auto names = (*disk)->List();
  WEIR_TRY(names.status());
  const bool used = std::ranges::any_of(*names, [](const auto& name) { return name != kPairFile; });
  return Half{path, *std::move(disk), *pair_id, std::ranges::count(*names, kPairFile) > 0, used};
}

absl::Status Folders::CheckPair() const {
  if (files_.pair_id != 0 && files_.pair_id == journal_.pair_id) return absl::OkStatus();
  if (files_.used == journal_.used) {
    const auto fits_any = [](const Half& half) { return half.has_pair_file && half.pair_id == 0; };
    if (!files_.used || files_.pair_id == journal_.pair_id || fits_any(files_) ||
        fits_any(journal_)) {
      return absl::OkStatus();
    }
    return absl::FailedPreconditionError(fmt::format(
        "{} and {} were not written together, so the node does not start, and has changed nothing. "
        "Mount the right disks, and check --data-dir and --journal-dir. If the partner of one is "
        "gone for good, move the other folder away",
        files_.path, journal_.path));
  }
  // Release 0.1.0 wrote no ids, and left `files/` empty on a node that had held no range.
  if (journal_.used && journal_.pair_id == 0 && files_.disk && roots_.front().has_identity) {
    return absl::OkStatus();
  }
  const Root& lacking = files_.used ? roots_.back() : roots_.front();
  if (lacking.declared_new) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "{} is in use but {} is empty, so the node does not start, and has changed nothing. Mount "
      "the missing disk, or check --data-dir and --journal-dir; to move the journal, move the "
      "folder journal/ itself. If that disk was replaced and its contents are gone for good, "
      "create the empty file {}/{}, and the node will refill itself from its peers",
      (files_.used ? files_ : journal_).path, (files_.used ? journal_ : files_).path, lacking.path,
      kReplacedFile));
}

absl::Status Folders::Adopt(const std::string& cluster_id) {
  for (const Root& root : roots_) {
    if (!root.has_identity) WEIR_TRY(WriteIdentity(*root.disk, cluster_id, node_name_));
  }
  WEIR_TRY(SavePair());
  for (const Root& root : roots_) {
    if (!root.declared_new) continue;
    WEIR_TRY(root.disk->Remove(kReplacedFile));
    WEIR_TRY(root.disk->Sync());
  }
  return absl::OkStatus();
}

// CheckPair() passes whatever a crash in here leaves.
absl::Status Folders::SavePair() {
  uint64_t id = std::max(files_.pair_id, journal_.pair_id);
  // A half that was given up must not pass for the partner again.
  const bool same_pair = files_.pair_id == journal_.pair_id || (files_.used && journal_.used);
  if (id == 0 || !same_pair) id = NewPairId();
  for (Half* half : {&files_, &journal_}) {
    if (!half->disk) {
      auto disk = io::OpenPosixDisk(half->path);
      WEIR_TRY(disk.status());
      half->disk = *std::move(disk);
    }
  }
  if (journal_.used && !journal_.has_pair_file) WEIR_TRY(WritePairId(*journal_.disk, 0));
  for (Half* half : {&files_, &journal_}) {
    if (std::exchange(half->pair_id, id) != id) WEIR_TRY(WritePairId(*half->disk, id));
  }
  return absl::OkStatus();
}

void Folders::ReleaseReserves() const {
  for (const Root& root : roots_) ReleaseReserve(*root.disk);
}

void Folders::KeepReserves() const {
  for (const Root& root : roots_) KeepReserve(*root.disk);
}

}  // namespace weir::node
