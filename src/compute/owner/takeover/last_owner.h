#pragma once

#include "compute/owner/lane.h"
#include "protocol/log/history.h"

namespace weir::owner {

// For calls to a lane that has served a range before this one.
rpc::Caller& CallerFor(Lane& lane, const LaneId& owner);

// Asks a range's last owner how far the log had committed, which unmasks disks that have gone back
// by less than their marks show.
class LastOwner {
 public:
  // Gets zeros if the owner is gone, or stays silent for a while. May destroy this object.
  using Done = absl::AnyInvocable<void(log::Rank commit)>;

  LastOwner(Lane& lane, const Route& route, Done done);
  ~LastOwner();

 private:
  void End(log::Rank commit);

  Done done_;
  rpc::Caller& caller_;
  std::optional<rpc::Caller::CallId> call_;
  io::Timer patience_;
};

}  // namespace weir::owner
