#pragma once

#include "memory/store/merge/run_writer.h"
#include "memory/store/merge/source.h"
#include "memory/store/merge/witnesses.h"

namespace weir::store {

// A stretch of the output's keys: sources to merge, newest first, and then a file to take over.
struct Stretch {
  std::vector<std::unique_ptr<Source>> sources;
  Witnesses witnesses;
  size_t prefix_size = 0;  // What all the sources' keys are known to share.
  FilePtr moved;
};

// What a finished job does to its tree.
struct Change {
  size_t flushed_count = 0;  // For a flush, so many of the oldest immutable memtables go.
  // For a merge, the runs with these ranks go, and the output takes the highest.
  uint64_t rank_min = 0;
  uint64_t rank_max = 0;
  Retention retention;
  std::vector<FilePtr> files;
  Cut cut;  // By the splits since the job was planned.

  bool is_flush() const { return rank_max == 0; }
};

// Writes one run. The work is destroyed in the background, wherever the job is dropped.
class RunJob final : public Job {
 public:
  RunJob(Folder& folder, RunWriter::Setting setting, Change change);
  ~RunJob() override;

  // In key order, before the first step.
  void Add(Stretch stretch);

  void Expect(uint64_t bytes) override;
  absl::StatusOr<Progress> Step() override;
  // Requires a finished job.
  Change TakeChange();

 private:
  class Work;

  Folder& folder_;
  std::unique_ptr<Work> work_;
  Change change_;
  bool done_ = false;
};

}  // namespace weir::store
