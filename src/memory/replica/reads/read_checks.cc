#include "memory/replica/reads/read_checks.h"

#include "common/base/counter.h"

namespace weir::replica {
namespace {

Counter declined_lookups("weir_replica_declined_lookups_total",
                         "Cold reads left to another replica, as this one's disk was behind");

}  // namespace

rpc::Code Declined() {
  declined_lookups.Add();
  return rpc::Code::kBusy;
}

}  // namespace weir::replica
