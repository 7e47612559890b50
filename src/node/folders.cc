#include "node/folders.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <random>

#include "base/check.h"
#include "base/format_version.h"
#include "io/file_error.h"
#include "io/posix_disk.h"
#include "node/identity.h"
#include "node/journal_mark.h"
#include "node/reserve.h"

namespace weir::node {
namespace {

constexpr const char* kPairFile = "node-pair";
constexpr const char* kRunFile = "node-run";
constexpr const char* kSharedRunFile = "node-shared-run";
constexpr uint8_t kVersion = 1;  // Of all three.
constexpr const char* kReplacedFile = "disk-replaced";

// Returns 0 if the file is missing, and nothing if it is damaged.
absl::StatusOr<std::optional<uint64_t>> ReadNumber(io::Disk& disk, const std::string& folder,
                                                   const std::string& name) {
  const auto contents = io::LoadSmallFile(disk, name);
  if (absl::IsNotFound(contents.status())) return 0;
  if (absl::IsDataLoss(contents.status())) return std::nullopt;
  WEIR_TRY(contents.status());
  const std::string path = folder + "/" + name;
  WEIR_TRY(CheckLeadingVersion(path, *contents, kVersion));
  uint8_t version = 0;
  Fixed64 number;
  if (!Decode(*contents, version, number)) return absl::DataLossError(path + " is malformed");
  return number.value;
}

absl::Status WriteNumber(io::Disk& disk, const std::string& name, uint64_t number) {
  return io::SaveSmallFile(disk, name, Encoded(kVersion, Fixed64(number)));
}

uint64_t NewPairId(bool inherited) {
  constexpr uint64_t kLine = JournalMark::kInheritedPairIdMax;
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>(inherited ? 1 : kLine + 1,
                                                 inherited ? kLine : UINT64_MAX)(random);
}

}  // namespace

absl::StatusOr<Folders> Folders::Open(const std::string& data_dir, const std::string& journal_dir,
                                      const std::string& node_name) {
  Folders folders;
  folders.node_name_ = node_name;
  WEIR_TRY(folders.AddRoot(data_dir));
  if (!journal_dir.empty()) WEIR_TRY(folders.AddRoot(journal_dir));
  auto files = folders.Inspect(data_dir + "/files");
  WEIR_TRY(files.status());
  folders.files_ = *std::move(files);
  auto journal = folders.Inspect(folders.roots_.back().path + "/journal");
  WEIR_TRY(journal.status());
  folders.journal_ = *std::move(journal);
  WEIR_TRY(folders.CheckPair());
  WEIR_TRY(folders.CheckAges());
  for (const Root& root : folders.roots_) {
    if (!root.has_identity) WEIR_TRY(ProveUsable(*root.disk, root.path));
  }
  return folders;
}

absl::StatusOr<bool> Folders::CheckIdentity(io::Disk& disk, const std::string& path) {
  const auto cluster_id = ReadIdentity(disk, path, node_name_);
  WEIR_TRY(cluster_id.status());
  if (cluster_id_.empty()) cluster_id_ = *cluster_id;
  if (!cluster_id->empty() && *cluster_id != cluster_id_) {
    return absl::FailedPreconditionError(
        fmt::format("{} belongs to another cluster than {}", path, roots_.front().path));
  }
  return !cluster_id->empty();
}

absl::Status Folders::AddRoot(const std::string& path) {
  auto disk = io::OpenPosixDisk(path);
  WEIR_TRY(disk.status());
  const absl::StatusOr<bool> has_identity = CheckIdentity(**disk, path);
  WEIR_TRY(has_identity.status());
  const auto names = (*disk)->List();
  WEIR_TRY(names.status());
  roots_.push_back({.path = path,
                    .disk = *std::move(disk),
                    .has_identity = *has_identity,
                    .declared_new = std::ranges::count(*names, kReplacedFile) > 0});
  return absl::OkStatus();
}

absl::StatusOr<Folders::Half> Folders::Inspect(const std::string& path) {
  std::error_code error;
  if (!std::filesystem::exists(path, error) && !error) return Half{.path = path};
  auto disk = io::OpenPosixDisk(path);
  WEIR_TRY(disk.status());
  const absl::StatusOr<bool> has_identity = CheckIdentity(**disk, path);
  WEIR_TRY(has_identity.status());
  // This file is never replaced, so it stays linked for as long as any does.
  if (std::filesystem::hard_link_count(path + "/" + kPairFile, error) > 1 && !error) {
    return absl::FailedPreconditionError(
        fmt::format("{} shares its files with another folder by hard links, and running one would "
                    "ruin the other. Delete the copy, or make a real one",
                    path));
  }
  const auto pair_id = ReadNumber(**disk, path, kPairFile);
  WEIR_TRY(pair_id.status());
  const auto run = ReadNumber(**disk, path, kRunFile);
  WEIR_TRY(run.status());
  const auto shared_run = ReadNumber(**disk, path, kSharedRunFile);
  WEIR_TRY(shared_run.status());
  const auto names = (*disk)->List();
  WEIR_TRY(names.status());
  const bool used = std::ranges::any_of(
      *names, [](const auto& name) { return name != kPairFile && name != kIdentityFile; });
  const bool has_pair_file = std::ranges::count(*names, kPairFile) > 0;
  const bool has_shared_run_file = std::ranges::count(*names, kSharedRunFile) > 0;
  return Half{.path = path,
              .disk = *std::move(disk),
              .has_identity = *has_identity,
              .pair_id = pair_id->value_or(0),
              .has_pair_file = has_pair_file,
              .used = used,
              .run = *run,
              .has_shared_run_file = has_shared_run_file,
              .shared_run = (has_shared_run_file ? *shared_run : *run).value_or(0)};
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

// A half that was copied to a new disk and left behind has the right id.
absl::Status Folders::CheckAges() const {
  const auto check = [](const Half& half, const Root& root, const Half& other) {
    if (!half.used || root.declared_new || !half.run ||
        std::max(*half.run, half.shared_run) >= other.shared_run) {
      return absl::OkStatus();
    }
    return absl::FailedPreconditionError(fmt::format(
        "{} is older than {}, which has since run with another copy of it. So the node does not "
        "start, and has changed nothing. Mount the right disk, or check --data-dir and "
        "--journal-dir. If the newer copy is gone for good, create the empty file {}/{}, and the "
        "node will refill itself from its peers",
        half.path, other.path, root.path, kReplacedFile));
  };
  WEIR_TRY(check(files_, roots_.front(), journal_));
  return check(journal_, roots_.back(), files_);
}

absl::Status Folders::Adopt(const std::string& cluster_id) {
  for (const Root& root : roots_) {
    if (!root.has_identity) WEIR_TRY(WriteIdentity(*root.disk, cluster_id, node_name_));
  }
  WEIR_TRY(SavePair());
  // Each may be a link or a mount of its own. On a full device this waits for a later start.
  for (const Half* half : {&files_, &journal_}) {
    if (half->has_identity) continue;
    const absl::Status written = WriteIdentity(*half->disk, cluster_id, node_name_);
    if (!io::IsShortage(written)) WEIR_TRY(written);
  }
  for (const Root& root : roots_) {
    if (!root.declared_new) continue;
    WEIR_TRY(SaveInBoth(kSharedRunFile, run()));  // Or a crash would leave it refused again.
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
  if (id == 0 || !same_pair) {
    id = NewPairId(/*inherited=*/files_.used && journal_.used && !files_.has_pair_file);
  }
  for (Half* half : {&files_, &journal_}) {
    if (half->disk) continue;
    auto disk = io::OpenPosixDisk(half->path);
    WEIR_TRY(disk.status());
    const auto names = (*disk)->List();
    WEIR_TRY(names.status());
    if (!names->empty()) {
      return absl::FailedPreconditionError(fmt::format(
          "{} has appeared since the node began to start, as when a disk is mounted late. The "
          "node has changed nothing there; start it again",
          half->path));
    }
    half->disk = *std::move(disk);
  }
  if (journal_.used && !journal_.has_pair_file) WEIR_TRY(WriteNumber(*journal_.disk, kPairFile, 0));
  for (Half* half : {&files_, &journal_}) {
    if (std::exchange(half->pair_id, id) != id) WEIR_TRY(WriteNumber(*half->disk, kPairFile, id));
  }
  return absl::OkStatus();
}

// Either half may have gone back alone. Only one whose number is damaged goes by the other's.
uint64_t Folders::run() const {
  if (files_.run && journal_.run) return std::min(*files_.run, *journal_.run);
  return files_.run.value_or(journal_.run.value_or(0));
}

absl::Status Folders::SaveRun(uint64_t run) const {
  // Without these, a crash between the two numbers would make one half seem an older copy.
  if (!files_.has_shared_run_file || !journal_.has_shared_run_file) {
    WEIR_TRY(SaveInBoth(kSharedRunFile, this->run()));
  }
  WEIR_TRY(SaveInBoth(kRunFile, run));
  return SaveInBoth(kSharedRunFile, run);
}

absl::Status Folders::SaveInBoth(const char* name, uint64_t number) const {
  for (const Half* half : {&files_, &journal_}) WEIR_TRY(WriteNumber(*half->disk, name, number));
  return absl::OkStatus();
}

void Folders::ReleaseReserves() const {
  for (const Root& root : roots_) ReleaseReserve(*root.disk);
}

void Folders::KeepReserves() const {
  for (const Root& root : roots_) KeepReserve(*root.disk);
}

}  // namespace weir::node
