#pragma once

// A journal file is a chain of sector-aligned frames. docs/formats/journal.md has the layout.

#include <optional>
#include <span>
#include <string>

#include "journal/journal.h"

namespace weir::journal {

inline constexpr uint32_t kFormatVersion = 1;
inline constexpr size_t kEntrySizeMax = 32 * kMiB;

struct FrameHeader {
  // Of the rest of the header and the entries. It is seeded with the previous frame's checksum or,
  // in a file's first frame, with the file's number, so stale frames never pass.
  uint64_t checksum = 0;
  uint32_t version = kFormatVersion;
  uint32_t entries_size = 0;
  Offset previous_end = 0;  // Where the previous frame ended, even if that was in another file.
  Offset start = 0;
};

// How far an entry moves the offset. It is never less than the entry takes in a frame.
inline size_t SpanOf(const Entry& entry) { return entry.bytes.size() + 16; }

inline size_t FrameSize(size_t entries_size) {
  return io::RoundUpToSector(sizeof(FrameHeader) + entries_size);
}

// `frame` starts at the header and holds at least the entries that it announces.
uint64_t FrameChecksum(std::string_view frame, uint64_t seed);

// Returns the end of what it wrote.
char* PutEntry(char* out, const Entry& entry);
// False if the entries are malformed.
bool ForEachEntry(std::string_view entries, absl::FunctionRef<void(const Entry&)> visit);

// Names sort like their numbers.
std::string FileName(uint64_t number);
std::optional<uint64_t> ParseFileName(std::string_view name);

}  // namespace weir::journal
