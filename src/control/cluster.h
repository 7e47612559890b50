#pragma once

#include <absl/status/statusor.h>

#include "control/records.h"
#include "io/event_loop.h"

namespace weir::control {

// How to reach a cluster.
struct Access {
  std::vector<std::string> etcd_endpoints;  // Such as http://127.0.0.1:2379.
  io::Credentials credentials;
  // The folder of a local cluster, for the commands that messages suggest. Otherwise empty.
  std::string local_dir;
  // The nodes that that folder lists, for when etcd is out of reach.
  std::vector<Member> listed_members;
};

// Every node that has ever joined, by name. Blocks for a few seconds at most.
absl::StatusOr<std::vector<Member>> ReadMembers(const Access& access);

}  // namespace weir::control
