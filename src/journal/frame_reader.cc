#include "journal/frame_reader.h"

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "base/format_version.h"

namespace weir::journal {
namespace {

constexpr size_t kReadAheadMax = 4 * kMiB;

bool Intact(std::span<char> frame) {
  return !frame.empty() &&
         FrameChecksum({frame.data(), frame.size()}) == Load<uint64_t>(frame.data());
}

}  // namespace

absl::StatusOr<FrameReader> FrameReader::Open(io::Disk& disk, uint64_t number) {
  auto file = disk.Open(FileName(number));
  if (absl::IsDataLoss(file.status())) return FrameReader(nullptr, number, 0);
  WEIR_TRY(file.status());
  const auto size = (*file)->Size();
  WEIR_TRY(size.status());
  return FrameReader(*std::move(file), number, *size);
}

absl::StatusOr<std::optional<Frame>> FrameReader::Next(bool search) {
  for (; position_ + io::kSectorSize <= size_; position_ += io::kSectorSize) {
    auto frame = ReadHere();
    if (!frame.ok() || frame->has_value() || !search) return frame;
  }
  cut_ = cut_ || size_ < size_claimed_;
  return std::nullopt;
}

absl::StatusOr<std::optional<Frame>> FrameReader::ReadHere() {
  absl::StatusOr<std::span<char>> bytes = Fetch(0);
  WEIR_TRY(bytes.status());
  if (bytes->empty()) return std::nullopt;
  auto header = Load<FrameHeader>(bytes->data());
  const uint64_t stamp = FrameStamp(number_, position_);
  if (std::popcount(header.stamp ^ stamp) > 1) return std::nullopt;

  bytes = Fetch(header.entries_size);
  WEIR_TRY(bytes.status());
  const bool mended = !Intact(*bytes);
  bool found = !mended || (!bytes->empty() && MendFrame(*bytes));
  // The size says what the checksum covers, so a flip in it cannot be found like the others.
  for (int bit = 0; !found && bit < 32; ++bit) {
    FrameHeader guess = header;
    guess.entries_size ^= uint32_t{1} << bit;
    bytes = Fetch(guess.entries_size);
    WEIR_TRY(bytes.status());
    if (bytes->empty()) continue;
    Save(bytes->data(), guess);
    found = Intact(*bytes);
  }
  if (!found) {
    cut_ = cut_ || (size_ < header.file_size && size_ - position_ < FrameSize(header.entries_size));
    buffer_end_ = 0;
    return std::nullopt;
  }

  header = Load<FrameHeader>(bytes->data());
  WEIR_TRY(CheckVersion(FileName(number_), header.version, kFormatVersion));
  size_claimed_ = header.file_size;
  position_ += FrameSize(header.entries_size);
  return Frame{header, {bytes->data() + sizeof header, header.entries_size}, mended};
}

absl::StatusOr<std::span<char>> FrameReader::Fetch(size_t entries_size) {
  const uint64_t left = (size_ - position_) / io::kSectorSize * io::kSectorSize;
  const size_t size = FrameSize(entries_size);
  if (size > std::min(left, 2 * kEntrySizeMax)) return std::span<char>();
  if (position_ + size > buffer_end_) {
    // Past a bad sector it reads no more than it needs.
    const size_t ahead = cut_ ? 0 : std::min(position_, kReadAheadMax);
    const size_t wanted = std::min(size + ahead, left);
    if (buffer_.size() < wanted) buffer_ = io::SectorBuffer(std::bit_ceil(wanted));
    buffer_start_ = buffer_end_ = position_;
    const absl::Status status = file_->Read(position_, buffer_.span().first(wanted));
    if (absl::IsDataLoss(status)) {
      if (std::exchange(cut_, true)) return std::span<char>();
      return Fetch(entries_size);
    }
    WEIR_TRY(status);
    buffer_end_ += wanted;
  }
  return buffer_.span().subspan(position_ - buffer_start_, sizeof(FrameHeader) + entries_size);
}

}  // namespace weir::journal
