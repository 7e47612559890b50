#pragma once

#include "protocol/topology/route.h"

namespace weir::owner {

// Orders them so that neighbours are in different zones, as far as may be.
void InterleaveZones(std::vector<RunningNode>& nodes);

// The lanes that should stand by for this one: each on another node, and in other zones where
// there are any. Every node stands by for about as many lanes as any other.
std::vector<LaneId> ChooseStandbys(const LaneId& self, std::vector<RunningNode> nodes);

}  // namespace weir::owner
