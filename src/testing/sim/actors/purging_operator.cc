#include "testing/sim/actors/purging_operator.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "client/reads/snapshot_id.h"
#include "client/router.h"
#include "common/base/counter.h"

namespace weir::sim {
namespace {

Counter purged_values("weir_sim_purged_values_total",
                      "Dead values for which the disks were searched after a purge.");

// A value's bytes are its id and a comma, again and again.
std::set<ValueId> ValuesIn(const std::string& bytes) {
  std::set<ValueId> values;
  absl::string_view last;
  int count = 0;
  for (const absl::string_view piece : absl::StrSplit(bytes, ',')) {
    count = std::exchange(last, piece) == piece ? count + 1 : 1;
    if (ValueId value = 0; count == 4 && absl::SimpleAtoi(piece, &value)) values.insert(value);
  }
  return values;
}

std::set<ValueId> DeadValues(const History& history, const Bounds& keys) {
  std::map<KeyId, Tick> last_writes;
  for (const Call& call : history.calls) {
    for (const Step& step : call.steps) {
      const bool replaces =
          step.kind == Operation::Kind::kPut || step.kind == Operation::Kind::kErase;
      if (call.end == Call::End::kDone && replaces && step.applied)
        last_writes[step.key] = call.began;
    }
  }
  std::set<ValueId> dead;
  for (const Call& call : history.calls) {
    for (const Step& step : call.steps) {
      if (step.kind == Operation::Kind::kPut && keys.Contains(history.keys[step.key]) &&
          call.end == Call::End::kDone && call.ended < last_writes[step.key]) {
        dead.insert(step.value);
      }
    }
  }
  return dead;
}

}  // namespace

PurgingOperator::PurgingOperator(Network& network, const Settings& settings, Cluster& cluster,
                                 Planner& planner, const Recorder& recorder)
    : Node(network, settings, "purging-operator"),
      cluster_(cluster),
      planner_(planner),
      recorder_(recorder),
      loop_(process_.emplace(network, host_).AddLoop()) {}

void PurgingOperator::BeginAfter(Duration delay) {
  waits_for_ = "it has yet to begin";
  world().After(delay, [this] { loop_.Post([this] { Begin(); }); });
}

void PurgingOperator::Begin() {
  Chance& chance = world().chance();
  Bounds keys;
  if (chance.OneIn(2)) keys.start = history_.keys[chance.Below(history_.keys.size())];
  if (chance.OneIn(2)) keys.end = history_.keys[chance.Below(history_.keys.size())];
  if (keys.empty()) keys.end = keys.start + '\0';
  world().Note("begins to purge the keys {}", control::Describe(keys));
  dead_ = DeadValues(history_, keys);
  purge_.emplace(loop_, node_client_, keys);
  Step();
}

void PurgingOperator::Step() {
  state_ = planner_.State();
  boot_ids_.clear();
  for (const auto& node : cluster_.memories) boot_ids_.push_back(node->boot_id());
  const auto on_round = [this](const control::Purge::Round& round) {
    if (round.complete) return SearchDisks();
    if (round.recovered) return waits_for_.clear();
    waits_for_ = round.waits.empty() ? "its next round" : round.waits.front().cause;
    world().Note("the purge waits: {}", waits_for_);
    for (const control::Purge::Wait& wait : round.waits) {
      if (closes_snapshots_ && wait.snapshot != 0) Close(wait.snapshot);
    }
    timer_.After(round.waits.empty() ? 0ms : world().calm() ? 250ms : settings_.survey_period);
  };
  node_client_.TakeSurvey(
      state_, /*with_inventories=*/true, [=, this](const control::Survey& survey) {
        // A recovery before the first look has made some of them live again.
        if (!std::exchange(has_stepped_, true) && recorder_.has_loss()) dead_.clear();
        purge_->Step(state_, control::ClusterView::Draw(state_, survey), on_round);
      });
}

void PurgingOperator::Close(uint64_t snapshot) {
  if (store_ == nullptr) {
    std::vector<std::string> addresses(cluster_.computes.size());
    std::ranges::transform(cluster_.computes, addresses.begin(), &ComputeNode::name);
    store_ = client::MakeRouter(loop_, addresses);
  }
  store_->CloseSnapshot(client::SnapshotId{snapshot}.Text(), [](Status /*ignored*/) {});
}

void PurgingOperator::SearchDisks() {
  waits_for_.clear();
  purged_values.Add(dead_.size());
  for (size_t index = 0; index < boot_ids_.size(); ++index) {
    MemoryNode& node = *cluster_.memories[index];
    if (state_.IsLost(node.name()) || node.boot_id() != boot_ids_[index]) continue;
    for (const auto& disk : node.CopyDisks()) {
      for (const auto& [name, bytes] : disk->ReadAll()) {
        for (const ValueId value : ValuesIn(bytes)) {
          if (!dead_.contains(value)) continue;
          return world().Fail(
              fmt::format("a purge has left {} in {} on {}", value, name, node.name()));
        }
      }
    }
  }
}

}  // namespace weir::sim
