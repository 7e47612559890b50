#pragma once

#include "client/witnesses.h"
#include "protocol/lease/lease_periods.h"
#include "testing/sim/world/process.h"

namespace weir::sim {

// The lease of a client that writes for others, as a proxy does. It has a loop of its own.
class FrontEnd {
 public:
  FrontEnd(World& world, Loop& loop, const std::vector<std::string>& witnesses, Duration length);

  void Watch(Loop& lane) { lease_periods_.Watch(lane); }
  lease::Origin& origin() { return origin_; }
  // The writes that follow are sent now.
  void Stamp();
  // Whether the lease has been renewed, and a pause ruled out, since the last fault.
  bool settled() const {
    return lease_periods_.current() != lease::kNoLeasePeriod &&
           answered_question_ > world_.disturbed_until();
  }

 private:
  void Ask(lease::LeasePeriods::Urgency urgency);

  World& world_;
  Loop& loop_;
  client::Witnesses witnesses_;
  lease::LeasePeriods lease_periods_;
  lease::Origin origin_{lease_periods_};
  Duration answered_question_{};
};

}  // namespace weir::sim
