#include "compute/planner/controller.h"

#include <spdlog/spdlog.h>

#include "common/base/check.h"
#include "common/base/clock.h"
#include "common/base/counter.h"
#include "control/etcd/registry.h"
#include "control/view/closure.h"
#include "protocol/wire/witness_calls.h"

namespace weir::control {
namespace {

// The time between looks: in a hurry, after a change in etcd, while the cluster is unsettled, and
// otherwise.
constexpr Duration kHurriedPause = 30ms;
constexpr Duration kWokenPause = 100ms;
constexpr Duration kUnsettledPause = 200ms;
constexpr Duration kIdlePause = 1s;
// After a quiet look it rests this many times as long as deciding took, up to the idle pause.
constexpr int kRestFactor = 12;
// News of a load, or the end of a hurried step, brings the next look after so many.
constexpr int kHastyRestFactor = 2;
constexpr Duration kIdleInventoryPause = 10s;
constexpr Duration kSweepPause = 2s;  // Between two looks for spent notes, at least.
// Swamped memory nodes answer late, so a hurried look waits for them only this often.
constexpr Duration kHurriedInventoryPause = 2s;
// Inventories are most of what a look costs, here and on the memory nodes. While looks are quiet,
// they are this far apart for each range.
constexpr Duration kInventoryPausePerRange = 400us;
constexpr Duration kEtcdCheckPause = 1s;

Counter look_count("weir_planner_looks_total", "Surveys that this node took as the planner.");
Counter take_count("weir_planner_takes_total", "Ranges that the planner gave to a new owner.");
Counter split_count("weir_planner_splits_total", "Ranges that the planner split.");
Counter join_count("weir_planner_joins_total", "Ranges that the planner had joined to another.");
Gauge shared_zones("weir_planner_ranges_sharing_a_zone",
                   "Ranges with two copies in one zone, in a cluster of three or more zones.");
Gauge irreplaceable("weir_planner_irreplaceable_nodes",
                    "Memory nodes whose copies the others would lack the room for.");

absl::Status Write(Etcd& etcd, const Plan& plan) {
  if (plan.first_range || plan.mark_formed) {
    WEIR_TRY(ChangeRecord(etcd, [&](std::optional<ClusterRecord>& record) {
               if (!record || record->formed) return absl::OkStatus();
               if (!record->first_range) record->first_range = plan.first_range;
               record->formed = plan.mark_formed;
               return absl::OkStatus();
             }).status());
  }
  return WriteRoutes(etcd, plan.routes_to_write, plan.routes_to_delete);
}

}  // namespace

Controller::Controller(std::string node_name, const Access& access, Planner::Options options,
                       Membership& membership, Directory& directory,
                       std::function<void(bool)> set_draining)
    : node_name_(std::move(node_name)),
      options_(options),
      membership_(membership),
      directory_(directory),
      set_draining_(std::move(set_draining)),
      thread_("planner", access.credentials),
      shared_zones_(shared_zones),
      irreplaceable_(irreplaceable),
      etcd_(access.etcd_endpoints),
      mirror_(
          access.etcd_endpoints, [this](const ClusterState& news) { Learn(news); },
          [this](const std::string& node, const Beginning& process, uint64_t durable_end) {
            directory_.seen_marks().NoteMark(node, process, durable_end);
          }),
      hearing_(access, mirror_, directory.isolation()) {
  directory_.isolation().HearEtcd(membership_.renewal_began());
  mirror_.Start();
  thread_.loop().Post([this] { CheckEtcd(); });
  hearing_.Await();
}

Controller::~Controller() { thread_.Stop(); }

// On the mirror's thread.
void Controller::Learn(const ClusterState& news) {
  if (news.record) directory_.RaiseLevel(news.record->level);
  directory_.LearnRole(news.phase.term, news.phase.read_only());
  // First, as they bar the copies that a recovery gave up, which the addresses lead to.
  for (const auto& [id, route] : news.routes) directory_.Learn(route);
  directory_.Learn(news.recovery_orders);
  for (const auto& [name, member] : news.members) {
    // `weir node lost` writes none for a node that etcd did not list.
    if (!member.address.empty()) directory_.SetAddress(name, member.address);
    directory_.SetLost(name, member.lost);
    directory_.SetZone(name, member.zone);
    if (member.role == Role::kMemory) directory_.AddMemoryNode(name);
  }
  if (!news.members.empty()) directory_.isolation().SetListed(mirror_.MemberNames());
  directory_.SetRoster(mirror_.Roster());
  // The news leave out deletions.
  std::set<std::string> draining_nodes = mirror_.DrainingNodes();
  if (const bool draining = draining_nodes.contains(node_name_); draining || draining_) {
    if (std::exchange(draining_, draining) != draining) {
      spdlog::info(draining ? "draining" : "no longer draining, as etcd has no mark of it");
    }
    set_draining_(draining_);
  }
  directory_.SetDraining(std::move(draining_nodes));
  thread_.loop().Post([this] { Wake(); });
}

void Controller::Wake() {
  CountRenewals();
  woken_ = true;
  if (!surveying_) timer_.NoLaterThan(std::max(looked_at_ + kWokenPause, rests_until_));
}

void Controller::Hasten() {
  hastened_ = true;
  if (!surveying_) timer_.NoLaterThan(hasty_rest_until_);
}

// Notices a watch that has gone deaf. Without etcd, it learns the routes from their owners.
void Controller::CheckEtcd() {
  const Instant renewal_began = membership_.renewal_began();
  const int64_t revision = membership_.revision();
  if (revision != 0) {
    // It was wiped or restored.
    if (revision < std::exchange(last_known_revision_, revision)) {
      renewals_.clear();
      mirror_.ReadAfresh();
    }
    renewals_[revision] = renewal_began;
  }
  CountRenewals();
  mirror_.Expect(std::exchange(revision_at_last_check_, revision));
  if (revision != 0 || planner_) return check_timer_.After(kEtcdCheckPause);
  node_client_.TakeSurvey(*mirror_.state(), /*with_inventories=*/false,
                          [this](const Survey& survey) {
                            for (const RangeView& view : ClusterView::Draw({}, survey).ranges) {
                              if (view.served != nullptr) directory_.Learn(view.route);
                            }
                            check_timer_.After(kEtcdCheckPause);
                          });
}

void Controller::CountRenewals() {
  const int64_t learnt_to = mirror_.told_to();
  std::erase_if(renewals_, [&](const auto& renewal) {
    const auto& [revision, began] = renewal;
    if (revision <= learnt_to) directory_.isolation().HearEtcd(began);
    return revision <= learnt_to || began + Isolation::kPatience < thread_.loop().now();
  });
}

void Controller::Look() {
  const Instant now = looked_at_ = thread_.loop().now();
  const bool hastened = std::exchange(hastened_, false);
  if (!hastened && !hurried_) unhurried_at_ = now;
  const bool skips_inventories =
      (hastened || hurried_) &&
      now < std::max(took_inventories_at_, unhurried_at_) + kHurriedInventoryPause;
  const bool woken = !skips_inventories && std::exchange(woken_, false);
  // One whose lease has run out stays until another is elected, which a slow etcd may not allow.
  if (const std::string elected = mirror_.planner();
      elected != node_name_ && !(planner_ && elected.empty())) {
    if (planner_) spdlog::info("no longer the planner");
    shared_zones_.Set(0);
    irreplaceable_.Set(0);
    feed_keeper_.reset();
    load_listener_.reset();
    hurried_ = false;
    return planner_.reset();
  }
  if (!planner_) {
    spdlog::info("elected as the planner");
    options_.seed = thread_.loop().Random();
    planner_.emplace(options_);
    feed_keeper_.emplace(thread_.loop());
    load_listener_.emplace(thread_.loop(), [this] { Hasten(); });
    reach_ = Reach(options_.replace_after);
  }
  inventories_wanted_ =
      inventories_wanted_ || unsettled_ || watchful_ || spent_notes_.awaits_marks();
  const bool with_inventories =
      woken || (inventories_wanted_ && now >= inventories_rest_until_ && !skips_inventories) ||
      now >= took_inventories_at_ + kIdleInventoryPause;
  if (with_inventories) {
    took_inventories_at_ = now;
    inventories_wanted_ = false;
  }
  surveying_ = true;
  // The samples must be older than the lanes' counts.
  node_client_.TakeSurvey(*mirror_.state(), with_inventories,
                          [this, samples = load_listener_->TakeSamples()](const Survey& survey) {
                            Decide(survey, samples);
                          });
}

void Controller::Decide(const Survey& survey, std::span<const LoadSample> samples) {
  look_count.Add();
  // Read after the survey, so that a range that an operator has just moved is seen to be assigned.
  const auto state = mirror_.state();
  if (const auto missed = reach_.Judge(thread_.loop().now(), *state, survey)) {
    spdlog::warn("resigning as the planner: {} runs, but does not answer this node", *missed);
    membership_.Resign();
    reach_ = Reach(options_.replace_after);
  }
  const Instant began = Now();
  const Instant etcd_heard_at =
      membership_.revision() != 0 ? membership_.renewal_began() : Instant::min();
  Plan plan = planner_->Decide(thread_.loop().now(), *state, survey, etcd_heard_at, samples);
  hasty_rest_until_ = Now() + kHastyRestFactor * (Now() - began);
  load_listener_->Follow(plan);
  const Duration rest = plan.quiet ? std::min(kRestFactor * (Now() - began), kIdlePause) : 0s;
  const int64_t range_count = plan.quiet ? std::ssize(state->routes) : 0;
  inventories_rest_until_ = took_inventories_at_ + range_count * kInventoryPausePerRange;
  rests_until_ = thread_.loop().now() + rest;
  for (const Plan::Take& take : plan.takes) Take(take);
  for (const Plan::Split& split : plan.splits) Split(*state, split);
  for (const Joins::Join& join : plan.joins.joins) Join(join);
  Repair(plan.repairs);
  feed_keeper_->Look(*state, survey);
  FreeSpentNotes(*state, survey);
  EndSettledRecoveryOrders(*state, survey);
  for (const Route& route : plan.routes_to_write) Publish(route);
  if (plan.shared_zone_count) shared_zones_.Set(static_cast<int64_t>(*plan.shared_zone_count));
  if (plan.irreplaceable_count) irreplaceable_.Set(static_cast<int64_t>(*plan.irreplaceable_count));
  watchful_ = plan.repairs.watchful || plan.joins.watchful;
  unsettled_ = plan.unsettled;
  // The look after the last hurried one places the copies.
  const bool was_hurried = std::exchange(hurried_, plan.hurried);
  WriteToEtcd(std::move(plan));
  RecordFeedRepair(*state);
  RecordPhase(*state, survey);
  surveying_ = false;
  const Duration pause = woken_ ? kWokenPause : unsettled_ ? kUnsettledPause : kIdlePause;
  timer_.After(hurried_ || was_hurried ? kHurriedPause : std::max(rest, pause));
  if (hastened_) timer_.NoLaterThan(hasty_rest_until_);
}

void Controller::FreeSpentNotes(const ClusterState& state, const Survey& survey) {
  if (thread_.loop().now() < next_sweep_ || !SilentMemoryNodes(state, survey).empty()) return;
  next_sweep_ = thread_.loop().now() + kSweepPause;
  quorum::SpentNotes::Inventories inventories;
  for (const auto& [node, answer] : survey.inventories) {
    if (answer.reply && state.members.contains(node)) inventories[node] = &*answer.reply;
  }
  const auto marked_end = [this](const std::string& node) {
    return directory_.seen_marks().MarkedEnd(node);
  };
  for (auto& [node, notes] : spent_notes_.Find(inventories, marked_end)) {
    node_client_.Call(NodeClient::EndpointOf(state.members.at(node)),
                      wire::FreeNotes{std::move(notes)}, [](const auto& /*result*/) {});
  }
}

void Controller::Take(const Plan::Take& take) {
  node_client_.Call(
      NodeClient::EndpointOf(take.lane_id), take.call, [this, take](const auto& result) {
        const std::string step = fmt::format(
            "range {} to {} lane {}, {}", RangeName(take.call.range.id), take.lane_id.node,
            take.lane_id.lane, take.call.found ? "to found the cluster" : take.reason);
        if (!result.ok())
          return spdlog::warn("could not give {}: {}", step,
                              NodeClient::Explain(result.code, result.detail));
        spdlog::info("gave {}", step);
        take_count.Add();
        if (hurried_) Hasten();
        Publish(result.reply);
        WriteToEtcd({});
      });
}

void Controller::Split(const ClusterState& state, const Plan::Split& split) {
  if (split.ask_replica.empty()) return SplitAt(split.route, split.key, split.reason);
  const auto replica = state.members.find(split.ask_replica);
  if (replica == state.members.end()) return;
  node_client_.Call(NodeClient::EndpointOf(replica->second), wire::MiddleKey{split.route.range.id},
                    [this, split](const auto& result) {
                      if (result.ok())
                        SplitAt(split.route, std::max(split.key, result.reply.key), split.reason);
                    });
}

void Controller::SplitAt(const Route& route, std::string_view key, std::string_view reason) {
  if (!CanSplitAt(route.range.bounds, key)) return;
  node_client_.Call(NodeClient::EndpointOf(route.owner), wire::Split{key},
                    [this, name = RangeName(route.range.id), reason](const auto& result) {
                      if (!result.ok()) {
                        return spdlog::warn("could not split range {}: {}", name,
                                            NodeClient::Explain(result.code, result.detail));
                      }
                      spdlog::info("split range {} off range {}, for {}",
                                   RangeName(result.reply.range.id), name, reason);
                      split_count.Add();
                      if (hurried_) Hasten();
                      Publish(result.reply);
                      WriteToEtcd({});
                    });
}

// The range is moved beside the lower one only once its owner has found nothing else in the way.
void Controller::Join(const Joins::Join& join) {
  const Route& upper = join.upper;
  node_client_.Call(
      NodeClient::EndpointOf(upper.owner), wire::Join{upper.range.id},
      [this, upper, lane_id = join.lower_owner](const auto& result) {
        if (result.ok()) {
          spdlog::info("range {} is joined to the one below", RangeName(upper.range.id));
          join_count.Add();
        }
        if (result.code != rpc::Code::kElsewhere || upper.owner == lane_id) return;
        node_client_.Call(NodeClient::EndpointOf(lane_id),
                          wire::Take{.range = upper.range, .epoch = upper.epoch, .optional = true},
                          [this](const auto& taken) {
                            if (taken.ok()) Join({taken.reply, taken.reply.owner});
                          });
      });
}

// Owners answer before they act, so only the next survey shows what came of these.
void Controller::Repair(const Repairs::Steps& steps) {
  const auto ignore = [](const auto& /*result*/) {};
  for (const auto& [owner, call, is_news] : steps.reconfigures) {
    if (is_news) {
      spdlog::info("range {} is to be kept on {}", RangeName(call.range),
                   fmt::join(call.replicas, " "));
    }
    node_client_.Call(NodeClient::EndpointOf(owner), call, ignore);
  }
  for (const auto& [owner, call] : steps.evictions) {
    spdlog::debug("the copy of range {} on {} is left over", RangeName(call.range), call.node);
    node_client_.Call(NodeClient::EndpointOf(owner), call, ignore);
  }
  for (const auto& [node, write_off] : steps.write_offs) {
    spdlog::debug("{} has lost checkpoints, whose files may be left over", node);
    node_client_.Call(NodeClient::EndpointOf(write_off.owner), write_off.call, ignore);
  }
}

// An interrupted recovery leaves its recovery order behind. A later one may have the same keys.
void Controller::EndSettledRecoveryOrders(const ClusterState& state, const Survey& survey) {
  if (writing_ || state.recovery_orders.epochs().empty()) return;
  const std::vector<Bounds> settled =
      SettledRecoveryOrders(state, ClusterView::Draw(state, survey));
  if (settled.empty()) return;
  const Bounds& keys = settled.front();
  const Epoch epoch = state.recovery_orders.epochs().at({keys.start, keys.end});
  writing_ = true;
  writer_.Submit([this, deletion = Etcd::Entry{RecoveryOrderKey(keys)}, epoch] {
    const absl::StatusOr<Etcd::Entry> entry = etcd_.Get(deletion.key);
    if (entry.ok() && entry->value == RecoveryOrderValue(epoch)) {
      etcd_.Commit({&*entry, 1}, {&deletion, 1}).IgnoreError();
    }
    thread_.loop().Post([this] { writing_ = false; });
  });
}

// `weir status` waits for this.
void Controller::RecordFeedRepair(const ClusterState& state) {
  const std::optional<std::string> disks = feed_keeper_->RepairedDisks();
  if (!state.record || !disks || *disks == state.feed_disks) return;
  Record([this, entry = Etcd::Entry{kFeedKey, FeedValue(*disks)}] {
    etcd_.Commit({}, {&entry, 1}).IgnoreError();
  });
}

// For a recovery that finds no range served, and for the ranges that have missed a demotion.
void Controller::RecordPhase(const ClusterState& state, const Survey& survey) {
  const log::Phase phase = LatestPhase(state, survey);
  const bool is_news = phase.term != state.phase.term || phase.mended != state.phase.mended;
  if (state.record && is_news) Record([this, phase] { RaisePhase(etcd_, phase).IgnoreError(); });
}

// If it is dropped or fails, the next look repeats it.
void Controller::Record(std::function<void()> write) {
  if (std::exchange(writing_, true)) return;
  writer_.Submit([this, write = std::move(write)] {
    write();
    thread_.loop().Post([this] {
      writing_ = false;
      WriteToEtcd({});
    });
  });
}

void Controller::Publish(const Route& route) {
  directory_.Learn(route);
  const auto [it, is_new] = unwritten_.try_emplace(route.range.id, route);
  if (!is_new && Supersedes(route, it->second)) it->second = route;
}

// Whatever is dropped or fails here comes up again in the next plan.
void Controller::WriteToEtcd(Plan plan) {
  if (writing_ || (unwritten_.empty() && plan.routes_to_delete.empty() && !plan.first_range &&
                   !plan.mark_formed)) {
    return;
  }
  for (const RangeId range : plan.routes_to_delete) unwritten_.erase(range);
  plan.routes_to_write.clear();
  for (const auto& [id, route] : std::exchange(unwritten_, {})) {
    plan.routes_to_write.push_back(route);
  }
  writing_ = true;
  writer_.Submit([this, plan = std::move(plan)] {
    const absl::Status status = Write(etcd_, plan);
    // The membership's thread reports when etcd is out of reach.
    if (!status.ok() && !absl::IsUnavailable(status)) {
      spdlog::warn("could not update the range map: {}", std::string(status.message()));
    }
    thread_.loop().Post([this] {
      writing_ = false;
      WriteToEtcd({});
    });
  });
}

}  // namespace weir::control
