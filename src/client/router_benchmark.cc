// The router's CPU for each operation, without system calls. The times include an in-memory
// connection and an owner that only answers; Bare measures those alone.

#include <benchmark/benchmark.h>
#include <fmt/core.h>

#include "client/router.h"
#include "common/rpc/caller.h"
#include "common/rpc/server.h"
#include "common/rpc/test_loop.h"
#include "protocol/wire/batches.h"
#include "protocol/wire/owner_calls.h"

namespace weir::client {
namespace {

constexpr int kBatchSize = 256;
constexpr int kKeyCount = 1 << 14;

std::string Key(uint64_t index) { return fmt::format("ledger/{{trip:{:012}}}fare", index); }

struct Rig {
  explicit Rig(int64_t range_count) : range_size(kKeyCount / range_count) {
    loop.listeners["node"] = [this](auto stream) { server.Accept(std::move(stream)); };
    server.Handle<wire::Hold>([this](rpc::ReplyTo to, const wire::Hold& hold) {
      const int64_t range = std::stoll(std::string(hold.key.substr(13))) / range_size;
      const Descriptor descriptor{1, {Key(range * range_size), Key((range + 1) * range_size)}};
      server.Reply(to, wire::Hold::Reply{.route = {descriptor, 1, {.address = "node"}}});
    });
    HandleBatch<wire::WriteBatch>("");
    HandleBatch<wire::GetBatch>(Encoded(wire::Get::Reply{value}));
    server.Handle<wire::Get>(
        [this](rpc::ReplyTo to, auto&) { server.Reply(to, wire::Get::Reply{value}); });
    server.Handle<wire::Scan>(
        [this](rpc::ReplyTo to, auto&) { server.Reply(to, wire::Scan::Reply{}); });
    for (int i = 0; i < kKeyCount; ++i) keys.push_back(Key(loop.Random() % kKeyCount));
    for (const std::string& key : keys) router->Get(key, [](auto...) {});
    loop.RunFor(1s);
  }

  template <class Batch>
  void HandleBatch(const std::string& body) {
    server.Handle<Batch>([this, body](rpc::ReplyTo to, const Batch& batch) {
      uint32_t index = 0;
      answers.Clear();
      std::ignore = wire::ReadItems<typename Batch::Item>(batch.items, [&](const auto& /*item*/) {
        Encode(answers, wire::Answer{.index = index++, .body = body});
      });
      server.Reply(to, wire::Answers{answers.view()});
    });
  }

  template <class Issue>
  void Measure(benchmark::State& state, Issue issue) {
    size_t next = 0;
    int answer_count = 0;
    while (state.KeepRunningBatch(kBatchSize)) {
      answer_count = 0;
      for (int i = 0; i < kBatchSize; ++i) {
        issue(keys[next++ % kKeyCount],
              [&](const auto& end, auto...) { answer_count += end.ok(); });
      }
      if (!loop.RunUntil([&] { return answer_count == kBatchSize; })) state.SkipWithError("failed");
    }
  }

  const int64_t range_size;
  const std::string value = std::string(300, 'v');
  std::vector<std::string> keys;
  Buffer answers;
  rpc::TestLoop loop;
  rpc::Server server;
  std::unique_ptr<Router> router = MakeRouter(loop, {"node"});
};

void Bare(benchmark::State& state) {
  Rig rig(1);
  rpc::Caller caller(rig.loop, {"node"});
  rig.Measure(state, [&](std::string_view key, auto done) { caller.Call(wire::Get{key}, done); });
}
BENCHMARK(Bare);

void Put(benchmark::State& state) {
  Rig rig(state.range(0));
  rig.Measure(state,
              [&](std::string_view key, auto done) { rig.router->Put(key, rig.value, done); });
}
BENCHMARK(Put)->ArgName("ranges")->Arg(1)->Arg(64)->Arg(4096);

void Get(benchmark::State& state) {
  Rig rig(state.range(0));
  rig.Measure(state, [&](std::string_view key, auto done) { rig.router->Get(key, done); });
}
BENCHMARK(Get)->ArgName("ranges")->Arg(1)->Arg(64)->Arg(4096);

void Scan(benchmark::State& state) {
  Rig rig(64);
  rig.Measure(state,
              [&](const std::string& key, auto done) { rig.router->Scan({key, key + '~'}, done); });
}
BENCHMARK(Scan);

}  // namespace
}  // namespace weir::client
