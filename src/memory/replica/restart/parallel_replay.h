#pragma once

#include <absl/container/flat_hash_set.h>

#include "memory/replica/node.h"

namespace weir::replica {

// Replays the journal's entries for different ranges side by side, with the result of doing so in
// order. Only an empty replica depends on another's entries, as a split may fill it. So its entries
// wait for all earlier ones.
//
// The readers work on one batch while the caller gathers the next. The caller does whatever they
// have not begun, so it needs no free thread.
class ParallelReplay {
 public:
  explicit ParallelReplay(Node& node);
  ~ParallelReplay() { Finish(); }

  void Add(journal::Offset offset, const journal::Entry& entry);
  // Returns once all that was added has been replayed.
  void Finish();

 private:
  class Batch;

  void Launch();

  Node& node_;
  absl::flat_hash_set<RangeId> independent_;  // No split can fill these.
  std::shared_ptr<Batch> gathering_;
  std::shared_ptr<Batch> running_;
};

}  // namespace weir::replica
