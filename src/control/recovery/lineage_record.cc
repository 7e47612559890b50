#include "control/recovery/lineage_record.h"

#include "common/base/check.h"
#include "common/base/clock.h"
#include "control/etcd/registry.h"
#include "control/recovery/reopening.h"

namespace weir::control {
namespace {

constexpr Duration kSavePatience = 30s;
constexpr Duration kPollPause = 10ms;
constexpr Duration kLookPause = 500ms;

absl::Status Outdated() { return absl::CancelledError("a node has come or gone"); }

absl::StatusOr<std::vector<Participant>> SurvivorsOf(const Console& console) {
  std::vector<Participant> survivors;
  for (const auto& [name, member] : console.state().members) {
    if (!console.survey().Answers(name)) continue;
    const std::optional<Participant> survivor = console.roll_call().Find(name);
    if (!survivor) return absl::FailedPreconditionError(name + " runs an earlier release of Weir");
    survivors.push_back(*survivor);
  }
  return survivors;
}

// A node that has registered since the look may have the latest copy, and must not be retired.
absl::Status CommitUnlessOutdated(Console& console, const Lineage& lineage) {
  const absl::StatusOr<Etcd::Entry> before = console.etcd().Get(kClusterKey);
  WEIR_TRY(before.status());
  absl::StatusOr<Etcd::Listing> members = console.etcd().List(MemberKey(""));
  WEIR_TRY(members.status());
  members->entries.push_back(*before);
  ClusterState now;
  for (const Etcd::Entry& entry : members->entries) WEIR_TRY(now.Apply(entry.key, entry.value, 0));
  const ClusterState& seen = console.state();
  if (!now.record || now.record->lineage != seen.record->lineage || now.members != seen.members)
    return Outdated();
  now.record->Extend(lineage);
  const Etcd::Entry after{kClusterKey, ToValue(*now.record)};
  const Etcd::Entry same_members{.key = MemberKey(""), .revision = members->revision};
  const absl::StatusOr<bool> stored =
      console.etcd().Commit({&*before, 1}, {&after, 1}, &same_members);
  WEIR_TRY(stored.status());
  return *stored ? absl::OkStatus() : Outdated();
}

// One whose disk hangs or has failed cannot. It is named, and so may save it after its next start.
absl::Status AwaitSave(Console& console, const std::string& node, const RecoveryId& recovery) {
  for (const Instant end = Now() + kSavePatience; Now() < end; console.Pause(kPollPause)) {
    const wire::Inventory::Reply* inventory = console.survey().FindInventory(node);
    if (inventory != nullptr && !inventory->disk_trouble.empty()) return absl::OkStatus();
    const absl::StatusOr<Etcd::Entry> report = console.etcd().Get(LineageKey(node));
    if (!report.ok() || report->value == ToValue(recovery)) return report.status();
    if (Now() < console.surveyed_at() + kLookPause) continue;
    WEIR_TRY(console.Refresh());
    if (!console.survey().Answers(node)) return Outdated();
  }
  return absl::UnavailableError(
      node +
      " has not saved the list of recoveries; see that it reaches etcd and that its device has "
      "room, and run this again");
}

}  // namespace

absl::Status CheckAllReachEtcd(const Console& console) {
  for (const auto& [name, member] : console.state().members) {
    if (console.survey().Answers(name) && !console.state().leases.contains(name)) {
      return absl::AbortedError(name +
                                " answers, but is not in touch with etcd; mend that, or stop it");
    }
  }
  return absl::OkStatus();
}

absl::Status RecordInLineage(Console& console, Epoch epoch, const std::string& local_dir) {
  const ClusterState& state = console.state();
  WEIR_TRY(CheckNoneIsMissing(state, console.survey(), console.cluster_view(), local_dir));
  if (state.record->level < kSurvivorsLevel) return Outdated();
  const absl::StatusOr<std::vector<Participant>> survivors = SurvivorsOf(console);
  WEIR_TRY(survivors.status());
  const RecoveryId recovery{epoch, static_cast<uint32_t>(console.loop().Random())};
  Lineage lineage = state.record->lineage;
  lineage.Add(recovery, *survivors);
  WEIR_TRY(CommitUnlessOutdated(console, lineage));
  for (const Participant& survivor : *survivors)
    WEIR_TRY(AwaitSave(console, survivor.name, recovery));
  return absl::OkStatus();
}

}  // namespace weir::control
