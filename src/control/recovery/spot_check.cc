#include "control/recovery/spot_check.h"

#include "control/recovery/reopening.h"
#include "protocol/log/history.h"

namespace weir::control {
namespace {

using Logs = std::map<RangeId, log::Rank>;

// Nothing if the node is silent.
std::optional<Logs> LogsOf(const wire::Inventory::Reply* inventory, const Bounds& keys) {
  if (inventory == nullptr) return std::nullopt;
  Logs logs;
  for (const wire::ReplicaSummary& copy : inventory->replicas) {
    if (HoldsSomeOf(copy, keys)) logs[copy.route.range.id] = {copy.logged_epoch, copy.logged_end};
  }
  return logs;
}

}  // namespace

bool SurveyStillHolds(Console& console, const Bounds& keys) {
  ClusterState silent;
  for (const auto& [node, member] : console.state().members) {
    if (member.role != Role::kMemory || console.survey().FindInventory(node) != nullptr) continue;
    const absl::StatusOr<Etcd::Entry> live = console.etcd().Get(LiveKey(node));
    if (!live.ok() || (live->value && !console.state().leases.contains(node))) return false;
    silent.members[node] = member;
  }

  bool holds = true;
  size_t awaited = 1;
  console.loop().RefreshClock();
  // Unlike a call, a survey does not wait again for a node that hangs.
  console.node_client().TakeSurvey(silent, /*with_inventories=*/true, [&](const Survey& survey) {
    for (const auto& [node, answer] : survey.inventories) holds = holds && !answer.reply;
    --awaited;
  });
  for (const auto& [node, member] : console.state().members) {
    const std::optional<Logs> before = LogsOf(console.survey().FindInventory(node), keys);
    if (!before) continue;
    ++awaited;
    const auto compare = [&, before](const auto& result) {
      holds = holds && result.ok() && LogsOf(&result.reply, keys) == before;
      --awaited;
    };
    console.node_client().Call(NodeClient::EndpointOf(member), wire::Inventory{.intervals = {keys}},
                               compare, NodeClient::kSurveyTimeout);
  }
  while (awaited > 0) console.loop().Turn(1s);
  return holds;
}

}  // namespace weir::control
