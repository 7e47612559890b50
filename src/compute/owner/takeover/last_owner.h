#pragma once

#include "compute/owner/lane.h"
#include "protocol/log/history.h"

namespace weir::owner {

// Asks a range's last owner how far the log had committed. Only that node can unmask old disks
// whose marks etcd has lost.
class LastOwner {
 public:
  // Gets zeros if the owner's process is gone. May destroy this object.
  using Done = absl::AnyInvocable<void(log::Rank commit)>;

  // A silent owner is passed over soon, unless etcd may have lost marks since `logged_epoch`.
  LastOwner(Lane& lane, Route route, Epoch logged_epoch, Done done);
  ~LastOwner();

 private:
  void Ask();
  void OnSilence();
  void End(log::Rank commit);

  Lane& lane_;
  const Route route_;
  const Epoch logged_epoch_;
  Done done_;
  rpc::Caller& caller_;
  std::optional<rpc::Caller::CallId> call_;
  io::Timer patience_;
};

}  // namespace weir::owner
