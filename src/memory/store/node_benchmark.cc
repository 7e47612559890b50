// What a memory node's trees write, keep and read under each shape of load, on a disk in memory.
// The node sweeps as replica::JobScheduler does. All figures but the times are counts, and repeat
// exactly.

#include <benchmark/benchmark.h>

#include "memory/store/ledger_rig.h"

namespace weir::store {
namespace {

constexpr size_t kTreeCount = 3;
// A sixth of a usual range. Files and memtables shrink with it.
constexpr uint64_t kLiveBytes = 96 * kMiB;
constexpr size_t kFileSize = 12 * kMiB;
constexpr double kGarbageShare = 0.25;

// What comes with a hundred SETs.
enum Reads : uint8_t {
  kNone,          // As on two replicas of three.
  kLedgerReads,   // Fifty lookups of any live key, and a scan of a trip.
  kAbsentReads,   // A hundred lookups of keys that were never written.
  kAcrossGroups,  // A scan of fifty rows from any key.
};

// Sums, by name.
using Totals = std::map<std::string, double>;

class Node {
 public:
  Node(Shape shape, size_t memtable_size, size_t run_count_max, bool cached)
      : memtable_size_(memtable_size),
        rig_({.file_size = kFileSize, .run_count_max = run_count_max}, cached ? kGiB : 0) {
    for (size_t i = 0; i < kTreeCount; ++i) {
      replicas_.emplace_back(LedgerLoad(kLiveBytes / LedgerLoad(1).record_size(), shape, i),
                             rig_.engine->NewTree({}, i));
    }
  }

  // Gives the next tree a memtable's worth of SETs, flushes it, and merges what is due.
  void Turn() {
    LedgerLoad& load = replicas_[turn_ % kTreeCount].load;
    Tree* tree = replicas_[turn_++ % kTreeCount].tree.get();
    for (size_t bytes = 0; bytes < memtable_size_; bytes += load.record_size()) {
      load.Set([&](std::string_view key, std::optional<std::string_view> value) {
        rig_.log.Write(*tree, key, value);
      });
      totals["user_bytes"] += static_cast<double>(load.record_size());
    }
    tree->Retain({rig_.log.position});
    AddCpuTime(totals["flush_ns"], [&] { Flush(*tree); });
    AddCpuTime(totals["merge_ns"], [&] {
      MergeWhileDue(*tree);
      while (Tree* swept = NextToSweep()) WEIR_CHECK(Complete(*swept, swept->PlanSweep()).ok());
    });
    rig_.background.RunAll();

    double live = 0;
    for (Replica& replica : replicas_) {
      live += static_cast<double>(replica.load.live_count() * replica.load.record_size());
    }
    totals["space"] += static_cast<double>(rig_.engine->disk_bytes()) / live;
    totals["runs"] += static_cast<double>(tree->Stats().run_count);
  }

  // Reads the last turn's tree. Counts the device's reads, and the time, for each kind of read.
  void Read(Reads reads) {
    LedgerLoad& load = replicas_[(turn_ - 1) % kTreeCount].load;
    Tree* tree = replicas_[(turn_ - 1) % kTreeCount].tree.get();
    const auto count = [&](const std::string& name, size_t percent, auto read) {
      const size_t read_count = memtable_size_ / load.record_size() * percent / 100;
      const uint64_t before = rig_.disk->read_count();
      double ns = 0;
      AddCpuTime(ns, [&] {
        for (size_t i = 0; i < read_count; ++i) read();
      });
      totals[name + "_reads"] +=
          static_cast<double>(rig_.disk->read_count() - before) / static_cast<double>(read_count);
      totals[name + "_us"] += ns / 1000 / static_cast<double>(read_count);
    };
    const auto scan = [&](Bounds interval, uint64_t row_count) {
      WEIR_CHECK(
          ReadPage(*tree->Scan({std::move(interval), false, kNewest, row_count, kMiB})).ok());
    };
    const auto get = [&](std::string_view key) { return Answer(tree->Get(key, kNewest)).value(); };
    if (reads == kLedgerReads) {
      count("get", 50, [&] { WEIR_CHECK(get(load.AnyKey()) == std::string(300, 'v')); });
      count("scan", 1, [&] { scan(load.TripToScan(), 100); });
    } else if (reads == kAbsentReads) {
      count("get", 100, [&] { WEIR_CHECK(!get(load.AbsentKey())); });
    } else if (reads == kAcrossGroups) {
      count("scan", 1, [&] { scan({std::string(load.AnyKey())}, 50); });
    }
  }

  Totals totals;

 private:
  struct Replica {
    LedgerLoad load;
    std::unique_ptr<Tree> tree;
  };

  Tree* NextToSweep() {
    double excess = 0;
    double best_merit = 0;
    Tree* best = nullptr;
    for (const Replica& replica : replicas_) {
      const TreeStats stats = replica.tree->Stats();
      const auto garbage = static_cast<double>(stats.garbage_bytes);
      excess += garbage - kGarbageShare * (static_cast<double>(stats.stored_bytes) - garbage);
      const double merit = stats.sweep.merit;
      if (merit > best_merit) std::tie(best_merit, best) = std::pair(merit, replica.tree.get());
    }
    return excess > 0 ? best : nullptr;
  }

  const size_t memtable_size_;
  Rig rig_;
  std::deque<Replica> replicas_;
  size_t turn_ = 0;
};

// Arguments: how many memtables make the live bytes, the bound on runs, whether all files are in
// memory or none, and the Reads. After the load it writes three times the live bytes, and then
// measures over four times more.
void Space(benchmark::State& state, Shape shape) {
  const size_t lap = kTreeCount * state.range(0);
  Node node(shape, kLiveBytes / state.range(0), state.range(1), state.range(2) != 0);
  const auto turn = [&] {
    node.Turn();
    node.Read(static_cast<Reads>(state.range(3)));
  };
  const bool growing = shape == Shape::kGrowing;
  for (size_t i = 0; i < (growing ? 0 : 4 * lap); ++i) turn();
  node.totals.clear();
  const std::map<std::string, std::string> counters{{"flushed", "flush_written_bytes"},
                                                    {"merged", "merge_written_bytes"},
                                                    {"merge_read", "merge_read_bytes"}};
  Totals before;
  for (const auto& [name, counter] : counters)
    before[name] = static_cast<double>(CounterValue(counter));
  const size_t turn_count = (growing ? 1 : 4) * lap;
  for ([[maybe_unused]] auto iteration : state) {
    for (size_t i = 0; i < turn_count; ++i) turn();
  }

  const double user_bytes = node.totals.extract("user_bytes").mapped();
  const double set_count = user_bytes / static_cast<double>(LedgerLoad(1).record_size());
  for (const auto& [name, sum] : node.totals) {
    state.counters[name] =
        sum / (name.ends_with("_ns") ? set_count : static_cast<double>(turn_count));
  }
  for (const auto& [name, counter] : counters) {
    state.counters[name] = (static_cast<double>(CounterValue(counter)) - before[name]) / user_bytes;
  }
}

void Sizes(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"memtables", "bound", "cached", "reads"})
      ->ArgsProduct({{12, 64, 256}, {24, 192}, {0}, {kLedgerReads}})
      ->ArgsProduct({{64}, {24, 192}, {0}, {kNone, kAbsentReads, kAcrossGroups}})
      ->ArgsProduct({{12, 64}, {24, 192}, {1}, {kLedgerReads, kAcrossGroups}});
  benchmark->Iterations(1)->Unit(benchmark::kSecond);
}

BENCHMARK_CAPTURE(Space, ledger, Shape::kLedger)->Apply(Sizes);
BENCHMARK_CAPTURE(Space, time_ordered, Shape::kTimeOrdered)->Apply(Sizes);
BENCHMARK_CAPTURE(Space, long_trips, Shape::kLongTrips)->Apply(Sizes);
BENCHMARK_CAPTURE(Space, uniform, Shape::kUniform)->Apply(Sizes);
BENCHMARK_CAPTURE(Space, skewed, Shape::kSkewed)->Apply(Sizes);
BENCHMARK_CAPTURE(Space, growing, Shape::kGrowing)->Apply(Sizes);
BENCHMARK_CAPTURE(Space, random_lives, Shape::kRandomLives)->Apply(Sizes);

}  // namespace
}  // namespace weir::store
