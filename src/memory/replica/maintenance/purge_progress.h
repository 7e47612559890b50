#pragma once

#include "common/base/types.h"

namespace weir::replica {

// How far a purge has come with one copy. It starts again whenever the copy takes in a peer's
// files or rows, unless the same purge has cleaned those.
struct PurgeProgress {
  enum class Stage : uint8_t { kPreparing, kRewriteDue, kRewriting, kClean };

  uint64_t purge = 0;   // Its id, once the copy has reached its mark.
  Position target = 0;  // What was dead at this position is to go.
  Stage stage = Stage::kPreparing;
  bool flush_booked = false;
  size_t failed_rewrite_count = 0;
  uint64_t export_cleaned_by = 0;  // The same as below, for the checkpoint that peers are given.

  uint64_t cleaned_by() const { return stage == Stage::kClean ? purge : 0; }
};

}  // namespace weir::replica
