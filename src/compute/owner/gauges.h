#pragma once

#include "common/base/gauge.h"
#include "compute/owner/takeover/claim.h"

namespace weir::owner {

// Shows on the metrics page how one lane's ranges stand.
class Gauges {
 public:
  Gauges();

  void Update(std::map<RangeId, Claim>& claims, UnixMs now);

 private:
  Gauge::Part served_;
  Gauge::Part without_quorum_;
  Gauge::Part copies_behind_;
  Gauge::Part lag_;
  Gauge::Part differing_;
  Gauge::Part followed_;
  Gauge::Part read_only_;
  Gauge::Part secondary_lag_;
};

}  // namespace weir::owner
