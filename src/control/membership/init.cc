#include "control/membership/init.h"

#include <fmt/core.h>

#include <random>
#include <thread>

#include "common/base/check.h"
#include "common/base/clock.h"
#include "control/etcd/registry.h"

namespace weir::control {
namespace {

constexpr Duration kPollPause = 100ms;
constexpr std::chrono::seconds kNoteTime = 4s;

absl::Status AwaitRunningNodes(Etcd& etcd, Duration pause) {
  for (const Instant end = Now() + pause; Now() < end; std::this_thread::sleep_for(kPollPause)) {
    const absl::StatusOr<ClusterState> state = ReadState(etcd, kClusterKey);
    if (!state.ok() || state->HoldsCluster()) return state.status();
  }
  return absl::OkStatus();
}

absl::Status UseFolder(const std::string& cause, const std::string& whose) {
  return absl::FailedPreconditionError(
      fmt::format("{}. Add --from DIR, where DIR is the --data-dir of {}", cause, whose));
}

absl::StatusOr<ClusterRecord> NewCluster(const ClusterState& state, const Init& init) {
  if (!init.used_folder.empty()) {
    return UseFolder(init.used_folder + " holds the data of a cluster that this etcd has lost",
                     "a memory node that ran until the loss");
  }
  if (!state.waiting.empty()) {
    const std::string name = Printable(state.waiting.begin()->first);
    return UseFolder(name + " waits with the data of a cluster that this etcd has lost", name);
  }
  ClusterRecord record{.level = kKnownLevel};
  for (const auto& [name, member] : state.members) {
    if (member.role == Role::kMemory) {
      return UseFolder(
          fmt::format("etcd has lost its cluster's record, but lists {}", Printable(name)),
          "a memory node; or empty etcd, if all data is gone");
    }
    // A compute node of an earlier release does not wait for the founding.
    record.level = std::min(record.level, member.known_level);
  }
  std::random_device random;
  record.id = fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
  return record;
}

absl::Status AddFolder(ClusterRecord& record, const ClusterRecord& folder) {
  if (folder.id != record.id) {
    return absl::FailedPreconditionError(fmt::format("the folder is of cluster {}, and not of {}",
                                                     Printable(folder.id), Printable(record.id)));
  }
  if (record.lineage.IsRivalOf(folder.lineage)) {
    return absl::FailedPreconditionError(
        "the cluster has rival histories, which are never merged. To choose one, empty etcd and "
        "run `weir init --from` with the --data-dir of one of its memory nodes");
  }
  record.Extend(folder.lineage);
  record.level = std::max(record.level, folder.level);
  return absl::OkStatus();
}

// The nodes that a recovery has retired would otherwise be served again.
absl::Status CheckNoneKnowsMore(const ClusterState& state, const ClusterRecord& record) {
  for (const auto& [name, folder] : state.waiting) {
    if (folder.id != record.id || !folder.lineage.Includes(record.lineage) ||
        record.lineage.Includes(folder.lineage)) {
      continue;
    }
    return absl::FailedPreconditionError(
        fmt::format("{0} has been through a later recovery; run this with --from and the "
                    "--data-dir of {0}",
                    Printable(name)));
  }
  return absl::OkStatus();
}

absl::Status MakeClone(const ClusterState& state, Inited& plan) {
  if (plan.deed == Inited::Deed::kFounded)
    return UseFolder("etcd holds no cluster to clone", "a copy of a memory node");
  // An earlier entry may be the original's own, so a repeat adds another.
  if (!state.leases.empty()) {
    return absl::FailedPreconditionError(fmt::format(
        "{} runs beside this etcd, or did a few seconds ago; a clone needs an etcd of its own",
        Printable(state.leases.begin()->first)));
  }
  std::random_device random;
  Lineage lineage = plan.record.lineage;
  lineage.recoveries.insert(RecoveryId{.epoch = 0, .draw = random() | 1});
  plan.record.Extend(lineage);
  plan.deed = Inited::Deed::kCloned;
  return absl::OkStatus();
}

absl::StatusOr<Inited> Plan(const ClusterState& state, const Init& init) {
  Inited plan;
  ClusterRecord& record = plan.record;
  if (state.HoldsCluster()) {
    record = *state.record;
    if (init.ack_disk.value_or(record.ack_disk) != record.ack_disk) {
      return absl::FailedPreconditionError(
          fmt::format("etcd holds a cluster that runs with --ack {}", AckName(record.ack_disk)));
    }
  } else if (init.folders.empty()) {
    absl::StatusOr<ClusterRecord> founded = NewCluster(state, init);
    WEIR_TRY(founded.status());
    plan = {Inited::Deed::kFounded, *std::move(founded)};
  } else {
    // It may hold data, so no first range must be made again.
    plan = {Inited::Deed::kPutBack, {.id = init.folders.front().id, .formed = true}};
  }
  record.ack_disk = init.ack_disk.value_or(record.ack_disk);
  for (const ClusterRecord& folder : init.folders) {
    if (state.HoldsCluster() && record.lineage.LacksCloningOf(folder.lineage))
      return absl::FailedPreconditionError("the folder has run in a clone of this etcd's cluster");
    WEIR_TRY(AddFolder(record, folder));
  }
  if (state.HoldsCluster() && record.lineage != state.record->lineage)
    plan.deed = Inited::Deed::kPutBack;
  WEIR_TRY(CheckNoneKnowsMore(state, record));
  if (init.clone) WEIR_TRY(MakeClone(state, plan));
  return plan;
}

}  // namespace

absl::StatusOr<Inited> InitCluster(Etcd& etcd, const Init& init) {
  WEIR_TRY(AwaitRunningNodes(etcd, init.pause));
  while (true) {
    const absl::StatusOr<Etcd::Entry> before = etcd.Get(kClusterKey);
    WEIR_TRY(before.status());
    absl::StatusOr<ClusterState> state = ReadState(etcd);
    WEIR_TRY(state.status());
    // A record that cannot be read must not pass for none.
    WEIR_TRY(state->Apply(kClusterKey, before->value, 0));
    absl::StatusOr<Inited> plan = Plan(*state, init);
    if (!plan.ok() || plan->deed == Inited::Deed::kNone) return plan;
    const Etcd::Entry after{kClusterKey, ToValue(plan->record)};
    const absl::StatusOr<bool> stored = etcd.Commit({&*before, 1}, {&after, 1});
    WEIR_TRY(stored.status());
    if (*stored) return plan;
  }
}

absl::Status NoteWaiting(Etcd& etcd, const std::string& node, const ClusterRecord& folders) {
  const absl::StatusOr<int64_t> lease = etcd.GrantLease(kNoteTime);
  WEIR_TRY(lease.status());
  const Etcd::Entry note{WaitingKey(node), ToValue(folders), *lease};
  return etcd.Commit({}, {&note, 1}).status();
}

}  // namespace weir::control
