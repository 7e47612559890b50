#include "control/recovery/lineage_record.h"

#include "common/base/check.h"
#include "common/base/clock.h"
#include "control/etcd/registry.h"
#include "control/view/closure.h"

namespace weir::control {
namespace {

constexpr Duration kSavePatience = 30s;
constexpr Duration kPollPause = 10ms;
constexpr Duration kLookPause = 500ms;

// A node finds that it is a rival only at etcd, so nobody must call it until it has registered
// again.
absl::Status ForgetAddressesOfAbsentNodes(Console& console) {
  for (const std::string& name : SilentMemoryNodes(console.state(), console.survey())) {
    const absl::StatusOr<Etcd::Entry> stored = console.etcd().Get(MemberKey(name));
    WEIR_TRY(stored.status());
    if (!stored->value) continue;
    ClusterState latest;
    WEIR_TRY(latest.Apply(stored->key, stored->value, 0));
    latest.members.at(name).address.clear();
    // Not if it has a lease.
    const Etcd::Entry unchanged[] = {*stored, {LiveKey(name)}};
    const Etcd::Entry change{stored->key, ToValue(latest.members.at(name))};
    WEIR_TRY(console.etcd().Commit(unchanged, {&change, 1}).status());
  }
  return absl::OkStatus();
}

absl::Status AwaitSave(Console& console, const std::string& node, const RecoveryId& recovery) {
  for (const Instant end = Now() + kSavePatience; Now() < end; console.Pause(kPollPause)) {
    const absl::StatusOr<Etcd::Entry> report = console.etcd().Get(LineageKey(node));
    if (!report.ok() || report->value == ToValue(recovery)) return report.status();
    if (Now() < console.surveyed_at() + kLookPause) continue;
    WEIR_TRY(console.Refresh());
    const wire::Inventory::Reply* inventory = console.survey().FindInventory(node);
    if (inventory == nullptr || !inventory->disk_trouble.empty()) return absl::CancelledError();
  }
  return absl::UnavailableError(
      node +
      " has not saved the record of this recovery; see that it reaches etcd and that its "
      "device has room, and run this again");
}

}  // namespace

absl::Status RecordInLineage(Console& console, std::span<const Reopening> plan) {
  const ClusterRecord seen = console.state().record.value_or(ClusterRecord());
  if (plan.empty() || seen.level < kLineageLevel) return absl::OkStatus();
  const RecoveryId recovery{plan.front().take->epoch,
                            static_cast<uint32_t>(console.loop().Random())};
  const auto add = [&](std::optional<ClusterRecord>& record) {
    if (!record || record->lineage.recoveries.contains(recovery)) return absl::OkStatus();
    // A node has just brought back a recovery that the plan may not leap above.
    if (record->lineage != seen.lineage) return absl::CancelledError();
    record->lineage.recoveries.insert(recovery);
    return absl::OkStatus();
  };
  WEIR_TRY(ChangeRecord(console.etcd(), add).status());
  WEIR_TRY(ForgetAddressesOfAbsentNodes(console));
  std::set<std::string> nodes;
  for (const Reopening& reopening : plan) {
    for (const std::string& node : reopening.take->range.replicas) {
      if (!Has(reopening.take->absent, node)) nodes.insert(node);
    }
  }
  for (const std::string& node : nodes) WEIR_TRY(AwaitSave(console, node, recovery));
  return absl::OkStatus();
}

}  // namespace weir::control
