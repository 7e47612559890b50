#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/base/lifetime.h"
#include "common/io/disk/memory_disk.h"
#include "compute/owner/service.h"
#include "memory/replica/service.h"
#include "protocol/lease/lease_monitor.h"
#include "testing/sim/world/network.h"

namespace weir::sim {

// A host, and the one program that may be running on it.
class Node {
 public:
  Node(Network& network, const Settings& settings, std::string name)
      : network_(network),
        settings_(settings),
        host_(std::move(name), network.world(), settings.physics) {}
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;

  Host& host() { return host_; }
  const std::string& name() const { return host_.name; }
  // Null while it is down.
  Process* process() { return process_ ? &*process_ : nullptr; }
  // That of the release with which it next starts.
  void set_known_level(uint32_t level) { known_level_ = level; }

 protected:
  ~Node() = default;

  World& world() const { return network_.world(); }

  Network& network_;
  const Settings& settings_;
  Host host_;
  std::optional<Process> process_;
  uint32_t known_level_ = kKnownLevel;
};

// The real owner::Service on each lane.
class ComputeNode final : public Node {
 public:
  using Node::Node;
  ~ComputeNode() { Kill(); }

  void Start();
  void Kill();

  // `watch` sees each log of a lane after each of its turns.
  using Watch = std::function<void(uint32_t lane, const owner::Replicator&)>;
  void set_watch(Watch watch) { watch_ = std::move(watch); }

  // Whether the lane still has the log that it won in that epoch.
  bool HasLog(uint32_t lane, RangeId range, Epoch epoch) const;

  // Whether any of its logs has an intent or a delivery.
  bool HasTransactions() const;

  uint16_t lane_count() const { return settings_.compute_lanes; }
  LaneId lane_id(uint32_t lane) const { return {name(), lane, name()}; }
  // Null while it is down.
  Directory* directory() { return directory_ ? &*directory_ : nullptr; }

 private:
  Watch watch_;
  std::optional<Directory> directory_;
  std::optional<lease::LeaseHolder> lease_holder_;
  std::vector<std::unique_ptr<owner::Service>> lanes_;
};

// The real replica::Service, on disks in memory.
class MemoryNode final : public Node {
 public:
  // One for files and journal, or one for each.
  using Disks = std::vector<std::unique_ptr<io::MemoryDisk>>;

  // What etcd holds of it.
  struct Mark {
    uint64_t journal_durable_end = 0;
    uint64_t token = 0;
    bool is_missing = false;
    uint32_t doubt = 0;
  };

  MemoryNode(Network& network, const Settings& settings, std::string name);
  ~MemoryNode() { End(); }

  void Start();
  // `stopped` runs once the node is down. Nothing else may end it meanwhile.
  void StopCleanly(Task stopped);
  // The disks keep what was written, but it is no more durable than it was.
  void Kill();
  // Also while it is down.
  void CutPower();

  // One disk fails after so many more changes, until the power is cut.
  void FailDiskAfter(uint64_t count);
  // The disks take only so many more bytes, or with nothing, any number.
  void LimitDisks(std::optional<uint64_t> room);
  // Flips bits in one file, cuts it short or removes it.
  // A deleted journal file can fail a running node until it restarts, so that needs `plan_restart`.
  void DamageFile(absl::FunctionRef<bool()> plan_restart);
  const Disks& disks() { return disks_; }
  // As a power cut could leave them now.
  Disks CopyDisks();
  Disks EmptyDisks() const;
  // Only while it is down. A null one stays as it is.
  void ReplaceDisks(Disks disks);
  // As if etcd had gone back with the disks, so that old ones go unnoticed.
  void ForgetJournalMark() { mark_ = {}; }
  // What a real node does every few seconds. A compute node sees it with beginning().
  void LeaveRegularMark();
  const Beginning& beginning() const { return beginning_; }
  const Mark& mark() const { return mark_; }
  // As if etcd had been restored from a backup.
  void set_mark(const Mark& mark) { mark_ = mark; }
  // Whether its last start found a token, so that it may have resumed from a clean stop.
  bool took_token() const { return took_token_; }
  // Otherwise etcd sometimes fails it, so that a clean stop is followed by quarantine.
  void MakeEtcdReliable() { etcd_reliable_ = true; }
  // Meanwhile it takes none of the marks that owners ask for.
  void set_etcd_away(bool away) { etcd_away_ = away; }

  // `watch` runs after each start, and after each turn that may have changed a replica.
  void set_watch(std::function<void()> watch) { watch_ = std::move(watch); }
  // It runs when the range's owner asks for a mark. What it returns runs if etcd takes that mark.
  using MarkWatch = std::function<Task(RangeId, bool covers_run)>;
  void set_mark_watch(MarkWatch watch) { mark_watch_ = std::move(watch); }
  // Null while it is down.
  replica::Service* service() const { return service_.get(); }
  // How many faults so far may have cost it what it had acknowledged.
  uint64_t loss_count() const { return loss_count_; }
  // Whether its disks were ever replaced, damaged, filled, made to fail or declared lost.
  void NoteDeclaredLost() { had_disk_fault_ = true; }
  bool had_disk_fault() const { return had_disk_fault_; }

  // Whether it runs, with so much memory for logs in use that writes are about to be paced.
  bool IsFull() const;
  // What its folders' superblocks would say.
  uint32_t level() const { return level_; }
  // Changes whenever it stops.
  uint64_t boot_id() const { return boot_id_; }

 private:
  void End();
  void LookForRoom();
  void CheckDiskId();
  bool EtcdFails(uint64_t one_in);
  absl::StatusOr<uint64_t> TakeToken();
  void LeaveMark(absl::AnyInvocable<void(bool)> done);

  std::function<void()> watch_;
  MarkWatch mark_watch_ = [](RangeId, bool) -> Task { return [] {}; };
  Lifetime stopping_;
  Disks disks_;
  uint32_t level_ = kFirstLevel;
  bool disks_limited_ = false;
  bool had_disk_fault_ = false;
  uint64_t loss_count_ = 0;
  bool damaged_ = false;  // Any later start may be the one that comes upon it.
  std::unique_ptr<pool::Arena> arena_;
  std::unique_ptr<replica::Service> service_;
  std::optional<lease::LeaseMonitor> lease_monitor_;
  uint64_t boot_id_ = 0;
  uint64_t disk_id_ = 0;
  struct {
    uint64_t loss_count = 0;
    uint64_t journal_durable_end = 0;
  } at_start_;
  uint64_t recorded_loss_count_ = 0;  // Until its journal has a loss, each start finds it again.
  Mark mark_;
  Beginning beginning_;
  bool took_token_ = false;
  bool etcd_reliable_ = false;
  bool etcd_away_ = false;
};

struct Cluster {
  Cluster(Network& network, const Settings& settings);

  // Of all compute nodes, running or not.
  std::vector<RunningNode> Roster() const;

  std::vector<std::unique_ptr<ComputeNode>> computes;
  std::vector<std::unique_ptr<MemoryNode>> memories;
};

}  // namespace weir::sim
