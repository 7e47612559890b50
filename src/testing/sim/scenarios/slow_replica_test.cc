// What a slow or stalled memory node costs its ranges.

#include "common/base/counter.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

// The parameter is the node. One of the three is that which the range favours.
class SlowReplica : public Scenario, public testing::WithParamInterface<size_t> {
 protected:
  // A lookup and a write that reads, each millisecond. Returns the waits, longest first.
  std::vector<Duration> Read(Duration length) {
    std::vector<Duration> waits;
    for (int i = 0; i < length / 1ms; ++i, scene_.Pass(1ms)) {
      scene_.UseClient(0, [&, key = std::to_string(i)](Store& store) {
        const auto record = [&, start = scene_.now()](Status status, auto /*result*/) {
          waits.push_back(status.ok() ? scene_.now() - start : 1h);
        };
        const Operation step{.kind = Operation::Kind::kErase,
                             .key = key,
                             .condition = Operation::Condition::kPresent};
        store.Get(key, record);
        store.Transact({&step, 1}, record);
      });
    }
    while (std::ssize(waits) < 2 * (length / 1ms)) scene_.Pass(1ms);
    std::ranges::sort(waits, std::greater());
    return waits;
  }

  Scene scene_{3};
};

TEST_P(SlowReplica, AStallCostsNoReadMuch) {
  Read(100ms);
  scene_.Freeze(GetParam(), 50ms, 300ms);
  EXPECT_LE(Read(500ms).front(), 20ms);
}

// It answers too often to count as quiet.
TEST_P(SlowReplica, ItDropsOutWithinSeconds) {
  for (int i = 0; i < 1000; ++i) scene_.Freeze(GetParam(), i * 6ms, 5900us);
  Read(5s);
  EXPECT_LE(Read(500ms)[10], 4ms);
}

INSTANTIATE_TEST_SUITE_P(, SlowReplica, testing::Values(0, 1, 2));

// A value takes 10 ms to arrive, so the node seems quiet between any two.
TEST_F(Scenario, ReadsThatAreLateForTheirSizeAreNotAllHedged) {
  Scene scene({.physics = {.byte_time_ns = 10, .socket_buffer_size = 2 * kMiB},
               .compute_count = 1,
               .compute_lanes = 1,
               .memory_count = 3,
               .memory_lanes = 1,
               .lease_timeout = 20ms,
               .replica = {.memtable_size = 256 * kMiB, .journal_size = 512 * kMiB},
               .arena = {.budget = 1024 * kMiB, .log_budget = 512 * kMiB}});
  std::deque<std::string> keys;
  std::vector<Operation> steps;
  for (int i = 0; i < 60; ++i) {
    scene.Put(keys.emplace_back("{g}" + std::to_string(i)), std::string(kMiB, 'v'));
    steps.push_back({.kind = Operation::Kind::kErase,
                     .key = keys.back(),
                     .condition = Operation::Condition::kEquals});
  }
  for (int i = 0; i < 30; ++i) ASSERT_EQ(scene.Get(keys[0]).size(), kMiB);
  const auto all = Counter::All();
  const Counter& hedges = **std::ranges::find(all, "weir_owner_read_hedges_total", &Counter::name);
  const uint64_t before = hedges.value();
  EXPECT_EQ(scene.Write(steps), Status::Code::kOk);
  EXPECT_LE(hedges.value() - before, 70);
}

// With round trips of 2 ms, a mark would take longer than the third copy.
TEST_F(Scenario, WithoutWitnessesEtcdIsAskedOnlyOnceTheThirdCopyIsSeveralRoundTripsLate) {
  Scene scene(3);
  const auto set_lag = [&](size_t index, Duration lag) {
    scene.network().SetLag(scene.compute().host(), scene.memory(index).host(), lag);
  };
  for (const size_t index : {0, 1, 2}) set_lag(index, 2ms);
  for (int count = 0; count < 200; ++count) scene.Put("x", "even");
  const auto leaves_mark = [&](Duration lag) {
    const uint64_t before = scene.memory(0).mark().journal_durable_end;
    set_lag(2, lag);
    scene.Put("x", "late");
    scene.Pass(lag);
    return scene.memory(0).mark().journal_durable_end != before;
  };
  EXPECT_FALSE(leaves_mark(8ms));
  EXPECT_TRUE(leaves_mark(20ms));
}

// The two directions of its link open briefly and in turn, so it never holds the latest commit.
TEST_F(Scenario, ANewCopyThatAlwaysTrailsJoinsUnderSteadyWrites) {
  for (const Duration trail : {10ms, 40ms}) {
    SCOPED_TRACE(trail.count());
    Scene scene({.compute_count = 1,
                 .compute_lanes = 1,
                 .memory_count = 4,
                 .memory_lanes = 1,
                 .lease_timeout = 20ms,
                 .replica = {.memtable_size = 64 * kMiB, .journal_size = 512 * kMiB},
                 .arena = {.budget = 256 * kMiB, .log_budget = 128 * kMiB}});
    Names members;
    scene.compute().set_watch([&](uint32_t /*lane*/, const owner::Replicator& log) {
      if (log.settled()) members = log.range().replicas;
    });
    const Names wanted = {"memory-1", "memory-2", "memory-3"};
    scene.BeginCall(wire::Reconfigure{1, kFirstSet, wanted}, [](const auto& /*result*/) {});
    Node* from = &scene.compute();
    Node* to = &scene.memory(3);
    for (const Duration end = scene.now() + 10s; members != wanted && scene.now() < end;) {
      scene.CutOff(*from, *to, 2 * trail - 1ms);
      std::swap(from, to);
      for (int i = 0; i < trail / 1ms; ++i, scene.Pass(1ms)) scene.BeginPut("x", "value");
    }
    EXPECT_EQ(members, wanted);
  }
}

}  // namespace
}  // namespace weir::sim
