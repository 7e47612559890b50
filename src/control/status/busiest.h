#pragma once

#include "control/status/status.h"

namespace weir::control {

// The few ranges that had the most requests between two surveys, without their hot keys. One that
// changed owner meanwhile is left out.
std::vector<BusyRange> FindBusiest(const Survey& before, const Survey& after, Duration elapsed);

}  // namespace weir::control
