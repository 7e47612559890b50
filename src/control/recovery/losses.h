#pragma once

// What operators do about nodes and copies that will not come back. Each call blocks for as long
// as it sees progress, tells of that in lines for people, and is safe to interrupt and repeat.

#include "control/admin/progress.h"

namespace weir::control {

// Marks a node that does not answer as lost, so that the planner replaces it at once, and follows
// the work. It also succeeds if the rest has to wait for an operator, and tells what for.
absl::Status DeclareLost(const Access& access, const std::string& node, Tell tell);

struct Recovery {
  const Access& access;
  // The operator's word that no node which etcd has forgotten will come back.
  bool no_unlisted_nodes = false;
  // That a copy may be taken although it differed from its peers, and was not found to be right.
  bool accept_disputed_keys = false;
  // Told of each range before it is touched, since an interruption would not undo that.
  Tell announce;
  Tell tell;
};

// Reopens the closed ranges with the best that their answering copies hold, on a full replica set
// where there are nodes for one.
absl::Status AcceptLoss(const Recovery& recovery);

}  // namespace weir::control
