#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "common/base/latch.h"
#include "control/etcd/etcd.h"
#include "control/etcd/etcd_maintenance.h"
#include "control/etcd/records.h"
#include "control/membership/lineage_keeper.h"

namespace weir::control {

constexpr std::chrono::seconds LeaseTime(Role role) { return role == Role::kCompute ? 3s : 12s; }
inline constexpr int kRenewalsPerLease = 3;

// A node's presence in etcd. A thread renews its lease, registers it again if etcd has forgotten
// it, and puts a compute node up for planner whenever there is none. Nothing waits for that thread.
//
// It remembers the cluster's level and the hint of its role, and gives both back to an etcd that
// has lost them. A recovery that finds no copy of some keys has nothing else to go by.
//
// A node that finds a later process under its name gives the name up for good.
//
// A node that starts never creates the cluster's record. It waits for `weir init`, or for a running
// node to put that back.
//
// A compute node's drain ends when it leaves or joins, and so never with a lease that is lost.
class Membership {
 public:
  struct Options {
    EtcdEndpoints etcd_endpoints;
    // Its port must be bound already: that proves that an earlier node at its address is gone.
    Member member;
    bool ack_disk = true;
    // The cluster whose data the node holds; empty if it holds none.
    std::string cluster_id;
    // Of a memory node: its --data-dir, for messages, and the id of its folders.
    std::string data_dir;
    uint64_t pair_id = 0;
    // That of its data. Nothing if it has none, and so takes the cluster's.
    std::optional<Lineage> lineage;
    // How long to keep trying while etcd is out of reach, or full and getting no emptier.
    Duration patience = 10s;
    // That of the node's data, to which it raises an etcd that has forgotten it. Thread-safe.
    std::function<uint32_t()> stored_level = [] { return kFirstLevel; };
    // The hint of the cluster's role that the node has stored, and how it stores a later one. That
    // runs on the renewing thread, and is repeated until it returns true.
    log::Phase stored_phase{};
    std::function<bool(const log::Phase&)> store_phase = [](const log::Phase&) { return true; };
    // These must make the process stop, as a later process has its name, or as it has missed a
    // recovery. They run on any thread.
    std::function<void()> on_replaced = [] {};
    std::function<void()> on_retired = [] {};
  };

  // Blocks, without a limit while etcd answers and lacks the cluster. Cancelled if SIGTERM or
  // SIGINT comes meanwhile.
  static absl::StatusOr<std::unique_ptr<Membership>> Join(Options options);
  // Gives up the lease, and with it the planner's office.
  ~Membership();

  const std::string& cluster_id() const { return options_.cluster_id; }
  // As of joining: whether etcd has ever lost the cluster's record, and with it the --ack.
  bool record_was_lost() const { return record_was_lost_; }
  // The highest that the cluster was seen to have. Thread-safe.
  uint32_t level() const { return level_; }
  LineageKeeper& lineage_keeper() { return *lineage_keeper_; }
  // See Member::start.
  uint64_t start() const { return options_.member.start; }
  // etcd's revision at the last renewal; 0 if that failed. Thread-safe.
  int64_t revision() const { return revision_; }
  // When the last renewal that succeeded began. A later call of revision() is no older.
  // Thread-safe.
  Instant renewal_began() const { return renewal_began_; }
  // Soon gives up the planner's office, and leaves it to others for a while. Thread-safe.
  void Resign() { resigning_ = true; }

 private:
  explicit Membership(Options options);

  absl::Status Register();
  absl::Status Refill();
  absl::Status Admit(const std::optional<ClusterRecord>& record) const;
  absl::Status AwaitInit();
  Lineage OwnLineage(const ClusterRecord& record) const;
  Participant participant() const;
  absl::Status CheckLevel(uint32_t level) const;
  absl::Status KeepLevelAndPhase();
  absl::Status CheckAddress();
  absl::Status ClaimName();
  absl::StatusOr<int64_t> GrantLease();
  void Learn(const ClusterRecord& record);
  absl::Status Campaign();
  absl::Status Vacate();
  absl::Status Renew(Duration timeout);
  absl::Status Leave();
  void Run();

  Options options_;
  Etcd etcd_;
  std::optional<LineageKeeper> lineage_keeper_;
  std::optional<EtcdMaintenance> maintenance_;
  bool record_was_lost_ = false;
  bool replaced_ = false;
  std::optional<Instant> noted_waiting_at_;
  bool ack_differs_ = false;  // From the cluster's, which has changed while this node ran.
  int64_t lease_ = 0;
  // Set if the lease is longer than usual, as etcd was slow: when to see whether it still is.
  std::optional<Instant> stretched_until_;
  int64_t lease_term_ = 0;  // etcd's, when it granted the lease.
  int64_t campaigned_at_revision_ = 0;
  Instant abstains_until_;
  std::atomic<bool> resigning_ = false;
  std::atomic<int64_t> revision_ = 1;
  std::atomic<Instant> renewal_began_ = Instant::min();
  std::atomic<uint32_t> level_ = kFirstLevel;
  log::Phase phase_ = options_.stored_phase;  // The latest hint that etcd was seen to have.
  Latch stop_;
  std::thread thread_;
};

}  // namespace weir::control
