#pragma once

#include <atomic>
#include <functional>
#include <string_view>

#include "common/io/loop/thread_pool.h"
#include "control/etcd/records.h"
#include "control/membership/cluster.h"

namespace weir::node {

// Whether a node has taken its place in the cluster since it started, which a rolling restart must
// wait for. It is reached at its advertised address, and the owner of each range that has a copy on
// it calls that copy caught up, and the change feed's log has its copies. Once that was so, it
// stays: others' faults are not this node's.
//
// It looks only when it is asked, and in the background, as a memory node's look asks all nodes.
class Readiness {
 public:
  Readiness(control::Access access, control::Member self)
      : access_(std::move(access)), self_(std::move(self)) {}

  // As MetricsServer::Obstacle. It answers by the last look.
  std::string_view Obstacle();

 private:
  const char* Look() const;

  const control::Access access_;
  const control::Member self_;
  std::atomic<const char*> obstacle_ = "it has yet to check that its peers reach it";
  std::atomic<bool> is_looking_ = false;
  io::ThreadPool looker_{"readiness", 1};
};

}  // namespace weir::node
