#pragma once

#include <numeric>

#include <absl/container/flat_hash_map.h>

#include "memory/store/file/file_claims.h"
#include "memory/store/merge/samples.h"

namespace weir::store {

// Estimates where a tree's garbage lies, and what a merge must read to drop it, by looking up each
// file's samples in the other runs' filters. Only what a merge could drop now counts.
class GarbageEstimator {
 public:
  // In the bytes that the records inside the bounds take on the disk.
  struct FileTally {
    double inside = 0;
    double outside = 0;  // 0 unless that is most of the file.
    double dead = 0;     // What rewriting it could free.
    double buried = 0;   // Its other tombstones, which go only with what they hide.
  };

  struct RunTally {
    double inside = 0;
    double unclaimed = 0;  // Its share of what no tree uses of shared files.
    // By the index of the run that a merge must read to drop them: a newer run that hides them,
    // this one, or for tombstones the oldest run that may have their keys. By chance one of
    // these may be a little below 0.
    std::vector<double> garbage;
    std::vector<FileTally> files;

    double all_garbage() const { return std::accumulate(garbage.begin(), garbage.end(), 0.0); }
  };

  // One for each run. It probes only for the files and runs that are new since the last call.
  std::vector<RunTally> Take(const FileSet& files, const Retention& retention,
                             const FileClaims& claims);

 private:
  class Count;
  // Of one file's samples with another run.
  struct Match {
    uint64_t held = 0;  // A bit for each sample that the run may hold.
    float false_rate =
        -1;  // The share of the others that pass even so. Negative until it is probed.
  };

  std::vector<uint64_t> fingerprints_;  // Of the runs at the last call.
  // For a file's id, one for each of those runs.
  absl::flat_hash_map<uint64_t, std::vector<Match>> matches_;
};

}  // namespace weir::store
