#include "memory/node/folders.h"

#include <fmt/core.h>

#include <algorithm>
#include <filesystem>
#include <random>

#include "common/base/check.h"
#include "common/base/keys.h"
#include "common/io/disk/posix_disk.h"
#include "control/etcd/journal_mark.h"
#include "memory/node/migration.h"
#include "memory/node/reserve.h"
#include "memory/node/stored_lineage.h"

namespace weir::node {
namespace {

bool IsUnreadable(const absl::Status& status) {
  return absl::IsNotFound(status) || absl::IsDataLoss(status);
}

// Files are overwritten in place, and shortened once their name is removed.
absl::Status CheckUnshared(const std::filesystem::path& folder,
                           const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    std::error_code error;
    if (std::filesystem::hard_link_count(folder / name, error) <= 1 || error) continue;
    return absl::FailedPreconditionError(
        fmt::format("{} shares files with another folder by hard links, such as {}, and running "
                    "one would ruin the other. Delete the copy, or make a real one",
                    folder.native(), Printable(name)));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Folders> Folders::Open(const std::string& data_dir, const std::string& journal_dir,
                                      const std::string& node_name) {
  Folders folders;
  folders.node_name_ = node_name;
  WEIR_TRY(folders.AddRoot(data_dir));
  if (!journal_dir.empty()) WEIR_TRY(folders.AddRoot(journal_dir));
  WEIR_TRY(folders.Inspect(folders.roots_.front(), "files", folders.files_));
  WEIR_TRY(folders.Inspect(folders.roots_.back(), "journal", folders.journal_));
  const absl::StatusOr<Verdict> verdict = Judge(folders.files_.found, folders.journal_.found);
  WEIR_TRY(verdict.status());
  folders.verdict_ = *verdict;
  folders.pair_id_ = folders.ChoosePairId();
  if (const OpenHalf& files = folders.files_; files.disk) {
    absl::StatusOr<control::Lineage> lineage = LoadLineage(*files.disk, files.found.path);
    WEIR_TRY(lineage.status());
    folders.lineage_ = *std::move(lineage);
  }
  for (const Root& root : folders.roots_) {
    if (root.version == 0) WEIR_TRY(ProveUsable(*root.disk, root.path));
  }
  return folders;
}

absl::StatusOr<Superblock> Folders::LoadOwn(io::Disk& disk, const std::string& path) {
  absl::StatusOr<Superblock> block = LoadSuperblock(disk, path);
  WEIR_TRY(block.status());
  if (block->node_name != node_name_) {
    return absl::FailedPreconditionError(fmt::format("{} holds the data of the node {}, not of {}",
                                                     path, Printable(block->node_name),
                                                     node_name_));
  }
  if (cluster_id_.empty()) cluster_id_ = block->cluster_id;
  if (block->cluster_id != cluster_id_) {
    return absl::FailedPreconditionError(
        fmt::format("{} belongs to another cluster than {}", path, roots_.front().path));
  }
  return block;
}

absl::Status Folders::AddRoot(const std::string& path) {
  auto disk = io::OpenPosixDisk(path);
  WEIR_TRY(disk.status());
  // This one only guards against mistakes, so damage to it must not keep a replica down.
  const absl::StatusOr<Superblock> block = LoadOwn(**disk, path);
  if (!IsUnreadable(block.status())) WEIR_TRY(block.status());
  auto names = (*disk)->List();
  WEIR_TRY(names.status());
  std::erase_if(*names,
                [](const auto& name) { return name != kReplacedFile && name != kMatchFile; });
  roots_.push_back({path, *std::move(disk), block.ok() ? block->version : uint8_t{0}, *names});
  return absl::OkStatus();
}

absl::Status Folders::Inspect(const Root& root, const char* name, OpenHalf& half) {
  Half& found = half.found;
  found = {.path = root.path + "/" + name,
           .root = root.path,
           .declared_replaced = std::ranges::count(root.notes, kReplacedFile) > 0,
           .declared_matching = std::ranges::count(root.notes, kMatchFile) > 0};
  std::error_code error;
  if (!std::filesystem::exists(found.path, error) && !error) return absl::OkStatus();
  auto disk = io::OpenPosixDisk(found.path);
  WEIR_TRY(disk.status());
  half.disk = *std::move(disk);
  const absl::StatusOr<Superblock> block = LoadOwn(*half.disk, found.path);
  if (!IsUnreadable(block.status())) WEIR_TRY(block.status());
  const auto names = half.disk->List();
  WEIR_TRY(names.status());
  WEIR_TRY(CheckUnshared(found.path, *names));
  found.used = std::ranges::any_of(*names, [](const std::string& file) {
    return std::ranges::count(kSuperblockFiles, file) == 0 && !IsOldLabel(file);
  });
  found.may_be_from_0_1_0 = root.version != 0;
  found.has_superblock = block.ok() && block->version == Superblock::kVersion;
  if (absl::IsDataLoss(block.status())) {
    found.pair_id.reset();
    found.generation.reset();
  }
  if (!found.has_superblock) return ReadOldRecords(*half.disk, found);
  found.pair_id = block->pair_id == 0 ? std::nullopt : std::optional(block->pair_id.value);
  found.generation = block->generation;
  found.shared = block->shared;
  half.saved = *block;
  shared_->level = std::max<uint32_t>(level(), block->format_level);
  return absl::OkStatus();
}

uint64_t Folders::ChoosePairId() const {
  const Half& files = files_.found;
  const Half& journal = journal_.found;
  const uint64_t id = std::max(files.pair_id.value_or(0), journal.pair_id.value_or(0));
  // A half that was given up must not pass for the partner again.
  if (id != 0 && (files.pair_id == journal.pair_id || (files.used && journal.used))) return id;
  const bool inherited = files.used && journal.used && files.pair_id == 0;
  constexpr uint64_t kLine = control::JournalMark::kInheritedPairIdMax;
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>(inherited ? 1 : kLine + 1,
                                                 inherited ? kLine : UINT64_MAX)(random);
}

// Either half may have gone back alone. Only one whose generation is damaged goes by the other's.
Generation Folders::OlderGeneration() const {
  const std::optional<Generation>& files = files_.found.generation;
  const std::optional<Generation>& journal = journal_.found.generation;
  if (files && journal) return std::min(*files, *journal);
  return files.value_or(journal.value_or(Generation()));
}

absl::Status Folders::Prepare(const std::string& cluster_id) {
  cluster_id_ = cluster_id;
  for (OpenHalf* half : {&files_, &journal_}) {
    if (half->disk) continue;
    auto disk = io::OpenPosixDisk(half->found.path);
    WEIR_TRY(disk.status());
    const auto names = (*disk)->List();
    WEIR_TRY(names.status());
    if (!names->empty()) {
      return absl::FailedPreconditionError(fmt::format(
          "{} has appeared since the node began to start, as when a disk is mounted late. The "
          "node has changed nothing there; start it again",
          half->found.path));
    }
    half->disk = *std::move(disk);
  }
  return absl::OkStatus();
}

// Judge() passes whatever a crash in here leaves.
absl::Status Folders::Adopt(const replica::Findings& findings) {
  WEIR_TRY(Judge(files_.found, journal_.found, findings).status());
  for (const Root& root : roots_) {
    if (root.version == Superblock::kVersion) continue;
    WEIR_TRY(SaveFirstCopy(*root.disk, {.cluster_id = cluster_id_, .node_name = node_name_}));
  }
  if (journal_.found.used && journal_.found.pair_id == 0) WEIR_TRY(Label(journal_, 0));
  WEIR_TRY(Label(files_, pair_id_));
  return Label(journal_, pair_id_);
}

absl::Status Folders::Label(OpenHalf& half, uint64_t pair_id) {
  if (half.found.has_superblock && half.saved.pair_id == pair_id) {
    return RemoveOldRecords(*half.disk);
  }
  half.saved = {.format_level = level(),
                .cluster_id = cluster_id_,
                .node_name = node_name_,
                .pair_id = pair_id,
                .generation = half.found.generation.value_or(OlderGeneration()),
                .shared = half.found.shared};
  // In this order, a device that is short of inodes gets some back for the second copy.
  WEIR_TRY(SaveFirstCopy(*half.disk, half.saved));
  WEIR_TRY(RemoveOldRecords(*half.disk));
  return SaveSuperblock(*half.disk, half.saved);
}

// A half calls a generation shared only once the other has it, so no crash makes either seem old.
absl::Status Folders::Renew(uint64_t run) {
  const std::lock_guard lock(shared_->saving);
  WEIR_TRY(CheckPresent());
  Superblock& files = files_.saved;
  Superblock& journal = journal_.saved;
  files.format_level = journal.format_level = std::max(files.format_level, journal.format_level);
  Generation generation = std::max(
      {Generation{run}, files.generation, files.shared, journal.generation, journal.shared});
  ++generation.tick;
  files.generation = generation;
  WEIR_TRY(SaveSuperblock(*files_.disk, files));
  journal.generation = journal.shared = generation;
  WEIR_TRY(SaveSuperblock(*journal_.disk, journal));
  files.shared = generation;
  WEIR_TRY(SaveSuperblock(*files_.disk, files));
  for (Root& root : roots_) {
    for (; !root.notes.empty(); root.notes.pop_back()) {
      const absl::Status removed = root.disk->Remove(root.notes.back());
      WEIR_TRY(removed.ok() || absl::IsNotFound(removed) ? root.disk->Sync() : removed);
    }
  }
  return absl::OkStatus();
}

absl::Status Folders::RaiseLevel(uint32_t level) {
  const std::lock_guard lock(shared_->saving);
  if (level <= shared_->level) return absl::OkStatus();
  WEIR_TRY(CheckPresent());
  for (OpenHalf* half : {&files_, &journal_}) {
    half->saved.format_level = level;
    WEIR_TRY(SaveSuperblock(*half->disk, half->saved));
  }
  shared_->level = level;
  return absl::OkStatus();
}

absl::Status Folders::SaveLineage(const control::Lineage& lineage) {
  WEIR_TRY(CheckPresent());
  WEIR_TRY(RaiseLevel(LevelOf(lineage)));
  return StoreLineage(*files_.disk, lineage);
}

absl::Status Folders::CheckPresent() const {
  for (const OpenHalf* half : {&files_, &journal_}) {
    if (!LacksSuperblock(*half->disk)) continue;
    return absl::NotFoundError(half->found.path + " was deleted or emptied while the node ran");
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
