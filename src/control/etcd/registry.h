#pragma once

// Reads and changes Weir's records in etcd. Every call blocks, and is safe to repeat.

#include "common/io/security/cluster_id.h"
#include "control/etcd/etcd.h"
#include "control/etcd/records.h"

namespace weir::control {

// An entry that cannot be read is left out, with a warning in the log.
void ApplyAll(const std::vector<Etcd::Entry>& entries, ClusterState& state);

// Of the keys that start with `prefix`.
absl::StatusOr<ClusterState> ReadState(Etcd& etcd, const std::string& prefix = kKeyPrefix);

// What a command says of an etcd that holds no cluster.
absl::Status NoCluster();

// For commands. Fails with AlreadyExists if etcd holds another cluster than this one, which it
// sets if it is unknown.
absl::StatusOr<ClusterState> ReadStateOf(io::ClusterId& cluster, Etcd& etcd);

// Lets `change` edit the cluster's record, which is empty if there is none, and stores the result
// atomically. It runs again if someone else wrote meanwhile. Returns the record as stored.
absl::StatusOr<ClusterRecord> ChangeRecord(
    Etcd& etcd, absl::FunctionRef<absl::Status(std::optional<ClusterRecord>&)> change);

// Returns the record's count of setbacks, which it first raises to `found`. A count below `known`,
// which it had earlier, shows one more.
absl::StatusOr<uint64_t> CountSetbacks(Etcd& etcd, uint64_t known, uint64_t found);

// Stores the phase as etcd's hint, unless that is as late. Returns the hint as it is then.
absl::StatusOr<log::Phase> RaisePhase(Etcd& etcd, const log::Phase& phase);

absl::Status WriteRoutes(Etcd& etcd, std::span<const Route> routes,
                         std::span<const RangeId> obsolete = {});

}  // namespace weir::control
