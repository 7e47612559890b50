#include "memory/replica/restart/disk_id_file.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/format_version.h"
#include "common/io/disk/twin_file.h"

namespace weir::replica {
namespace {

const io::TwinNames kNames = {"node-life", "node-life-copy"};

}  // namespace

absl::StatusOr<DiskIdFile::Record> DiskIdFile::Load() {
  const std::lock_guard lock(mutex_);
  const absl::StatusOr<io::TwinFile> file = io::LoadTwinFile(disk_, kNames);
  if (absl::IsNotFound(file.status()) || absl::IsDataLoss(file.status())) return Record();
  WEIR_TRY(file.status());
  WEIR_TRY(CheckLeadingVersion(kNames[0], file->contents, 1, Record::kVersion));
  const std::string padding(file->contents.starts_with('\1') ? 1 : 0, '\0');
  if (!Decode(file->contents + padding, record_))
    return absl::DataLossError(kNames[0] + " is malformed");
  whole_ = !file->damaged && !file->uneven;
  return record_;
}

absl::Status DiskIdFile::Save(Record record) {
  const std::lock_guard lock(mutex_);
  if (whole_ && record.Fields() == record_.Fields()) return absl::OkStatus();
  return SaveLocked(std::move(record));
}

absl::Status DiskIdFile::AddRange(RangeId range) {
  const std::lock_guard lock(mutex_);
  const auto place = std::ranges::lower_bound(record_.ranges, range, {}, &Fixed64::value);
  if (place != record_.ranges.end() && *place == range) return absl::OkStatus();
  Record record = record_;
  record.ranges.insert(record.ranges.begin() + (place - record_.ranges.begin()), range);
  std::erase(record.lost_ranges, range);
  return SaveLocked(std::move(record));
}

absl::Status DiskIdFile::NoteArchive(uint64_t generation,
                                     absl::FunctionRef<bool(RangeId)> is_archived) {
  const std::lock_guard lock(mutex_);
  Record record = record_;
  record.archive_generation = generation;
  std::erase_if(record.ranges, is_archived);
  return SaveLocked(std::move(record));
}

absl::Status DiskIdFile::SaveLocked(Record record) {
  record.version = Record::kVersion;
  const std::string contents = Encoded(record);
  absl::Status saved = io::SaveTwinFile(disk_, kNames, contents);
  if (absl::IsResourceExhausted(saved))
    saved = io::OverwriteTwinFile(disk_, kNames, contents, saved);
  WEIR_TRY(saved);
  record_ = std::move(record);
  whole_ = true;
  return absl::OkStatus();
}

}  // namespace weir::replica
