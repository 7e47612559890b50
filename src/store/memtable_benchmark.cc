#include <benchmark/benchmark.h>

#include "store/ledger_rig.h"
#include "store/record.h"

namespace weir::store {
namespace {

constexpr uint64_t kKeyCount = 200000;  // About 64 MiB.

// The same keys in one memtable or in twenty.
void LookupWithWaitingMemtables(benchmark::State& state) {
  Rig rig;
  TestLog log(*rig.arena, kMiB);
  const auto tree = rig.shelf->NewTree({}, 1);
  LedgerKeys keys;
  const std::string value(300, 'v');
  for (uint64_t i = 0; i < kKeyCount; ++i) {
    if (i % (kKeyCount / state.range(0)) == 0) tree->Seal();
    log.Write(*tree, keys.Key(i), value);
  }
  std::mt19937_64 random(1);
  for ([[maybe_unused]] auto iteration : state) {
    WEIR_CHECK(tree->Get(keys.Key(random() % kKeyCount), kNewest).value);
  }
}
BENCHMARK(LookupWithWaitingMemtables)->Arg(1)->Arg(20);

void OldVersionOfAHotKey(benchmark::State& state) {
  Rig rig;
  const auto tree = rig.shelf->NewTree({}, 1);
  for (int64_t i = 0; i < state.range(0); ++i) rig.log.Write(*tree, "hot", "value");
  std::mt19937_64 random(1);
  for ([[maybe_unused]] auto iteration : state) {
    WEIR_CHECK(tree->Get("hot", 1 + random() % state.range(0)).value);
  }
}
BENCHMARK(OldVersionOfAHotKey)->Arg(1000000);

// The longest single call, in microseconds of CPU time, with twenty memtables of 64 MiB.
void LongestCalls(benchmark::State& state) {
  Rig rig;
  const pool::Block block = rig.arena->Allocate(256 * kMiB, pool::Arena::Use::kLog);
  std::unique_ptr<Tree> tree = rig.shelf->NewTree({}, 1);
  const auto time = [&](const char* name, auto call) {
    double spent_ns = 0;
    AddCpuTime(spent_ns, call);
    state.counters[name] = std::max<double>(state.counters[name], spent_ns / 1000);
  };
  LedgerKeys keys;
  char* out = block->data();
  for ([[maybe_unused]] auto iteration : state) {
    for (uint64_t i = 0; i < 20 * kKeyCount; ++i) {
      const std::string_view key(out, keys.Key(i).size());
      out = CopyBytes(keys.Key(i), out);
      time("insert", [&] { tree->Insert(key, "", i + 1, block); });
      if (i % kKeyCount == 0) time("seal", [&] { tree->Seal(); });
    }
    time("scan", [&] { tree->Scan({{}, false, kNewest, 100, kMiB})->ReadIfResident(); });
    std::unique_ptr<Job> job;
    time("plan", [&] { job = tree->PlanFlush(); });
    while (!job->Step().value().done) continue;
    std::string middle;
    time("middle", [&] { middle = tree->MiddleKey(); });
    time("install", [&] { tree->Install(std::move(job)); });
    time("middle", [&] { middle = tree->MiddleKey(); });
    time("split", [&] { tree->Split(middle); });
    time("drop", [&] { tree = nullptr; });
  }
}
BENCHMARK(LongestCalls)->Iterations(1);

}  // namespace
}  // namespace weir::store
