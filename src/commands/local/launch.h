#pragma once

// Starting and stopping the processes of a layout's nodes.

#include <functional>

#include "commands/local/layout.h"
#include "commands/local/process.h"
#include "control/membership/cluster.h"

namespace weir::local {

struct RunningNode {
  Node node;
  Process process;
  uint64_t log_offset = 0;  // Where this run's lines begin, if it was started here.
};

std::optional<Process> FindProcess(const Layout& layout, const Node& node);

// Whether what answers at the layout's etcd ports is its own, and no other folder's.
bool OwnEtcdRuns(const Layout& layout);
// Fails unless one of the layout's processes runs. A copy of the folder has the same cluster id,
// so that does not tell whose the ports are.
absl::Status CheckRunning(const Layout& layout);
// Makes the access good for the layout's cluster alone.
absl::Status Confine(const control::Access& access, const Layout& layout);

// Fails, naming the node and the port, if one of its ports is taken.
absl::Status CheckPorts(const Layout& layout, const Node& node);

// Whether a connection to this numeric host:port succeeds.
bool Listening(const std::string& address);

// Stops proxies, compute nodes, memory nodes and etcd. One that takes longer than `patience` is
// killed, and named in the error. But a memory node may be saving what only it has, so it is left
// to finish, and etcd with it.
absl::Status StopInOrder(const std::vector<RunningNode>& nodes, Duration patience);

// One command's attempt to start nodes, within one time limit.
class Launch {
 public:
  Launch(Layout& layout, Duration timeout);

  // Starts one of the layout's nodes, and saves the layout.
  absl::Status Start(Node& node);

  // Waits until `obstacle` returns no text. Fails as soon as a started node ends, quoting its log,
  // or else with DeadlineExceeded and the last obstacle.
  absl::Status Await(const std::function<std::string()>& obstacle) const;

  // Stops what was started.
  void Undo() const;

 private:
  absl::Status CheckStarted() const;

  Layout& layout_;
  Duration timeout_;
  Instant deadline_;
  std::vector<RunningNode> started_;
};

}  // namespace weir::local
