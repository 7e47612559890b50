#include "control/etcd/registry.h"

#include <spdlog/spdlog.h>

#include "common/base/check.h"
#include "control/membership/cluster.h"

namespace weir::control {

void ApplyAll(const std::vector<Etcd::Entry>& entries, ClusterState& state) {
  for (const Etcd::Entry& entry : entries) {
    const absl::Status status = state.Apply(entry.key, entry.value, entry.lease);
    if (!status.ok()) spdlog::warn("{}", std::string(status.message()));
  }
}

absl::StatusOr<ClusterState> ReadState(Etcd& etcd, const std::string& prefix) {
  const auto listing = etcd.List(prefix);
  WEIR_TRY(listing.status());
  ClusterState state;
  ApplyAll(listing->entries, state);
  return state;
}

absl::Status NoCluster() {
  return absl::NotFoundError(
      "this etcd holds no cluster; `weir init` founds one, or puts back one that etcd has lost");
}

absl::StatusOr<ClusterState> ReadStateOf(io::ClusterId& cluster, Etcd& etcd) {
  auto state = ReadState(etcd);
  if (!state.ok() || !state->record || cluster.Adopt(state->record->id)) return state;
  if (state->record->id.empty()) return NoCluster();
  return absl::AlreadyExistsError(fmt::format(
      "cluster {} is not running at {}: the etcd there holds another cluster, {}",
      Printable(cluster.get()), etcd.endpoints().front(), Printable(state->record->id)));
}

absl::StatusOr<std::vector<Member>> ReadMembers(const Access& access) {
  Etcd etcd(access.etcd_endpoints);
  const auto state = ReadStateOf(*access.credentials.cluster, etcd);
  if (!state.ok() && !absl::IsAlreadyExists(state.status()) && !access.listed_members.empty()) {
    spdlog::warn("{}; trying the nodes that cluster.json lists",
                 std::string(state.status().message()));
    return access.listed_members;
  }
  WEIR_TRY(state.status());
  std::vector<Member> members;
  for (const auto& [name, member] : state->members) {
    if (!member.lost) members.push_back(member);
  }
  return members;
}

absl::StatusOr<ClusterRecord> ChangeRecord(
    Etcd& etcd, absl::FunctionRef<absl::Status(std::optional<ClusterRecord>&)> change) {
  while (true) {
    const auto before = etcd.Get(kClusterKey);
    WEIR_TRY(before.status());
    ClusterState state;
    WEIR_TRY(state.Apply(kClusterKey, before->value, 0));
    WEIR_TRY(change(state.record));
    if (!state.record) return NoCluster();
    const Etcd::Entry after{kClusterKey, ToValue(*state.record)};
    if (after.value == before->value) return *state.record;
    const auto stored = etcd.Commit({&*before, 1}, {&after, 1});
    WEIR_TRY(stored.status());
    if (*stored) return *state.record;
  }
}

absl::StatusOr<uint64_t> CountSetbacks(Etcd& etcd, uint64_t known, uint64_t found) {
  const auto record = ChangeRecord(etcd, [&](std::optional<ClusterRecord>& stored) {
    if (!stored || stored->id.empty()) return absl::UnavailableError("etcd holds no cluster");
    stored->setbacks = std::max(found, stored->setbacks < known ? known + 1 : stored->setbacks);
    return absl::OkStatus();
  });
  WEIR_TRY(record.status());
  return record->setbacks;
}

absl::StatusOr<log::Phase> RaisePhase(Etcd& etcd, const log::Phase& phase) {
  while (true) {
    const auto before = etcd.Get(kPhaseKey);
    WEIR_TRY(before.status());
    ClusterState state;
    ApplyAll({*before}, state);
    if (state.phase.rank() >= phase.rank()) return state.phase;
    const Etcd::Entry after{kPhaseKey, ToValue(phase)};
    const auto stored = etcd.Commit({&*before, 1}, {&after, 1});
    WEIR_TRY(stored.status());
    if (*stored) return phase;
  }
}

absl::Status WriteRoutes(Etcd& etcd, std::span<const Route> routes,
                         std::span<const RangeId> obsolete) {
  std::vector<Etcd::Entry> changes;
  for (const Route& route : routes) changes.push_back({RouteKey(route.range.id), ToValue(route)});
  for (const RangeId range : obsolete) changes.push_back({RouteKey(range)});
  for (std::span rest(changes); !rest.empty();) {
    const size_t count = std::min(rest.size(), Etcd::kChangeCountMax);
    WEIR_TRY(etcd.Commit({}, rest.first(count)).status());
    rest = rest.subspan(count);
  }
  return absl::OkStatus();
}

}  // namespace weir::control
