#pragma once

// What a sorted file says about itself. docs/formats/sorted-files.md describes every field.

#include "common/base/codec.h"
#include "common/base/types.h"

namespace weir::store {

inline constexpr uint32_t kFileFormat = 3;
inline constexpr uint32_t kFileFormatMin = 2;

// A block starts within this distance of its chunk's start.
inline constexpr size_t kChunkSize = kMiB;
inline constexpr size_t kChunkCountMax = size_t{1} << 16;
inline constexpr size_t kMetaSizeMax = kGiB;

// Enough to find a file's metadata and to tell that it is the right file. The keys say what is
// lost if it is not.
struct FileRef {
  uint64_t id = 0;
  uint64_t data_size = 0;
  uint64_t meta_size = 0;
  Fixed64 meta_checksum;
  std::string first_key;
  std::string last_key;
  WEIR_FIELDS(id, data_size, meta_size, meta_checksum, first_key, last_key)

  uint64_t size() const { return data_size + meta_size; }
};

// What the merge policy needs to know.
struct FileStats {
  uint64_t record_count = 0;
  uint64_t value_count = 0;
  Position version_max = 0;
  uint64_t record_bytes = 0;  // Unpacked, like all bytes here and in the samples.
  uint64_t stale_bytes = 0;   // The part of that which is under a newer record in this file.
  // The retention for which the stale records were kept: its floor, and its pins below version_max.
  Position floor = 0;
  uint64_t pin_count = 0;
  std::string samples;  // Of its keys, as memory/store/merge/samples.h encodes them.
  WEIR_FIELDS(record_count, value_count, version_max, record_bytes, stale_bytes, floor, pin_count,
              samples)

  // FileMeta stores these apart. A file of format 2 has them all 0.
  uint64_t expiring_count = 0;  // The values that have a deadline.
  UnixMs deadline_min = 0;
  UnixMs deadline_max = 0;
  Position version_min = 0;
  Position cleared_to = 0;  // No clear up to this version hides any of its records.
};

struct BlockEntry {
  // No key in this block is below it. Every earlier key is, unless `continues_below` is set.
  std::string_view separator;
  // Set if the separator is also the last key of the previous block, with this version.
  std::optional<Position> continues_below;
  uint32_t size = 0;  // Unpacked.
  bool ends_chunk = false;
  WEIR_FIELDS(separator, continues_below, size, ends_chunk)
};

// A section starts with one of these bytes. A file with any other is refused.
enum class Section : uint8_t {
  kChunkVersions = 1,  // A list of each chunk's lowest version.
  kPackedSizes = 2,    // PackedSizes.
};

// For each chunk, its blocks' sizes on the disk if it is packed, and otherwise nothing.
using PackedSizes = std::vector<std::vector<uint32_t>>;

struct FileMeta {
  uint32_t format = kFileFormat;
  Fixed64 salt;  // Plus a block's offset, the seed of its checksum.
  std::string_view first_key;
  std::string_view last_key;
  FileStats stats;
  std::string_view blocks;  // One BlockEntry after another.
  std::string_view filter;
  std::vector<std::string_view> sections;

  void PutTo(Writer& out) const {
    out(format, salt, first_key, last_key, stats, blocks, filter, stats.expiring_count,
        stats.deadline_min, stats.deadline_max, stats.version_min, stats.cleared_to, sections);
  }
  [[nodiscard]] bool GetFrom(Reader& in) {
    return in(format, salt, first_key, last_key, stats, blocks, filter) &&
           (format < 3 || in(stats.expiring_count, stats.deadline_min, stats.deadline_max,
                             stats.version_min, stats.cleared_to, sections));
  }
};

}  // namespace weir::store
