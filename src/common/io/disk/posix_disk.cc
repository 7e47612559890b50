#include "common/io/disk/posix_disk.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <filesystem>
#include <thread>

#include "common/base/check.h"
#include "common/base/clock.h"
#include "common/base/counter.h"
#include "common/io/disk/discard.h"
#include "common/io/disk/file_error.h"
#include "common/io/disk/waits.h"
#include "common/io/disk/write_slicer.h"

namespace weir::io {
namespace {

namespace fs = std::filesystem;

Counter device_reads("weir_disk_reads_total", "Reads sent to the device.");
Counter read_bytes("weir_disk_read_bytes_total", "Bytes read from the device.");
Counter written_bytes("weir_disk_written_bytes_total", "Bytes written to the device.");

absl::Status Failure(std::string_view action, const fs::path& path, int error = errno) {
  return FileError(error, fmt::format("cannot {} {}", action, path.native()));
}

absl::Status ReadFailure(std::string_view action, const fs::path& path, int error = errno) {
  return ReadError(error, fmt::format("cannot {} {}", action, path.native()));
}

// A file or a folder.
class PosixFile final : public File {
 public:
  static absl::StatusOr<std::unique_ptr<PosixFile>> OpenFolder(const fs::path& path) {
    const int descriptor = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (descriptor < 0) return Failure("open", path);
    return std::make_unique<PosixFile>(descriptor, path, std::make_shared<Waits>(), nullptr);
  }

  // A file in this folder.
  absl::StatusOr<std::unique_ptr<PosixFile>> Open(const std::string& name, int flags,
                                                  std::shared_ptr<WriteSlicer> slicer) const {
    const fs::path path = path_ / name;
    const int descriptor = openat(descriptor_, name.c_str(), flags | O_CLOEXEC, 0600);
    if (descriptor >= 0) {
      return std::make_unique<PosixFile>(descriptor, path, waits_, std::move(slicer));
    }
    if (errno == EINVAL) return Failure("use direct I/O on", path);
    return (flags & O_CREAT) != 0 ? Failure("open", path) : ReadFailure("open", path);
  }

  PosixFile(int descriptor, fs::path path, std::shared_ptr<Waits> waits,
            std::shared_ptr<WriteSlicer> slicer)
      : descriptor_(descriptor),
        path_(std::move(path)),
        waits_(std::move(waits)),
        slicer_(std::move(slicer)) {}
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile() override { close(descriptor_); }

  absl::Status Read(uint64_t offset, std::span<char> into) const override {
    const Waits::Wait wait(*waits_);
    while (!into.empty()) {
      const ssize_t count = pread(descriptor_, into.data(), into.size(), offset);
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) return ReadFailure("read", path_);
      CountDeviceRead(count);
      offset += count;
      if (count == 0 || count % kSectorSize != 0) {
        return absl::DataLossError(
            fmt::format("{} is cut short: it has no byte {}", path_.native(), offset));
      }
      into = into.subspan(count);
    }
    return absl::OkStatus();
  }

  absl::Status Write(uint64_t offset, std::string_view bytes) override {
    while (!bytes.empty()) {
      // A short rest is not worth a request of its own.
      const size_t slice = slicer_ ? slicer_->size() : bytes.size();
      const size_t size = bytes.size() > slice + slice / 2 ? slice : bytes.size();
      const Waits::Wait wait(*waits_);
      const Instant began = Now();
      const ssize_t count = pwrite(descriptor_, bytes.data(), size, offset);
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) return Failure("write", path_);
      if (slicer_) slicer_->OnWritten(count, Now() - began);
      written_bytes.Add(count);
      offset += count;
      bytes.remove_prefix(count);
    }
    return absl::OkStatus();
  }

  absl::Status Allocate(uint64_t size) override {
    if (size == 0) return absl::OkStatus();
    const Waits::Wait wait(*waits_);
    return Check(TEMP_FAILURE_RETRY(fallocate(descriptor_, 0, 0, size)), "reserve space for");
  }

  absl::Status Sync() override { return SyncWith(fdatasync); }

  absl::StatusOr<uint64_t> Size() const override {
    struct stat facts = {};
    WEIR_TRY(Check(fstat(descriptor_, &facts), "get the size of"));
    return facts.st_size;
  }

  bool IsDeleted() const override {
    struct statx facts = {};
    return statx(descriptor_, "", AT_EMPTY_PATH, STATX_NLINK, &facts) == 0 &&
           (facts.stx_mask & STATX_NLINK) != 0 && facts.stx_nlink == 0;
  }

  int descriptor() const override { return descriptor_; }

  std::shared_ptr<Waits> waits() const override { return waits_; }

  absl::Status SyncFolder() { return SyncWith(fsync); }

  absl::StatusOr<uint64_t> FreeBytes() const {
    struct statvfs facts = {};
    WEIR_TRY(Check(fstatvfs(descriptor_, &facts), "get the free space of"));
    // Some file systems keep no count.
    return facts.f_blocks == 0 ? UINT64_MAX : facts.f_bavail * facts.f_frsize;
  }

  absl::Status Shorten(uint64_t size) override { return ShortenInSteps(size, /*resting=*/false); }

  absl::Status ShortenInSteps(uint64_t size, bool resting) {
    const absl::StatusOr<uint64_t> old_size = Size();
    WEIR_TRY(old_size.status());
    for (uint64_t left = *old_size; left > size;) {
      left -= std::min(kDiscardSize, left - size);
      const Instant began = std::chrono::steady_clock::now();
      WEIR_TRY(Check(ftruncate(descriptor_, left), "shorten"));
      if (!resting || left == size) continue;
      std::this_thread::sleep_for(RestAfterDiscard(std::chrono::steady_clock::now() - began));
    }
    return absl::OkStatus();
  }

  absl::Status Lock() {
    const int result = flock(descriptor_, LOCK_EX | LOCK_NB);
    if (result == 0 || errno != EWOULDBLOCK) return Check(result, "lock");
    return absl::FailedPreconditionError(
        fmt::format("{} is in use by another process", path_.native()));
  }

 private:
  absl::Status Check(long result, std::string_view action) const {
    return result == 0 ? absl::OkStatus() : Failure(action, path_);
  }

  // The kernel reports a lost write once, and the next sync would succeed without it.
  absl::Status SyncWith(int (*sync)(int)) {
    const Waits::Wait wait(*waits_);
    if (sync(descriptor_) != 0) sync_error_ = errno;
    if (sync_error_ == 0) return absl::OkStatus();
    return absl::InternalError(Failure("sync", path_, sync_error_).message());
  }

  const int descriptor_;
  const fs::path path_;
  const std::shared_ptr<Waits> waits_;         // The folder's.
  const std::shared_ptr<WriteSlicer> slicer_;  // May be null.
  std::atomic<int> sync_error_ = 0;
};

// It goes by the open folder. The path is for messages alone, as it may come to lead elsewhere.
class PosixDisk final : public Disk {
 public:
  PosixDisk(fs::path path, std::unique_ptr<PosixFile> folder)
      : path_(std::move(path)), folder_(std::move(folder)) {}

  absl::StatusOr<std::unique_ptr<File>> Create(const std::string& name) override {
    const Waits::Wait wait(*folder_->waits());
    // Not O_TRUNC, which would empty the old file under its readers.
    if (absl::Status removal = Remove(name); !removal.ok() && !absl::IsNotFound(removal)) {
      return removal;
    }
    return folder_->Open(name, O_RDWR | O_DIRECT | O_CREAT | O_EXCL, slicer_);
  }

  absl::StatusOr<std::unique_ptr<File>> Open(const std::string& name) override {
    return folder_->Open(name, O_RDWR | O_DIRECT, slicer_);
  }

  absl::Status Rename(const std::string& from, const std::string& to) override {
    const fs::path path = path_ / from;
    const int folder = folder_->descriptor();
    return renameat(folder, from.c_str(), folder, to.c_str()) == 0 ? absl::OkStatus()
                                                                   : Failure("rename", path);
  }

  absl::Status Remove(const std::string& name) override {
    const fs::path path = path_ / name;
    return unlinkat(folder_->descriptor(), name.c_str(), 0) == 0 ? absl::OkStatus()
                                                                 : Failure("remove", path);
  }

  // The name goes first, so no crash leaves a cut file.
  absl::Status RemoveLarge(const std::string& name) override {
    const auto file = folder_->Open(name, O_RDWR, nullptr);
    WEIR_TRY(Disk::RemoveLarge(name));
    // One that could not be opened has gone all at once.
    return file.ok() ? (*file)->ShortenInSteps(0, /*resting=*/true) : absl::OkStatus();
  }

  absl::StatusOr<std::vector<std::string>> List() override {
    dirent** entries = nullptr;
    const int count = scandirat(folder_->descriptor(), ".", &entries, nullptr, nullptr);
    if (count < 0) return Failure("list", path_);
    std::vector<std::string> names;
    for (dirent* entry : std::span(entries, count)) {
      // A file that cannot be examined must not pass for missing, unless it has just been removed.
      struct stat facts = {};
      const bool examined = fstatat(folder_->descriptor(), entry->d_name, &facts, 0) == 0;
      if (examined ? S_ISREG(facts.st_mode) : errno != ENOENT) names.emplace_back(entry->d_name);
      std::free(entry);
    }
    std::free(static_cast<void*>(entries));
    std::ranges::sort(names);
    return names;
  }

  absl::Status Sync() override { return folder_->SyncFolder(); }
  void SliceWrites() override { slicer_ = std::make_shared<WriteSlicer>(); }
  absl::StatusOr<uint64_t> FreeBytes() override { return folder_->FreeBytes(); }
  Duration LongestWait() override { return folder_->waits()->Longest(); }

 private:
  const fs::path path_;
  const std::unique_ptr<PosixFile> folder_;
  std::shared_ptr<WriteSlicer> slicer_;
};

// Makes every missing folder of an absolute path, each durable in its parent.
absl::Status MakeFolder(const fs::path& path) {
  if (access(path.c_str(), F_OK) == 0) return absl::OkStatus();
  WEIR_TRY(MakeFolder(path.parent_path()));
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) return Failure("create the folder", path);
  const auto parent = PosixFile::OpenFolder(path.parent_path());
  WEIR_TRY(parent.status());
  return (*parent)->SyncFolder();
}

}  // namespace

void CountDeviceRead(size_t size) {
  device_reads.Add();
  read_bytes.Add(size);
}

absl::StatusOr<std::unique_ptr<Disk>> OpenPosixDisk(const std::string& folder) {
  std::error_code error;
  const fs::path path = fs::absolute(folder, error);
  if (error) return Failure("use the folder", fmt::format("\"{}\"", folder), error.value());
  WEIR_TRY(MakeFolder(path));
  auto opened = PosixFile::OpenFolder(path);
  WEIR_TRY(opened.status());
  WEIR_TRY((*opened)->Lock());
  auto disk = std::make_unique<PosixDisk>(path, *std::move(opened));
  WEIR_TRY(RemoveUnfinishedSmallFiles(*disk));
  return disk;
}

absl::StatusOr<std::unique_ptr<Disk>> PeekAtPosixDisk(const std::string& folder) {
  auto opened = PosixFile::OpenFolder(folder);
  WEIR_TRY(opened.status());
  return std::make_unique<PosixDisk>(folder, *std::move(opened));
}

}  // namespace weir::io
