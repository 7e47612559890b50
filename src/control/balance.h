#pragma once

#include <string>
#include <vector>

namespace weir::control {

// Loads on lanes, and the moves that would even them out.
class Scales {
 public:
  struct Move {
    size_t item = 0;
    size_t to_lane = 0;
  };

  // Lanes are numbered in the order in which they are added.
  void AddLane(const std::string& node);
  // A load without an item stays where it is.
  void AddLoad(size_t lane, double load);
  void AddItem(size_t lane, double load, size_t item);

  // Of equally loaded lanes, the one on the least loaded node. Requires a lane.
  size_t Lightest() const;

  // Each move lowers the heavier of its two lanes by more than `gain_min`, and leaves the lighter
  // that far below where the heavier was. So no move is undone unless loads change by that much.
  std::vector<Move> Even(double gain_min, size_t move_count_max) &&;

 private:
  struct Item {
    size_t id = 0;
    double load = 0;
  };
  struct Lane {
    size_t node = 0;
    double load = 0;
    std::vector<Item> items;
  };
  struct Node {
    std::string name;
    double load = 0;
  };

  std::pair<double, double> Weight(size_t lane) const;

  std::vector<Lane> lanes_;
  std::vector<Node> nodes_;
};

}  // namespace weir::control
