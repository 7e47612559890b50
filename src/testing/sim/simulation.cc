#include "testing/sim/simulation.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "common/base/check.h"
#include "common/base/counter.h"
#include "testing/sim/actors/feed_reader.h"
#include "testing/sim/actors/nemesis.h"
#include "testing/sim/actors/operator.h"
#include "testing/sim/actors/purging_operator.h"
#include "testing/sim/checks/auditor.h"
#include "testing/sim/checks/loss_copies.h"

namespace weir::sim {
namespace {

// Generous, because it judges only whether something happens at all.
constexpr Duration kWaitMax = 30s;
constexpr Duration kExileWaitMax = 3s;
constexpr size_t kHealedCallCount = 20;
constexpr int kRoundCountMax = 10;

Counter healings_without_exile("weir_sim_healings_without_exile_total",
                               "Runs that healed while a memory node stayed away.");

Counter trusted_disks("weir_sim_trusted_disks_total", "Simulated nodes that were vouched for.");
Counter accepted_losses("weir_sim_accepted_losses_total", "Simulated ranges that were reopened.");
Counter returns_of_given_up("weir_sim_returns_of_given_up_total",
                            "Runs in which several nodes were given up, and returned.");
Counter damaged_for_good("weir_sim_damaged_for_good_total",
                         "Runs that ended early, with keys damaged on every copy.");

uint64_t CountOf(std::string_view name) {
  const std::vector<const Counter*> all = Counter::All();
  const auto found = std::ranges::find(all, name, &Counter::name);
  WEIR_CHECK(found != all.end());
  return (*found)->value();
}

uint64_t PacedGrantCount() { return CountOf("weir_replica_grants_paced_total"); }
uint64_t DifferenceCount() { return CountOf("weir_owner_differences_total"); }

// Puts the nodes' log lines into the trace.
class TraceSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit TraceSink(const World& world) : world_(world) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    world_.Note("log: {}", std::string_view(message.payload.data(), message.payload.size()));
  }
  void flush_() override {}

  const World& world_;
};

class Simulation {
 public:
  Simulation(World& world, Faults faults)
      : world_(world),
        settings_(Settings::Draw(world.chance(), faults)),
        network_(world, settings_.physics),
        cluster_(network_, settings_),
        planner_(network_, settings_, cluster_),
        operator_(network_, settings_, cluster_, planner_),
        space_(settings_, world.chance()),
        recorder_(world, space_.keys),
        clients_(MakeClients()),
        nemesis_(network_, settings_, cluster_, planner_, clients_, space_),
        auditor_(world, cluster_, /*losses_are_noticed=*/settings_.beyond_promises,
                 [this](const Moment& moment) { nemesis_.Ambush(moment); }) {}

  void Run() {
    world_.Note("{}", settings_.Describe());
    if (MayDamageEveryCopy()) recorder_.AllowDamage();
    for (const auto& node : cluster_.memories) node->Start();
    for (const auto& node : cluster_.computes) planner_.StartCompute(*node);
    if (!settings_.faults_while_founding) AwaitFounding();
    if (settings_.has_feed_reader) {
      feed_reader_.emplace(network_, settings_, recorder_, [this] { return FeedMayExpire(); });
    }
    Storm();
    Heal();
    if (!over()) Serve();
    if (!over() && nemesis_.has_exile()) {
      healings_without_exile.Add();
      nemesis_.RecallExile();
      AwaitHealth();
      if (!over()) Serve();
    }
    if (!over()) AwaitPurge();
    // The history is judged across one loss only.
    if (over() || !settings_.beyond_promises || recorder_.has_loss() || MayDamageEveryCopy() ||
        cluster_.memories.size() == wire::kReplicaCount) {
      return;
    }
    const bool after_split = cluster_.memories.size() >= 5 && world_.chance().OneIn(2);
    const std::vector<size_t> given_up = after_split ? GiveUpUpperPart() : GiveUpSeveralNodes();
    if (!over()) BringBack(given_up);
  }

  absl::Status Judge() const {
    if (DifferenceCount() > differences_before_)
      return absl::InternalError("replicas' digests differ");
    return recorder_.Judge();
  }

  void FinishFeed() {
    if (!feed_reader_ || over()) return;
    feed_reader_->Finish();
    Await([this] {
      return feed_reader_->done() ? "" : "the feed cannot be read: " + feed_reader_->last_failure();
    });
  }

 private:
  std::vector<std::unique_ptr<Client>> MakeClients() {
    std::vector<std::unique_ptr<Client>> clients(settings_.client_count);
    for (uint32_t index = 0; index < clients.size(); ++index) {
      clients[index] = std::make_unique<Client>(network_, settings_, space_, recorder_, index);
    }
    return clients;
  }

  bool over() const { return world_.failed() || damaged_for_good_; }

  // Nothing mends keys that are damaged on every copy, so the run then ends early.
  void FailAsStuck(const std::string& complaint) {
    if (MayDamageEveryCopy()) {
      operator_.Look();
      damaged_for_good_ = operator_.FindsDamageForGood();
    }
    damaged_for_good_ ? damaged_for_good.Add() : world_.Fail("stuck: " + complaint);
  }

  bool FeedMayExpire() const {
    return settings_.beyond_promises || settings_.purges || settings_.owner.feed_retention < 1h ||
           std::ranges::count_if(cluster_.memories, &MemoryNode::had_disk_fault) > 1;
  }

  bool MayDamageEveryCopy() const {
    return settings_.beyond_promises &&
           settings_.actions[static_cast<size_t>(Action::kDamageFile)] > 0;
  }

  // Runs until there is no complaint. One that lasts is the run's failure.
  void Await(absl::FunctionRef<std::string()> complaint) {
    const Duration deadline = std::max(world_.now(), world_.disturbed_until()) + kWaitMax;
    while (!over() && !complaint().empty()) {
      if (world_.now() > deadline) return FailAsStuck(complaint());
      world_.RunUntil(world_.now() + 2ms);
    }
  }

  void AwaitFounding() {
    Await([this] { return planner_.founded() ? "" : "the first range was not founded"; });
  }

  void AwaitAnswers() {
    Await([this] {
      const auto busy = std::ranges::find_if_not(clients_, &Client::idle);
      return busy == clients_.end() ? "" : (*busy)->name() + " has a call without an answer";
    });
  }

  // Without any request that would wait for them.
  void AwaitEndOfTransactions() {
    Await([this] {
      const auto busy = std::ranges::find_if(cluster_.computes, &ComputeNode::HasTransactions);
      return busy == cluster_.computes.end() ? ""
                                             : (*busy)->name() + " keeps an intent or a delivery";
    });
  }

  void AwaitHealth() {
    Await([this, since = world_.now()] {
      if (world_.now() > since + kExileWaitMax && planner_.OnlyExileCanRepair()) {
        nemesis_.RecallExile();
      }
      return planner_.Diagnose(since);
    });
  }

  // This planner never frees the files of a lost checkpoint. Clients get 30 s by the operator's
  // clock, which may be slow.
  void AwaitPurge() {
    if (settings_.actions[static_cast<size_t>(Action::kDamageFile)] > 0) return;
    if (!purge_.waits_for().empty()) {
      recorder_.LetSnapshotsEnd();
      purge_.CloseSnapshots();
    }
    for (const Duration end = world_.now() + 2 * wire::Write::kHorizonLag;
         !over() && !purge_.waits_for().empty() && world_.now() < end;) {
      world_.RunUntil(world_.now() + 100ms);
    }
    Await([this] {
      return purge_.waits_for().empty() ? "" : "the purge waits: " + purge_.waits_for();
    });
    if (settings_.purges) AwaitHealth();
  }

  void Storm() {
    const size_t share = settings_.call_count / clients_.size();
    for (const auto& client : clients_)
      client->Allow(2 * share, settings_.storm_length / share / 2);
    nemesis_.Begin();
    if (settings_.purges)
      purge_.BeginAfter(Duration(world_.chance().Below(settings_.storm_length.count())));
    world_.RunUntil(world_.now() + settings_.storm_length);
  }

  void Heal() {
    const bool needs_trust =
        !settings_.beyond_promises && world_.chance().OneIn(4) && nemesis_.CutPowerAndLoseMarks();
    world_.Note("the storm is over");
    world_.Calm();
    for (const auto& client : clients_) client->Allow(0, {});
    Await([this] { return nemesis_.AllUp() ? "" : "a node did not stop or start"; });
    Await([this] { return world_.now() > world_.disturbed_until() ? "" : "faults go on"; });
    if (needs_trust) TrustDisks();
    settings_.beyond_promises ? Recover() : SeeToExile();
    AwaitHealth();
    AwaitAnswers();
    AwaitRoom();
    if (world_.chance().OneIn(2)) AwaitEndOfTransactions();
    recorder_.EndLoss();
  }

  // Until flushes have caught up with the storm's writes, a refusal is the right answer.
  void AwaitRoom() {
    Await([this, since = world_.now()] {
      const auto full = std::ranges::find_if(cluster_.memories, &MemoryNode::IsFull);
      // Log is kept for an exile that cannot be replaced, and may by itself fill these tiny pools.
      if (world_.now() > since + kExileWaitMax && nemesis_.has_exile() &&
          cluster_.memories.size() == wire::kReplicaCount) {
        nemesis_.RecallExile();
      }
      return full == cluster_.memories.end() ? "" : (*full)->name() + " stays full";
    });
    AwaitHealth();
  }

  bool HealsWithin(Duration time) {
    const Duration since = world_.now();
    while (!world_.failed() && !planner_.Diagnose(since).empty()) {
      if (world_.now() > since + time) return false;
      world_.RunUntil(world_.now() + 2ms);
    }
    return true;
  }

  void TrustDisks() {
    for (const Duration end = world_.now() + kWaitMax; world_.now() < end && !HealsWithin(200ms);) {
      trusted_disks.Add(operator_.TrustDisks());
    }
  }

  // While one member is away, another that has crashed cannot regain its vote. The first must then
  // be declared lost, or if the second may have lost data, return.
  void SeeToExile() {
    if (!nemesis_.has_exile()) {
      AwaitFounding();  // Until then the status judges no range.
      operator_.Look();
      const std::string closed = operator_.FindClosed();
      if (!closed.empty()) world_.Fail("the status advises giving up the range " + closed);
      return;
    }
    if (HealsWithin(kExileWaitMax)) return;
    if (nemesis_.OthersAreSteady() || !planner_.SomeVoteIsMissing()) return;
    if (!nemesis_.DeclareExileLost()) nemesis_.RecallExile();
  }

  // The operator does as the status advises, sooner or later.
  void Recover() {
    planner_.AdoptOrphans();
    Duration deadline = world_.now() + kWaitMax;
    absl::Status outcome;
    for (Duration patience = world_.chance().Spread(10ms, 2s); !HealsWithin(patience);
         patience = 2s) {
      if (world_.now() > deadline && planner_.OnlyExileCanRepair()) {
        nemesis_.RecallExile();  // Ranges that wait for that one may still need a recovery.
        deadline = world_.now() + kWaitMax;
      }
      if (world_.now() > deadline) {
        if (!outcome.ok()) FailAsStuck("the recovery fails: " + outcome.ToString());
        return;
      }
      if (nemesis_.has_exile() && absl::IsResourceExhausted(outcome)) {
        nemesis_.RecallExile();  // The command asks for another node.
        continue;
      }
      const bool late = world_.now() > deadline - kWaitMax / 2;
      if (nemesis_.has_exile() && (!outcome.ok() || late || world_.chance().OneIn(2))) {
        nemesis_.DeclareExileLost();
      }
      outcome = AcceptLoss();
    }
  }

  absl::Status AcceptLoss() {
    return operator_.AcceptLoss(
        [this](const Descriptor& range, Epoch epoch, const std::optional<Bounds>& sealed_above) {
          accepted_losses.Add();
          auditor_.AcceptLoss(range, epoch);
          const auto read = [this](const std::string& key) { return ReadAllCopies(cluster_, key); };
          recorder_.AcceptLoss(range.bounds, read);
          if (sealed_above) recorder_.AcceptLoss(*sealed_above, read);
        });
  }

  void AwaitStop(size_t memory) {
    Await([&] { return cluster_.memories[memory]->process() ? "a node did not stop" : ""; });
  }

  void MakeCalls() {
    for (const auto& client : clients_) client->Allow(kHealedCallCount, 1ms);
  }

  // Enough to be a quorum when they return. The others are then written to.
  std::vector<size_t> GiveUpSeveralNodes() {
    Chance& chance = world_.chance();
    recorder_.AllowFailures();
    const size_t count = chance.Between(2, std::min<size_t>(3, cluster_.memories.size() - 2));
    std::vector<size_t> nodes;
    while (nodes.size() < count) {
      const size_t memory = chance.Below(cluster_.memories.size());
      if (Has(nodes, memory)) continue;
      nodes.push_back(memory);
      nemesis_.TakeDown(memory, /*cleanly=*/!chance.OneIn(3), /*declare_lost=*/true);
      AwaitStop(memory);
    }
    ReopenAndWrite();
    return nodes;
  }

  // One node misses a split, and returns when all nodes of the upper part are gone.
  std::vector<size_t> GiveUpUpperPart() {
    Chance& chance = world_.chance();
    recorder_.AllowFailures();
    const std::string& key = space_.keys[chance.Below(space_.keys.size())];
    operator_.Look();
    const std::vector<std::string> members = operator_.FindMembers(key);
    std::vector<size_t> nodes(cluster_.memories.size());
    std::iota(nodes.begin(), nodes.end(), 0);
    std::ranges::stable_partition(
        nodes, [&](size_t memory) { return Has(members, cluster_.memories[memory]->name()); });
    const size_t away = nodes[chance.Below(wire::kReplicaCount)];
    std::erase(nodes, away);
    nodes.erase(nodes.begin(), nodes.end() - wire::kReplicaCount);
    std::vector<std::string> home;
    home.reserve(nodes.size());
    for (const size_t memory : nodes) home.push_back(cluster_.memories[memory]->name());

    nemesis_.TakeDown(away, /*cleanly=*/chance.OneIn(2), /*declare_lost=*/true);
    AwaitStop(away);
    planner_.set_exile(cluster_.memories[away]->name());
    AwaitHealth();
    Await([&] {
      operator_.Look();
      return operator_.Split(key) ? "" : "the range is not split";
    });
    planner_.SetHome(key, home);
    Await([&] {
      operator_.Look();
      return std::ranges::is_permutation(operator_.FindMembers(key), home) ? ""
                                                                           : "the range stays put";
    });
    MakeCalls();
    AwaitAnswers();
    AwaitHealth();
    planner_.SetHome("", {});
    if (over()) return {};

    for (const size_t memory : nodes) {
      nemesis_.TakeDown(memory, /*cleanly=*/!chance.OneIn(3), /*declare_lost=*/true);
      AwaitStop(memory);
    }
    planner_.set_exile("");
    planner_.set_spared(cluster_.memories[away]->name());
    nemesis_.Restart(away);
    ReopenAndWrite();
    planner_.set_spared("");
    return nodes;
  }

  void ReopenAndWrite() {
    Await([this]() -> std::string {
      const absl::Status outcome = AcceptLoss();
      operator_.Look();
      return operator_.FindsAllServed() ? ""
                                        : "the recovery opens too little: " + outcome.ToString();
    });
    if (over()) return;
    recorder_.EndLoss();
    clients_.front()->ReadBack();
    AwaitAnswers();
    MakeCalls();
    AwaitAnswers();
  }

  // As at a restart of everything, in which any of the other nodes may be late. If etcd has lost
  // the routes too, some copy of each range must be there, or nothing would tell of the recovery.
  void BringBack(const std::vector<size_t>& given_up) {
    Chance& chance = world_.chance();
    returns_of_given_up.Add();
    const bool with_routes = chance.OneIn(2);
    std::vector<size_t> late;
    std::vector<std::string> away;
    for (size_t memory = 0; memory < cluster_.memories.size(); ++memory) {
      if (Has(given_up, memory) || chance.OneIn(3)) continue;
      away.push_back(cluster_.memories[memory]->name());
      if (!with_routes && !operator_.FindsEachRangeOutside(away)) break;
      late.push_back(memory);
      nemesis_.TakeDown(memory, /*cleanly=*/true, /*declare_lost=*/false);
      AwaitStop(memory);
    }
    for (const auto& node : cluster_.computes) {
      if (chance.OneIn(3)) continue;
      node->Kill();
      planner_.StartCompute(*node, with_routes);
    }
    for (const size_t memory : given_up) nemesis_.Restart(memory);
    MakeCalls();
    world_.RunUntil(world_.now() + chance.Spread(1ms, 2s));
    for (const size_t memory : late) nemesis_.Restart(memory);
    for (const auto& node : cluster_.computes) planner_.TellRoutes(*node);
    AwaitHealth();
    AwaitAnswers();
    AwaitRoom();
    if (!over()) Serve();
  }

  void Serve() {
    // Compute nodes may have lost their leases long after the last fault, while a memory node was
    // starting. Their clients must rule out a pause in that time too.
    world_.Disturb(0s);
    AwaitAnswers();
    world_.Note("the cluster has healed");
    recorder_.DemandSuccess(nemesis_.has_exile(), [this] {
      // These calls alone may outrun the flushes and merges of tiny memtables.
      return refused_ = PacedGrantCount() > paced_before_;
    });
    clients_.front()->ReadBack();
    AwaitAnswers();
    for (int round = 1; !over(); ++round) {
      refused_ = false;
      paced_before_ = PacedGrantCount();
      for (const auto& client : clients_) client->Allow(kHealedCallCount, 100us * round * round);
      AwaitAnswers();
      if (!refused_) break;
      if (round == kRoundCountMax) world_.Fail("stuck: writes are still paced");
    }
    AwaitEndOfTransactions();
    clients_.back()->ReadBack();
    AwaitAnswers();
    AwaitHealth();
  }

  World& world_;
  Settings settings_;
  Network network_;
  Cluster cluster_;
  Planner planner_;
  Operator operator_;
  KeySpace space_;
  Recorder recorder_;
  std::vector<std::unique_ptr<Client>> clients_;
  Nemesis nemesis_;
  Auditor auditor_;
  PurgingOperator purge_{network_, settings_, cluster_, planner_, recorder_};
  const uint64_t differences_before_ = DifferenceCount();
  std::optional<FeedReader> feed_reader_;
  // For the current round of calls after healing.
  uint64_t paced_before_ = 0;
  bool refused_ = false;
  bool damaged_for_good_ = false;
};

}  // namespace

Verdict Simulate(uint64_t seed, Faults faults, Trace trace) {
  World world(seed, trace);
  const auto logger = std::make_shared<spdlog::logger>("sim", std::make_shared<TraceSink>(world));
  logger->set_level(trace == Trace::kNothing ? spdlog::level::off : spdlog::level::trace);
  const auto usual_logger = spdlog::default_logger();
  spdlog::set_default_logger(logger);
  Verdict verdict;
  {
    Simulation simulation(world, faults);
    simulation.Run();
    simulation.FinishFeed();
    verdict = {world.failure(), world.digest(), world.event_count()};
    if (const absl::Status checked = simulation.Judge(); !checked.ok()) {
      verdict.failure += (world.failed() ? "\n  and " : "") + std::string(checked.message());
    }
  }
  spdlog::set_default_logger(usual_logger);
  return verdict;
}

}  // namespace weir::sim
