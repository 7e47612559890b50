// The hash index against an always-ordered one, for a memtable of the ledger's writes.

#include <benchmark/benchmark.h>

#include <chrono>

#include "base/hash.h"
#include "store/ledger_rig.h"
#include "store/memtable_index.h"
#include "store/memtable_order.h"
#include "store/sources.h"

namespace weir::store {
namespace {

template <class Work>
double Time(size_t count, Work work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return static_cast<double>((std::chrono::steady_clock::now() - start).count()) / count;
}

void IndexChoice(benchmark::State& state) {
  const bool ordered = state.range(0);
  std::string log;
  log.reserve(state.range(1) * kMiB + kMiB);
  std::vector<Record> records;
  LedgerLoad load(3000000);
  for (int i = 0; i < 3000000; ++i) load.Set([](auto, auto) {});
  while (log.size() < state.range(1) * kMiB) {
    load.Set([&](std::string_view key, std::optional<std::string_view> value) {
      Record& record =
          records.emplace_back(Record{{&*log.end(), key.size()}, {}, records.size() + 1});
      log += key;
      if (value) record.value.emplace(&*log.end(), value->size()), log += *value;
    });
  }
  std::mt19937_64 random(1);
  std::vector<std::string> keys;
  for (int i = 0; i < 100000; ++i) keys.emplace_back(load.KeyToRead());
  double insert = 0, lookup = 0, sort = 0;
  for ([[maybe_unused]] auto iteration : state) {
    auto memtable = std::make_shared<Memtable>();
    MemtableIndex index(1);
    insert += Time(records.size(), [&] {
      for (const Record& record : records) {
        Entry& entry = memtable->Append(record, nullptr);
        ordered ? memtable->order().Extend(memtable->count())
                : index.Add(memtable, entry, Hash(record.key));
      }
      index.Settle();
    });
    std::vector<MemtableOrder::Item> items;
    Bounds from;
    lookup += Time(keys.size(), [&] {
      for (const std::string& key : keys) {
        if (!ordered) {
          benchmark::DoNotOptimize(index.Find(key, Hash(key), kNewest));
          continue;
        }
        from.start = key;
        items.clear();
        memtable->order().Collect(from, false, std::nullopt, kNewest, 1, items);
        benchmark::DoNotOptimize(!items.empty() && items[0].key == key);
      }
    });
    const Bounds all;
    if (!ordered)
      sort +=
          Time(records.size(), [&] { WEIR_CHECK(ReadMemtable(memtable, all)->Advance().ok()); });
  }
  state.counters["insert_ns"] = insert / state.iterations();
  state.counters["lookup_ns"] = lookup / state.iterations();
  state.counters["sort_ns"] = sort / state.iterations();
}
BENCHMARK(IndexChoice)
    ->ArgNames({"ordered", "MiB"})
    ->ArgsProduct({{0, 1}, {1, 16, 64}})
    ->Iterations(8);

}  // namespace
}  // namespace weir::store
