#pragma once

#include <memory>

#include "compute/owner/lane.h"
#include "compute/owner/writes/transaction.h"

namespace weir::owner {

// A write of so many steps that a single pass over them would hold its lane up. The node's worker
// decodes it, lists the keys to read, and later evaluates it. The lane only reads and logs.
struct LongWrite {
  // `done` runs on the lane, in a later turn.
  static void Prepare(Lane& lane, const wire::Write& request,
                      absl::AnyInvocable<void(std::shared_ptr<LongWrite>)> done);
  // Sets `effect`. Requires that the values are known, and that it uses no watches.
  static void Evaluate(Lane& lane, std::shared_ptr<LongWrite> write, TimeSpan now, Task done);

  Buffer bytes;
  wire::Write request;
  Status validity;
  std::vector<Operation> operations;
  // It counts as a use of all keys between its own, as they would fill the slots.
  std::optional<KeyUses::Keys> keys;
  bool spans_groups = false;  // It has few steps then, and the lane does the rest.
  bool writes = false;
  bool puts = false;
  bool sets_deadlines = false;
  bool uses_watches = false;  // Those are the lane's, so it must be evaluated there.
  Values values;
  std::optional<Effect> effect;
};

}  // namespace weir::owner
