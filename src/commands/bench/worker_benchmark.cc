// The generator's own cost: the ledger load against a store that does almost nothing.

#include <benchmark/benchmark.h>

#include <thread>

#include "commands/bench/run.h"
#include "common/base/buffer.h"

namespace weir::bench {
namespace {

// Copies each request as a client would, and answers it in the next poll. Having no data, it
// answers a lookup with the last value written: wrong, but as costly to check as the right one.
class HollowClient final : public Client {
 public:
  void Put(std::string_view key, std::string_view value, WriteCallback done) override {
    last_value_ = value;
    Erase(key, std::move(done));
  }
  void Erase(std::string_view key, WriteCallback done) override {
    keys_.Append(key);
    writes_.push_back(std::move(done));
  }
  void Get(std::string_view key, GetCallback done) override {
    keys_.Append(key);
    lookups_.push_back(std::move(done));
  }
  void Scan(const ScanQuery&, ScanCallback done) override { scans_.push_back(std::move(done)); }
  void Transact(std::span<const Operation>, TransactionCallback) override { std::abort(); }
  void MultiGet(std::span<const std::string_view>, MultiGetCallback) override { std::abort(); }
  void OpenSnapshot(const SnapshotQuery&, OpenCallback) override { std::abort(); }
  void OpenFeed(const FeedQuery&, OpenCallback) override { std::abort(); }
  void ReadFeed(const FeedRead&, FeedCallback) override { std::abort(); }
  void CloseSnapshot(std::string_view, CloseCallback) override { std::abort(); }

  void Poll(std::chrono::nanoseconds timeout) override {
    if (writes_.empty() && lookups_.empty()) std::this_thread::sleep_for(timeout);
    Drain();
  }
  void Drain() override {
    for (const WriteCallback& done : writes_) done({});
    for (const GetCallback& done : lookups_) done({}, last_value_);
    for (const ScanCallback& done : scans_) done({}, {});
    writes_.clear();
    lookups_.clear();
    scans_.clear();
    keys_.Clear();
  }

 private:
  Buffer keys_;
  std::string last_value_;
  std::vector<WriteCallback> writes_;
  std::vector<GetCallback> lookups_;
  std::vector<ScanCallback> scans_;
};

void Ledger(benchmark::State& state) {
  Settings settings = {.duration = 5s};
  settings.shape.rate = state.range(0);
  settings.shape.keys = state.range(1);
  const Surroundings surroundings = {[](uint32_t) { return std::make_unique<HollowClient>(); }};
  const std::atomic<bool> stop = false;
  for ([[maybe_unused]] const auto iteration : state) {
    const Result result = Run(Complete(settings, 32).value(), surroundings, stop).value();
    double operations = 0;
    for (const Outcomes& outcomes : result.tally.outcomes) operations += outcomes.waits.count();
    state.counters["threads"] = result.settings.threads;
    state.counters["writes_per_s"] = result.Rate(kWrite);
    state.counters["cpu_ns_per_operation"] = 1e9 * result.costs.own_cpu_s / operations;
    state.counters["p50_ms"] = Milliseconds(result.tally.outcomes[kWrite].Quantile(0.5).value());
    state.counters["stall_ms"] = Milliseconds(result.tally.worst_stall);
  }
}
BENCHMARK(Ledger)
    ->ArgNames({"rate", "keys"})
    ->Args({10'000, 100'000})
    ->Args({300'000, 20'000'000})
    ->Args({1'800'000, 120'000'000})
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace weir::bench
