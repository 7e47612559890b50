// What a memory node's trees write, keep and read under each shape of load, on a disk in memory.
// The node sweeps as replica::Upkeep does. All figures but the times are counts, and repeat
// exactly.

#include <benchmark/benchmark.h>

#include "store/ledger_rig.h"
#include "store/value_store.h"

namespace weir::store {
namespace {

constexpr size_t kTreeCount = 8;
// A twentieth of a usual range. Files and memtables shrink with it.
constexpr uint64_t kLiveBytes = 32 * kMiB;
constexpr size_t kFileSize = 4 * kMiB;
constexpr size_t kReadCount = 50;
// What one collection of values frees, as a share of the live bytes.
constexpr double kCollected = 0.08;

// Sums, by name.
using Totals = std::map<std::string, double>;

class Node {
 public:
  Node(Shape shape, size_t memtable_size, double garbage_share, bool cached, int64_t layout)
      : memtable_size_(memtable_size),
        garbage_share_(layout == 1 ? garbage_share : 0.5),
        space_max_(1.04 + garbage_share),
        rig_({.file_size = kFileSize}, cached ? kGiB : 0) {
    if (layout == 2) values.emplace(*rig_.disk, *rig_.arena, ValueStore::Mode::kAtFlush, kFileSize);
    if (layout == 3)
      values.emplace(*rig_.disk, *rig_.arena, ValueStore::Mode::kInJournal, kFileSize);
    for (size_t i = 0; i < kTreeCount; ++i) {
      replicas_.emplace_back(LedgerLoad(kLiveBytes / LedgerLoad(1).record_size(), shape, i),
                             rig_.shelf->NewTree({}, i));
    }
  }

  // Gives the next tree a memtable's worth of SETs, flushes it, and merges what is due.
  void Turn() {
    auto& [load, tree] = replicas_[turn_++ % kTreeCount];
    for (size_t bytes = 0; bytes < memtable_size_; bytes += load.record_size()) {
      load.Set([&](std::string_view key, std::optional<std::string_view> value) {
        if (values) return values->Write(*tree, key, value, ++rig_.log.position);
        rig_.log.Write(*tree, key, value);
      });
      totals["user_bytes"] += static_cast<double>(load.record_size());
    }
    tree->Retain({rig_.log.position});
    if (values) values->Retain({rig_.log.position});
    AddCpuTime(totals["flush_ns"], [&] {
      if (values) values->BeforeFlush(*tree);
      Flush(*tree);
    });
    AddCpuTime(totals["merge_ns"], [&] {
      MergeWhileDue(*tree);
      while (Tree* swept = NextToSweep()) WEIR_CHECK(Complete(*swept, swept->PlanSweep()).ok());
    });
    rig_.background.RunAll();

    double live = 0;
    for (Replica& replica : replicas_) {
      live += static_cast<double>(replica.load.live_count() * replica.load.record_size());
    }
    const auto space = [&] { return static_cast<double>(rig_.disk->used_bytes()) / live; };
    if (values && space() > space_max_ + kCollected / 2) {
      AddCpuTime(totals["merge_ns"], [&] { values->Collect(std::llround(kCollected * live)); });
    }
    totals["space"] += space();
    totals["runs"] += static_cast<double>(tree->Stats().run_count);
  }

  // Counts the device's reads, and the time, for each kind of read.
  void Read() {
    auto& [load, tree] = replicas_[turn_ % kTreeCount];
    const auto count = [&](const std::string& name, auto read) {
      const uint64_t before = rig_.disk->read_count();
      const uint64_t values_before = values ? values->counts().read_count : 0;
      double ns = 0;
      AddCpuTime(ns, [&] {
        for (size_t i = 0; i < kReadCount; ++i) read();
      });
      totals[name + "_reads"] += static_cast<double>(rig_.disk->read_count() - before) / kReadCount;
      if (values) {
        totals["value_" + name + "_reads"] +=
            static_cast<double>(values->counts().read_count - values_before) / kReadCount;
      }
      totals[name + "_us"] += ns / 1000 / kReadCount;
    };
    const auto scan = [&](Bounds interval, uint64_t row_count) {
      if (values) {
        values->Scan(*tree, {std::move(interval), false, kNewest, row_count, kMiB});
        return;
      }
      WEIR_CHECK(
          ReadPage(*tree->Scan({std::move(interval), false, kNewest, row_count, kMiB})).ok());
    };
    count("get", [&] {
      const std::string_view key = load.AnyKey();
      const auto value =
          values ? values->Get(*tree, key, kNewest) : Answer(tree->Get(key, kNewest)).value();
      WEIR_CHECK(value == std::string(300, 'v'));
    });
    count("trip", [&] { scan(load.TripToScan(), 100); });
    count("scan50", [&] { scan({std::string(load.AnyKey())}, 50); });
  }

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
      excess += garbage - garbage_share_ * (static_cast<double>(stats.stored_bytes) - garbage);
      const double merit = stats.sweep.merit;
      if (merit > best_merit) std::tie(best_merit, best) = std::pair(merit, replica.tree.get());
    }
    return excess > 0 ? best : nullptr;
  }

  const size_t memtable_size_;
  const double garbage_share_;
  const double space_max_;
  Rig rig_;
  std::deque<Replica> replicas_;
  size_t turn_ = 0;

 public:
  Totals totals;
  std::optional<ValueStore> values;
};

// Arguments: how many memtables make the live bytes, the garbage allowed in percent of those, and
// whether all files are in memory or none. After the load it writes three times the live bytes, and
// then measures over four times more.
void Space(benchmark::State& state, Shape shape) {
  const size_t lap = kTreeCount * state.range(0);
  Node node(shape, kLiveBytes / state.range(0), static_cast<double>(state.range(1)) / 100,
            state.range(2) != 0, state.range(3));
  const bool growing = shape == Shape::kGrowing;
  for (size_t turn = 0; turn < (growing ? 0 : 4 * lap); ++turn) node.Turn();
  node.totals.clear();
  const std::map<std::string, std::string> counters{{"flushed", "flush_written_bytes"},
                                                    {"merged", "merge_written_bytes"},
                                                    {"merge_read", "merge_read_bytes"}};
  const ValueStore::Counts values_before =
      node.values ? node.values->counts() : ValueStore::Counts();
  Totals before;
  for (const auto& [name, counter] : counters)
    before[name] = static_cast<double>(CounterValue(counter));
  const size_t turn_count = (growing ? 1 : 4) * lap;
  for ([[maybe_unused]] auto iteration : state) {
    for (size_t turn = 0; turn < turn_count; ++turn) {
      node.Turn();
      if (!growing) node.Read();
    }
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
  if (!node.values) return;
  const auto report = [&](const char* name, uint64_t ValueStore::Counts::* count) {
    state.counters[name] =
        static_cast<double>(node.values->counts().*count - values_before.*count) / user_bytes;
  };
  report("values_first", &ValueStore::Counts::first_bytes);
  report("values_moved", &ValueStore::Counts::moved_bytes);
  report("values_read", &ValueStore::Counts::collection_read_bytes);
}

void Sizes(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"memtables", "garbage", "cached", "layout"});
  // A log of values has the journal's room too.
  benchmark->ArgsProduct({{12, 64}, {25}, {0}, {1, 2}})->ArgsProduct({{12, 64}, {37}, {0}, {3}});
  benchmark->Iterations(1)->Unit(benchmark::kSecond);
}

BENCHMARK_CAPTURE(Space, ledger, Shape::kLedger)->Apply(Sizes);
BENCHMARK_CAPTURE(Space, time_ordered, Shape::kTimeOrdered)->Apply(Sizes);
BENCHMARK_CAPTURE(Space, long_trips, Shape::kLongTrips)->Apply(Sizes);
BENCHMARK_CAPTURE(Space, uniform, Shape::kUniform)->Apply(Sizes);
BENCHMARK_CAPTURE(Space, skewed, Shape::kSkewed)->Apply(Sizes);
BENCHMARK_CAPTURE(Space, growing, Shape::kGrowing)->Apply(Sizes);

}  // namespace
}  // namespace weir::store
