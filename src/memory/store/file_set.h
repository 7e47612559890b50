#pragma once

#include "memory/store/cut.h"
#include "memory/store/file/block_reader.h"
#include "memory/store/file/block_search.h"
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
  // `alive` is the tree's bounds, less what is cut off.
  Run(uint64_t rank, std::vector<FilePtr> files, Cut cut, const Bounds& alive);

  // The only file that can hold the key.
  const SortedFile& FileFor(std::string_view key) const {
    return *files_[files_.size() == 1 ? 0 : starts_.CountUpTo(key)];
  }

  // A file and its filter, which can be probed without touching the file.
  struct Probe {
    const Filter::Line& LineFor(uint64_t hash) const {
      return lines[Filter::LineOf(hash, lines.size())];
    }

    const SortedFile* file = nullptr;
    std::span<const Filter::Line> lines;
  };
  // Of FileFor(). It has no file if the key is cut off.
  Probe ProbeFor(std::string_view key) const;
  // The same for every key, if the run has one file and no cut. Otherwise it has no file.
  const Probe& sole_probe() const { return sole_probe_; }

  const std::vector<FilePtr>& files() const { return files_; }
  // Higher for a newer run of one tree. It lets a job name its inputs across a split.
  uint64_t rank() const { return rank_; }
  // Only its last file can reach past this.
  const Cut& cut() const { return cut_; }
  // Where its keys count. A side that excludes none of them is open, which spares comparisons.
  const Bounds& bounds() const { return bounds_; }
  // Whether one of its files has been found damaged.
  bool damaged() const;
  double false_match_rate() const { return false_match_rate_; }

 private:
  Probe sole_probe_;
  std::vector<FilePtr> files_;
  KeyIndex starts_;  // Of all files but the first.
  uint64_t rank_;
  Cut cut_;
  Bounds bounds_;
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
  void Add(RunPtr run);
  void Remove(uint64_t rank_min, uint64_t rank_max);

  Bounds bounds;
  Retention retention;
  // Only Add() and Remove() change these two.
  std::vector<RunPtr> runs;  // Newest first. A key's versions never rise along this list.
  std::vector<Run::Probe> sole_probes;  // Of each run, side by side for the cache's sake.
  // As of the last flush. Merges use no later one, so the files lack nothing that was alive then.
  TimelinePtr timeline = Timeline::Empty();
};

// The share of the file, from 0 to 1, that is inside the bounds.
double ShareInside(const SortedFile& file, const Bounds& bounds);
inline uint64_t BytesInside(const SortedFile& file, const Bounds& bounds) {
  return static_cast<uint64_t>(ShareInside(file, bounds) * static_cast<double>(file.ref().size()));
}

// A search for one key through a set's runs. Every call takes that key. The set must outlive it.
class RunSearch {
 public:
  RunSearch(const FileSet& files, std::string_view key, uint64_t hash)
      : files_(&files), hash_(hash), group_hash_(GroupHash(key, hash)) {}

  // Does a part of Find()'s work, up to the next dependent cache miss, which it adds to the burst.
  // False once it has no more to fetch.
  bool Step(std::string_view key, PrefetchBurst& burst);
  // Sets `found` from the first run with a version of the same key up to `at`; it lasts as long as
  // the reader's block. After a failure, another call goes on from the run that could not be read.
  absl::Status Find(std::string_view key, Position at, BlockReader& reader, Record& found);

  size_t probed_count() const { return next_; }
  // The blocks that it has read in vain.
  size_t false_match_count() const { return false_match_count_; }

 private:
  static constexpr size_t kProbedAtOnce = 8;
  static constexpr size_t kProbedFirst = 3;  // Young keys are read most.

  // What has been asked for, of the run at `next_`.
  enum class Stage : uint8_t { kKeyFilter, kGroupFilter, kBlock, kHeads, kValue };

  Run::Probe ProbeOf(size_t run, std::string_view key) const {
    const Run::Probe& sole = files_->sole_probes[run];
    return sole.file != nullptr ? sole : files_->runs[run]->ProbeFor(key);
  }
  // False once no run is left.
  bool StepFilters(std::string_view key, PrefetchBurst& burst);

  const FileSet* files_;
  uint64_t hash_;
  uint64_t group_hash_;
  Stage stage_ = Stage::kKeyFilter;
  size_t next_ = 0;
  size_t fetched_end_ = 0;  // The runs whose filters have been asked for.
  size_t false_match_count_ = 0;
  std::array<const Filter::Line*, kProbedAtOnce> lines_;  // Of the last of those; null if cut off.
  std::optional<BlockSearch> block_search_;
  std::optional<Record> newest_;  // In that search's block, if a step has found it.
};

}  // namespace weir::store
