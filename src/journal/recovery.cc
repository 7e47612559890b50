#include "journal/recovery.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "journal/format.h"

namespace weir::journal {
namespace {

constexpr size_t kReadSizeMin = kMiB;

struct Frame {
  FrameHeader header;
  std::string_view entries;
};

// Follows one file's chain of frames.
class FrameReader {
 public:
  static absl::StatusOr<FrameReader> Open(io::Disk& disk, uint64_t number) {
    auto file = disk.Open(FileName(number));
    WEIR_TRY(file.status());
    const auto size = (*file)->Size();
    WEIR_TRY(size.status());
    return FrameReader(*std::move(file), number, *size);
  }

  // Nothing where the chain ends. The frame is valid until the next call.
  absl::StatusOr<std::optional<Frame>> Next() {
    if (size_ - position_ < io::kSectorSize) return std::nullopt;
    WEIR_TRY(Fetch(io::kSectorSize));
    const auto header = Load<FrameHeader>(Ahead().data());
    const size_t frame_size = FrameSize(header.entries_size);
    if (frame_size > std::min(size_ - position_, 2 * kEntrySizeMax)) return std::nullopt;
    WEIR_TRY(Fetch(frame_size));
    if (FrameChecksum(Ahead(), seed_) != header.checksum) return std::nullopt;
    if (header.version != kFormatVersion) {
      return absl::FailedPreconditionError(
          fmt::format("{} has format version {}, but this build reads {}", FileName(number_),
                      header.version, kFormatVersion));
    }
    const Frame frame{header, Ahead().substr(sizeof header, header.entries_size)};
    seed_ = header.checksum;
    position_ += frame_size;
    return frame;
  }

  io::File& file() { return *file_; }
  uint64_t size() const { return size_; }

 private:
  FrameReader(std::unique_ptr<io::File> file, uint64_t number, uint64_t size)
      : file_(std::move(file)), number_(number), size_(size), seed_(number) {}

  std::string_view Ahead() const {
    return buffer_.view().substr(position_ - buffer_start_, buffer_end_ - position_);
  }

  absl::Status Fetch(size_t size) {
    if (position_ + size <= buffer_end_) return absl::OkStatus();
    const uint64_t whole_sectors_left = (size_ - position_) / io::kSectorSize * io::kSectorSize;
    size = std::min(size + kReadSizeMin, whole_sectors_left);
    if (buffer_.size() < size) buffer_ = io::SectorBuffer(size);
    buffer_start_ = position_;
    buffer_end_ = position_ + size;
    return file_->Read(position_, buffer_.span().first(size));
  }

  std::unique_ptr<io::File> file_;
  uint64_t number_;
  uint64_t size_;
  uint64_t seed_;
  uint64_t position_ = 0;
  io::SectorBuffer buffer_;
  uint64_t buffer_start_ = 0;
  uint64_t buffer_end_ = 0;
};

// False if the file does not continue what has been recovered.
absl::StatusOr<bool> ReplayFile(io::Disk& disk, uint64_t number, Recovered& recovered,
                                absl::FunctionRef<void(Offset, const Entry&)> replay) {
  auto reader = FrameReader::Open(disk, number);
  WEIR_TRY(reader.status());
  // After a crash of the process alone, what can be read may not be durable yet.
  WEIR_TRY(reader->file().Sync());
  for (bool replayed = false;; replayed = true) {
    const auto next = reader->Next();
    WEIR_TRY(next.status());
    if (!next->has_value()) return replayed;
    const Frame& frame = **next;
    if (!recovered.files.empty() && frame.header.previous_end != recovered.end()) return replayed;
    if (!replayed) recovered.files.push_back({number, reader->size()});
    Offset& offset = recovered.files.back().end;
    offset = frame.header.start;
    const bool well_formed = ForEachEntry(frame.entries, [&](const Entry& entry) {
      replay(offset, entry);
      offset += SpanOf(entry);
    });
    if (!well_formed) {
      return absl::DataLossError(fmt::format("{} holds a malformed entry", FileName(number)));
    }
  }
}

absl::Status Discard(io::Disk& disk, uint64_t number) {
  auto reader = FrameReader::Open(disk, number);
  WEIR_TRY(reader.status());
  const auto first = reader->Next();
  WEIR_TRY(first.status());
  if (first->has_value()) {
    spdlog::error("the journal is damaged before {}, whose entries are dropped", FileName(number));
  }
  WEIR_TRY(disk.Remove(FileName(number)));
  return disk.Sync();
}

}  // namespace

absl::StatusOr<Recovered> Recover(io::Disk& disk,
                                  absl::FunctionRef<void(Offset, const Entry&)> replay) {
  WEIR_TRY(disk.Sync());
  const auto names = disk.List();
  WEIR_TRY(names.status());
  std::vector<uint64_t> numbers;
  for (const std::string& name : *names) {
    if (const auto number = ParseFileName(name)) numbers.push_back(*number);
  }

  Recovered recovered;
  for (const uint64_t number : numbers) {
    const auto continues = ReplayFile(disk, number, recovered, replay);
    WEIR_TRY(continues.status());
    if (!*continues) break;
  }
  if (!numbers.empty()) recovered.next_number = numbers.back() + 1;
  // Newest first, so that a crash meanwhile cannot hide the gap.
  for (; numbers.size() > recovered.files.size(); numbers.pop_back()) {
    WEIR_TRY(Discard(disk, numbers.back()));
  }
  return recovered;
}

}  // namespace weir::journal
