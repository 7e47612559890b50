#pragma once

// A range knows only its own part of a snapshot. So the snapshot's number is a hash of its whole
// interval, and whoever closes it cannot name a smaller one, for which its rights would do.

#include "common/base/keys.h"

namespace weir::wire {

// The salt is random. The number is even, and not 0.
uint64_t SnapshotNumber(uint64_t salt, const Bounds& interval);

// All keys go with any number. So does any interval with an odd one, as releases before 0.3 drew.
bool MayBeIntervalOf(uint64_t number, uint64_t salt, const Bounds& interval);

}  // namespace weir::wire
