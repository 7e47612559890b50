#include "sim/simulation.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/counter.h"
#include "sim/auditor.h"
#include "sim/checker.h"
#include "sim/nemesis.h"

namespace weir::sim {
namespace {

// Generous, because it judges only whether something happens at all.
constexpr Duration kWaitMax = 30s;
constexpr Duration kExileWaitMax = 3s;
constexpr size_t kHealedCallCount = 20;
constexpr int kRoundCountMax = 10;

Counter healings_without_exile("weir_sim_healings_without_exile_total",
                               "Runs that healed while a memory node stayed away.");

uint64_t PacedGrantCount() {
  static const Counter& counter = *[] {
    const std::vector<const Counter*> all = Counter::All();
    const auto found = std::ranges::find(all, "weir_replica_grants_paced_total", &Counter::name);
    WEIR_CHECK(found != all.end());
    return *found;
  }();
  return counter.value();
}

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
  explicit Simulation(World& world)
      : world_(world),
        settings_(Settings::Draw(world.chance())),
        network_(world, settings_.physics),
        cluster_(network_, settings_),
        planner_(network_, settings_, cluster_),
        space_(settings_, world.chance()),
        recorder_(world, space_.keys),
        clients_(MakeClients()),
        nemesis_(network_, settings_, cluster_, planner_, clients_, space_),
        auditor_(world, cluster_, [this](const Moment& moment) { nemesis_.Ambush(moment); }) {}

  void Run() {
    world_.Note("{}", settings_.Describe());
    for (const auto& node : cluster_.memories) node->Start();
    for (const auto& node : cluster_.computes) planner_.StartCompute(*node);
    if (!settings_.faults_while_founding) {
      Await([this] { return planner_.founded() ? "" : "the first range was not founded"; });
    }
    Storm();
    Heal();
    if (!world_.failed()) Serve();
    if (world_.failed() || !nemesis_.has_exile()) return;
    healings_without_exile.Add();
    nemesis_.RecallExile();
    AwaitHealth();
    if (!world_.failed()) Serve();
  }

  const History& history() const { return recorder_.history(); }

 private:
  std::vector<std::unique_ptr<Client>> MakeClients() {
    std::vector<std::unique_ptr<Client>> clients(settings_.client_count);
    for (uint32_t index = 0; index < clients.size(); ++index) {
      clients[index] = std::make_unique<Client>(network_, settings_, space_, recorder_, index);
    }
    return clients;
  }

  // Runs until there is no complaint. One that lasts is the run's failure.
  void Await(absl::FunctionRef<std::string()> complaint) {
    const Duration deadline = std::max(world_.now(), world_.disturbed_until()) + kWaitMax;
    while (!world_.failed() && !complaint().empty()) {
      if (world_.now() > deadline) return world_.Fail("stuck: " + complaint());
      world_.RunUntil(world_.now() + 2ms);
    }
  }

  void AwaitAnswers() {
    Await([this] {
      const auto busy = std::ranges::find_if_not(clients_, &Client::idle);
      return busy == clients_.end() ? "" : (*busy)->name() + " has a call without an answer";
    });
  }

  void AwaitHealth() {
    Await([this, since = world_.now()] {
      if (world_.now() > since + kExileWaitMax && planner_.OnlyExileCanRepair())
        nemesis_.RecallExile();
      return planner_.Diagnose(since);
    });
  }

  void Storm() {
    const size_t share = settings_.call_count / clients_.size();
    for (const auto& client : clients_)
      client->Allow(2 * share, settings_.storm_length / share / 2);
    nemesis_.Begin();
    world_.RunUntil(world_.now() + settings_.storm_length);
  }

  void Heal() {
    world_.Note("the storm is over");
    world_.Calm();
    for (const auto& client : clients_) client->Allow(0, {});
    Await([this] { return nemesis_.AllUp() ? "" : "a node did not stop or start"; });
    Await([this] { return world_.now() > world_.disturbed_until() ? "" : "faults go on"; });
    RecallExileIfNeeded();
    AwaitHealth();
    AwaitAnswers();
    // Until flushes have caught up with the storm's writes, a refusal is the right answer.
    Await([this] {
      const auto full = std::ranges::find_if(cluster_.memories, &MemoryNode::IsFull);
      return full == cluster_.memories.end() ? "" : (*full)->name() + " stays full";
    });
    AwaitHealth();
  }

  // While one member is away, another that restarts cannot regain its vote.
  void RecallExileIfNeeded() {
    const Duration since = world_.now();
    while (nemesis_.has_exile() && !world_.failed() && !planner_.Diagnose(since).empty()) {
      if (world_.now() > since + kExileWaitMax) {
        if (planner_.SomeVoteIsMissing()) nemesis_.RecallExile();
        return;
      }
      world_.RunUntil(world_.now() + 2ms);
    }
  }

  void Serve() {
    world_.Note("the cluster has healed");
    recorder_.DemandSuccess([this] {
      // These calls alone may outrun the flushes and merges of tiny memtables.
      return refused_ = PacedGrantCount() > paced_before_;
    });
    clients_.front()->ReadBack();
    AwaitAnswers();
    for (int round = 1; !world_.failed(); ++round) {
      refused_ = false;
      paced_before_ = PacedGrantCount();
      for (const auto& client : clients_) client->Allow(kHealedCallCount, 100us * round * round);
      AwaitAnswers();
      if (!refused_) break;
      if (round == kRoundCountMax) world_.Fail("stuck: writes are still paced");
    }
    clients_.back()->ReadBack();
    AwaitAnswers();
    AwaitHealth();
  }

  World& world_;
  Settings settings_;
  Network network_;
  Cluster cluster_;
  Planner planner_;
  KeySpace space_;
  Recorder recorder_;
  std::vector<std::unique_ptr<Client>> clients_;
  Nemesis nemesis_;
  Auditor auditor_;
  // For the current round of calls after healing.
  uint64_t paced_before_ = 0;
  bool refused_ = false;
};

}  // namespace

Verdict Simulate(uint64_t seed, Trace trace) {
  World world(seed, trace);
  const auto logger = std::make_shared<spdlog::logger>("sim", std::make_shared<TraceSink>(world));
  logger->set_level(trace == Trace::kNothing ? spdlog::level::off : spdlog::level::trace);
  const auto usual_logger = spdlog::default_logger();
  spdlog::set_default_logger(logger);
  Verdict verdict;
  {
    Simulation simulation(world);
    simulation.Run();
    verdict = {world.failure(), world.digest(), world.event_count()};
    if (const absl::Status checked = Check(simulation.history()); !checked.ok()) {
      verdict.failure += (world.failed() ? "\n  and " : "") + std::string(checked.message());
    }
  }
  spdlog::set_default_logger(usual_logger);
  return verdict;
}

}  // namespace weir::sim
