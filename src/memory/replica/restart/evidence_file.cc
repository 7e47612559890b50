#include "memory/replica/restart/evidence_file.h"

#include "common/base/check.h"
#include "common/base/format_version.h"
#include "common/io/disk/twin_file.h"

namespace weir::replica {
namespace {

const io::TwinNames kNames = {"node-evidence", "node-evidence-copy"};

}  // namespace

absl::StatusOr<EvidenceFile::Record> EvidenceFile::Load() {
  const std::lock_guard lock(mutex_);
  const absl::StatusOr<io::TwinFile> file = io::LoadTwinFile(disk_, kNames);
  if (absl::IsNotFound(file.status())) return Record();
  if (absl::IsDataLoss(file.status())) return Record{.marked_end = UINT64_MAX};
  WEIR_TRY(file.status());
  WEIR_TRY(CheckLeadingVersion(kNames[0], file->contents, Record::kVersion));
  if (!Decode(file->contents, record_)) return absl::DataLossError(kNames[0] + " is malformed");
  whole_ = !file->damaged && !file->uneven;
  doubt_ = record_.open_doubt();
  return record_;
}

absl::Status EvidenceFile::BeginDoubt(uint32_t doubt, uint64_t marked_end) {
  const std::lock_guard lock(mutex_);
  return SaveLocked({.marked_end = marked_end, .doubt = doubt});
}

absl::Status EvidenceFile::EndDoubt() {
  const std::lock_guard lock(mutex_);
  return SaveLocked({.marked_end = record_.marked_end, .doubt = record_.doubt, .vouched = true});
}

absl::Status EvidenceFile::NoteMark(uint64_t marked_end) {
  const std::lock_guard lock(mutex_);
  return SaveLocked({.marked_end = marked_end, .doubt = record_.doubt, .vouched = record_.vouched});
}

// In place if it can, as that needs no room.
absl::Status EvidenceFile::SaveLocked(const Record& record) {
  if (whole_ && record.Fields() == std::as_const(record_).Fields()) return absl::OkStatus();
  const std::string contents = Encoded(record);
  whole_ = false;
  WEIR_TRY(io::RenewTwinFile(disk_, kNames, contents));
  record_ = record;
  whole_ = true;
  doubt_ = record.open_doubt();
  return absl::OkStatus();
}

}  // namespace weir::replica
