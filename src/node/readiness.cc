#include "node/readiness.h"

#include "common/base/lists.h"
#include "control/admin/console.h"
#include "control/status/status.h"

namespace weir::node {

std::string_view Readiness::Obstacle() {
  const std::string_view obstacle = obstacle_.load();
  if (!obstacle.empty() && !is_looking_.exchange(true)) {
    looker_.Submit([this] {
      obstacle_ = Look();
      is_looking_ = obstacle_.load()[0] == '\0';
    });
  }
  return obstacle;
}

const char* Readiness::Look() const {
  constexpr const char* kUnreached = "it is not reached at the address that it advertises";
  if (self_.role == control::Role::kCompute) {
    const io::Endpoint own = control::NodeClient::EndpointOf(LaneId{self_.name, 0, self_.address});
    return control::Console(access_).Ask(own, wire::Ping{}).ok() ? "" : kUnreached;
  }
  const absl::StatusOr<control::ClusterStatus> status = control::ReadStatus(access_);
  if (!status.ok()) return "it cannot read the cluster's status";
  const bool is_up = std::ranges::any_of(status->nodes, [&](const control::NodeStatus& node) {
    return node.member.name == self_.name && node.up;
  });
  if (!is_up) return kUnreached;
  const bool lags = std::ranges::any_of(status->ranges, [&](const control::RangeStatus& range) {
    return Has(range.route.range.replicas, self_.name) &&
           !(range.serving && Has(range.caught_up, self_.name));
  });
  if (lags) return "some of its copies have yet to catch up, or their owners do not reach it";
  return status->repairs_feed ? "the change feed's log has yet to get its copies back" : "";
}

}  // namespace weir::node
