#pragma once

// Where a load is cut.

#include <optional>
#include <span>
#include <string>

#include "control/etcd/records.h"

namespace weir::control {

// How a load is to be divided: into a part for each lane, and each of those into equal **pieces**.
// There are enough pieces to even out the memory nodes too.
class Division {
 public:
  Division(const ClusterState& state, size_t lane_count);

  size_t piece_count() const { return piece_count_; }
  // Whether a range with that share of the load is to be cut.
  bool IsHot(double share) const { return share * static_cast<double>(piece_count_) >= 1.5; }
  // What part of a hot range's load is to lie below the cut.
  double LowerPart(double share) const;

 private:
  size_t lane_count_;
  size_t piece_count_;
};

// The one of whose load the keys would have the largest part; null if there is none.
const Spread* SpreadOf(const ClusterState& state, const Bounds& keys);

// Where the range is to be cut next; empty if nowhere.
std::string FindSpreadCut(const Spread& spread, const Division& division, const Bounds& range);

// The one among the first groups of equal slices that has about that part of them below it. Nothing
// if none divides them well enough, as with one hot key.
std::optional<std::string> FindCut(std::span<const std::string> slices, double lower_part);

}  // namespace weir::control
