#include "common/io/disk/recycling_disk.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/base/check.h"
#include "common/base/counter.h"

namespace weir::io {
namespace {

// A spare may be this many times as large as the file that is expected.
constexpr uint64_t kOversizeMax = 2;

Counter reused_bytes("weir_disk_reused_bytes_total", "Bytes of old files that new ones took over.");
Counter dropped_bytes("weir_disk_dropped_spare_bytes_total",
                      "Bytes of old files that were kept for reuse in vain.");
Counter cut_bytes("weir_disk_cut_spare_bytes_total", "Bytes by which reused files were too long.");

class ReusedFile final : public File {
 public:
  ReusedFile(std::unique_ptr<File> inner, uint64_t size)
      : inner_(std::move(inner)), old_size_(size) {}

  absl::Status Read(uint64_t offset, std::span<char> into) const override {
    return inner_->Read(offset, into);
  }
  absl::Status Write(uint64_t offset, std::string_view bytes) override {
    Claim(offset + bytes.size());
    return inner_->Write(offset, bytes);
  }
  absl::Status Allocate(uint64_t size) override {
    Claim(size);
    return inner_->Allocate(size);
  }
  absl::Status Shorten(uint64_t size) override { return inner_->Shorten(size); }
  absl::StatusOr<uint64_t> Size() const override { return inner_->Size(); }
  bool IsDeleted() const override { return inner_->IsDeleted(); }

  absl::Status Sync() override {
    std::unique_lock lock(mutex_);
    const uint64_t reused = std::min(claimed_, old_size_);
    if (reused < old_size_) WEIR_TRY(inner_->Shorten(reused));
    reused_bytes.Add(reused);
    cut_bytes.Add(std::exchange(old_size_, 0) - reused);
    lock.unlock();
    return inner_->Sync();
  }

 private:
  void Claim(uint64_t end) {
    const std::lock_guard lock(mutex_);
    claimed_ = std::max(claimed_, end);
  }

  const std::unique_ptr<File> inner_;
  std::mutex mutex_;
  uint64_t old_size_;  // Until the first sync.
  uint64_t claimed_ = 0;
};

}  // namespace

absl::Status RecyclingDisk::RemoveLarge(const std::string& name) {
  if (!keeping_) return inner_.RemoveLarge(name);
  const auto file = inner_.Open(name);
  const absl::StatusOr<uint64_t> size = file.ok() ? (*file)->Size() : file.status();
  Spare spare{TemporaryName(fmt::format("spare-{}{}", label_, next_number_++)), size.value_or(0)};
  if (spare.size == 0 || !inner_.Rename(name, spare.name).ok()) return inner_.RemoveLarge(name);
  // Before it is overwritten, or a power cut could leave other contents under the old name.
  WEIR_TRY(inner_.Sync());
  const std::lock_guard lock(mutex_);
  spare_bytes_ += spare.size;
  spares_.push_back(std::move(spare));
  return absl::OkStatus();
}

absl::StatusOr<std::unique_ptr<File>> RecyclingDisk::Reuse(const std::string& name, uint64_t size) {
  const std::optional<Spare> spare = keeping_ ? TakeNearest(size) : std::nullopt;
  if (!spare) return inner_.Create(name);
  auto file = inner_.Rename(spare->name, name).ok() ? inner_.Open(name) : absl::UnknownError("");
  if (file.ok()) return std::make_unique<ReusedFile>(*std::move(file), spare->size);
  inner_.Remove(spare->name).IgnoreError();
  return inner_.Create(name);
}

absl::Status RecyclingDisk::FreeSome(uint64_t bytes_max) {
  std::unique_lock lock(mutex_);
  if (spares_.empty()) return absl::OkStatus();
  Spare spare = std::move(spares_.front());
  spares_.pop_front();
  lock.unlock();
  if (spare.size > bytes_max) {
    const auto file = inner_.Open(spare.name);
    if (file.ok() && (*file)->Shorten(spare.size - bytes_max).ok()) {
      spare.size -= bytes_max;
      spare_bytes_ -= bytes_max;
      dropped_bytes.Add(bytes_max);
      lock.lock();
      spares_.push_front(std::move(spare));
      return absl::OkStatus();
    }
  }
  absl::Status status = inner_.Remove(spare.name);
  spare_bytes_ -= spare.size;
  dropped_bytes.Add(spare.size);
  return status;
}

std::optional<RecyclingDisk::Spare> RecyclingDisk::TakeNearest(uint64_t size) {
  const std::lock_guard lock(mutex_);
  // The newest of equals, which the device may still have in its write cache.
  const auto nearest =
      std::ranges::min_element(spares_.rbegin(), spares_.rend(), {}, [size](const Spare& spare) {
        if (spare.size / kOversizeMax > size) return UINT64_MAX;
        return std::max(spare.size, size) - std::min(spare.size, size);
      });
  if (nearest == spares_.rend() || nearest->size / kOversizeMax > size) return std::nullopt;
  Spare spare = std::move(*nearest);
  spares_.erase(std::next(nearest).base());
  spare_bytes_ -= spare.size;
  return spare;
}

}  // namespace weir::io
