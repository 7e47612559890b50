#include "control/admin/drain.h"

#include <fmt/format.h>

#include "common/base/check.h"
#include "control/admin/console.h"
#include "control/admin/feed_handover.h"
#include "control/view/placement.h"

namespace weir::control {
namespace {

// The planner may have begun a step before it saw the mark.
constexpr int kEmptyLooksMin = 2;
constexpr Duration kFeedLookPause = 250ms;

absl::StatusOr<Member> FindMember(const ClusterState& state, const std::string& node) {
  if (state.members.contains(node)) return state.members.at(node);
  return absl::NotFoundError("the cluster has no node named " + Printable(node));
}

absl::Status CheckDrainable(const Access& access, const Console& console, const Member& member) {
  const std::string& node = member.name;
  if (!console.survey().Answers(node)) {
    return absl::FailedPreconditionError(
        fmt::format("{} does not answer; start it, or if it is gone for good: {}", node,
                    Command("node lost " + node, access.local_dir)));
  }
  const size_t others = std::ranges::count_if(console.state().members, [&](const auto& entry) {
    const auto& [name, other] = entry;
    return name != node && other.role == member.role && !console.state().IsDraining(name) &&
           console.survey().Answers(name);
  });
  if (member.role == Role::kCompute && others == 0) {
    return absl::FailedPreconditionError(
        node + " is the last compute node that answers and is not draining; add another first");
  }
  if (member.role == Role::kMemory && others < kReplicaCount) {
    return absl::FailedPreconditionError(fmt::format(
        "every range needs {} memory nodes, and only {} others answer and are not draining; {}",
        kReplicaCount, others, AddMemoryCommand(access.local_dir)));
  }
  return absl::OkStatus();
}

absl::Status CheckRoom(const Access& access, const Console& console, const std::string& node) {
  Placement placement(console.state(), console.survey());
  for (const RangeView& view : console.cluster_view().ranges) {
    if (!view.HasMember(node) || view.route.range.replicas.size() > kReplicaCount) continue;
    if (placement.Choose(view, {}).empty()) {
      return absl::ResourceExhaustedError(
          fmt::format("the other memory nodes lack the room for the copies on {}; {}", node,
                      AddMemoryCommand(access.local_dir)));
    }
  }
  return absl::OkStatus();
}

// What a node still owns or holds, or is about to.
Progress Remains(const Console& console, const std::string& node) {
  Progress left;
  for (const RangeView& view : console.cluster_view().ranges) {
    const std::string learner = view.served != nullptr ? view.served->learner : "";
    const auto copy = view.replicas.find(node);
    if (view.route.owner.node == node || std::ranges::count(view.takers, node, &LaneId::node) > 0 ||
        view.HasMember(node) || learner == node ||
        (copy != view.replicas.end() && copy->second->failure.empty())) {
      ++left.ranges;
      left.copying = left.copying || !learner.empty();
    }
  }
  return left;
}

absl::Status AwaitFeedHandover(Console& console, const std::string& node, Tell tell) {
  size_t least = SIZE_MAX;
  const auto attempt = [&]() -> absl::StatusOr<Route> {
    // One that has failed meanwhile has nothing to give.
    if (console.survey().FindInventory(node) == nullptr) return Route{};
    const size_t count = ListFeedLogs(console).CountOwed(node);
    if (count == 0) return Route{};
    if (least == SIZE_MAX) tell("Handing over the log that it keeps for the change feed.");
    if (count < least) console.RenewPatience();
    least = std::min(least, count);
    console.Pause(kFeedLookPause);
    return absl::AbortedError(fmt::format(
        "{} files of the change feed's log are not handed over yet; the other memory nodes may be "
        "away, full or amid a purge, or the files damaged; run the command again",
        count));
  };
  return console.Persist(attempt).status();
}

}  // namespace

absl::Status Drain(const Access& access, const std::string& node, Tell tell) {
  Console console(access);
  WEIR_TRY(console.Refresh());
  const absl::StatusOr<Member> member = FindMember(console.state(), node);
  WEIR_TRY(member.status());
  WEIR_TRY(CheckDrainable(access, console, *member));
  WEIR_TRY(CheckRoom(access, console, node));
  const Etcd::Entry mark{DrainKey(node), NodeValue(node)};
  WEIR_TRY(console.etcd().Commit({}, {&mark, 1}).status());
  tell(node + " is draining.");
  int empty_looks = 0;
  WEIR_TRY(Follow(access, console, "Draining it", tell, [&]() -> absl::StatusOr<Progress> {
    if (!console.state().IsDraining(node)) {
      return absl::FailedPreconditionError(node + " is no longer draining");
    }
    Progress left = Remains(console, node);
    empty_looks = left.ranges == 0 ? empty_looks + 1 : 0;
    left.unsure = empty_looks < kEmptyLooksMin;
    return left;
  }));
  WEIR_TRY(AwaitFeedHandover(console, node, tell));
  tell(fmt::format("{} is empty. To remove it, stop it and run: {}", node,
                   Command("node lost " + node, access.local_dir)));
  return absl::OkStatus();
}

absl::Status Undrain(const Access& access, const std::string& node, Tell tell) {
  Console console(access);
  WEIR_TRY(console.Refresh());
  WEIR_TRY(FindMember(console.state(), node).status());
  const Etcd::Entry unmark{DrainKey(node)};
  WEIR_TRY(console.etcd().Commit({}, {&unmark, 1}).status());
  tell(node +
       (console.state().IsDraining(node) ? " takes its share again." : " was not draining."));
  return absl::OkStatus();
}

}  // namespace weir::control
