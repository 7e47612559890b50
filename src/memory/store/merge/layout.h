#pragma once

#include "memory/store/merge/garbage_estimator.h"
#include "memory/store/merge/run_cost.h"
#include "memory/store/merge/run_job.h"

namespace weir::store {

// A tree's compaction policy: which merge is due, and what flushes and merges write.
class Layout {
 public:
  // What a tree tells its layout.
  struct View {
    const FileSet& files;
    const Retention& retention;
    const FileClaims& claims;
    // Dead keys that scans have had to pass since everything was last merged.
    uint64_t scanned_dead_count = 0;
    FileCache::Demand demand = FileCache::Demand::kSpare;
    // The oldest runs that no merge may touch, because of damage.
    size_t blocked_run_count = 0;
    double run_cost = 0;  // RunCost::Each().
  };

  // A merge of adjacent runs.
  struct Merge {
    size_t first_run = 0;
    size_t end_run = 0;
    // Newer runs, newest first, that are read only to drop what they hide.
    std::vector<size_t> witnesses;
    double moved_garbage_max = 0;  // A file with a larger share of garbage is rewritten.
    MergeEstimate estimate;
  };

  struct Due {
    double urgency = 0;  // As in TreeStats.
    Merge merge;
    Merge sweep;
    uint64_t garbage_bytes = 0;  // What a merge of everything could drop, due or not.
    double run_pressure = 0;     // This and the next are as in TreeStats.
    bool runs_full = false;
    // With the same files, claims and pins, the answer stands while the floor and the cost of a run
    // are below these.
    Position floor_limit = kNewest;
    double run_cost_limit = HUGE_VAL;
  };

  virtual ~Layout() = default;

  virtual Due Assess(const View& view) = 0;
  // For the upper part of a split, which is spared learning about the files again.
  virtual std::unique_ptr<Layout> Fork(uint64_t seed) const = 0;
  // For a merge of the last assessment, which still stands.
  virtual std::unique_ptr<RunJob> PlanMerge(const View& view, const Merge& merge) const = 0;
  // The memtables are oldest first.
  virtual std::unique_ptr<RunJob> PlanFlush(const View& view,
                                            std::span<const ImmutableMemtable> memtables,
                                            TimelinePtr timeline) const = 0;
};

// Size-tiered runs of whole records. The seed shifts the thresholds.
std::unique_ptr<Layout> NewTieredLayout(Folder& folder, uint64_t seed);

}  // namespace weir::store
