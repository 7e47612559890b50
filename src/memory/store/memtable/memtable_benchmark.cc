#include <benchmark/benchmark.h>

#include "memory/store/ledger_rig.h"
#include "memory/store/lookup_batch.h"
#include "memory/store/record.h"

namespace weir::store {
namespace {

constexpr uint64_t kKeyCount = 200000;  // About 64 MiB.

// The same keys in one memtable or in twenty.
void LookupWithWaitingMemtables(benchmark::State& state) {
  Rig rig;
  TestLog log(*rig.arena, kMiB);
  const auto tree = rig.engine->NewTree({}, 1);
  LedgerKeys keys;
  const std::string value(300, 'v');
  for (uint64_t i = 0; i < kKeyCount; ++i) {
    if (i % (kKeyCount / state.range(0)) == 0) tree->Rotate();
    log.Write(*tree, keys.Key(i), value);
  }
  std::mt19937_64 random(1);
  for ([[maybe_unused]] auto iteration : state) {
    WEIR_CHECK(tree->Get(keys.Key(random() % kKeyCount), kNewest).value);
  }
}
BENCHMARK(LookupWithWaitingMemtables)->Arg(1)->Arg(20);

// Of a million keys, in one memtable or in ten runs.
void LookupInBatches(benchmark::State& state) {
  constexpr uint64_t kCount = 1000000;
  Rig rig({}, kGiB);
  TestLog log(*rig.arena, kMiB);
  const auto tree = rig.engine->NewTree({}, 1);
  LedgerKeys keys;
  for (uint64_t i = 1; i <= kCount; ++i) {
    log.Write(*tree, keys.Key(i), std::string(300, 'v'));
    if (state.range(0) != 0 && i % (kCount / 10) == 0) Flush(*tree);
  }
  std::mt19937_64 random(1);
  LookupBatch batch;
  Buffer reply;
  const auto answer = [&](size_t /*number*/, Lookup& found) { reply.Append(found.value.value()); };
  while (state.KeepRunningBatch(state.range(1))) {
    for (int64_t i = 0; i < state.range(1); ++i) batch.Add(keys.Key(1 + random() % kCount));
    reply.Clear();
    tree->Get(batch, kNewest, answer);
    batch.Finish(answer);
  }
}
BENCHMARK(LookupInBatches)->ArgNames({"flushed", "batch"})->ArgsProduct({{0, 1}, {1, 4, 32}});

// Trips of that many rows, of which 256 grow at a time.
void ScanOfATripInAMemtable(benchmark::State& state) {
  const uint64_t trip_count = kKeyCount / state.range(0) / 256 * 256;
  const auto trip = [](uint64_t number) { return fmt::format("ledger/{{trip:{:016x}", number); };
  Rig rig;
  TestLog log(*rig.arena, kMiB);
  const auto tree = rig.engine->NewTree({}, 1);
  for (uint64_t i = 0; i < trip_count * state.range(0); ++i) {
    const uint64_t round = i / 256;
    const uint64_t number = round / state.range(0) * 256 + i % 256;
    log.Write(*tree, fmt::format("{}}}t{:05}", trip(number), round % state.range(0)),
              std::string(300, 'v'));
  }
  std::mt19937_64 random(1);
  for ([[maybe_unused]] auto iteration : state) {
    const std::string stem = trip(random() % trip_count);
    WEIR_CHECK(ReadPage(*tree->Scan({{stem + '}', stem + '~'}, false, kNewest, 100, kMiB})).ok());
  }
}
BENCHMARK(ScanOfATripInAMemtable)->Arg(5)->Arg(50);

void OldVersionOfAHotKey(benchmark::State& state) {
  Rig rig;
  const auto tree = rig.engine->NewTree({}, 1);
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
  std::unique_ptr<Tree> tree = rig.engine->NewTree({}, 1);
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
      time("insert", [&] { tree->Insert(key, key.substr(key.size()), i + 1, block); });
      if (i % kKeyCount == 0) time("seal", [&] { tree->Rotate(); });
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
