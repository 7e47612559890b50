#pragma once

#include <absl/status/statusor.h>

#include <set>

#include "testing/sim/checks/history.h"

namespace weir::sim {

// What an operator has given up.
struct Loss {
  std::vector<bool> keys;  // By id. Whole linked sets, since a transaction may have been cut.
  // All ranges were open again by this tick. Neither it nor the next one belongs to a call, and the
  // calls that follow begin by reading every key.
  Tick until = kNever;
  // The values that the copies on running nodes had when the key was given up.
  std::set<std::pair<KeyId, ValueId>> held;
};

// The history as it must still hold after that loss. Each lost key starts anew from the first value
// that is then read, which must be nil or one that some write sent for that key. If that read
// failed, the key is left out. All else is kept, and so is a write that may yet land: one that had
// no answer, and was neither seen nor superseded. Fails if a value is neither, or if it is older
// than an acknowledged one that a copy held.
absl::StatusOr<History> Forgive(const History& history, const Loss& loss);

}  // namespace weir::sim
