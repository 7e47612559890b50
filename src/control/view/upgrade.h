#pragma once

#include "control/etcd/records.h"
#include "control/view/survey.h"

namespace weir::control {

// How far a rolling upgrade has come. Lost members do not count, but those that are down do.
struct Upgrade {
  static Upgrade Of(const ClusterState& state, const Survey& survey = {});

  // What the operator should do now; empty if nothing. `local_dir` is as in Access.
  std::string NextStep(const std::string& local_dir) const;

  uint32_t level = kFirstLevel;  // The cluster's: the highest in etcd, a folder or a log.
  Member newest;                 // One with the latest program.
  // The members with an earlier program, memory nodes first.
  std::vector<std::string> older;
  // Of those that answered: what has yet to reach the cluster's level.
  std::vector<std::string> folders_behind;
  size_t logs_behind = 0;
};

// The first few, and how many more there are.
std::string NameSome(const std::vector<std::string>& names);

}  // namespace weir::control
