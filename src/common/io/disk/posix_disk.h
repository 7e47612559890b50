#pragma once

#include "common/io/disk/disk.h"

namespace weir::io {

// A real folder, created if it is missing, with direct I/O and files that only their owner can
// read. It stays locked while the disk exists: opening it again is a FailedPrecondition error.
// The disk keeps to that folder if it is moved, or another is mounted over it.
absl::StatusOr<std::unique_ptr<Disk>> OpenPosixDisk(const std::string& folder);
// Only to read small files of a folder that exists, and that another process may have locked.
absl::StatusOr<std::unique_ptr<Disk>> PeekAtPosixDisk(const std::string& folder);

// For the metrics, from those who read a File::descriptor() by themselves.
void CountDeviceRead(size_t size);

}  // namespace weir::io
