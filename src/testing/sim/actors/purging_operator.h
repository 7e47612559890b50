#pragma once

#include <set>

#include "control/admin/purge.h"
#include "testing/sim/actors/planner.h"
#include "testing/sim/checks/recorder.h"

namespace weir::sim {

// Runs the real code of `weir purge` once, beside all else. When that succeeds, it searches the
// disks for the values that had been replaced or erased before it began.
class PurgingOperator final : public Node {
 public:
  PurgingOperator(Network& network, const Settings& settings, Cluster& cluster, Planner& planner,
                  const Recorder& recorder);
  ~PurgingOperator() { process_->Stop(); }

  void BeginAfter(Duration delay);
  // From now on it closes the snapshots that the purge names, as its message advises.
  void CloseSnapshots() { closes_snapshots_ = true; }
  // What the purge waits for; empty if there is none under way.
  const std::string& waits_for() const { return waits_for_; }

 private:
  void Begin();
  void Step();
  void Close(uint64_t snapshot);
  void SearchDisks();

  Cluster& cluster_;
  Planner& planner_;
  const Recorder& recorder_;
  const History& history_ = recorder_.history();
  Loop& loop_;
  control::NodeClient node_client_{loop_};
  control::ClusterState state_;
  std::optional<control::Purge> purge_;
  std::set<ValueId> dead_;
  bool has_stepped_ = false;
  bool closes_snapshots_ = false;
  std::unique_ptr<Store> store_;
  std::vector<uint64_t> boot_ids_;  // At the start of the round. A restart may bring an old disk.
  std::string waits_for_;
  io::Timer timer_{loop_, [this] { Step(); }};
};

}  // namespace weir::sim
