#include "memory/replica/restart/mark_archive.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/format_version.h"
#include "common/io/disk/twin_file.h"

namespace weir::replica {
namespace {

const io::TwinNames kNames = {"node-removal-marks", "node-removal-marks-copy"};

}  // namespace

absl::Status MarkArchive::Load() {
  const absl::StatusOr<io::TwinFile> file = io::LoadTwinFile(disk_, kNames);
  if (absl::IsNotFound(file.status()) || absl::IsDataLoss(file.status())) return absl::OkStatus();
  WEIR_TRY(file.status());
  WEIR_TRY(CheckLeadingVersion(kNames[0], file->contents, kVersion));
  Reader reader(file->contents);
  uint8_t version = 0;
  bool whole = reader(version, generation_);
  for (Fixed64 range; whole && !reader.done();) whole = reader(range) && reader(entries_[range]);
  if (!whole) return absl::DataLossError(kNames[0] + " is malformed");
  // A node must start on a full device too, and one copy will do until the next save.
  if (file->damaged || file->uneven) io::SaveTwinFile(disk_, kNames, file->contents).IgnoreError();
  return absl::OkStatus();
}

absl::Status MarkArchive::Save() {
  Buffer contents;
  Encode(contents, kVersion, generation_ + 1);
  for (const auto& [range, entry] : entries_) Encode(contents, Fixed64{range}, entry);
  WEIR_TRY(io::SaveTwinFile(disk_, kNames, contents.view()));
  ++generation_;
  return absl::OkStatus();
}

std::optional<MarkArchive::Entry> MarkArchive::Find(RangeId range) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(range);
  return found == entries_.end() ? std::nullopt : std::optional(found->second);
}

void MarkArchive::Add(const Entries& entries) {
  const std::lock_guard lock(mutex_);
  for (const auto& [range, entry] : entries) entries_[range] = entry;
}

void MarkArchive::Erase(RangeId range) {
  const std::lock_guard lock(mutex_);
  entries_.erase(range);
}

void MarkArchive::KeepNewest(size_t count) {
  std::vector<std::pair<journal::Offset, RangeId>> by_age;
  by_age.reserve(entries_.size());
  for (const auto& [range, entry] : entries_) by_age.emplace_back(entry.replay_from, range);
  std::ranges::sort(by_age, std::greater());
  for (size_t i = count; i < by_age.size(); ++i) Erase(by_age[i].second);
}

}  // namespace weir::replica
