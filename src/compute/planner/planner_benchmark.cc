#include <benchmark/benchmark.h>

#include "compute/planner/test_hosts.h"

namespace weir::control {
namespace {

// The best start that there is: four equal ranges for each lane, on four memory nodes of a ring.
void GiveHomes(Hosts& hosts) {
  for (int i = 0; i < 80; ++i) {
    const std::string key = i == 0 ? "" : Hosts::Key(Hosts::kKeyCount / 80 * i);
    if (i > 0) hosts.Split(key);
    hosts.Give(key, {fmt::format("c{}", i / 4)});
    hosts.At(key).route.range.replicas.clear();
    for (const int place : {0, 1, 2 + i % 2}) {
      hosts.At(key).route.range.replicas.push_back(fmt::format("m{}", (i / 4 * 2 + place) % 40));
    }
  }
}

void Print(Hosts& hosts, std::string_view phase) {
  const Hosts::Figures figures = hosts.Tally();
  fmt::print(
      "{:7} ranges {} links {:.1f} worst {:.1f} moves/min {:.1f} copied-GiB {:.1f} lane {:.2f} "
      "lane-load {:.2f} "
      "unserved-% {:.2f} memory-load {:.2f} memory-bytes {:.2f}\n",
      phase, hosts.ranges.size(), figures.mean_links, figures.worst_links, figures.moves_a_minute,
      figures.copied_gib, figures.busiest_lane, figures.fullest_lane, figures.unserved_percent,
      figures.busiest_memory, figures.fullest_memory);
  if (!hosts.restless) return;
  fmt::print("        late-% {:.2f} held-% {:.1f} round-trip-ms {:.2f}", figures.late_percent,
             figures.held_percent, figures.mean_round_trip_ms);
  for (const auto& [reason, count] : figures.reasons) fmt::print("; {} {:.1f}", reason, count);
  fmt::print("\n");
}

// 20 compute and 40 memory nodes are loaded, rest, serve, lose one node at a time, and serve on.
// Prints a line of Hosts::Figures for each phase.
void History(benchmark::State& state) {
  for ([[maybe_unused]] auto iteration : state) {
    Hosts hosts(20, state.range(0), state.range(1) / 100.0);
    hosts.false_alarms_a_second = state.range(2) / 60.0;
    if (state.range(3) != 0) GiveHomes(hosts);
    const auto print = [&](std::string_view phase) { Print(hosts, phase); };
    hosts.Load(1min);
    hosts.Rest(30s);
    print("load");
    hosts.Serve(2min);
    print("steady");
    for (const char* node : {"m7", "c7", "m23", "c13"}) {
      hosts.Interrupt(node, 30s);
      hosts.Serve(20s);
    }
    print("faults");
    hosts.Serve(2min);
    print("after");
    hosts.Serve(3min);
    print("later");
  }
}
BENCHMARK(History)
    ->ArgNames({"seed", "spread_percent", "false_alarms_a_minute", "homes"})
    ->ArgsProduct({{1, 2, 3, 4, 5, 6}, {100, 200}, {0, 6}, {0, 1}})
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

// The first minutes of such a cluster on restless hosts, with two lanes a node and a Spread.
void Restless(benchmark::State& state) {
  for ([[maybe_unused]] auto iteration : state) {
    Hosts hosts(20, state.range(0), /*spread=*/1.2, /*lanes=*/2);
    const auto count = static_cast<uint64_t>(state.range(2));
    for (uint64_t i = 1; i < count; ++i) hosts.Split(Hosts::Key(Hosts::kKeyCount / count * i));
    hosts.state.spreads[""] = *Spread::Parse("", "0-9");
    hosts.Rest(count > 1 ? 1min : 15s);
    hosts.Tally();
    hosts.restless = true;
    hosts.busy_percent = state.range(1);
    hosts.Load(10s);
    hosts.Serve(15s);
    hosts.Rest(15s);
    hosts.Serve(50s);
    Print(hosts, "early");
    hosts.Serve(5min);
    Print(hosts, "later");
  }
}
BENCHMARK(Restless)
    ->ArgNames({"seed", "busy_percent", "ranges"})
    ->ArgsProduct({{1, 2, 3, 4}, {45, 65}, {1, 750}})
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

// One decision over 3,000 ranges under load. Either they have settled, or they are large and all
// owners have just been drawn by lot.
void Decide(benchmark::State& state) {
  Trial trial(20, 1, 40);
  const auto uniform = [&] { return trial.Uniform(); };
  trial.Form(3000).Run(90s);
  for (auto& [start, range] : trial.ranges) {
    range.bytes = kRangeSize * 3 / 4;
    if (state.range(0) != 0) trial.Give(start, {fmt::format("c{}", trial.random() % 20)});
  }
  for ([[maybe_unused]] auto iteration : state) {
    state.PauseTiming();
    for (int i = 0; i < 30'000; ++i) trial.Use(uniform(), 10);
    const Survey survey = trial.TakeSurvey();
    state.ResumeTiming();
    const Plan plan = trial.planner.Decide(trial.now += kLookPause, trial.state, survey);
    state.PauseTiming();
    trial.Obey(plan);
    state.ResumeTiming();
  }
  state.counters["links"] = trial.MeanLinks();
}
BENCHMARK(Decide)
    ->ArgName("scattered")
    ->Arg(0)
    ->Arg(1)
    ->Iterations(400)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace weir::control
