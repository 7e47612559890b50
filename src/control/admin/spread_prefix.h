#pragma once

#include "control/admin/progress.h"

namespace weir::control {

// Records the spread, and waits until the planner has cut the prefix up and placed its parts. Both
// are safe to interrupt and repeat.
absl::Status SpreadPrefix(const Access& access, const Spread& spread, Tell tell);
absl::Status UndoSpread(const Access& access, const std::string& prefix, Tell tell);

}  // namespace weir::control
