#pragma once

#include "journal/format.h"

namespace weir::journal {

struct Frame {
  FrameHeader header;
  std::string_view entries;
  bool mended = false;  // One bit was wrong on the disk.
};

// Finds the frames of one file, in order. All calls block.
class FrameReader {
 public:
  // A file that is too damaged to open reads as one that was cut to nothing.
  static absl::StatusOr<FrameReader> Open(io::Disk& disk, uint64_t number);

  // The frame that follows the last one directly or, with `search`, anywhere. It lasts until the
  // next call.
  absl::StatusOr<std::optional<Frame>> Next(bool search);

  // Whether it has needed a part of the file that is gone or unreadable.
  bool cut() const { return cut_; }
  absl::Status Sync() { return file_ ? file_->Sync() : absl::OkStatus(); }
  uint64_t size() const { return size_; }

 private:
  FrameReader(std::unique_ptr<io::File> file, uint64_t number, uint64_t size)
      : file_(std::move(file)), number_(number), size_(size) {}

  absl::StatusOr<std::optional<Frame>> ReadHere();
  // The frame here, if it has entries of that size. Empty if the file does not hold it.
  absl::StatusOr<std::span<char>> Fetch(size_t entries_size);

  std::unique_ptr<io::File> file_;
  uint64_t number_;
  uint64_t size_;
  uint64_t size_claimed_ = io::kSectorSize;  // By the frames so far.
  uint64_t position_ = 0;
  bool cut_ = false;
  io::SectorBuffer buffer_;
  uint64_t buffer_start_ = 0;
  uint64_t buffer_end_ = 0;
};

}  // namespace weir::journal
