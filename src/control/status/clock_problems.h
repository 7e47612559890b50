#pragma once

#include <string>
#include <vector>

#include "control/status/status.h"

namespace weir::control {

// Where the time by which keys expire differs from the memory nodes' wall clocks.
std::vector<Problem> ClockProblems(const Survey& survey, const std::string& local_dir);

}  // namespace weir::control
