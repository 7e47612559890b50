#include "memory/store/file/folder.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "common/base/check.h"
#include "common/base/counter.h"

namespace weir::store {
namespace {

Counter damaged_files("weir_store_damaged_files_total", "Sorted files that were found damaged.");

}  // namespace

void Folder::Close() {
  closed_ = true;
  background_tasks.Close();
}

StoredFile::StoredFile(Folder& folder, uint64_t id, uint64_t size)
    : folder_(folder), id_(id), size_(size) {
  folder_.disk_bytes += size_;
  ++folder_.file_count_;
}

StoredFile::~StoredFile() {
  std::shared_ptr<io::File> reading;
  {
    const std::lock_guard lock(folder_.mutex_);
    const auto found = folder_.descriptors_.find(folder_.SlotOf(id_));
    if (found != folder_.descriptors_.end() && found->second.id == id_) {
      reading = std::move(found->second.file);
      folder_.descriptors_.erase(found);
    }
  }
  const absl::Status status =
      folder_.closed_ || !owned_ ? absl::OkStatus() : folder_.disk.RemoveLarge(name());
  folder_.disk_bytes -= size_;
  --folder_.file_count_;
  if (!status.ok() && !absl::IsNotFound(status)) {
    spdlog::warn("Cannot remove {}, which stays until the next start: {}", name(),
                 status.ToString());
  }
}

absl::Status StoredFile::Append(std::string_view bytes) {
  if (!writing_) {
    auto created = folder_.disk.Reuse(name(), expected_size_);
    WEIR_TRY(created.status());
    writing_ = *std::move(created);
  }
  WEIR_TRY(writing_->Write(size_, bytes));
  size_ += bytes.size();
  folder_.disk_bytes += bytes.size();
  return absl::OkStatus();
}

absl::Status StoredFile::Finish() { return std::exchange(writing_, nullptr)->Sync(); }

absl::Status StoredFile::Read(uint64_t offset, std::span<char> into) const {
  const auto file = Open();
  WEIR_TRY(file.status());
  const absl::Status status = (*file)->Read(offset, into);
  return absl::IsDataLoss(status) ? Damaged(std::string(status.message())) : status;
}

absl::Status StoredFile::CheckSize() const {
  const auto file = OpenAfresh();
  WEIR_TRY(file.status());
  const auto size = (*file)->Size();
  WEIR_TRY(size.status());
  return *size == size_ ? absl::OkStatus() : Damaged("it has the wrong size");
}

absl::Status StoredFile::Damaged(std::string_view what) const {
  const std::string message = fmt::format("{} is damaged: {}", name(), what);
  if (!damaged_.exchange(true)) {
    spdlog::warn("{}", message);
    damaged_files.Add();
    ++folder_.damaged_count;
    folder_.options.on_damage();
  }
  return absl::DataLossError(message);
}

std::shared_ptr<io::File> StoredFile::IfOpen() const {
  const std::unique_lock lock(folder_.mutex_, std::try_to_lock);
  return lock ? FindOpen() : nullptr;
}

std::shared_ptr<io::File> StoredFile::FindOpen() const {
  const auto found = folder_.descriptors_.find(folder_.SlotOf(id_));
  const bool open = found != folder_.descriptors_.end() && found->second.id == id_;
  return open ? found->second.file : nullptr;
}

absl::StatusOr<std::shared_ptr<io::File>> StoredFile::Open() const {
  {
    const std::lock_guard lock(folder_.mutex_);
    if (std::shared_ptr<io::File> file = FindOpen()) return file;
  }
  return OpenAfresh();
}

absl::StatusOr<std::shared_ptr<io::File>> StoredFile::OpenAfresh() const {
  auto opened = folder_.disk.Open(name());
  if (absl::IsNotFound(opened.status())) return Damaged("it is missing");
  if (absl::IsDataLoss(opened.status())) return Damaged(std::string(opened.status().message()));
  WEIR_TRY(opened.status());
  std::shared_ptr<io::File> file = *std::move(opened);
  Folder::Descriptor displaced{id_, file};  // Closed after the lock is released.
  const std::lock_guard lock(folder_.mutex_);
  // One that is being read would stay open without a slot, and thousands of reads may be queued.
  Folder::Descriptor& slot = folder_.descriptors_[folder_.SlotOf(id_)];
  if (slot.id == id_ || slot.file.use_count() <= 1) std::swap(slot, displaced);
  return file;
}

}  // namespace weir::store
