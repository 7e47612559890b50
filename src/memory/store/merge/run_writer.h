#pragma once

#include "memory/store/file/file_writer.h"
#include "memory/store/file_set.h"
#include "memory/store/merge/samples.h"

namespace weir::store {

// Turns records into the files of one run, leaving out those that no allowed read can see. All
// calls block.
//
// A tombstone is left out if no older version is kept here and no older run may hold the key. That
// stays true whatever happens meanwhile: flushes add only newer runs, and merges and splits never
// add keys. A value that has expired for every read that sees it counts as a tombstone.
class RunWriter {
 public:
  struct Setting {
    Retention retention;
    std::vector<RunPtr> older_runs;
    uint64_t seed = 0;
    FileCache::Demand demand = FileCache::Demand::kSpare;
    TimelinePtr timeline = Timeline::Empty();
    // For a flush. Where the tombstones that hide nothing here have all had a key in an older run,
    // most of the next ones are kept without a look.
    bool trusts_tombstones = false;
  };

  RunWriter(Folder& folder, Setting setting) : folder_(folder), setting_(std::move(setting)) {}

  void Expect(uint64_t bytes) { expected_bytes_ = bytes; }
  // Records come in order; of equal versions, the one that counts comes first. For a key's first,
  // `newer` may be a version of it that stays in a newer run.
  absl::Status Add(const Record& record, Position newer = kNewest);
  // Starts to fetch what adding it will need.
  void ExpectTombstone(std::string_view key) const;
  // Ends the file that is being written, if any.
  absl::Status FinishFile();
  // Takes a whole file as it is. Requires FinishFile().
  void Adopt(FilePtr file) { files_.push_back(std::move(file)); }

  const Retention& retention() const { return setting_.retention; }
  // Whether any version of the last key has been written.
  bool key_written() const { return written_; }
  // Complete after FinishFile().
  std::vector<FilePtr>& files() { return files_; }
  uint64_t disk_bytes() const { return finished_bytes_ + (file_ ? file_->disk_bytes() : 0); }

 private:
  absl::Status EndKey();
  absl::Status Write(const Record& record, bool bare_tombstone = false);
  absl::Status EndFile();
  uint64_t KeyHash();
  bool KeepsTombstone();
  bool OlderMayHold();

  Folder& folder_;
  const Setting setting_;
  std::vector<FilePtr> files_;
  std::optional<FileWriter> file_;
  uint64_t expected_bytes_ = 0;
  uint64_t finished_bytes_ = 0;
  Sampler sampler_;
  size_t likely_run_ = 0;  // Of the older runs, the one that held the last tombstone's key.
  size_t held_count_ = 0;  // Such tombstones in a row.

  bool in_key_ = false;
  std::optional<uint64_t> hash_;  // Once it is needed.
  Position newer_ = 0;            // The version before the record in hand.
  bool written_ = false;
  bool has_one_version_ = false;
  std::optional<Position> tombstone_;  // Held back until it is known what lies under it.
  KeyBuffer key_;
};

}  // namespace weir::store
