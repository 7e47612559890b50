#pragma once

// The user rule `guarded` of docs/users.md: a write must be safe to send again, whole or in part.

#include <span>
#include <string_view>

#include "common/base/types.h"
#include "weir/types.h"

namespace weir::wire {

// What keeps a whole transaction from being guarded, as a constant. Empty if nothing does.
//
// A guard is a condition that names one state of a key, absent or some value, and stops every write
// of the transaction. A second copy of the transaction then finds another state and does nothing.
// Or it finds the same state, which is harmless only if no other key is written.
// A key whose deadline is not after `now` is left absent.
std::string_view WhyUnguarded(std::span<const Operation> steps, UnixMs now);

}  // namespace weir::wire
