#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "control/view/links.h"

namespace weir::control {

// Takes the loads on lanes, an item for each range, and finds the moves that would even them out.
class LaneBalancer {
 public:
  struct Item {
    size_t id = 0;
    double load = 0;
    absl::InlinedVector<uint32_t, 4> replicas;  // Add() numbers them.
  };
  struct Fitness {
    bool strained = false;  // It is given nothing while another open lane is not.
    double handicap = 0;    // Counts as load.
    // These are the same for all lanes of a node. See SlowNodes.
    double weight = 1;
    bool slow = false;
  };
  struct Move {
    size_t item = 0;
    size_t to_lane = 0;
  };
  struct Piece {
    size_t item = 0;
    double part = 0;  // Of its load.
  };

  // Relieve() takes no node beyond so many times the mean load.
  static constexpr double kNodeLoadMax = 1.6;

  // Lanes are numbered in the order in which they are added. A closed one is given nothing, and at
  // least one must be open.
  void AddLane(const std::string& node, bool closed, Fitness fitness);
  // One that is not movable only weighs on its lane. The replicas' names outlive the balancer.
  void Add(size_t lane, Item item, std::span<const std::string> replicas, bool movable);

  // Whether the items are on enough memory nodes for a node to have too many links.
  bool LinksMatter() const { return std::ssize(replica_numbers_) > Links::kWanted; }

  // Of equally loaded open lanes, the one on the least loaded node.
  size_t Lightest() const;

  // Each move leaves the lighter of its two lanes more than `slack` below where the heavier was. So
  // no move is undone unless loads change by that much. A move that only swaps the two lanes' loads
  // is made if its target's node then has no more for each lane than its source's. A lane that is
  // more than `tolerance` above the mean is relieved whatever that costs in links.
  std::vector<Move> Even(double tolerance, double slack, size_t move_count_max) &&;
  // Whether an open lane is more than that above the mean, or twice that below it.
  bool IsUneven(double tolerance) const;
  // For each lane that is so far above the mean, the piece of a movable item that would even it out
  // with one of the lightest, and that Even() would then move at that slack.
  std::vector<Piece> FindPieces(double tolerance, double slack) const;
  // That of the open lanes.
  double MeanLoad() const;
  // Takes items off the slow nodes, while their Pressure() is well above what the best other node's
  // would become. So the worse that one is, the longer a node must have been slow.
  std::vector<Move> Relieve(size_t move_count_max) &&;
  std::vector<Move> EmptyClosedLanes(size_t move_count_max) &&;
  // Moves and exchanges that take nodes with too many links towards fewer, and take no lane
  // further than `tolerance` from the mean. Each lowers the sum of all items' Price(), so they come
  // to an end.
  std::vector<Move> CutLinks(double tolerance, size_t move_count_max) &&;

 private:
  struct Lane {
    size_t node = 0;
    bool closed = false;
    bool strained = false;
    double load = 0;
    int count = 0;
    std::vector<Item> items;
    Links links;  // They only choose among good moves. It is its node's that cost packets.
  };
  struct Node {
    std::string name;
    size_t lane_count = 0;
    double load = 0;
    Links links;
    double item_load = 0;  // Without its lanes' handicaps.
    double weight = 1;
    bool slow = false;
  };
  struct Choice {
    size_t from = 0;
    size_t index = 0;  // Among that lane's items.
    size_t to = 0;
  };

  std::pair<double, double> Weight(size_t lane) const;
  const Links& LinksOf(size_t lane) const { return nodes_[lanes_[lane].node].links; }
  // Strained, or with so many items that it may be light only because it cannot serve them.
  bool IsUnfit(const Lane& lane) const;
  double MeanItemLoad() const { return total_load_ / std::max<size_t>(item_count_, 1); }
  void Count(size_t lane, const Item& item, int sign);
  // Of the lanes that are nearly as light as the lightest, the one that could take an item from
  // this one with the fewest new links.
  size_t TargetFor(size_t from, double slack) const;
  // Of the items that gain at least half as much as the best, the one whose replicas suit the new
  // lane most. Nothing if none gains.
  template <class Gain>
  std::optional<Choice> BestItem(size_t from, size_t to, Gain gain) const;
  // Of the choice, the other moves off its source and those to the lightest lane, the one that
  // leaves the fewest unwanted links.
  template <class Gain>
  Choice SpareLinks(Choice choice, Gain gain) const;
  // What a move adds to its two nodes' unwanted links.
  int AddedExcess(const Choice& choice) const;
  // What an item costs a lane in links, with 1 if it is there and 0 if it would be added. The nth
  // range on a link pays 1/n, so that a link is worth leaving before its last range does.
  double Price(size_t lane, const Item& item, int present) const;
  double Saving(const Choice& choice) const;
  // The item's best move, or exchange with an item of another lane, that saves enough and suits
  // the lanes' loads.
  template <class Suits>
  std::vector<Choice> FindCut(size_t from, size_t index, Suits suits);
  // A node's load for each lane and for its weight, with so much more.
  static double Pressure(const Node& node, double added = 0);
  // What the move of an item off a slow node costs. Nothing if it is not worth making.
  std::optional<double> ReliefPrice(const Choice& choice) const;
  std::optional<Choice> FindRelief(size_t node) const;
  const Item& ItemOf(const Choice& choice) const { return lanes_[choice.from].items[choice.index]; }
  void Make(const Choice& choice);

  std::vector<Lane> lanes_;
  std::vector<Node> nodes_;
  absl::flat_hash_map<std::string_view, uint32_t> replica_numbers_;
  size_t item_count_ = 0;
  double total_load_ = 0;
  std::vector<Move> moves_;
};

}  // namespace weir::control
