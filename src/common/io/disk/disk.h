#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/types.h"

namespace weir::io {

class Waits;

// Reads and writes bypass the page cache, so offsets, sizes and addresses are multiples of this.
inline constexpr size_t kSectorSize = 4096;

// All calls block and are thread-safe. A removed file stays readable while it is open.
class File {
 public:
  virtual ~File() = default;

  // Fills all of `into`; reading past the end, or a bad sector, is a DataLoss error.
  virtual absl::Status Read(uint64_t offset, std::span<char> into) const = 0;
  virtual absl::Status Write(uint64_t offset, std::string_view bytes) = 0;
  // Grows the file with zeros and reserves the space, so that later writes need not.
  virtual absl::Status Allocate(uint64_t size) = 0;
  // Frees all from there on. Durable only after Sync().
  virtual absl::Status Shorten(uint64_t size) = 0;
  // Makes the contents durable. The name is durable only after Disk::Sync(). A real disk's
  // sync, of either kind, never succeeds again once it has failed.
  virtual absl::Status Sync() = 0;
  virtual absl::StatusOr<uint64_t> Size() const = 0;
  // Whether it is known to have no name any more, so that it will be gone once it is closed.
  virtual bool IsDeleted() const = 0;
  // For ReadQueue. Negative unless this is a file of the operating system.
  virtual int descriptor() const { return -1; }
  // Where ReadQueue enters its reads. May be null.
  virtual std::shared_ptr<Waits> waits() const { return nullptr; }
};

// One flat folder. All calls block and are thread-safe. Errors have the codes that file_error.h
// describes, but that of a sync is never a shortage.
class Disk {
 public:
  virtual ~Disk() = default;

  // An empty file, which takes the place of any other of that name.
  virtual absl::StatusOr<std::unique_ptr<File>> Create(const std::string& name) = 0;
  // Like Create(), for a file that will have about that size. It may have an old file's contents,
  // and keeps as much of them as has been written over or allocated by its first Sync().
  virtual absl::StatusOr<std::unique_ptr<File>> Reuse(const std::string& name, uint64_t /*size*/) {
    return Create(name);
  }
  // DataLoss if the file is too damaged even for that.
  virtual absl::StatusOr<std::unique_ptr<File>> Open(const std::string& name) = 0;
  virtual absl::Status Rename(const std::string& from, const std::string& to) = 0;
  virtual absl::Status Remove(const std::string& name) = 0;
  // Durably removes a large file that nobody will read again, even through an open File. It takes
  // longer than Remove(), but holds up the device's other work far less.
  virtual absl::Status RemoveLarge(const std::string& name);
  // In byte order.
  virtual absl::StatusOr<std::vector<std::string>> List() = 0;
  // Makes all creations, renames and removals so far durable.
  virtual absl::Status Sync() = 0;
  // Says that others must not wait long behind writes to the files that are opened from now on.
  // Unlike the rest, it must not overlap with any call.
  virtual void SliceWrites() {}
  // What the device has left, which others may take too.
  virtual absl::StatusOr<uint64_t> FreeBytes() = 0;
  // The age of the oldest creation, read, write or sync that is under way. It does not block.
  virtual Duration LongestWait() { return {}; }
};

// Small files of any length, checksummed and replaced atomically. Saving ends with Disk::Sync().
// Loading a damaged one is a DataLoss error. Saves of one name must not overlap.
absl::Status SaveSmallFile(Disk& disk, const std::string& name, std::string_view contents);
absl::StatusOr<std::string> LoadSmallFile(Disk& disk, const std::string& name);
// It needs no room unless the file grows, but a crash or a failure may leave the file damaged.
absl::Status OverwriteSmallFile(Disk& disk, const std::string& name, std::string_view contents);
std::string TemporaryName(std::string_view name);
// Removes the files with such names, as of saves that a crash cut short. For start-up only.
absl::Status RemoveUnfinishedSmallFiles(Disk& disk);

// The prefix and 16 hexadecimal digits, so that names sort like their numbers.
std::string NumberedName(std::string_view prefix, uint64_t number);
// Nothing unless NumberedName() gives exactly that name.
std::optional<uint64_t> NumberInName(std::string_view prefix, std::string_view name);

constexpr uint64_t RoundUpToSector(uint64_t size) {
  return (size + kSectorSize - 1) / kSectorSize * kSectorSize;
}

// Zeroed heap memory that suits File::Read() and File::Write().
class SectorBuffer {
 public:
  // The size is rounded up to whole sectors.
  explicit SectorBuffer(size_t size = 0) : sectors_(RoundUpToSector(size) / kSectorSize) {}

  char* data() { return reinterpret_cast<char*>(sectors_.data()); }
  size_t size() const { return sectors_.size() * kSectorSize; }
  std::span<char> span() { return {data(), size()}; }
  std::string_view view() const { return {reinterpret_cast<const char*>(sectors_.data()), size()}; }

 private:
  struct alignas(kSectorSize) Sector {
    char bytes[kSectorSize];
  };

  std::vector<Sector> sectors_;
};

}  // namespace weir::io
