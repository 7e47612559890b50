#include "memory/journal/file_set.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "common/base/check.h"
#include "common/base/counter.h"
#include "common/io/disk/discard.h"
#include "common/io/disk/file_error.h"
#include "memory/journal/format.h"

namespace weir::journal {
namespace {

// Files start small and grow to their full size, so that a quiet node takes little disk.
constexpr uint64_t kFirstFileSize = kMiB;
constexpr uint64_t kFileSizeGrowth = 4;
constexpr uint64_t kFilesPerRoom = 8;
constexpr size_t kBusySpareCountMax = 3;
// While busy, it frees a byte of what is set aside for this many that it writes.
constexpr uint64_t kWrittenPerFreed = 2;
// A name that the next start removes.
constexpr char kDroppedFile[] = ".journal-dropped.tmp";

Counter created_files("weir_journal_created_files_total", "Journal files made from new space.");
Counter recycled_files("weir_journal_recycled_files_total", "Journal files used again.");

// A file that is no longer needed may have been lost.
absl::Status UnlessMissing(const absl::Status& status) {
  return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

}  // namespace

FileSet::FileSet(io::Disk& disk, io::Executor& background, const Journal::Options& options,
                 Recovered recovered)
    : disk_(disk, "journal-"),
      background_(background),
      file_size_max_(io::RoundUpToSector(options.file_size)),
      spare_count_max_(options.spare_count_max),
      last_position_(recovered.last_position),
      extent_(recovered.extent),
      next_size_(kFirstFileSize),
      durable_end_(recovered.extent.durable_end),
      note_(recovered.extent.note) {
  WEIR_CHECK(file_size_max_ > 0);
  closed_ = std::move(recovered.files);
  for (const ClosedFile& file : closed_) bytes_ += file.size;
  spares_ = std::move(recovered.spares);
  for (const SpareFile& file : spares_) bytes_ += file.size;
  if (!spares_.empty()) next_size_ = spares_.back().size;
}

absl::StatusOr<SpareFile> FileSet::Take() {
  Lock lock(mutex_);
  while (spares_.empty()) {
    lock.unlock();
    const absl::Status made = EnsureSpares(1);
    if (absl::IsResourceExhausted(made) && last_position_) return ReopenLast();
    WEIR_TRY(made);
    lock.lock();
  }
  last_position_.reset();
  SpareFile spare = std::move(spares_.front());
  spares_.pop_front();
  taken_ = spare.number;
  wants_spare_ = spares_.size() < SpareCountMin();
  TendSoon(std::move(lock));
  return spare;
}

// It cannot be retired meanwhile, as it has the last durable entry.
absl::StatusOr<SpareFile> FileSet::ReopenLast() {
  Lock lock(mutex_);
  const ClosedFile last = closed_.back();
  lock.unlock();
  auto file = disk_.Open(FileName(last.number));
  WEIR_TRY(file.status());
  const io::SectorBuffer zeros(kFirstFileSize);
  for (uint64_t at = *last_position_; at < last.size; at += zeros.size()) {
    WEIR_TRY((*file)->Write(at, zeros.view().substr(0, last.size - at)));
  }
  WEIR_TRY((*file)->Sync());
  lock.lock();
  closed_.pop_back();
  taken_ = last.number;
  return SpareFile{last.number, last.size, *std::move(file), *std::exchange(last_position_, {})};
}

void FileSet::Close(const ClosedFile& file) {
  const Lock lock(mutex_);
  closed_.push_back(file);
  taken_.reset();
  const std::optional<Offset> start = std::exchange(last_closed_end_, file.end);
  if (start && file.number > last_erased_) {
    expansion_ =
        std::max(static_cast<double>(file.size) / static_cast<double>(file.end - *start), 1.0);
  }
}

absl::Status FileSet::DeletedError(uint64_t number) {
  return absl::NotFoundError(FileName(number) + " was deleted while it was being written");
}

// What fails here for another reason is tried again by the next call.
absl::Status FileSet::CheckFiles() {
  const Lock numbering(numbering_mutex_);  // No file joins or leaves the set meanwhile.
  const absl::StatusOr<std::vector<std::string>> names = disk_.List();
  if (!names.ok()) return absl::OkStatus();
  const auto is_gone = [&](const std::string& name) {
    return !std::ranges::binary_search(*names, name);
  };
  Lock lock(mutex_);
  if (taken_ && is_gone(FileName(*taken_))) return DeletedError(*taken_);
  Offset deleted_below = 0;
  for (const ClosedFile& file : closed_) {
    if (is_gone(FileName(file.number))) deleted_below = file.end;
  }
  std::vector<std::pair<uint64_t, uint64_t>> spares;
  for (const SpareFile& spare : spares_) {
    if (is_gone(FileName(spare.number))) spares.emplace_back(spare.number, spare.size);
  }
  lock.unlock();
  if (deleted_below_.exchange(deleted_below) < deleted_below) {
    spdlog::error("a file of the journal was deleted: the node saves what it held");
  }
  for (const auto& [number, size] : spares) {
    if (!RemakeSpare(number, size).ok()) disk_.Remove(FileName(number)).IgnoreError();
  }
  if (is_gone(kExtentFile) || is_gone(kExtentCopyFile)) {
    SaveExtent(extent_.start, extent_.last_file).IgnoreError();
  }
  return absl::OkStatus();
}

// If the writer takes the deleted one meanwhile, it finds that out when it syncs.
absl::Status FileSet::RemakeSpare(uint64_t number, uint64_t size) {
  auto file = disk_.Create(FileName(number));
  WEIR_TRY(file.status());
  WEIR_TRY((*file)->Allocate(size));
  WEIR_TRY((*file)->Sync());
  WEIR_TRY(disk_.Sync());
  const Lock lock(mutex_);
  const auto spare = std::ranges::find(spares_, number, &SpareFile::number);
  if (spare != spares_.end()) spare->file.swap(*file);
  return absl::OkStatus();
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

void FileSet::BeginErasure() {
  Lock lock(mutex_);
  erasure_ = Erasure::kWanted;
  TendSoon(std::move(lock));
}

std::optional<Offset> FileSet::ErasureNeeds() {
  const Lock lock(mutex_);
  if (erasure_ == Erasure::kNone) return std::nullopt;
  Offset end = 0;
  if (erasure_ == Erasure::kWanted || taken_ <= last_erased_.load()) return end;
  for (const ClosedFile& file : closed_) {
    if (file.number <= last_erased_) end = file.end;
  }
  return end;
}

void FileSet::SetNote(std::string note) {
  const Lock lock(mutex_);
  note_ = std::move(note);
}

std::string FileSet::note() {
  const Lock lock(mutex_);
  return note_;
}

void FileSet::Fit(uint64_t bytes, uint64_t busy_bytes) {
  Lock lock(mutex_);
  room_ = bytes;
  busy_bytes_ = busy_bytes;
  starved_ = false;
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
  if (tending_ || starved_ || !failure_.ok()) return;
  if (!wants_spare_ && !CanRetire() && !HasExcess() && !ShouldFreeSetAside() &&
      erasure_ != Erasure::kWanted)
    return;
  tending_ = true;
  lock.unlock();
  background_.Submit([this] {
    absl::Status status = Tend();
    Lock relock(mutex_);
    starved_ = io::IsShortage(status);
    if (!starved_) failure_ = std::move(status);
    tending_ = false;
    TendSoon(std::move(relock));
  });
}

absl::Status FileSet::Tend() {
  Lock lock(mutex_);
  // Here, since no file is then on its way to a higher number.
  if (erasure_ == Erasure::kWanted) {
    lock.unlock();
    const Lock numbering(numbering_mutex_);
    lock.lock();
    last_erased_ = extent_.last_file;
    erasure_ = Erasure::kBegun;
  }
  while (CanRetire()) {
    const ClosedFile oldest = closed_.front();
    // A removal takes long, and the writer may need a file before it ends.
    if (wants_spare_ && !MayRecycle(oldest)) break;
    lock.unlock();
    WEIR_TRY(Retire(oldest));
    lock.lock();
  }
  if (!wants_spare_ && ShouldFreeSetAside()) {
    freed_at_ = durable_end_;
    lock.unlock();
    WEIR_TRY(UnlessMissing(disk_.FreeSome(io::kDiscardSize)));
    // For an erasure's sake.
    if (disk_.spare_bytes() == 0) WEIR_TRY(disk_.Sync());
    lock.lock();
  }
  const uint64_t first = closed_.empty() ? taken_.value_or(0) : closed_.front().number;
  if (erasure_ == Erasure::kBegun && first > last_erased_ && disk_.spare_bytes() == 0)
    erasure_ = Erasure::kNone;
  if (HasExcess() && !CanRetire()) {
    lock.unlock();
    return DropSpare();
  }
  if (!std::exchange(wants_spare_, false)) return absl::OkStatus();
  lock.unlock();
  // There may be room again by the time the writer needs the file.
  absl::Status status;
  for (size_t count = 1; status.ok() && count <= SpareCountMin(); ++count) {
    status = EnsureSpares(count);
  }
  return io::IsShortage(status) ? absl::OkStatus() : status;
}

absl::Status FileSet::Retire(const ClosedFile& oldest) {
  Lock numbering(numbering_mutex_);
  if (extent_.start < oldest.end) {
    WEIR_TRY(
        SaveExtent(std::max(oldest.end, std::min(trimmed(), durable_end())), extent_.last_file));
  }
  {
    const Lock lock(mutex_);
    closed_.pop_front();
  }
  const std::string name = FileName(oldest.number);
  auto file = disk_.Open(name);
  const absl::StatusOr<uint64_t> size = file.ok() ? (*file)->Size() : file.status();
  // A file that was lost or cut short since it was written is no longer missed.
  const bool reusable = size.value_or(0) == oldest.size && MayRecycle(oldest);
  const size_t wanted = busy_bytes_ > 0  ? kBusySpareCountMax
                        : bytes_ > room_ ? SpareCountMin()
                                         : SIZE_MAX;
  if (!reusable || SpareCount() >= std::min(spare_count_max_, wanted)) {
    numbering.unlock();
    bytes_ -= oldest.size;
    return RemoveOrSetAside(name);
  }
  const absl::Status renamed = disk_.Rename(name, FileName(extent_.last_file + 1));
  if (!renamed.ok()) {
    bytes_ -= oldest.size;
    return UnlessMissing(renamed);
  }
  recycled_files.Add();
  const absl::Status status = AddSpare({extent_.last_file + 1, oldest.size, *std::move(file)});
  if (!status.ok()) bytes_ -= oldest.size;
  return status;
}

// The newest goes, so that no number is skipped.
absl::Status FileSet::DropSpare() {
  Lock numbering(numbering_mutex_);
  Lock lock(mutex_);
  if (!HasExcess()) return absl::OkStatus();
  SpareFile spare = std::move(spares_.back());
  spares_.pop_back();
  lock.unlock();
  absl::Status saved = SaveExtent(extent_.start, spare.number - 1);
  lock.lock();
  if (!saved.ok()) {
    spares_.push_back(std::move(spare));
    return saved;
  }
  wants_spare_ = spares_.empty();
  lock.unlock();
  bytes_ -= spare.size;
  WEIR_TRY(UnlessMissing(disk_.Rename(FileName(spare.number), kDroppedFile)));
  numbering.unlock();
  return RemoveOrSetAside(kDroppedFile);
}

absl::Status FileSet::RemoveOrSetAside(const std::string& name) {
  disk_.SetKeeping(busy_bytes_ > 0 && !erasing());
  return UnlessMissing(disk_.RemoveLarge(name));
}

// A failure leaves the number unused, so the next attempt replaces whatever this one left.
absl::Status FileSet::EnsureSpares(size_t count) {
  const Lock numbering(numbering_mutex_);
  if (SpareCount() >= count) return absl::OkStatus();
  const std::string name = FileName(extent_.last_file + 1);
  const uint64_t size = std::min(next_size_, FileSize());
  const uint64_t set_aside = disk_.spare_bytes();
  auto file = erasing() ? disk_.Create(name) : disk_.Reuse(name, size);
  const bool reused = disk_.spare_bytes() < set_aside;
  WEIR_TRY(file.status());
  absl::Status status = (*file)->Allocate(size);
  if (status.ok()) status = (*file)->Sync();
  if (status.ok()) status = AddSpare({extent_.last_file + 1, size, *std::move(file)});
  if (io::IsShortage(status)) {
    // It may have taken all that was left.
    disk_.Remove(name).IgnoreError();
    next_size_ = kFirstFileSize;
  }
  WEIR_TRY(status);
  (reused ? recycled_files : created_files).Add();
  bytes_ += size;
  next_size_ = size * kFileSizeGrowth;
  return absl::OkStatus();
}

absl::Status FileSet::AddSpare(SpareFile spare) {
  WEIR_TRY(disk_.Sync());
  WEIR_TRY(SaveExtent(extent_.start, spare.number));
  const Lock lock(mutex_);
  spares_.push_back(std::move(spare));
  return absl::OkStatus();
}

absl::Status FileSet::SaveExtent(Offset start, uint64_t last_file) {
  const Extent next{
      .start = start, .durable_end = durable_end(), .last_file = last_file, .note = note()};
  WEIR_TRY(UpdateExtentFiles(disk_, next));
  extent_ = next;
  return absl::OkStatus();
}

bool FileSet::erasing() {
  const Lock lock(mutex_);
  return erasure_ != Erasure::kNone;
}

size_t FileSet::SpareCount() {
  const Lock lock(mutex_);
  return spares_.size();
}

uint64_t FileSet::FileSize() const {
  return std::min(std::max(std::bit_floor(room_ / kFilesPerRoom), kFirstFileSize), file_size_max_);
}

bool FileSet::Suits(uint64_t file_size) const {
  return file_size >= FileSize() / 2 && file_size <= std::min(2 * FileSize(), file_size_max_);
}

// On a busy disk, making a file can take as long as filling one.
size_t FileSet::SpareCountMin() const { return busy_bytes_ > 0 ? 2 : 1; }

bool FileSet::HasExcess() const {
  if (spares_.empty()) return false;
  return spares_.back().size > 4 * FileSize() ||
         (busy_bytes_ > 0 && spares_.size() > kBusySpareCountMax) ||
         (spares_.size() > SpareCountMin() && bytes_ - bytes_ / 8 > BytesMax());
}

bool FileSet::ShouldFreeSetAside() const {
  if (disk_.spare_bytes() == 0) return false;
  return busy_bytes_ == 0 || erasure_ != Erasure::kNone ||
         (bytes() - bytes() / 8 > BytesMax() &&
          durable_end_ >= freed_at_ + kWrittenPerFreed * std::min(io::kDiscardSize, FileSize()));
}

// The file with the last durable entry stays, so that offsets go on from there after a restart.
bool FileSet::CanRetire() const {
  return !closed_.empty() && closed_.front().end <= trimmed_ && closed_.front().end < durable_end_;
}

}  // namespace weir::journal
