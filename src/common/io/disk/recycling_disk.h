#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>

#include "common/io/disk/disk.h"

namespace weir::io {

// Keeps what RemoveLarge() is given as spares, which Reuse() hands out again. Overwriting a file
// spares the file system an allocation and the device a discard, which together can cost more than
// the write.
//
// It keeps and reuses nothing unless told to, and no spare outlasts a restart.
class RecyclingDisk final : public Disk {
 public:
  // Two in one folder need different labels.
  explicit RecyclingDisk(Disk& inner, std::string label = "")
      : inner_(inner), label_(std::move(label)) {}

  void SetKeeping(bool keeping) { keeping_ = keeping; }
  static bool IsSpare(std::string_view name) { return name.starts_with(".spare-"); }
  uint64_t spare_bytes() const { return spare_bytes_; }
  // Frees up to so many bytes, whole sectors, of the oldest spare.
  absl::Status FreeSome(uint64_t bytes_max);

  absl::StatusOr<std::unique_ptr<File>> Reuse(const std::string& name, uint64_t size) override;
  absl::Status RemoveLarge(const std::string& name) override;

  absl::StatusOr<std::unique_ptr<File>> Create(const std::string& name) override {
    return inner_.Create(name);
  }
  absl::StatusOr<std::unique_ptr<File>> Open(const std::string& name) override {
    return inner_.Open(name);
  }
  absl::Status Rename(const std::string& from, const std::string& to) override {
    return inner_.Rename(from, to);
  }
  absl::Status Remove(const std::string& name) override { return inner_.Remove(name); }
  absl::StatusOr<std::vector<std::string>> List() override { return inner_.List(); }
  absl::Status Sync() override { return inner_.Sync(); }
  void SliceWrites() override { inner_.SliceWrites(); }
  absl::StatusOr<uint64_t> FreeBytes() override { return inner_.FreeBytes(); }

 private:
  struct Spare {
    std::string name;
    uint64_t size = 0;
  };

  std::optional<Spare> TakeNearest(uint64_t size);

  Disk& inner_;
  const std::string label_;
  std::atomic<bool> keeping_ = false;
  std::atomic<uint64_t> spare_bytes_ = 0;
  std::atomic<uint64_t> next_number_ = 0;
  std::mutex mutex_;
  std::deque<Spare> spares_;  // Oldest first.
};

}  // namespace weir::io
