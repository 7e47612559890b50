#pragma once

#include "protocol/topology/route.h"

namespace weir::owner {

// The lanes that should stand by for this one: each on another node, and in other zones where
// there are any. Every node stands by for about as many lanes as any other.
std::vector<LaneId> ChooseStandbys(const LaneId& self, std::vector<RunningNode> nodes);

}  // namespace weir::owner
