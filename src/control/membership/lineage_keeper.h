#pragma once

#include <functional>
#include <mutex>
#include <thread>

#include "common/base/latch.h"
#include "control/etcd/etcd.h"
#include "control/etcd/records.h"

namespace weir::control {

// A node's memory of its cluster's lineage. A thread learns new recoveries from etcd, and puts back
// those that etcd has lost. So a node of a rival history is known whenever it reaches etcd.
// Thread-safe.
class LineageKeeper {
 public:
  // Blocks.
  using Save = std::function<absl::Status(const Lineage&)>;

  LineageKeeper(const EtcdEndpoints& etcd_endpoints, std::string node_name, Lineage lineage);
  ~LineageKeeper();

  // Adds this node's recoveries to the record. Fails if the two are rivals, unless they may merge.
  absl::Status AddTo(ClusterRecord& record, bool may_merge = false) const;
  // Fails if folders with that lineage have missed a recovery, and yet have promised a higher leap
  // that is no recorded one's. They have then been through a rival one that left no record.
  absl::Status CheckFolders(const Lineage& stored, Epoch highest_promise) const;
  // Of a record that has passed AddTo(), and is stored.
  void Learn(const ClusterRecord& record);

  // `on_rival` runs on the thread, and must make the process stop.
  void Start(std::function<void()> on_rival);
  // Does not wait, so that the destructor need not wait for an etcd that is silent.
  void Stop() { stop_.Open(); }
  // Has the lineage saved now, and whenever it has grown. A save that fails is tried again.
  void SaveBy(Save save);

 private:
  void Run(const std::function<void()>& on_rival);
  bool Reconcile(absl::Status& rivalry);
  // Returns the latest recovery that is saved.
  std::optional<RecoveryId> SaveIfDue();

  Etcd etcd_;
  const std::string node_name_;

  mutable std::mutex mutex_;
  std::string cluster_id_;
  Lineage lineage_;

  std::mutex saving_;
  Save save_;
  Lineage saved_;

  Latch stop_;
  Latch stopped_;
  std::thread thread_;
};

}  // namespace weir::control
