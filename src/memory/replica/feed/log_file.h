#pragma once

// The files that hold the log for the change feed. See docs/formats/feed.md. All calls that take a
// disk block.

#include "common/io/disk/disk.h"
#include "protocol/log/record.h"
#include "protocol/pool/arena.h"
#include "protocol/wire/feed_calls.h"

namespace weir::replica {

// Whole records that lie next to each other in memory.
struct LogSpan {
  Position start = 0;
  std::string_view records;
  pool::Block block;
};

// Its extent is in its name, so that a start reads none of the files.
struct LogFile : wire::LogExtent {
  static std::optional<LogFile> Named(std::string_view name);
  std::string name() const;
  // On the disk, give or take its keys.
  uint64_t size() const;

  // Starts with a record that is not after `position`. Holds the whole of the one there, and
  // otherwise about `size_wanted` bytes from there on.
  absl::StatusOr<std::string> Read(io::Disk& disk, Position position, size_t size_wanted) const;
  // No record in it names a key outside these.
  absl::StatusOr<Bounds> ReadKeys(io::Disk& disk) const;
  // About a MiB as it is stored, or nothing at the end.
  absl::StatusOr<io::SectorBuffer> ReadSectors(io::Disk& disk, uint64_t first) const;
};

// A file that gets its name only once it is durable. A failure leaves nothing behind.
class LogFileDraft {
 public:
  LogFileDraft(io::Disk& disk, LogFile file) : disk_(disk), file_(file) {}

  absl::Status Append(std::string_view sectors);
  absl::Status Finish();
  void Abandon();
  uint64_t sector_count() const { return sector_count_; }

 private:
  io::Disk& disk_;
  const LogFile file_;
  std::unique_ptr<io::File> out_;
  uint64_t sector_count_ = 0;
};

class LogFileWriter {
 public:
  // The spans hold all of the file's records, in order.
  LogFileWriter(io::Disk& disk, LogFile file, std::vector<LogSpan> spans, const Bounds& keys);

  // Writes about a MiB. True once the file is durable.
  absl::StatusOr<bool> Step();

 private:
  void FillSector(char* sector, uint64_t number);

  const LogFile file_;
  LogFileDraft draft_;
  const std::string keys_;
  std::vector<LogSpan> spans_;  // The last is `keys_`.
  size_t span_count_ = 0;       // Written so far.
  size_t record_rest_ = 0;      // What is yet to be written of the record under way.
};

}  // namespace weir::replica
