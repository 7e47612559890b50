#pragma once

#include "control/chart.h"

namespace weir::control {

// Chooses memory nodes for new copies, and counts its own choices against their room. The state
// and the survey, which must have inventories, outlive it.
class Placement {
 public:
  Placement(const ClusterState& state, const Survey& survey) : state_(state), survey_(survey) {}

  // A node that answers and has room, and is neither a member of the range nor among `company`,
  // the nodes that will have its other copies. Empty if there is none.
  //
  // It prefers, in this order: the range's learner, another zone than the company's, a node
  // without failed copies, one that holds some of the range already, and the emptiest pool.
  std::string Choose(const RangeView& view, const std::vector<std::string>& company);

 private:
  const ClusterState& state_;
  const Survey& survey_;
  std::map<std::string, size_t> chosen_counts_;
};

}  // namespace weir::control
