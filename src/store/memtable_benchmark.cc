#include <benchmark/benchmark.h>

#include "store/ledger_rig.h"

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

}  // namespace
}  // namespace weir::store
