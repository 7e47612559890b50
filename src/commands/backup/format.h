#pragma once

// The bytes of a dump, as docs/formats/dump.md describes them. Nothing here does I/O.

#include <absl/status/statusor.h>

#include <span>
#include <vector>

#include "common/base/buffer.h"
#include "common/base/keys.h"
#include "common/base/types.h"
#include "protocol/wire/operations.h"
#include "weir/types.h"

namespace weir::backup {

inline constexpr uint32_t kDumpVersion = 2;
inline constexpr uint32_t kDumpVersionMin = 1;
inline constexpr size_t kBlockSizeMax = 4 * kMiB;

// Ascending rows. The blocks of one section ascend too, and lie below those of the next section.
struct Block {
  uint32_t section = 0;
  uint32_t rows_size = 0;
  Buffer body;  // Compressed if it is smaller than the rows.
};

// Requires from 1 to kBlockSizeMax bytes from wire::EncodeRow().
Block Pack(uint32_t section, std::string_view encoded_rows);
// The rows point into the block, which is no longer compressed afterwards.
absl::StatusOr<std::vector<wire::StoredRow>> Unpack(Block& block);

// What a dump is a copy of. An end record without it stands for all keys, and names no position.
struct Coverage {
  // A place in one range's log, from which later changes can be followed.
  struct Stamp {
    Bounds keys;
    Fixed64 range;
    Epoch epoch = 0;
    Position position = 0;
    WEIR_FIELDS(keys, range, epoch, position)
  };

  Bounds keys;
  std::vector<Stamp> stamps;
  WEIR_FIELDS(keys, stamps)
};

// A place between records, with all that is needed to go on from there.
struct Mark {
  uint64_t offset = 0;
  uint64_t checksum = 0;  // Of everything before it.

  bool operator==(const Mark&) const = default;
};

// A dump is Start(), any number of Add(), and End().
class DumpWriter {
 public:
  using Output = absl::AnyInvocable<absl::Status(std::string_view)>;

  explicit DumpWriter(Output output) : output_(std::move(output)) {}

  // `taken_at` is in nanoseconds since 1970.
  absl::Status Start(uint64_t taken_at);
  absl::Status Add(const Block& block);
  absl::Status End(const std::optional<Coverage>& coverage = {});

  uint64_t size() const { return mark_.offset; }

 private:
  absl::Status Write(std::string_view fields, std::string_view body);

  Output output_;
  Mark mark_;
};

// Reads untrusted bytes. A dump is whole only once Next() has returned false.
class DumpReader {
 public:
  // Fills the span, or as much of it as is left, and returns that size.
  using Input = absl::AnyInvocable<absl::StatusOr<size_t>(std::span<char>)>;

  // With a mark, the input must begin there, and Start() is left out.
  // Anything may follow the dump's end in an input that is `padded`, as a device is.
  explicit DumpReader(Input input, Mark mark = {}, bool padded = false)
      : input_(std::move(input)), mark_(mark), padded_(padded) {}

  // Returns when the dump was taken.
  absl::StatusOr<uint64_t> Start();
  absl::StatusOr<bool> Next(Block& block);

  Mark mark() const { return mark_; }
  // Once Next() has returned false.
  const Coverage& coverage() const { return coverage_; }

 private:
  absl::Status Fill(std::span<char> bytes);
  absl::Status ReadChecksum(std::string_view fields, std::string_view body);

  Input input_;
  Mark mark_;
  bool padded_;
  Coverage coverage_;
};

// Reads from memory, which must outlive the result.
DumpReader::Input InputFrom(std::string_view bytes);

}  // namespace weir::backup
