#pragma once

#include "control/etcd/records.h"
#include "control/view/survey.h"

namespace weir::control {

// Finds the compute nodes that stall far more often than the rest. Standbys hide most stalls but
// not all, so such a node is shunned: it has no ranges until it has been calm for a while.
class Stalls {
 public:
  void Observe(const ClusterState& state, const Survey& survey);
  bool shunned(const std::string& node) const { return shunned_.contains(node); }

 private:
  std::set<std::string> shunned_;
};

}  // namespace weir::control
