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
  if (absl::IsDataLoss(file.status())) return Record{.testimony = {.marked_end = UINT64_MAX}};
  WEIR_TRY(file.status());
  WEIR_TRY(CheckLeadingVersion(kNames[0], file->contents, Record::kVersion));
  if (!Decode(file->contents, record_)) return absl::DataLossError(kNames[0] + " is malformed");
  whole_ = !file->damaged && !file->uneven;
  has_doubt_ = record_.open_doubt().number != 0;
  return record_;
}

absl::Status EvidenceFile::BeginDoubt(wire::DiskDoubt doubt, const Testimony& testimony) {
  const std::lock_guard lock(mutex_);
  return SaveLocked({.testimony = testimony, .doubt = doubt, .marked_doubt = doubt.number});
}

// What the node has seen of etcd is accounted for by then, and must not show a further setback.
absl::StatusOr<bool> EvidenceFile::HeedSetbacks(uint64_t count, wire::DiskDoubt doubt) {
  if (count <= record().testimony.setbacks) return false;
  const std::lock_guard lock(mutex_);
  if (count <= record_.testimony.setbacks) return false;
  WEIR_TRY(SaveLocked({.testimony = {count, 0, record_.testimony.marked_end},
                       .doubt = doubt,
                       .marked_doubt = record_.marked_doubt}));
  return true;
}

absl::Status EvidenceFile::EndDoubt() {
  const std::lock_guard lock(mutex_);
  Record record = record_;
  record.vouched = true;
  return SaveLocked(record);
}

absl::Status EvidenceFile::NoteMark(uint64_t marked_end, uint64_t revision) {
  const std::lock_guard lock(mutex_);
  Record record = record_;
  record.testimony.revision = revision;
  record.testimony.marked_end = marked_end;
  return SaveLocked(record);
}

EvidenceFile::Record EvidenceFile::record() const {
  const std::lock_guard lock(record_mutex_);
  return record_;
}

// In place if it can, as that needs no room.
absl::Status EvidenceFile::SaveLocked(const Record& record) {
  const std::string contents = Encoded(record);
  if (whole_ && contents == Encoded(record_)) return absl::OkStatus();
  whole_ = false;
  WEIR_TRY(io::RenewTwinFile(disk_, kNames, contents));
  whole_ = true;
  const std::lock_guard lock(record_mutex_);
  record_ = record;
  has_doubt_ = record.open_doubt().number != 0;
  return absl::OkStatus();
}

}  // namespace weir::replica
