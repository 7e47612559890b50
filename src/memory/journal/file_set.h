#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "common/io/disk/recycling_disk.h"
#include "memory/journal/recovery.h"

namespace weir::journal {

// Prepares the journal's files ahead, and recycles or removes them once they are trimmed.
// Thread-safe. Recovery relies on four rules:
//   1. Files are written in the order of their numbers, and none is skipped.
//   2. They are retired oldest first, each durably before the next.
//   3. A recycled file gets a higher number, which makes its old frames invalid.
//   4. The saved extent covers a file before it is written to, and no longer when it is retired.
//
// A busy journal writes to as few files in turn as it can, since a device's write cache absorbs a
// short lap. It sets the others aside, without numbers, for the next burst, and frees them slowly.
class FileSet {
 public:
  FileSet(io::Disk& disk, io::Executor& background, const Journal::Options& options,
          Recovered recovered);

  // For the writer. If no file is ready, it makes one rather than wait for the background.
  // If there is no room for its first file, it gets the rest of the last run's.
  absl::StatusOr<SpareFile> Take();
  void CountGrowth(uint64_t bytes) { bytes_ += bytes; }
  void Close(const ClosedFile& file);
  // Whether the file is to be erased, and another is ready.
  bool ShouldLeave(uint64_t number) { return number <= last_erased_ && SpareCount() > 0; }
  // See Journal.
  absl::Status CheckFiles();
  Offset deleted_below() const { return deleted_below_; }
  static absl::Status DeletedError(uint64_t number);
  // Reports a commit. Returns the background's failure, if it has had one.
  absl::Status Committed(Offset end);

  void Trim(Offset offset);
  void BeginErasure();
  std::optional<Offset> ErasureNeeds();
  void SetNote(std::string note);
  std::string note();
  void Fit(uint64_t bytes, uint64_t busy_bytes);
  // Whether the background's work waits for the next Fit(), as it found no room.
  bool starved() const { return starved_; }
  double expansion() const { return expansion_; }
  Offset trimmed();
  Offset durable_end();
  uint64_t bytes() const { return bytes_ + disk_.spare_bytes(); }

 private:
  using Lock = std::unique_lock<std::mutex>;
  enum class Erasure : uint8_t { kNone, kWanted, kBegun };

  absl::StatusOr<SpareFile> ReopenLast();
  // The background's work, as one task at a time: it retires trimmed files, and makes or drops
  // spares.
  void TendSoon(Lock lock);
  absl::Status Tend();
  absl::Status Retire(const ClosedFile& oldest);
  absl::Status DropSpare();
  absl::Status EnsureSpares(size_t count);                    // Makes at most one.
  absl::Status SaveExtent(Offset start, uint64_t last_file);  // Requires numbering_mutex_.
  absl::Status AddSpare(SpareFile spare);
  absl::Status RemakeSpare(uint64_t number, uint64_t size);  // Requires numbering_mutex_.
  absl::Status RemoveOrSetAside(const std::string& name);
  bool erasing();
  size_t SpareCount();
  uint64_t FileSize() const;
  bool Suits(uint64_t file_size) const;
  bool MayRecycle(const ClosedFile& file) const {
    return file.number > last_erased_ && Suits(file.size);
  }
  size_t SpareCountMin() const;
  uint64_t BytesMax() const { return std::max<uint64_t>(room_, busy_bytes_); }
  // These three require mutex_.
  bool CanRetire() const;
  bool HasExcess() const;
  bool ShouldFreeSetAside() const;

  io::RecyclingDisk disk_;  // It holds the files that are set aside.
  io::Executor& background_;
  const uint64_t file_size_max_;
  const size_t spare_count_max_;
  std::atomic<uint64_t> bytes_ = 0;  // Of the numbered files.
  std::atomic<uint64_t> room_ = UINT64_MAX;
  std::atomic<uint64_t> busy_bytes_ = 0;
  std::atomic<double> expansion_ = 1;
  std::atomic<bool> starved_ = false;
  std::atomic<Offset> deleted_below_ = 0;
  std::atomic<uint64_t> last_erased_ = 0;  // No file up to this number is used again.
  std::optional<uint64_t> last_position_;  // The writer's, until it has taken a file.

  // Held, across disk calls, from choosing a number until the file is a spare. Before mutex_.
  std::mutex numbering_mutex_;
  Extent extent_;
  uint64_t next_size_;

  std::mutex mutex_;
  std::deque<ClosedFile> closed_;
  std::deque<SpareFile> spares_;
  std::optional<uint64_t> taken_;
  Offset trimmed_ = 0;
  Offset durable_end_;
  Offset freed_at_ = 0;  // The durable end when some of what is set aside was last freed.
  std::string note_;
  std::optional<Offset> last_closed_end_;
  bool wants_spare_ = true;
  bool tending_ = false;
  Erasure erasure_ = Erasure::kNone;
  absl::Status failure_;
};

}  // namespace weir::journal
