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
      extent_(recovered.extent),
      next_size_(std::min(kFirstFileSize, file_size_)),
      durable_end_(recovered.extent.durable_end) {
  WEIR_CHECK(file_size_ > 0);
  closed_ = std::move(recovered.files);
  for (const ClosedFile& file : closed_) bytes_ += file.size;
  spares_ = std::move(recovered.spares);
  for (const SpareFile& file : spares_) bytes_ += file.size;
  if (!spares_.empty()) next_size_ = file_size_;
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

Offset FileSet::durable_end() {
  const Lock lock(mutex_);
  return durable_end_;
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
  Lock numbering(numbering_mutex_);
  if (extent_.start < oldest.end) {
    extent_.start = std::max(oldest.end, std::min(trimmed(), durable_end()));
    WEIR_TRY(SaveExtent(extent_.last_file));
  }
  const std::string name = FileName(oldest.number);
  auto file = disk_.Open(name);
  const absl::StatusOr<uint64_t> size = file.ok() ? (*file)->Size() : file.status();
  // A file that was lost or cut short since it was written is no longer missed.
  if (size.value_or(0) != file_size_ || oldest.size != file_size_ ||
      SpareCount() >= spare_count_max_) {
    numbering.unlock();
    bytes_ -= oldest.size;
    return absl::IsNotFound(size.status()) ? absl::OkStatus() : disk_.Shred(name);
  }
  WEIR_TRY(disk_.Rename(name, FileName(extent_.last_file + 1)));
  recycled_files.Add();
  return AddSpare({extent_.last_file + 1, oldest.size, *std::move(file)});
}

// A failure leaves the number unused, so the next attempt replaces whatever this one left.
absl::Status FileSet::EnsureSpare() {
  const Lock numbering(numbering_mutex_);
  if (SpareCount() > 0) return absl::OkStatus();
  auto file = disk_.Create(FileName(extent_.last_file + 1));
  WEIR_TRY(file.status());
  WEIR_TRY((*file)->Allocate(next_size_));
  WEIR_TRY((*file)->Sync());
  WEIR_TRY(AddSpare({extent_.last_file + 1, next_size_, *std::move(file)}));
  created_files.Add();
  bytes_ += next_size_;
  next_size_ = std::min(next_size_ * kFileSizeGrowth, file_size_);
  return absl::OkStatus();
}

absl::Status FileSet::AddSpare(SpareFile spare) {
  WEIR_TRY(disk_.Sync());
  WEIR_TRY(SaveExtent(spare.number));
  const Lock lock(mutex_);
  spares_.push_back(std::move(spare));
  return absl::OkStatus();
}

absl::Status FileSet::SaveExtent(uint64_t last_file) {
  const Extent next{.start = extent_.start, .durable_end = durable_end(), .last_file = last_file};
  WEIR_TRY(io::SaveSmallFile(disk_, kExtentFile, Encoded(next)));
  extent_ = next;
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
