#pragma once

#include "control/admin/progress.h"

namespace weir::control {

// Gives the operator's word that the memory nodes whose unvouched copies keep ranges closed run on
// their latest disks, and waits until those ranges are served or wait for something else. It copies
// nothing and gives nothing up, and is safe to interrupt and repeat.
absl::Status TrustDisks(const Access& access, Tell tell);

}  // namespace weir::control
