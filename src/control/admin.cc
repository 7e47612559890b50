#include "control/admin.h"

#include <fmt/core.h>

#include <thread>

#include "base/check.h"
#include "control/console.h"
#include "control/registry.h"
#include "weir/types.h"

namespace weir::control {
namespace {

constexpr Duration kPatience = 20s;
constexpr Duration kRetryPause = 20ms;
constexpr std::chrono::seconds kPinTime = 10min;

// An attempt returns Aborted to be run again, with the reason that is shown if time runs out.
absl::StatusOr<Route> Persist(Console& console,
                              absl::FunctionRef<absl::StatusOr<Route>()> attempt) {
  const Instant deadline = std::chrono::steady_clock::now() + kPatience;
  while (true) {
    WEIR_TRY(console.Refresh());
    auto outcome = attempt();
    if (!absl::IsAborted(outcome.status()) || std::chrono::steady_clock::now() > deadline) {
      return outcome;
    }
    std::this_thread::sleep_for(kRetryPause);
  }
}

// Even after a step has succeeded, only the next survey decides.
absl::Status LookAgain(const absl::StatusOr<Route>& step) {
  return step.ok() ? absl::AbortedError("the range keeps changing hands") : step.status();
}

absl::Status Unserved() {
  return absl::AbortedError("nobody serves the range that holds the key; `weir status` says why");
}

absl::Status CheckKey(const std::string& key) {
  if (key.size() <= kKeySizeMax) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("a key has at most {} bytes", kKeySizeMax));
}

// The answering lane with the fewest ranges, on the given node if one is named.
const LaneAnswer* EmptiestLane(const Survey& survey, std::string_view node = {}) {
  const LaneAnswer* emptiest = nullptr;
  for (const LaneAnswer& lane : survey.lanes) {
    if (!lane.reply || (!node.empty() && lane.seat.node != node)) continue;
    if (!emptiest || lane.reply->ranges.size() < emptiest->reply->ranges.size()) emptiest = &lane;
  }
  return emptiest;
}

absl::StatusOr<Seat> Destination(const Survey& survey, const std::string& node) {
  const LaneAnswer* lane = survey.FindLane({node});
  if (lane == nullptr) {
    return absl::NotFoundError("the cluster has no compute node named " + Printable(node));
  }
  if (const LaneAnswer* emptiest = EmptiestLane(survey, node)) return emptiest->seat;
  return absl::UnavailableError(fmt::format("{} does not answer ({})", node, lane->trouble));
}

absl::Status Pin(Etcd& etcd, const std::string& key, const std::string& node) {
  const auto lease = etcd.GrantLease(kPinTime);
  WEIR_TRY(lease.status());
  const Etcd::Entry pin{PinKey(key), NodeValue(node), *lease};
  return etcd.Commit({}, {&pin, 1}).status();
}

absl::StatusOr<Route> Reopen(Console& console, RangeId id) {
  const auto view = std::ranges::find(console.chart().ranges, id, &RangeView::id);
  if (view == console.chart().ranges.end()) return Route{};  // The range below has its keys.
  if (view->served == nullptr) {
    const LaneAnswer* lane = view->takers.empty() ? EmptiestLane(console.survey())
                                                  : console.survey().FindLane(view->takers[0]);
    if (lane == nullptr) return absl::UnavailableError("no compute node answers");
    const wire::Take take{view->route.range, view->route.epoch, /*found=*/false,
                          /*accept_loss=*/true};
    return LookAgain(console.Call(lane->seat, take));
  }
  WEIR_TRY(WriteRoutes(console.etcd(), {&view->route, 1}));
  return view->route;
}

}  // namespace

absl::StatusOr<Route> SplitRange(const Access& access, const std::string& key) {
  WEIR_TRY(CheckKey(key));
  Console console(access);
  return Persist(console, [&]() -> absl::StatusOr<Route> {
    const RangeView* view = console.chart().Find(GroupOf(key));
    if (view == nullptr || view->served == nullptr) return Unserved();
    if (view->bounds().start != GroupOf(key)) {
      if (const std::string node = FullNode(*view, console.survey(), 1); !node.empty()) {
        return absl::ResourceExhaustedError(
            node + " has no room for another range; give it a larger --pool-size");
      }
      return LookAgain(console.Call(view->route.owner, wire::Split{key}));
    }
    std::vector<Route> routes;
    for (const RangeView& part : console.chart().ranges) {
      const bool adjoins = part.bounds().end == view->bounds().start;
      if (part.served != nullptr && (adjoins || &part == view)) routes.push_back(part.route);
    }
    WEIR_TRY(WriteRoutes(console.etcd(), routes));
    return view->route;
  });
}

absl::StatusOr<Route> MoveRange(const Access& access, const std::string& key,
                                const std::string& node) {
  WEIR_TRY(CheckKey(key));
  Console console(access);
  bool pinned = false;
  return Persist(console, [&]() -> absl::StatusOr<Route> {
    const auto destination = Destination(console.survey(), node);
    WEIR_TRY(destination.status());
    if (!std::exchange(pinned, true)) {
      WEIR_TRY(Pin(console.etcd(), key, node));
      return absl::AbortedError("the planner may have been moving the range");
    }
    const RangeView* view = console.chart().Find(key);
    if (view == nullptr) return Unserved();
    if (view->served == nullptr || view->route.owner.node != node) {
      const auto taker = std::ranges::find(view->takers, node, &Seat::node);
      const Seat& seat = taker != view->takers.end() ? *taker : *destination;
      return LookAgain(console.Call(seat, wire::Take{view->route.range, view->route.epoch}));
    }
    WEIR_TRY(WriteRoutes(console.etcd(), {&view->route, 1}));
    return view->route;
  });
}

absl::StatusOr<std::vector<Recovery>> AcceptLoss(const Access& access) {
  Console console(access);
  WEIR_TRY(console.Refresh());
  std::vector<RangeId> ids;
  std::vector<Recovery> recoveries;
  for (const RangeView& view : console.chart().ranges) {
    std::vector<std::string> lost = LostReplicas(view, console.survey());
    if (view.served != nullptr || lost.size() < 2) continue;
    ids.push_back(view.id());
    recoveries.push_back({view.bounds(), std::move(lost)});
  }
  // One at a time and from below: a range that comes back from before a split has the upper part's
  // keys again, and that part must then stay closed.
  for (size_t i = 0; i < ids.size(); ++i) {
    recoveries[i].outcome = Persist(console, [&] { return Reopen(console, ids[i]); }).status();
    if (!recoveries[i].outcome.ok()) {
      recoveries.resize(i + 1);
      break;
    }
  }
  return recoveries;
}

}  // namespace weir::control
