#pragma once

#include "compute/owner/expiry/range_time.h"
#include "protocol/wire/purge_calls.h"

namespace weir::owner {

// Answers the call for a range that is served.
void PreparePurge(Lane& lane, Replicator& log, RangeTime& time, rpc::ReplyTo to,
                  const wire::PreparePurge& request);

}  // namespace weir::owner
