#pragma once

// The bytes of a dump, as docs/formats/dump.md describes them. The files of a backup's folder have
// the same records. Nothing here does I/O.

#include <absl/status/statusor.h>

#include <span>
#include <vector>

#include "common/base/buffer.h"
#include "common/base/keys.h"
#include "common/base/types.h"
#include "protocol/wire/operations.h"
#include "weir/types.h"

namespace weir::backup {

struct FileFormat {
  std::string_view magic;  // Of 8 bytes.
  std::string_view noun;
  uint32_t version = 0;  // All from 1 on are read.
};
inline constexpr FileFormat kDumpFormat{"WEIRDUMP", "dump", 2};
inline constexpr FileFormat kFolderFormat{"WEIRBACK", "backup file", 3};
// Only signed files have this version, so that earlier releases read all others.
inline constexpr uint32_t kSignedVersion = 3;

// What a file is read or written as.
struct FileRole {
  const FileFormat* format = &kDumpFormat;
  uint64_t seed = 0;  // Of its first checksum.
  // If there are any, a writer signs each record with the first, and a reader insists on one.
  std::vector<std::string> keys;
};

inline constexpr size_t kBlockSizeMax = 4 * kMiB;

// In a folder, a block of this section has one row, whose value is an encoded RangeDelete.
inline constexpr uint32_t kRangeDeleteSection = 1;
// In a folder, a row with this deadline stands for a delete.
inline constexpr UnixMs kDeleted = 1;

// Ascending rows.
struct Block {
  uint32_t section = 0;
  uint32_t rows_size = 0;
  Buffer body;  // Compressed if it is smaller than the rows.
};

// Requires from 1 to kBlockSizeMax bytes from wire::EncodeRow().
Block Pack(uint32_t section, std::string_view encoded_rows);
absl::Status Decompress(Block& block);
// The rows point into the block, which is no longer compressed afterwards.
absl::StatusOr<std::vector<wire::StoredRow>> Unpack(Block& block);

// A place between records, with all that is needed to go on from there.
struct Mark {
  uint64_t offset = 0;
  uint64_t checksum = 0;  // Of everything before it.
  bool is_signed = false;

  bool operator==(const Mark&) const = default;
};

// A dump is Start(), any number of Add(), and End().
class DumpWriter {
 public:
  using Output = absl::AnyInvocable<absl::Status(std::string_view)>;

  explicit DumpWriter(Output output, FileRole role = {})
      : output_(std::move(output)),
        role_(std::move(role)),
        mark_{0, role_.seed, !role_.keys.empty()} {}

  // `taken_at` is in nanoseconds since 1970.
  absl::Status Start(uint64_t taken_at);
  absl::Status Add(const Block& block);
  absl::Status End();

  uint64_t size() const { return mark_.offset; }

 private:
  absl::Status Write(std::string_view fields, std::string_view body);

  Output output_;
  FileRole role_;
  Mark mark_;
};

// Reads untrusted bytes. A dump is whole only once Next() has returned false.
class DumpReader {
 public:
  // Fills the span, or as much of it as is left, and returns that size.
  using Input = absl::AnyInvocable<absl::StatusOr<size_t>(std::span<char>)>;

  // With a mark past the start, the input must begin there, and Start() is left out.
  // Anything may follow the dump's end in an input that is `padded`, as a device is.
  explicit DumpReader(Input input, FileRole role = {}, Mark mark = {}, bool padded = false)
      : input_(std::move(input)),
        format_(role.format),
        keys_(std::move(role.keys)),
        mark_(mark.offset == 0 ? Mark{0, role.seed} : mark),
        padded_(padded) {}

  // Returns when the dump was taken.
  absl::StatusOr<uint64_t> Start();
  absl::StatusOr<bool> Next(Block& block);

  Mark mark() const { return mark_; }

 private:
  absl::Status Fill(std::span<char> bytes);
  absl::Status ReadChecksum(std::string_view fields, std::string_view body);
  absl::Status Damaged() const;

  Input input_;
  const FileFormat* format_;
  std::vector<std::string> keys_;
  Mark mark_;
  bool padded_;
};

// Reads from memory, which must outlive the result.
DumpReader::Input InputFrom(std::string_view bytes);

}  // namespace weir::backup
