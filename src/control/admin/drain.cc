#include "control/admin/drain.h"

#include <fmt/format.h>

#include "common/base/check.h"
#include "control/admin/console.h"
#include "control/admin/feed_handover.h"
#include "control/recovery/reopening.h"
#include "control/view/closure.h"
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

// What a node still owns, holds or witnesses, or is about to.
Progress Remains(const Console& console, const std::string& node) {
  std::set<RangeId> ranges = RangesWitnessedBy(node, console.cluster_view(), console.survey());
  // The cluster view leaves out obsolete ranges, whose copies may be the last of some keys.
  if (const wire::Inventory::Reply* inventory = console.survey().FindInventory(node)) {
    const std::vector<Bounds> gaps = Gaps(console.cluster_view());
    for (const wire::ReplicaSummary& copy : inventory->replicas) {
      const auto holds = [&](const Bounds& gap) { return HoldsSomeOf(copy, gap); };
      if (copy.failure.empty() || std::ranges::any_of(gaps, holds))
        ranges.insert(copy.route.range.id);
    }
  }
  Progress left;
  for (const RangeView& view : console.cluster_view().ranges) {
    const std::string learner = view.served != nullptr ? view.served->learner : "";
    if (view.route.owner.node == node || std::ranges::count(view.takers, node, &LaneId::node) > 0 ||
        view.HasMember(node) || learner == node || ranges.contains(view.id())) {
      ranges.insert(view.id());
      left.copying = left.copying || !learner.empty();
    }
  }
  left.ranges = ranges.size();
  return left;
}

bool KeepsNotesOfJoinedRanges(const Console& console, const std::string& node) {
  std::set<RangeId> ranges = RangesWitnessedBy(node, console.cluster_view(), console.survey());
  for (const RangeView& view : console.cluster_view().ranges) ranges.erase(view.id());
  return !ranges.empty();
}

// Only the node itself can say that it has nothing left.
class Witness {
 public:
  Witness(const Console& console, std::string node, Tell tell)
      : console_(console), node_(std::move(node)), tell_(tell) {}

  // Aborted while the node does not answer.
  absl::Status Check() {
    if (!console_.state().IsDraining(node_))
      return absl::FailedPreconditionError(node_ + " is no longer draining");
    const auto is_silent = [&](const LaneAnswer& lane) {
      return lane.lane_id.node == node_ && !lane.reply;
    };
    const Survey& survey = console_.survey();
    if (survey.Answers(node_) && std::ranges::none_of(survey.lanes, is_silent))
      return absl::OkStatus();
    if (!std::exchange(told_, true)) tell_("Waiting for " + node_ + " to answer.");
    return absl::AbortedError(
        node_ + " does not answer, and may not be empty; start it, and run the command again");
  }

 private:
  const Console& console_;
  const std::string node_;
  const Tell tell_;
  bool told_ = false;
};

absl::Status AwaitFeedHandover(Console& console, const std::string& node, Witness& witness,
                               Tell tell) {
  size_t least = SIZE_MAX;
  const auto attempt = [&]() -> absl::StatusOr<Route> {
    WEIR_TRY(witness.Check());
    const FeedLogs logs = ListFeedLogs(console);
    if (logs.silent.contains(node))
      return absl::AbortedError(node + " does not list its files; run the command again");
    const size_t count = logs.CountOwed(node);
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
  Witness witness(console, node, tell);
  int empty_looks = 0;
  bool told_of_notes = false;
  WEIR_TRY(Follow(access, console, "Draining it", tell, [&]() -> absl::StatusOr<Progress> {
    Progress left = Remains(console, node);
    if (KeepsNotesOfJoinedRanges(console, node) && !std::exchange(told_of_notes, true)) {
      tell(
          "It keeps notes of joined ranges until every memory node that is not declared lost "
          "answers, and has left its mark in etcd.");
    }
    // Its ranges can move on without it.
    const absl::Status heard = witness.Check();
    if (left.ranges == 0 || !absl::IsAborted(heard)) WEIR_TRY(heard);
    empty_looks = left.ranges == 0 ? empty_looks + 1 : 0;
    left.unsure = empty_looks < kEmptyLooksMin;
    return left;
  }));
  if (member->role == Role::kMemory) WEIR_TRY(AwaitFeedHandover(console, node, witness, tell));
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
