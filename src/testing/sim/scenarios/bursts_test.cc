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
