#pragma once

#include "control/admin/console.h"

namespace weir::control {

// Whether a new survey would show a recovery of these keys what the console's last one did: the
// same memory nodes answer, no silent one has registered, and no copy of the keys has logged
// anything. It costs far less than that survey. False in doubt.
bool SurveyStillHolds(Console& console, const Bounds& keys);

}  // namespace weir::control
