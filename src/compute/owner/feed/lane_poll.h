#pragma once

#include "compute/owner/feed/range_feed.h"

namespace weir::owner {

// Answers a wire::PollFeed for those ranges of the lane. If each must hear from its replicas, that
// is spread over several turns.
void PollLane(Lane& lane, rpc::ReplyTo to, const wire::PollFeed& request,
              std::span<RangeFeed* const> ranges);

}  // namespace weir::owner
