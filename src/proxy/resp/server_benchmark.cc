// What the front end alone costs per command, with a store that does next to nothing.

#include <benchmark/benchmark.h>
#include <fmt/core.h>

#include "proxy/resp/test_rig.h"

namespace weir::resp {
namespace {

class InstantStore : public FakeStore {
 public:
  void Write(std::span<const Operation> /*steps*/, client::Completion& to, uint64_t tag) override {
    writes_.emplace_back(&to, tag);
  }
  void Read(std::string_view /*key*/, bool /*presence_only*/, client::Completion& to,
            uint64_t tag) override {
    reads_.emplace_back(&to, tag);
  }

  // One round trip, in which reads are the quicker. False if nothing was asked.
  bool Answer() {
    const bool asked = !reads_.empty() || !writes_.empty();
    const Outcome applied{.applied = true};
    for (const auto& [to, tag] : reads_) to->OnRead(tag, {}, value, {});
    for (const auto& [to, tag] : writes_) to->OnWritten(tag, {}, {&applied, 1});
    reads_.clear();
    writes_.clear();
    return asked;
  }

  const std::string value = std::string(300, 'v');

 private:
  std::vector<std::pair<client::Completion*, uint64_t>> writes_;
  std::vector<std::pair<client::Completion*, uint64_t>> reads_;
};

// Each connection sends GET and SET in turn, `depth` commands at a time.
void GetsAndSets(benchmark::State& state) {
  const int64_t connection_count = state.range(0);
  const int64_t depth = state.range(1);
  const int64_t key_count = state.range(2);
  ManualLoop loop;
  InstantStore store;
  std::vector<Peer> peers(connection_count);
  const auto server = Server::Create(loop, store, {});
  for (Peer& peer : peers) server->Accept(std::make_unique<FakeStream>(peer));
  std::string batches[2];
  for (int64_t i = 0; i < 2 * depth; ++i) {
    const std::string key = fmt::format("ledger/{{trip:{:08}}}fare", i % key_count);
    batches[i / depth] += i % 2 == 0 ? Encoding({"GET", key}) : Encoding({"SET", key, store.value});
  }

  int64_t round_trips = 0;
  for (int64_t round = 0; state.KeepRunningBatch(connection_count * depth); ++round) {
    for (Peer& peer : peers) {
      peer.output.Clear();
      peer.receiver->OnData(batches[round % 2]);
    }
    for (loop.Turn(); store.Answer(); ++round_trips) loop.Turn();
  }
  state.counters["commands_per_round_trip"] =
      static_cast<double>(state.iterations()) / static_cast<double>(round_trips * connection_count);
}

BENCHMARK(GetsAndSets)
    ->ArgNames({"connections", "depth", "keys"})
    ->Args({1, 256, 1000})
    ->Args({50, 16, 1000})
    ->Args({5000, 1, 1000})
    ->Args({1, 256, 1});

}  // namespace
}  // namespace weir::resp
