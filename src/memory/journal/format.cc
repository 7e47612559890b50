#include "memory/journal/format.h"

#include <isa-l/crc64.h>

#include <algorithm>
#include <array>
#include <bit>

#include "common/base/check.h"
#include "common/base/copy.h"
#include "common/base/hash.h"
#include "common/io/disk/file_error.h"

namespace weir::journal {
namespace {

constexpr std::string_view kNamePrefix = "journal-";

struct StoredEntry {
  Fixed64 range;
  uint8_t kind = 0;
  std::string_view bytes;
  WEIR_FIELDS(range, kind, bytes)
};

// A StoredEntry up to its bytes.
class EntryHead {
 public:
  explicit EntryHead(const Entry& entry) {
    Save(bytes_.data(), entry.range);
    char* const kind_end = PutVarint(bytes_.data() + sizeof entry.range, entry.kind);
    size_ = PutVarint(kind_end, entry.bytes.size()) - bytes_.data();
  }

  std::string_view view() const { return {bytes_.data(), size_}; }

 private:
  std::array<char, sizeof(RangeId) + 2 * kVarintSizeMax> bytes_;
  size_t size_;
};

// Goes on from the checksum of the bytes before.
uint64_t Checksum(uint64_t before, std::string_view bytes) {
  return crc64_ecma_refl(before, reinterpret_cast<const unsigned char*>(bytes.data()),
                         bytes.size());
}

}  // namespace

absl::Status SaveExtentFiles(io::Disk& disk, const Extent& extent) {
  const std::string contents = Encoded(extent);
  WEIR_TRY(io::SaveSmallFile(disk, kExtentFile, contents));
  absl::Status copied = io::SaveSmallFile(disk, kExtentCopyFile, contents);
  if (!io::IsShortage(copied)) return copied;
  // The first is in force, and an outdated copy would be worse than none.
  absl::Status removed = disk.Remove(kExtentCopyFile);
  if (!removed.ok() && !absl::IsNotFound(removed)) return removed;
  return disk.Sync();
}

// A crash may tear the copy that is being written, so the other must be sound.
absl::Status UpdateExtentFiles(io::Disk& disk, const Extent& extent) {
  if (!io::LoadSmallFile(disk, kExtentFile).ok() ||
      !io::LoadSmallFile(disk, kExtentCopyFile).ok()) {
    return SaveExtentFiles(disk, extent);
  }
  const std::string contents = Encoded(extent);
  WEIR_TRY(io::OverwriteSmallFile(disk, kExtentCopyFile, contents));
  return io::OverwriteSmallFile(disk, kExtentFile, contents);
}

uint64_t FrameStamp(uint64_t file_number, uint64_t position) {
  return Hash(BytesOf(position), file_number);
}

uint64_t FrameChecksum(std::string_view frame) {
  return Checksum(0, frame.substr(sizeof FrameHeader::checksum));
}

FrameBuilder::FrameBuilder(char* frame, const FrameHeader& header)
    : frame_(frame), header_(header) {
  AddEncoded(BytesOf(header).substr(size_));
}

size_t FrameBuilder::SizeOf(const Entry& entry) {
  return EntryHead(entry).view().size() + entry.bytes.size();
}

void FrameBuilder::Add(const Entry& entry) {
  AddEncoded(EntryHead(entry).view());
  AddEncoded(entry.bytes);
}

// The checksum goes first, so that its arithmetic overlaps the wait for another core's cache.
void FrameBuilder::AddEncoded(std::string_view entries) {
  constexpr size_t kCachedSize = 16 * kKiB;
  WEIR_CHECK(size_ + entries.size() <= sizeof header_ + header_.entries_size);
  for (size_t start = 0; start < entries.size(); start += kCachedSize) {
    std::string_view rest = entries.substr(start, kCachedSize);
    checksum_ = Checksum(checksum_, rest);
    while (!rest.empty()) {
      const size_t used = size_ % kPieceContentsSize;
      const std::string_view part = rest.substr(0, kPieceContentsSize - used);
      CopyBytes(part, frame_ + size_ / kPieceContentsSize * kPieceSize + used);
      size_ += part.size();
      rest.remove_prefix(part.size());
    }
  }
}

void FrameBuilder::Finish() {
  WEIR_CHECK(size_ == sizeof header_ + header_.entries_size);
  const size_t count = PieceCount(header_.entries_size);
  const size_t end = size_ + (count - 1) * (kPieceSize - kPieceContentsSize);
  std::fill(frame_ + end, frame_ + FrameSize(header_.entries_size), 0);
  Save(frame_, checksum_);
  const uint64_t tail = checksum_ ^ header_.stamp;
  for (size_t i = 0; i < count; ++i) {
    Save(frame_ + i * kPieceSize + kPieceContentsSize, i + 1 == count ? ~tail : tail);
  }
}

std::string GatherFrame(std::string_view stored, size_t entries_size, bool tails) {
  const size_t size = sizeof(FrameHeader) + entries_size;
  std::string frame;
  frame.reserve(size);
  for (size_t at = 0; frame.size() < size; at += kPieceSize) {
    frame += stored.substr(at, std::min(tails ? kPieceContentsSize : size, size - frame.size()));
  }
  return frame;
}

// Other bytes come this close about once in 10^10 pieces.
Piece JudgePiece(const char* piece, uint64_t frame_checksum, uint64_t frame_stamp) {
  constexpr int kWrongBitsMax = 7;
  const uint64_t difference =
      Load<uint64_t>(piece + kPieceContentsSize) ^ frame_checksum ^ frame_stamp;
  if (std::popcount(difference) <= kWrongBitsMax) return Piece::kInner;
  return std::popcount(~difference) <= kWrongBitsMax ? Piece::kLast : Piece::kForeign;
}

// A CRC is linear: what a flip does to it depends only on how many bits follow. Other damage looks
// like one flip about once in 2^40 frames of 1 MiB.
bool MendFrame(std::span<char> frame) {
  constexpr uint64_t kPolynomial = 0xc96c5795d7870f42;
  const uint64_t computed = FrameChecksum({frame.data(), frame.size()});
  const uint64_t difference = computed ^ Load<uint64_t>(frame.data());
  if (std::popcount(difference) <= 1) {
    Save(frame.data(), computed);
    return true;
  }
  uint64_t effect = 1;
  for (size_t bit = 8 * frame.size(); bit-- > 8 * sizeof computed;) {
    effect = (effect >> 1) ^ (effect % 2 * kPolynomial);
    if (effect != difference) continue;
    frame[bit / 8] ^= 1 << (bit % 8);
    return true;
  }
  return false;
}

bool ForEachEntry(std::string_view entries, absl::FunctionRef<void(const Entry&)> visit) {
  return DecodeEach<StoredEntry>(
      entries, [&](const StoredEntry& entry) { visit({entry.range, entry.kind, entry.bytes}); });
}

std::string FileName(uint64_t number) { return io::NumberedName(kNamePrefix, number); }

std::optional<uint64_t> ParseFileName(std::string_view name) {
  return io::NumberInName(kNamePrefix, name);
}

}  // namespace weir::journal
