#pragma once

#include "common/base/gauge.h"
#include "common/io/loop/loop_thread.h"
#include "common/io/loop/thread_pool.h"
#include "compute/planner/feed_keeper.h"
#include "compute/planner/hearing.h"
#include "compute/planner/load_listener.h"
#include "compute/planner/planner.h"
#include "compute/planner/reach.h"
#include "control/etcd/mirror.h"
#include "control/membership/cluster.h"
#include "control/membership/membership.h"
#include "control/view/node_client.h"
#include "protocol/quorum/spent_notes.h"
#include "protocol/topology/directory.h"

namespace weir::control {

// The control side of a compute node, on threads of its own. It keeps the node's directory fresh,
// and while the node is the elected planner it surveys the cluster and carries out the plans.
// A planner that loses touch with etcd carries on, since no step needs to be the only one.
class Controller {
 public:
  // The membership and the directory must outlive it. It picks the planner's seed itself. It tells
  // `set_draining`, on any thread, whether this node is draining. It blocks for the Hearing.
  Controller(std::string node_name, const Access& access, Planner::Options options,
             Membership& membership, Directory& directory, std::function<void(bool)> set_draining);
  ~Controller();

 private:
  void Learn(const ClusterState& news);
  void Wake();
  void Hasten();
  void CheckEtcd();
  void CountRenewals();
  void Look();
  void FreeSpentNotes(const ClusterState& state, const Survey& survey);
  void Decide(const Survey& survey, std::span<const LoadSample> samples);
  void Take(const Plan::Take& take);
  void Split(const ClusterState& state, const Plan::Split& split);
  void SplitAt(const Route& route, std::string_view key, std::string_view reason);
  void Join(const Joins::Join& join);
  void Repair(const Repairs::Steps& steps);
  void EndSettledRecoveryOrders(const ClusterState& state, const Survey& survey);
  void RecordFeedRepair(const ClusterState& state);
  void RecordPhase(const ClusterState& state, const Survey& survey);
  void Record(std::function<void()> write);
  void Publish(const Route& route);
  void WriteToEtcd(Plan plan);

  const std::string node_name_;
  Planner::Options options_;
  Membership& membership_;
  Directory& directory_;
  const std::function<void(bool)> set_draining_;
  // On the mirror's thread.
  bool draining_ = false;

  io::LoopThread thread_;
  // On the loop's thread.
  NodeClient node_client_{thread_.loop()};
  io::Timer timer_{thread_.loop(), [this] { Look(); }};
  io::Timer check_timer_{thread_.loop(), [this] { CheckEtcd(); }};
  int64_t revision_at_last_check_ = 0;
  int64_t last_known_revision_ = 0;
  // When etcd last had each revision, until the mirror has reached that.
  std::map<int64_t, Instant> renewals_;
  std::optional<Planner> planner_;         // While in office.
  std::optional<FeedKeeper> feed_keeper_;  // Likewise.
  quorum::SpentNotes spent_notes_;
  Instant next_sweep_;
  std::optional<LoadListener> load_listener_;
  Gauge::Part shared_zones_;
  Gauge::Part irreplaceable_;
  Reach reach_{options_.replace_after};
  bool surveying_ = false;
  bool woken_ = false;
  bool hastened_ = false;
  bool hurried_ = false;
  bool unsettled_ = true;
  bool watchful_ = false;
  bool writing_ = false;
  Instant looked_at_;
  Instant rests_until_;
  Instant hasty_rest_until_;
  Instant unhurried_at_;
  bool inventories_wanted_ = false;
  Instant took_inventories_at_;
  Instant inventories_rest_until_;
  std::map<RangeId, Route> unwritten_;

  Etcd etcd_;  // On the writer's thread, which is given one task at a time.
  io::ThreadPool writer_{"etcd-writer", 1};
  Mirror mirror_;
  Hearing hearing_;
};

}  // namespace weir::control
