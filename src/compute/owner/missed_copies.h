#pragma once

#include <optional>

#include "compute/owner/replication/replicator.h"

namespace weir::owner {

// For a write whose port has missed some memory nodes. If that may have kept the port from the
// range's quorum at any time since, this returns the write with the due time of that silence.
// Only the owner can tell, as only the log knows the range's members and their votes. So one that
// spans groups, whose other ranges are unknown here, is always dated so.
std::optional<wire::Write> DatedBySilence(const wire::Write& write, const Replicator& log,
                                          Lane& lane, bool spans_groups);

}  // namespace weir::owner
