#include "journal/format.h"

#include <fmt/core.h>

#include <charconv>

#include "base/codec.h"
#include "base/hash.h"

namespace weir::journal {
namespace {

constexpr std::string_view kNamePrefix = "journal-";

struct StoredEntry {
  Fixed64 range;
  uint8_t kind = 0;
  std::string_view bytes;
  WEIR_FIELDS(range, kind, bytes)
};

}  // namespace

uint64_t FrameChecksum(std::string_view frame, uint64_t seed) {
  const auto header = Load<FrameHeader>(frame.data());
  return Hash(frame.substr(0, sizeof header + header.entries_size).substr(sizeof header.checksum),
              seed);
}

// Encodes a StoredEntry in place, because a Buffer is not aligned for direct I/O.
char* PutEntry(char* out, const Entry& entry) {
  Save(out, entry.range);
  out = PutVarint(out + sizeof entry.range, entry.kind);
  out = PutVarint(out, entry.bytes.size());
  return out + entry.bytes.copy(out, entry.bytes.size());
}

bool ForEachEntry(std::string_view entries, absl::FunctionRef<void(const Entry&)> visit) {
  return DecodeEach<StoredEntry>(
      entries, [&](const StoredEntry& entry) { visit({entry.range, entry.kind, entry.bytes}); });
}

std::string FileName(uint64_t number) { return fmt::format("{}{:016x}", kNamePrefix, number); }

std::optional<uint64_t> ParseFileName(std::string_view name) {
  if (!name.starts_with(kNamePrefix)) return std::nullopt;
  uint64_t number = 0;
  std::from_chars(name.data() + kNamePrefix.size(), name.data() + name.size(), number, 16);
  return name == FileName(number) ? std::optional(number) : std::nullopt;
}

}  // namespace weir::journal
