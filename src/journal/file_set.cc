#include "journal/file_set.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/counter.h"
#include "journal/format.h"

namespace weir::journal {
namespace {

// Files start small and grow to their full size, so that a quiet node takes little disk.
constexpr uint64_t kFirstFileSize = kMiB;
constexpr uint64_t kFileSizeGrowth = 4;

Counter created_files("weir_journal_created_files_total", "Journal files made from new space.");
Counter recycled_files("weir_journal_recycled_files_total", "Journal files used again.");

}  // namespace

FileSet::FileSet(io::Disk& disk, io::Executor& background, const Journal::Options& options,
                 Recovered recovered)
    : disk_(disk),
      background_(background),
      file_size_(io::RoundUpToSector(options.file_size)),
      spare_count_max_(options.spare_count_max),
      next_number_(recovered.next_number),
      next_size_(std::min(kFirstFileSize, file_size_)),
      durable_end_(recovered.end()) {
  WEIR_CHECK(file_size_ > 0);
  closed_ = std::move(recovered.files);
  for (const ClosedFile& file : closed_) bytes_ += file.size;
  TendSoon(Lock(mutex_));
}

absl::StatusOr<SpareFile> FileSet::Take() {
  if (SpareCount() == 0) WEIR_TRY(EnsureSpare());
  Lock lock(mutex_);
  SpareFile spare = std::move(spares_.front());
  spares_.pop_front();
  wants_spare_ = spares_.empty();
  TendSoon(std::move(lock));
  return spare;
}

void FileSet::Close(const ClosedFile& file) {
  const Lock lock(mutex_);
  closed_.push_back(file);
}

absl::Status FileSet::Committed(Offset end) {
  Lock lock(mutex_);
  WEIR_TRY(failure_);
  durable_end_ = end;
  TendSoon(std::move(lock));
  return absl::OkStatus();
}

void FileSet::Trim(Offset offset) {
  Lock lock(mutex_);
  trimmed_ = std::max(trimmed_, offset);
  TendSoon(std::move(lock));
}

Offset FileSet::trimmed() {
  const Lock lock(mutex_);
  return trimmed_;
}

void FileSet::TendSoon(Lock lock) {
  if (tending_ || !failure_.ok() || !(wants_spare_ || CanRetire())) return;
  tending_ = true;
  lock.unlock();
  background_.Submit([this] {
    absl::Status status = Tend();
    Lock relock(mutex_);
    failure_ = std::move(status);
    tending_ = false;
    TendSoon(std::move(relock));
  });
}

absl::Status FileSet::Tend() {
  Lock lock(mutex_);
  while (CanRetire()) {
    const ClosedFile oldest = closed_.front();
    closed_.pop_front();
    lock.unlock();
    WEIR_TRY(Retire(oldest));
    lock.lock();
  }
  if (!std::exchange(wants_spare_, false)) return absl::OkStatus();
  lock.unlock();
  // There may be room again by the time the writer needs the file.
  const absl::Status status = EnsureSpare();
  return absl::IsResourceExhausted(status) ? absl::OkStatus() : status;
}

absl::Status FileSet::Retire(const ClosedFile& oldest) {
  const std::string name = FileName(oldest.number);
  if (oldest.size != file_size_ || SpareCount() >= spare_count_max_) {
    bytes_ -= oldest.size;
    return disk_.Shred(name);
  }
  auto file = disk_.Open(name);
  WEIR_TRY(file.status());
  const Lock numbering(numbering_mutex_);
  WEIR_TRY(disk_.Rename(name, FileName(next_number_)));
  recycled_files.Add();
  return AddSpare({next_number_, oldest.size, *std::move(file)});
}

// A failure leaves the number unused, so the next attempt replaces whatever this one left.
absl::Status FileSet::EnsureSpare() {
  const Lock numbering(numbering_mutex_);
  if (SpareCount() > 0) return absl::OkStatus();
  auto file = disk_.Create(FileName(next_number_));
  WEIR_TRY(file.status());
  WEIR_TRY((*file)->Allocate(next_size_));
  WEIR_TRY((*file)->Sync());
  WEIR_TRY(AddSpare({next_number_, next_size_, *std::move(file)}));
  created_files.Add();
  bytes_ += next_size_;
  next_size_ = std::min(next_size_ * kFileSizeGrowth, file_size_);
  return absl::OkStatus();
}

absl::Status FileSet::AddSpare(SpareFile spare) {
  WEIR_TRY(disk_.Sync());
  ++next_number_;
  const Lock lock(mutex_);
  spares_.push_back(std::move(spare));
  return absl::OkStatus();
}

size_t FileSet::SpareCount() {
  const Lock lock(mutex_);
  return spares_.size();
}

// The file with the last durable entry stays, so that offsets go on from there after a restart.
bool FileSet::CanRetire() const {
  return !closed_.empty() && closed_.front().end <= trimmed_ && closed_.front().end < durable_end_;
}

}  // namespace weir::journal
