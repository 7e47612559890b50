#include "control/admin/finish_upgrade.h"

#include <fmt/core.h>

#include "common/base/check.h"
#include "control/admin/console.h"
#include "control/etcd/registry.h"
#include "control/recovery/lineage_record.h"
#include "control/recovery/reopening.h"
#include "control/view/closure.h"
#include "control/view/upgrade.h"

namespace weir::control {
namespace {

// Aborted if the look leaves the level of a folder or a log unknown.
absl::Status CheckAllIsSeen(const Console& console, const std::string& local_dir) {
  if (const auto silent = SilentMemoryNodes(console.state(), console.survey()); !silent.empty()) {
    return absl::AbortedError(
        fmt::format("no answer from {}; run it again once all memory nodes answer, or for one that "
                    "is gone for good: {}",
                    NameSome(silent), Command("node lost " + silent.front(), local_dir)));
  }
  const ClusterView& seen = console.cluster_view();
  // An owner keeps its range for as long as nobody replaces it, even with all its copies gone.
  if (!seen.gaps.empty() || !std::ranges::all_of(seen.ranges, &RangeView::HasQuorum)) {
    return absl::AbortedError(fmt::format("some keys are not served; see `{}`, and run it again",
                                          Command("status", local_dir)));
  }
  return absl::OkStatus();
}

// Earlier releases let the nodes that a recovery gave up come back, and some left no record of it.
// While all keys are served and no memory node is missing, those can be retired.
absl::Status NameFirstSurvivors(Console& console, const std::string& local_dir,
                                absl::FunctionRef<void(const std::string&)> tell) {
  const ClusterRecord& record = *console.state().record;
  if (record.level < kSurvivorsLevel || LevelOf(record.lineage) >= kSurvivorsLevel)
    return absl::OkStatus();
  WEIR_TRY(CheckAllReachEtcd(console));
  const Epoch highest = HighestEpoch(console.state(), console.survey(), console.cluster_view());
  const absl::Status recorded = RecordInLineage(console, highest + 1, local_dir);
  for (const auto& [name, member] : console.state().members) {
    if (recorded.ok() && member.lost && member.role == Role::kMemory)
      tell(name + " is declared lost, and can now start again only on empty folders");
  }
  return absl::IsCancelled(recorded) ? absl::AbortedError(recorded.message()) : recorded;
}

}  // namespace

absl::Status RaiseClusterLevel(Etcd& etcd, const std::string& local_dir) {
  while (true) {
    const auto before = etcd.Get(kClusterKey);
    WEIR_TRY(before.status());
    auto members = etcd.List(MemberKey(""));
    WEIR_TRY(members.status());
    members->entries.push_back(*before);
    // A member whose record cannot be read must not be passed over.
    ClusterState state;
    for (const Etcd::Entry& entry : members->entries)
      WEIR_TRY(state.Apply(entry.key, entry.value, 0));
    if (!state.record) return NoCluster();
    const Upgrade upgrade = Upgrade::Of(state);
    if (const std::vector<std::string>& old = upgrade.older; !old.empty()) {
      return absl::FailedPreconditionError(
          fmt::format("first start the new program on {}; or for a node that is gone for good: {}",
                      NameSome(old), Command("node lost " + old.front(), local_dir)));
    }
    if (upgrade.newest.known_level <= upgrade.level) return absl::OkStatus();
    state.record->level = upgrade.newest.known_level;
    const Etcd::Entry after{kClusterKey, ToValue(*state.record)};
    const Etcd::Entry same_members{.key = MemberKey(""), .revision = members->revision};
    const auto raised = etcd.Commit({&*before, 1}, {&after, 1}, &same_members);
    if (!raised.ok() || *raised) return raised.status();
  }
}

absl::Status FinishUpgrade(const Access& access, absl::FunctionRef<void(const std::string&)> tell) {
  Console console(access);
  WEIR_TRY(console.Refresh());
  const uint32_t level_before = console.state().record->level;
  WEIR_TRY(RaiseClusterLevel(console.etcd(), access.local_dir));
  Upgrade upgrade;
  const auto spread = [&]() -> absl::StatusOr<Route> {
    upgrade = Upgrade::Of(console.state(), console.survey());
    // No owner would ask a node that holds no range.
    for (const std::string& node : upgrade.folders_behind) {
      WEIR_TRY(console
                   .Ask(NodeClient::EndpointOf(console.state().members.at(node)),
                        wire::RaiseLevel{upgrade.level})
                   .status());
    }
    WEIR_TRY(CheckAllIsSeen(console, access.local_dir));
    if (upgrade.logs_behind == 0) {
      WEIR_TRY(NameFirstSurvivors(console, access.local_dir, tell));
      return Route{};
    }
    return absl::AbortedError(fmt::format("{} ranges have yet to reach level {}; run it again",
                                          upgrade.logs_behind, upgrade.level));
  };
  if (const absl::Status status = console.Persist(spread).status(); !status.ok()) {
    return {status.code(), "the level is set in etcd, but may not have reached all data: " +
                               std::string(status.message())};
  }
  tell(upgrade.level > level_before
           ? fmt::format("the cluster is now at level {}, and cannot go back to an older release",
                         upgrade.level)
           : fmt::format("the cluster is at level {} already, the highest that its nodes know",
                         upgrade.level));
  return absl::OkStatus();
}

}  // namespace weir::control
