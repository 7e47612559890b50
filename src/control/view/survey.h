#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "protocol/wire/inventory_calls.h"
#include "protocol/wire/owner_calls.h"

namespace weir::control {

template <class Reply>
struct Answer {
  std::optional<Reply> reply;
  std::string trouble = "timed out";  // Why there is no reply.
  // The connection failed outright, as it does to a dead process and not to a slow one.
  bool refused = false;
  bool denied = false;         // The node runs, but one side rejects the other's credentials.
  bool other_version = false;  // It runs, but speaks another version of the protocol.
  Duration delay{};            // Of the reply.
  bool stopped = false;        // Its machine has said that nothing listens there.
};

struct LaneAnswer : Answer<wire::Report::Reply> {
  LaneId lane_id;
};

// What the nodes said about themselves, each at a slightly different moment.
struct Survey {
  std::vector<LaneAnswer> lanes;  // Of every compute node, by name and lane.
  // Of every memory node, or empty if they were not asked.
  std::map<std::string, Answer<wire::Inventory::Reply>> inventories;
  // Ranges, with their epochs, whose owners have just heard from a quorum. See
  // NodeClient::ConfirmOwners.
  std::set<std::pair<RangeId, Epoch>> confirmed;

  // Null if the cluster has no such lane.
  const LaneAnswer* FindLane(const LaneId& lane_id) const {
    const auto it = std::find_if(lanes.begin(), lanes.end(), [&](const LaneAnswer& lane) {
      return lane.lane_id.lane == lane_id.lane && lane.lane_id.node == lane_id.node;
    });
    return it == lanes.end() ? nullptr : &*it;
  }

  // The answering lane with the fewest ranges, on the given node if one is named; or null.
  const LaneAnswer* EmptiestLane(std::string_view node = {}) const {
    const LaneAnswer* emptiest = nullptr;
    for (const LaneAnswer& lane : lanes) {
      if (!lane.reply || (!node.empty() && lane.lane_id.node != node)) continue;
      if (!emptiest || lane.reply->ranges.size() < emptiest->reply->ranges.size()) emptiest = &lane;
    }
    return emptiest;
  }

  bool Answers(const std::string& node) const { return FindInventory(node) || EmptiestLane(node); }

  // Null unless the node answered.
  const wire::Inventory::Reply* FindInventory(const std::string& node) const {
    const auto it = inventories.find(node);
    return it != inventories.end() && it->second.reply ? &*it->second.reply : nullptr;
  }
};

}  // namespace weir::control
