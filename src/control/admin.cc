#include "control/admin.h"

#include <fmt/core.h>

#include "base/check.h"
#include "control/console.h"
#include "control/registry.h"
#include "weir/types.h"

namespace weir::control {
namespace {

constexpr std::chrono::seconds kPinTime = 10min;

absl::Status Unserved() {
  return absl::AbortedError("nobody serves the range that holds the key; `weir status` says why");
}

absl::Status CheckKey(const std::string& key) {
  if (key.size() <= kKeySizeMax) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("a key has at most {} bytes", kKeySizeMax));
}

absl::StatusOr<Seat> Destination(const Console& console, const std::string& node) {
  const Survey& survey = console.survey();
  const LaneAnswer* lane = survey.FindLane({node});
  if (lane == nullptr) {
    return absl::NotFoundError("the cluster has no compute node named " + Printable(node));
  }
  if (console.state().IsDraining(node)) return absl::FailedPreconditionError(node + " is draining");
  if (const LaneAnswer* emptiest = survey.EmptiestLane(node)) return emptiest->seat;
  return absl::UnavailableError(fmt::format("{} does not answer ({})", node, lane->trouble));
}

absl::Status Pin(Etcd& etcd, const std::string& key, const std::string& node) {
  const auto lease = etcd.GrantLease(kPinTime);
  WEIR_TRY(lease.status());
  const Etcd::Entry pin{PinKey(key), NodeValue(node), *lease};
  return etcd.Commit({}, {&pin, 1}).status();
}

}  // namespace

absl::StatusOr<Route> SplitRange(const Access& access, const std::string& key) {
  WEIR_TRY(CheckKey(key));
  Console console(access);
  return console.Persist([&]() -> absl::StatusOr<Route> {
    const RangeView* view = console.chart().Find(GroupOf(key));
    if (view == nullptr || view->served == nullptr) return Unserved();
    if (view->bounds().start != GroupOf(key)) {
      if (const std::string node = FullNode(*view, console.survey(), 1); !node.empty()) {
        return absl::ResourceExhaustedError(
            node + " has no room for another range; give it a larger --pool-size");
      }
      return console.Step(view->route.owner, wire::Split{key, /*reserved=*/true});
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
  return console.Persist([&]() -> absl::StatusOr<Route> {
    const auto destination = Destination(console, node);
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
      return console.Step(seat, wire::Take{.range = view->route.range,
                                           .epoch = view->route.epoch,
                                           .optional = view->served != nullptr});
    }
    WEIR_TRY(WriteRoutes(console.etcd(), {&view->route, 1}));
    return view->route;
  });
}

}  // namespace weir::control
