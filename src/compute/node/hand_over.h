#pragma once

#include "common/io/security/credentials.h"
#include "protocol/topology/route.h"

namespace weir::node {

// For a compute node that is about to stop. A fail-over pauses all its ranges until the successors
// have worked through them, so this first gives them to the other nodes a few at a time. It blocks
// for a few seconds at most, and leaves the rest to the fail-over.
void HandOver(std::vector<Route> ranges, const std::vector<RunningNode>& others,
              const io::Credentials& credentials);

}  // namespace weir::node
