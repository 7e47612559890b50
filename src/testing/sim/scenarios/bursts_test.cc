// One client sends very many writes of one kind at once.

#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

TEST_F(Scenario, OneBurstOfRangeDeletesKeepsToTheirLimit) {
  Scene scene(3);
  for (const char* key : {"a", "z"}) scene.Put(key, "v");
  scene.OpenSnapshot();  // So no replica forgets any.
  std::deque<std::string> starts;
  std::vector<Operation> steps(10'000, {.kind = Operation::Kind::kEraseRange, .value = "n"});
  for (Operation& step : steps) step.key = starts.emplace_back(fmt::format("m{}", starts.size()));
  const size_t count = scene.WriteEach(steps).size();
  EXPECT_GE(count, 2048);
  EXPECT_LT(count, 2500);
}

// Each round trip to the replicas takes 4 ms.
struct QueuedErases : Scenario {
  QueuedErases() {
    for (const char* key : {"{one}a", "{one}b"}) scene.Put(key, "v");
    // So that both clients know the route.
    for (const size_t index : {0, 1})
      scene.UseClient(index, [](Store& store) { store.Get("any", [](Status, Value) {}); });
    scene.Pass(10ms);
    for (const size_t index : {0, 1, 2})
      scene.network().SetLag(scene.memory(index).host(), scene.compute().host(), 4ms);
  }

  void Erase(std::string_view key) {
    const Operation erase{
        .kind = Operation::Kind::kErase, .key = key, .report = Operation::Report::kPresence};
    scene.UseClient(0, [this, erase](Store& store) {
      store.Transact({&erase, 1}, [this, began = scene.now()](Status status, auto outcomes) {
        ASSERT_TRUE(status.ok());
        found.push_back(outcomes.front().was_present);
        longest = std::max(longest, scene.now() - began);
      });
    });
  }

  Scene scene{3};
  std::vector<bool> found;
  Duration longest{};
};

TEST_F(QueuedErases, ReadBesideTheBatchAheadOfThem) {
  for (const char* key : {"{one}a", "{one}b", "{one}c", "{one}b"}) {
    Erase(key);
    scene.Pass(500us);
  }
  scene.Pass(50ms);
  EXPECT_EQ(found, (std::vector{true, true, false, false}));
  EXPECT_LT(longest, 10ms);
}

TEST_F(QueuedErases, SeeWhatWasWrittenAfterTheirReadsBegan) {
  Erase("{one}a");
  scene.Pass(500us);
  Erase("{one}b");
  scene.Pass(500us);
  scene.UseClient(0, [](Store& store) { store.Put("{one}c", "v", [](Status /*status*/) {}); });
  Erase("{one}c");
  scene.Pass(50ms);
  EXPECT_EQ(found, (std::vector{true, true, true}));
}

TEST_F(QueuedErases, SeeARangeDeleteAfterTheirReadsBegan) {
  Erase("{one}a");
  scene.Pass(500us);
  Erase("{one}b");
  scene.Pass(500us);
  const Operation clear{.kind = Operation::Kind::kEraseRange, .key = "a", .value = "~"};
  scene.UseClient(1, [&](Store& store) { store.Transact({&clear, 1}, [](Status, auto) {}); });
  scene.Pass(50ms);
  EXPECT_EQ(found, (std::vector{false, false}));
}

TEST_F(Scenario, WritesThatQueueTooLongInOneGroupAreRefusedInTime) {
  Scene scene(Settings{.physics = {.latency = 20ms},
                       .compute_count = 1,
                       .compute_lanes = 1,
                       .memory_count = 3,
                       .memory_lanes = 1,
                       .lease_timeout = 1s,
                       .replica = {.memtable_size = 16 * kKiB, .journal_size = kMiB},
                       .arena = {.budget = kMiB, .log_budget = 512 * kKiB}});
  std::set<Status::Code> codes;
  scene.UseClient(0, [&](Store& store) {
    for (int index = 0; index < 20'000; ++index) {
      const std::string key = fmt::format("{{one}}{}", index);
      const Operation erase{
          .kind = Operation::Kind::kErase, .key = key, .report = Operation::Report::kPresence};
      store.Transact({&erase, 1},
                     [&](Status status, auto /*outcomes*/) { codes.insert(status.code); });
    }
  });
  scene.Pass(20s);
  EXPECT_EQ(codes, (std::set{Status::Code::kOk, Status::Code::kBusy}));
}

}  // namespace
}  // namespace weir::sim
