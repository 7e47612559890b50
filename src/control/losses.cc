#include "control/losses.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/lists.h"
#include "control/console.h"
#include "control/placement.h"
#include "control/registry.h"

namespace weir::control {
namespace {

absl::StatusOr<Member> FindSilentMember(const Console& console, const std::string& node) {
  if (console.survey().Answers(node)) {
    return absl::FailedPreconditionError(node + " answers; stop it before declaring it lost");
  }
  const auto& members = console.state().members;
  if (members.contains(node)) return members.at(node);
  // etcd may have been wiped since the node last ran.
  for (const RangeView& view : console.chart().ranges) {
    if (view.HasMember(node)) return Member{.name = node, .role = Role::kMemory};
  }
  return absl::NotFoundError("the cluster has no node named " + Printable(node));
}

// Without its lease, a node that is alive after all registers again, which undoes this.
absl::Status MarkLost(Console& console, Member member) {
  member.lost = true;
  const Etcd::Entry changes[] = {{MemberKey(member.name), ToValue(member)},
                                 {DrainKey(member.name)}};
  WEIR_TRY(console.etcd().Commit({}, changes).status());
  const auto lease = console.state().leases.find(member.name);
  // It may just have run out.
  if (lease != console.state().leases.end())
    console.etcd().RevokeLease(lease->second).IgnoreError();
  return absl::OkStatus();
}

// The ranges that still count on a lost node.
struct Dependents {
  Dependents(const Console& console, const std::string& node) {
    Placement placement(console.state(), console.survey());
    for (const RangeView& view : console.chart().ranges) {
      if (!view.HasMember(node) && (view.served != nullptr || view.route.owner.node != node))
        continue;
      if (WhyClosed(view, console.survey())) {
        ++closed;
      } else if (view.HasMember(node) && view.route.range.replicas.size() == kReplicaCount &&
                 placement.Choose(view, {}).empty()) {
        ++homeless;
      } else {
        ++moving;
        copying = copying || (view.served != nullptr && !view.served->learner.empty());
      }
    }
  }

  size_t closed = 0;
  size_t homeless = 0;
  size_t moving = 0;
  bool copying = false;
};

void TellWhatIsLeft(const Access& access, const std::string& node, const Dependents& left,
                    Tell tell) {
  if (left.homeless > 0) {
    tell(
        fmt::format("No memory node has room to replace it in {}, left with two copies. "
                    "The rest follows by itself after: {}",
                    CountRanges(left.homeless), AddMemoryCommand(access.local_dir)));
  }
  if (left.closed > 0) {
    tell(fmt::format("Too few copies can vote in {}. Bring back the others, or run: {}",
                     CountRanges(left.closed), Command("recover --accept-loss", access.local_dir)));
  }
  if (left.homeless + left.closed == 0) tell(fmt::format("No range needs {} any more.", node));
}

bool HasCopy(const RangeView& view) {
  return std::ranges::any_of(view.replicas, [&](const auto& entry) {
    return view.HasMember(entry.first) && entry.second->failure.empty();
  });
}

// Whether nothing is left of the range, and nothing may come back.
bool IsGone(const Console& console, const RangeView& view) {
  const std::optional<Closure> closure = WhyClosed(view, console.survey());
  return closure && !HasCopy(view) && std::ranges::all_of(closure->absent, [&](const auto& node) {
           return console.state().IsLost(node);
         });
}

// A copy from before a split has the upper keys too. It keeps them if their own range is gone.
std::string LastKeyToReclaim(const Console& console, const RangeView& view) {
  std::string end = view.bounds().end;
  while (HasCopy(view) && !end.empty()) {
    const RangeView* above = console.chart().Find(end);
    if (above == nullptr || !IsGone(console, *above)) break;
    end = above->bounds().end;
  }
  return end;
}

absl::StatusOr<wire::Take> PlanReopening(const Access& access, const Console& console,
                                         const RangeView& view, const Closure& closure) {
  if (!HasCopy(view) && !IsGone(console, view)) {
    return absl::FailedPreconditionError(fmt::format(
        "no copy of it answers; bring back {}, or to start it empty, first run `{}` for each",
        fmt::join(closure.absent, " or "), Command("node lost NAME", access.local_dir)));
  }
  wire::Take take{view.route.range, view.route.epoch + kEpochLeap, /*found=*/false,
                  /*accept_loss=*/true};
  take.range.bounds.end = LastKeyToReclaim(console, view);
  std::vector<std::string>& replicas = take.range.replicas;
  std::erase_if(replicas, [&](const auto& node) { return Has(closure.absent, node); });
  Placement placement(console.state(), console.survey());
  while (replicas.size() < kReplicaCount) {
    std::string node = placement.Choose(view, replicas);
    if (node.empty()) {
      if (replicas.size() + 1 < kReplicaCount) {
        return absl::ResourceExhaustedError(
            "it needs two memory nodes that answer and have room; " +
            AddMemoryCommand(access.local_dir));
      }
      node = take.absent.emplace_back(closure.absent.front());
    }
    replicas.push_back(std::move(node));
  }
  return take;
}

// Returns no route if the range below has taken the keys back.
absl::StatusOr<Route> Reopen(Console& console, const wire::Take& take) {
  std::optional<Seat> seat;
  return console.Persist([&]() -> absl::StatusOr<Route> {
    const auto view = std::ranges::find(console.chart().ranges, take.range.id, &RangeView::id);
    if (view == console.chart().ranges.end()) return Route{};
    if (view->HasQuorum()) {
      WEIR_TRY(WriteRoutes(console.etcd(), {&view->route, 1}));
      return view->route;
    }
    // An owner without a quorum would take seconds to find that it had been replaced.
    if (!seat && view->served != nullptr) seat = view->route.owner;
    // A take-over that is left running could outbid the decree, and close the range again.
    if (!seat && !view->takers.empty()) seat = view->takers.front();
    const LaneAnswer* lane = seat ? console.survey().FindLane(*seat) : nullptr;
    if (lane == nullptr || !lane->reply) lane = console.survey().EmptiestLane();
    if (lane == nullptr) return absl::UnavailableError("no compute node answers");
    seat = lane->seat;
    // A new copy may take long to fill.
    for (const wire::OwnedRange& owned : lane->reply->ranges) {
      if (owned.route.range.id == take.range.id && owned.starting) console.RenewPatience();
    }
    return console.Step(*seat, take);
  });
}

}  // namespace

absl::Status DeclareLost(const Access& access, const std::string& node, Tell tell) {
  Console console(access);
  WEIR_TRY(console.Refresh());
  const absl::StatusOr<Member> member = FindSilentMember(console, node);
  WEIR_TRY(member.status());
  WEIR_TRY(MarkLost(console, *member));
  tell(node + " is declared lost.");
  return Follow(access, console, "Replacing it", tell, [&]() -> absl::StatusOr<Progress> {
    if (!console.state().IsLost(node)) {
      return absl::FailedPreconditionError(node + " has registered again, so it is not lost");
    }
    const Dependents left(console, node);
    if (left.moving == 0) TellWhatIsLeft(access, node, left, tell);
    return Progress{left.moving, left.copying};
  });
}

absl::Status AcceptLoss(const Access& access, Tell tell) {
  Console console(access);
  WEIR_TRY(console.Refresh());
  struct Reopening {
    std::string name;
    std::vector<std::string> given_up;
    absl::StatusOr<wire::Take> take;
  };
  std::vector<Reopening> reopenings;
  for (const RangeView& view : console.chart().ranges) {
    const std::optional<Closure> closure = WhyClosed(view, console.survey());
    if (!closure) continue;
    std::vector<std::string> given_up = closure->forgetful;
    given_up.insert(given_up.end(), closure->absent.begin(), closure->absent.end());
    reopenings.push_back({"the range " + Describe(view.bounds()), std::move(given_up),
                          PlanReopening(access, console, view, *closure)});
  }
  if (reopenings.empty()) tell("No range is closed for fear of lost writes.");
  // One at a time and from below: a range that takes back the keys of the one above must be seen
  // to have them before that one is looked at.
  absl::Status refusal;
  for (const auto& [name, given_up, take] : reopenings) {
    const absl::Status outcome = take.ok() ? Reopen(console, *take).status() : take.status();
    if (outcome.ok()) {
      tell(fmt::format("Reopened {}. It may have lost writes that only {} held.", name,
                       fmt::join(given_up, " and ")));
      continue;
    }
    refusal = absl::UnavailableError(
        fmt::format("could not reopen {}: {}", name, std::string(outcome.message())));
    if (take.ok()) break;
  }
  return refusal;
}

}  // namespace weir::control
