#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "client/routing/link.h"
#include "protocol/wire/owner_calls.h"

namespace weir::client {

// Learns of all compute nodes, so that searches can ask them.
//
// It connects to one that has started or come back, before the planner gives it ranges.
// Otherwise all clients would connect at once, while their writes wait for the handshakes.
//
// The nodes that were running when the client first asked are connected to only when needed.
class Preconnector {
 public:
  Preconnector(io::Loop& loop, Links& links) : loop_(loop), links_(links) {}

  // Called every few milliseconds while anything is in flight, and when a node has answered a
  // probe.
  void Watch();
  // The cluster's, as far as it has heard.
  uint32_t level() const { return level_; }

 private:
  void Greet(const std::vector<RunningNode>& nodes);

  io::Loop& loop_;
  Links& links_;
  Instant next_question_;
  uint32_t level_ = 0;
  absl::flat_hash_set<const Link*> asked_;           // They have yet to answer.
  absl::flat_hash_map<std::string, uint64_t> runs_;  // By address.
};

}  // namespace weir::client
