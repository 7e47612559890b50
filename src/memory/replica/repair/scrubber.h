#pragma once

#include "memory/replica/job_context.h"

namespace weir::replica {

// Has the engine and the change feed's archive read all their files once in each scrub period, at
// an even pace and low priority. Damage that it finds is repaired like any other. The journal is
// not read: instead each replica is flushed once in a period, so that nothing depends on old
// entries.
class Scrubber {
 public:
  explicit Scrubber(JobContext& context);

 private:
  void Step();
  void OnStepped(const store::Engine::Scrubbed& scrubbed);
  void StepArchive();
  // After a step that read so much of the engine's files, or of the archive's.
  void Rest(uint64_t size, bool of_archive);

  JobContext& context_;
  StepTimer next_step_;
  Instant next_save_;
  Instant due_;             // When the step in hand was.
  double archive_lag_ = 0;  // The share of a pass by which the archive is behind the engine.
};

}  // namespace weir::replica
