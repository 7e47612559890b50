#pragma once

#include "proxy/resp/syntax/writer.h"
#include "weir/feed.h"

namespace weir::resp {

// The reply to FEED READ.
void WriteFeedPage(Writer reply, const FeedPage& page, bool with_times);

}  // namespace weir::resp
