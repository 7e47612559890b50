#include "testing/sim/actors/operator.h"

#include <fmt/format.h>

#include "common/base/check.h"
#include "control/recovery/reopening.h"
#include "control/view/closure.h"
#include "protocol/wire/mark_calls.h"

namespace weir::sim {
namespace {

constexpr Duration kReopenPatience = 20s;
constexpr Duration kGapPatience = 2s;

}  // namespace

Operator::Operator(Network& network, const Settings& settings, Cluster& cluster, Planner& planner)
    : Node(network, settings, "operator"),
      cluster_(cluster),
      planner_(planner),
      loop_(process_.emplace(network, host_).AddLoop()),
      node_client_(loop_) {}

void Operator::Await(const bool& done) {
  while (!done && !world().failed()) world().RunUntil(world().now() + 1ms);
}

void Operator::Look() {
  state_ = planner_.State();
  bool done = false;
  loop_.Post([&] {
    node_client_.TakeSurvey(state_, /*with_inventories=*/true, [&](control::Survey survey) {
      survey_ = std::move(survey);
      done = true;
    });
  });
  Await(done);
  // These pools are far smaller than any that a node accepts.
  for (auto& [node, inventory] : survey_.inventories) {
    if (inventory.reply) inventory.reply->pool_bytes_max = kGiB;
  }
  cluster_view_ = control::ClusterView::Draw(state_, survey_);
  if (settings_.beyond_promises) planner_.Believe(cluster_view_);
}

std::string Operator::FindClosed() const {
  for (const control::RangeView& view : cluster_view_.ranges) {
    const std::optional<control::Closure> closure = control::WhyClosed(view, state_, survey_);
    if (!closure) continue;
    return fmt::format("{} on {}; absent: {}; forgetful: {}", control::Describe(view.bounds()),
                       fmt::join(view.route.range.replicas, " "), fmt::join(closure->absent, " "),
                       fmt::join(closure->forgetful, " "));
  }
  return {};
}

bool Operator::FindsAllServed() const {
  return cluster_view_.gaps.empty() &&
         std::ranges::all_of(cluster_view_.ranges, &control::RangeView::HasQuorum);
}

bool Operator::FindsEachRangeOutside(const std::vector<std::string>& nodes) const {
  return std::ranges::all_of(cluster_view_.ranges, [&](const control::RangeView& view) {
    return std::ranges::any_of(view.CaughtUp(), [&](const auto& one) { return !Has(nodes, one); });
  });
}

bool Operator::FindsDamageForGood() const {
  const auto for_good = [this](const wire::ReplicaSummary& copy) {
    if (copy.damage.starts_with("no peer") || copy.damage.starts_with("every copy")) return true;
    // A damaged copy fills no other until it is repaired, and a repair ends only under an owner.
    const auto view =
        std::ranges::find(cluster_view_.ranges, copy.route.range.id, &control::RangeView::id);
    return !copy.damage.empty() && view != cluster_view_.ranges.end() && !view->HasQuorum();
  };
  return std::ranges::any_of(survey_.inventories, [&](const auto& node) {
    return node.second.reply && std::ranges::any_of(node.second.reply->replicas, for_good);
  });
}

std::vector<std::string> Operator::FindMembers(const std::string& key) const {
  const control::RangeView* view = cluster_view_.Find(key);
  return view != nullptr ? view->route.range.replicas : std::vector<std::string>();
}

bool Operator::Split(const std::string& key) {
  const control::RangeView* view = cluster_view_.Find(key);
  if (view == nullptr || view->served == nullptr) return false;
  if (!control::CanSplitAt(view->bounds(), key)) return true;
  bool done = false;
  loop_.Post([&] {
    node_client_.Call(control::NodeClient::EndpointOf(view->route.owner), wire::Split{key},
                      [&](const rpc::Result<Route>& /*result*/) { done = true; });
  });
  Await(done);
  return false;
}

// Their folders would be refused, so whoever starts them again has emptied those.
void Operator::RetireSilentNodes() {
  for (const auto& node : cluster_.memories) {
    if (survey_.Answers(node->name())) continue;
    WEIR_CHECK(node->process() == nullptr);
    node->ReplaceDisks(node->EmptyDisks());
  }
}

size_t Operator::TrustDisks() {
  Look();
  const std::set<std::string> nodes = control::NodesToTrust(state_, survey_, cluster_view_);
  for (const std::string& node : nodes) {
    world().Note("vouches for the disks of {}", node);
    bool done = false;
    loop_.Post([&] {
      node_client_.Call(control::NodeClient::EndpointOf(state_.members.at(node)),
                        wire::TrustDisks{survey_.FindInventory(node)->continuity.boot_id()},
                        [&](const auto& /*result*/) { done = true; });
    });
    Await(done);
  }
  return nodes.size();
}

absl::Status Operator::AcceptLoss(OnLoss on_loss) {
  Look();
  WEIR_TRY(control::CheckAllCanBeReopened(state_, survey_, cluster_view_, /*local_dir=*/""));
  WEIR_TRY(
      CarryOut(control::PlanReopenings(state_, survey_, cluster_view_, /*local_dir=*/""), on_loss));

  Look();
  const auto find_gaps = [this] { return control::AbandonedGaps(state_, survey_, cluster_view_); };
  const std::vector<Bounds> gaps = find_gaps();
  if (!gaps.empty()) world().RunUntil(world().now() + kGapPatience);
  for (const Bounds& gap : gaps) {
    Look();
    if (!Has(find_gaps(), gap)) continue;
    WEIR_TRY(CarryOut(
        control::PlanRefounding(gap, state_, survey_, cluster_view_, /*local_dir=*/""), on_loss));
  }
  return absl::OkStatus();
}

absl::Status Operator::CarryOut(const std::vector<control::Reopening>& reopenings, OnLoss on_loss) {
  if (reopenings.empty()) return absl::OkStatus();
  WEIR_TRY(control::RefusalIn(reopenings));
  WEIR_TRY(control::CheckNoneIsMissing(state_, survey_, cluster_view_, /*local_dir=*/""));
  RetireSilentNodes();
  for (const control::Reopening& reopening : reopenings) {
    const wire::Take& take = *reopening.take;
    world().Note("accepts the loss in range {:016x} {}, from {:016x} on {}", take.range.id,
                 control::Describe(take.range.bounds), RangeId{take.ancestor}, take.donor);
    on_loss(take.range, take.epoch, reopening.sealed_above);
  }
  for (const control::Reopening& reopening : reopenings) WEIR_TRY(Reopen(*reopening.take));
  return absl::OkStatus();
}

absl::Status Operator::Reopen(const wire::Take& take) {
  std::optional<LaneId> lane_id;
  absl::Status outcome;
  bool expired = false;
  for (const Duration end = world().now() + kReopenPatience;
       world().now() < end && !world().failed(); world().RunUntil(world().now() + 20ms)) {
    Look();
    const control::ReopeningStage stage = control::StageOf(take, lane_id, survey_, cluster_view_);
    if (stage.served != nullptr) {
      planner_.Learn(*stage.served);
      planner_.SetRecoveryOrder(take.range.bounds, 0);
      return absl::OkStatus();
    }
    if (stage.outdated || expired) return absl::CancelledError("a copy has changed");
    if (stage.lane == nullptr) return absl::UnavailableError("no compute node answers");
    if (!lane_id) planner_.SetRecoveryOrder(take.range.bounds, take.epoch);
    lane_id = stage.lane->lane_id;
    bool done = false;
    loop_.Post([&] {
      node_client_.Call(
          control::NodeClient::EndpointOf(*lane_id), take, [&](const rpc::Result<Route>& result) {
            outcome =
                result.ok() ? absl::OkStatus() : absl::UnavailableError(std::string(result.detail));
            if (result.ok()) planner_.Learn(result.reply);
            expired = result.code == rpc::Code::kExpired;
            done = true;
          });
    });
    Await(done);
    if (outcome.ok()) {
      planner_.SetRecoveryOrder(take.range.bounds, 0);
      break;
    }
  }
  return outcome;
}

}  // namespace weir::sim
