#pragma once

#include <span>
#include <string>
#include <vector>

#include "control/links.h"

namespace weir::control {

// Takes the loads on lanes, an item for each range, and finds the moves that would even them out.
class LaneBalancer {
 public:
  struct Item {
    size_t id = 0;
    double load = 0;
    std::span<const std::string> replicas;  // They outlive the balancer.
  };
  struct Fitness {
    bool strained = false;  // It is given nothing while another open lane is not.
    double handicap = 0;    // Counts as load.
  };
  struct Move {
    size_t item = 0;
    size_t to_lane = 0;
  };

  // Lanes are numbered in the order in which they are added. A closed one is given nothing, and at
  // least one must be open.
  void AddLane(const std::string& node, bool closed, Fitness fitness);
  // One that is not movable only weighs on its lane.
  void Add(size_t lane, const Item& item, bool movable);

  // Of equally loaded open lanes, the one on the least loaded node.
  size_t Lightest() const;

  // Each move leaves the lighter of its two lanes more than `slack` below where the heavier was. So
  // no move is undone unless loads change by that much. A move that only swaps the two lanes' loads
  // is made if its target's node then has no more for each lane than its source's.
  std::vector<Move> Even(double slack, size_t move_count_max) &&;
  std::vector<Move> EmptyClosedLanes(size_t move_count_max) &&;

 private:
  struct Lane {
    size_t node = 0;
    bool closed = false;
    bool strained = false;
    double load = 0;
    int count = 0;
    std::vector<Item> items;
    Links links;
  };
  struct Node {
    std::string name;
    size_t lane_count = 0;
    double load = 0;
  };

  std::pair<double, double> Weight(size_t lane) const;
  // Strained, or with so many items that it may be light only because it cannot serve them.
  bool IsUnfit(const Lane& lane) const;
  void Count(size_t lane, const Item& item, int sign);
  // Of the lanes that are nearly as light as the lightest, the one that could take an item from
  // this one with the fewest new links.
  size_t TargetFor(size_t from, double slack) const;
  // Of the items that gain at least half as much as the best, moves the one whose replicas suit the
  // new lane most. False if none gains.
  template <class Gain>
  bool MoveBest(size_t from, size_t to, Gain gain);

  std::vector<Lane> lanes_;
  std::vector<Node> nodes_;
  size_t item_count_ = 0;
  double total_load_ = 0;
  std::vector<Move> moves_;
};

}  // namespace weir::control
