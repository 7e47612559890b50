#pragma once

#include <functional>
#include <mutex>
#include <thread>

#include "common/base/latch.h"
#include "control/etcd/etcd.h"
#include "control/etcd/records.h"

namespace weir::control {

// Keeps a running node's lineage, which its endpoints for etcd share. A thread learns new
// recoveries from etcd, and puts back those that etcd has lost. Thread-safe.
class LineageKeeper {
 public:
  // Blocks.
  using Save = std::function<absl::Status(const Lineage&)>;

  // For a node that has been admitted. `on_retired` runs on the thread, and must end the process.
  LineageKeeper(const EtcdEndpoints& etcd_endpoints, Participant self, Role role,
                std::function<void()> on_retired);
  ~LineageKeeper();

  // Does not wait, so that the destructor need not wait for an etcd that is silent.
  void Stop() { stop_.Open(); }
  // Has the lineage saved now, and whenever it has grown. A later save that fails is tried again.
  absl::Status SaveBy(Save save);
  // Passes on the record's count of setbacks, now and at each look at it. It may block. No call of
  // an earlier one outlasts this.
  void TellSetbacksTo(std::function<void(uint64_t)> heed);

 private:
  void Run();
  absl::Status Reconcile();
  // Returns the latest recovery that is saved.
  absl::StatusOr<RecoveryId> SaveIfDue();

  Etcd etcd_;
  const std::shared_ptr<KnownLineage> known_;
  const Participant self_;
  const Role role_;
  const std::function<void()> on_retired_;

  std::mutex saving_;
  Save save_;
  Lineage saved_;
  std::function<void(uint64_t)> heed_;
  uint64_t setbacks_ = 0;

  Latch stop_;
  Latch stopped_;
  std::thread thread_;
};

// Fails unless a node that knows the lineage `own` belongs to the history that has `clusters`. The
// code is PermissionDenied if it has missed a recovery, and so never will.
absl::Status CheckHistory(const Lineage& clusters, const Lineage& own, const Participant& node,
                          Role role);

}  // namespace weir::control
