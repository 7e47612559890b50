#pragma once

#include "control/admin/progress.h"
#include "protocol/wire/feed_calls.h"

namespace weir::control {

// By the name of the memory node that has them, or is to get them.
using LogExtents = std::map<std::string, std::vector<wire::LogExtent>>;

// Gives each of the leaving files that fewer than three of the `others` cover to the one of them
// that has least of it, and then has least in all.
LogExtents PlanFeedHandover(const std::vector<wire::LogExtent>& leaving, const LogExtents& others);

// Has other memory nodes copy the log that this one keeps for the change feed. It holds no replica.
absl::Status HandOverFeedLog(const Access& access, const Console& console, const std::string& node,
                             Tell tell);

}  // namespace weir::control
