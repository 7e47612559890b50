#pragma once

// A journal file is a row of sector-aligned frames. docs/formats/journal.md has the layout.

#include <optional>
#include <span>
#include <string>

#include "common/base/codec.h"
#include "memory/journal/journal.h"

namespace weir::journal {

inline constexpr uint32_t kFormatVersion = 3;
inline constexpr uint32_t kVersionWithoutTails = 2;
inline constexpr size_t kEntrySizeMax = 32 * kMiB;

struct FrameHeader {
  uint64_t checksum = 0;  // Of the rest of the header and the entries.
  uint64_t stamp = 0;     // Of its place, so that a recycled file's old frames never pass.
  uint32_t version = kFormatVersion;
  uint32_t entries_size = 0;
  Offset previous_end = 0;  // Where the previous frame ended, even if that was in another file.
  Offset start = 0;
  // All below this was durable before the frame was written, so no tear can explain its absence.
  Offset durable_end = 0;
  uint64_t file_size = 0;
};

// What the files cannot say about themselves, because it must outlast the loss of any of them.
struct Extent {
  static constexpr uint32_t kVersion = 3;
  static constexpr uint32_t kVersionWithoutNote = 2;

  uint32_t version = kVersion;
  Offset start = 0;        // The entries below this were trimmed.
  Offset durable_end = 0;  // At least.
  uint64_t last_file = 0;  // No later file has been written to.
  std::string note;        // See Journal::SetNote().
  WEIR_FIELDS(version, start, durable_end, last_file, note)
};

inline const std::string kExtentFile = "extent";
inline const std::string kExtentCopyFile = "extent-copy";

// Saves both copies. After a shortage, the extent is the earlier one.
absl::Status SaveExtentFiles(io::Disk& disk, const Extent& extent);
// The same at a fraction of the cost, as it makes and frees no file unless a copy is lost. The
// copies' names must be durable.
absl::Status UpdateExtentFiles(io::Disk& disk, const Extent& extent);

// How far an entry moves the offset. It is never less than the entry takes in a frame.
inline size_t SpanOf(const Entry& entry) { return entry.bytes.size() + 16; }

// A device writes this much whole or not at all. Each piece of a frame ends in a tail that ties it
// to the frame, so a frame that has all its tails was not torn, whatever its checksum says.
inline constexpr size_t kPieceSize = 512;
inline constexpr size_t kPieceContentsSize = kPieceSize - sizeof(uint64_t);

inline size_t PieceCount(size_t entries_size) {
  return (sizeof(FrameHeader) + entries_size + kPieceContentsSize - 1) / kPieceContentsSize;
}

inline size_t FrameSize(size_t entries_size, bool tails = true) {
  return io::RoundUpToSector(tails ? PieceCount(entries_size) * kPieceSize
                                   : sizeof(FrameHeader) + entries_size);
}

// Writes a frame in its stored form, in one pass over the entries' bytes.
class FrameBuilder {
 public:
  // There is room for the header's FrameSize().
  FrameBuilder(char* frame, const FrameHeader& header);

  // What the entry adds to a header's `entries_size`.
  static size_t SizeOf(const Entry& entry);
  void Add(const Entry& entry);
  void AddEncoded(std::string_view entries);
  // Requires all the entries.
  void Finish();

 private:
  char* const frame_;
  const FrameHeader header_;
  size_t size_ = sizeof header_.checksum;  // Without the tails.
  uint64_t checksum_ = 0;
};

// The header and the entries of a stored frame.
std::string GatherFrame(std::string_view stored, size_t entries_size, bool tails = true);

enum class Piece : uint8_t { kForeign, kInner, kLast };
// Tolerates a few wrong bits.
Piece JudgePiece(const char* piece, uint64_t frame_checksum, uint64_t frame_stamp);

uint64_t FrameStamp(uint64_t file_number, uint64_t position);
// `frame` is the header and the entries, without padding.
uint64_t FrameChecksum(std::string_view frame);
// Makes the checksum hold, if flipping one bit can.
bool MendFrame(std::span<char> frame);

// False if the entries are malformed.
bool ForEachEntry(std::string_view entries, absl::FunctionRef<void(const Entry&)> visit);

// Names sort like their numbers.
std::string FileName(uint64_t number);
std::optional<uint64_t> ParseFileName(std::string_view name);

}  // namespace weir::journal
