#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include "control/view/cluster_view.h"
#include "control/view/links.h"

namespace weir::control {

using Lane = std::pair<std::string_view, uint32_t>;
inline Lane LaneOf(const RangeView& view) { return {view.route.owner.node, view.route.owner.lane}; }

// What a copy adds to its node, or what a node bears, where 1 is a node's fair share.
struct RelativeLoad {
  double bytes = 0;
  double load = 0;
  double expected = 0;  // The load of one Spread, as each may come without the others.
  const Spread* spread = nullptr;

  // How heavy a node is for this copy: its bytes matter to a large one and its load to a busy one.
  double Rate(const RelativeLoad& node) const {
    const double sum = bytes + load + expected;
    return sum > 0 ? (bytes * node.bytes + load * node.load + expected * node.expected) / sum : 0;
  }
};

// The memory nodes that answer and have a working disk, with what they bear and the room that they
// have, as it will be once the copies that were chosen for them have arrived. The state, the
// survey, which must have inventories, and the views outlive it.
class Placement {
 public:
  struct Node {
    // The share in use of its capacity or of its pool's room for copies, whichever is larger.
    double Fill(uint64_t more_bytes = 0, size_t more_count = 0) const;

    // What it bears, with the expected load of that copy's Spread.
    RelativeLoad LoadFor(const RelativeLoad& copy) const;

    size_t number = 0;  // For Links.
    std::string_view name;
    std::string_view zone;
    bool draining = false;
    bool ailing = false;  // It has a failed copy, or does not keep up with those that it has.
    size_t count = 0;
    size_t count_max = 0;
    double bytes = 0;     // Of its copies.
    double capacity = 0;  // It refuses puts once its copies take this much.
    double largest = 0;   // It keeps as much free as this copy takes, for merging that.
    // What is left for puts, and under its limit. A copy that is leaving still takes its room.
    double room = 0;
    double room_to_limit = 0;
    double room_now = 0;  // For puts, as it reports that.
    double queued = 0;    // What it has yet to be sent, with some bytes for each copy's set-up.
    RelativeLoad relative_load;  // Without any that is expected.
    absl::flat_hash_map<const Spread*, double> expected;
  };

  Placement(const ClusterState& state, const Survey& survey);

  const std::vector<Node>& nodes() const { return nodes_; }
  // Null unless it is among them.
  const Node* Find(std::string_view name) const;

  // Counts a range on its members. Without this, choices go by room alone.
  void Weigh(const RangeView& view, const RelativeLoad& relative_load);
  RelativeLoad RelativeLoadOf(const RangeView& view) const;
  // Of its owner's node, and of that lane alone.
  const Links& LinksOf(const RangeView& view) { return links_[view.route.owner.node]; }
  const Links& LaneLinksOf(const RangeView& view) { return lane_links_[LaneOf(view)]; }

  // Whether the node can take a copy of the range, and keep the room that writes need. Only a range
  // without a quorum may use that up.
  bool HasRoom(const Node& node, const RangeView& view) const;
  void NoteAiling(std::string_view name);
  void Add(const RangeView& view, std::string_view name);
  void Remove(const RangeView& view, std::string_view name);

  // Adds a copy to a node that has room and is not draining, and is neither a member of the range
  // nor among `company`, the nodes that will have its other copies. Empty if there is none.
  //
  // It prefers, in this order: another zone than the company's, the range's learner, a node
  // that is not ailing, one without a copy from before a split, which may be the last with the
  // upper keys, one that holds some of the range already, one that is not nearly full, one
  // with the least queued if the range is short of a copy, and the lightest, with a small allowance
  // for those that the range's owner uses anyway. Those that have `stalled` on this range come
  // after all others, in that order.
  std::string Choose(const RangeView& view, const std::vector<std::string>& company,
                     const std::vector<std::string>& stalled = {});

  // The same for a member's replacement. False if there is no room for one.
  bool Replace(const RangeView& view, const std::string& member);
  // The nodes whose loss would leave some ranges at two copies, for lack of room on the others.
  // None if there are only three, which is plain to see.
  std::vector<std::string> FindIrreplaceable(const ClusterView& cluster_view) const;

  // Beyond this, a node takes copies only from fuller ones, or for want of another.
  static constexpr double kRoomyFillMax = 0.75;
  // No copy takes a node's disk beyond this. A node that writes have taken further sheds copies.
  static constexpr double kFillMax = 0.85;

 private:
  void ExpectCopiesUnderWay(const Survey& survey);
  // Counts a copy that is to arrive, once. `held` is what the node has of the range, or null.
  void Expect(Node& node, RangeId range, uint64_t bytes, const wire::ReplicaSummary* held);
  void Bear(Node& node, const RangeView& view, int sign);

  const ClusterState& state_;
  std::vector<Node> nodes_;
  absl::flat_hash_map<std::string_view, size_t> indexes_;
  absl::flat_hash_set<std::pair<RangeId, size_t>> expected_;  // With the nodes' numbers.
  absl::flat_hash_map<RangeId, RelativeLoad> relative_loads_;
  absl::node_hash_map<std::string_view, Links> links_;
  absl::node_hash_map<Lane, Links> lane_links_;
};

}  // namespace weir::control
