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

  // A silent owner is passed over soon, unless etcd may have lost marks since `logged_epoch`, or a
  // replica has started without its mark.
  LastOwner(Lane& lane, Route route, Epoch logged_epoch, bool mark_was_missing, Done done);
  ~LastOwner();

  // The owner's name while it is waited for without limit, and otherwise empty.
  std::string awaited() const { return insists_ ? route_.owner.node : ""; }

 private:
  void Ask();
  void OnSilence();
  void End(log::Rank commit);

  Lane& lane_;
  const Route route_;
  const Epoch logged_epoch_;
  const bool mark_was_missing_;
  bool insists_ = false;
  Done done_;
  rpc::Caller& caller_;
  std::optional<rpc::Caller::CallId> call_;
  io::Timer patience_;
};

}  // namespace weir::owner
