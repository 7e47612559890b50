#pragma once

#include <absl/container/inlined_vector.h>

#include "memory/store/cut.h"
#include "memory/store/file/block_reader.h"
#include "memory/store/timeline.h"
#include "memory/store/tree.h"

namespace weir::store {

bool Allows(const Retention& retention, Position at);
// The positions that both allow.
Retention Intersect(const Retention& a, const Retention& b);
size_t CountPinsBelow(const Retention& retention, Position position);
// Whether an allowed position lies from this version up to the newer one.
inline bool Sees(const Retention& retention, Position version, Position newer) {
  return version < newer && (newer > retention.floor || CountPinsBelow(retention, version) !=
                                                            CountPinsBelow(retention, newer));
}

// One or more files in key order, no two of which hold the same key.
class Run {
 public:
  Run(uint64_t rank, std::vector<FilePtr> files, Cut cut);

  // The only file that can hold the key.
  const SortedFile& FileFor(std::string_view key) const {
    return *files_[files_.size() == 1 ? 0 : starts_.CountUpTo(key)];
  }

  // That file and its filter's line for the key's hash, neither of which this touches if it can
  // help it. Null if the key is cut off.
  struct Probe {
    const SortedFile* file;
    const Filter::Line* line;
  };
  Probe ProbeFor(std::string_view key, uint64_t hash) const;

  const std::vector<FilePtr>& files() const { return files_; }
  // Higher for a newer run of one tree. It lets a job name its inputs across a split.
  uint64_t rank() const { return rank_; }
  // Only its last file can reach past this.
  const Cut& cut() const { return cut_; }
  // Whether one of its files has been found damaged.
  bool damaged() const;
  double false_match_rate() const { return false_match_rate_; }

 private:
  // Set if there is only one file, and no cut.
  const SortedFile* sole_file_ = nullptr;
  std::span<const Filter::Line> sole_filter_;
  std::vector<FilePtr> files_;
  KeyIndex starts_;  // Of all files but the first.
  uint64_t rank_;
  Cut cut_;
  double false_match_rate_ = files_.front()->filter().FalseMatchRate();
};

using RunPtr = std::shared_ptr<const Run>;

// A tree's files at one moment. It is not changed once it is shared, so whoever holds one can read
// it without a lock. Files that a split left shared also hold keys outside the bounds, which are
// never read.
class FileSet {
 public:
  // Adds a run at its rank, cut at the end of the bounds or earlier, and without the files that are
  // dead as a whole, if any others are left.
  void Add(uint64_t rank, std::vector<FilePtr> files, Cut cut);
  // Where the run's keys count. Never empty.
  Bounds BoundsOf(const Run& run) const { return run.cut().Clip(bounds); }

  Bounds bounds;
  Retention retention;
  std::vector<RunPtr> runs;  // Newest first. A key's versions never rise along this list.
  // As of the last flush. Merges use no later one, so the files lack nothing that was alive then.
  TimelinePtr timeline = Timeline::Empty();
};

// The share of the file, from 0 to 1, that is inside the bounds.
double ShareInside(const SortedFile& file, const Bounds& bounds);
inline uint64_t BytesInside(const SortedFile& file, const Bounds& bounds) {
  return static_cast<uint64_t>(ShareInside(file, bounds) * static_cast<double>(file.ref().size()));
}

// A search for one key through a set's runs. The set must outlive it.
class RunSearch {
 public:
  // Starts to fetch the filters, so that their cache misses overlap.
  RunSearch(const FileSet& files, std::string_view key, uint64_t hash);

  // The next file whose filter passes the key's own hash; null if there is none.
  const SortedFile* Candidate();
  // Sets `found` from the first run with a version of the same key up to `at`; it lasts as long as
  // the reader's block. After a failure, another call goes on from the run that could not be read.
  absl::Status Find(std::string_view key, Position at, BlockReader& reader, Record& found);

  size_t probed_count() const { return next_; }
  // The blocks that it has read in vain.
  size_t false_match_count() const { return false_match_count_; }

 private:
  size_t false_match_count_ = 0;
  uint64_t hash_;
  absl::InlinedVector<Run::Probe, 24> probes_;
  size_t next_ = 0;
};

}  // namespace weir::store
