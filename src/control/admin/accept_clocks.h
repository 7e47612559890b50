#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <string>

#include "control/membership/cluster.h"

namespace weir::control {

// Has the memory nodes set their steady times to their wall clocks. It changes nothing unless most
// of them answer, with clocks that agree with this machine's. The rest follow those. Returns
// whether any time was moved.
absl::StatusOr<bool> AcceptClocks(const Access& access,
                                  absl::FunctionRef<void(const std::string&)> tell);

}  // namespace weir::control
