// A copy that takes longer to fill than any owner lasts.

#include "common/base/hash.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

// memory-2 has lost its disks, and lacks about six seconds' worth of files.
struct SlowRefill : Scene {
  SlowRefill()
      : Scene(Settings{.compute_count = 1,
                       .compute_lanes = 1,
                       .memory_count = 3,
                       .memory_lanes = 1,
                       .lease_timeout = 20ms,
                       .replica = Options(),
                       .arena = {.budget = 8 * kMiB, .log_budget = 4 * kMiB}}) {
    StopCleanly(2);
    for (int key = 0; key < 300; ++key) Put(std::to_string(key), ValueOf(key));
    Pass(3s);
    RestartOn(2, memory(2).EmptyDisks());
  }

  static replica::Options Options() {
    replica::Options options{.memtable_size = 256 * kKiB, .journal_size = 4 * kMiB};
    options.copy_bytes_per_second = kMiB;
    return options;
  }

  static std::string ValueOf(int key) {
    std::string value;
    while (value.size() < 20 * kKiB)
      value += std::to_string(Hash(std::to_string(key), value.size()));
    return value;
  }
};

TEST_F(Scenario, ARefillGoesOnWhereATakeoverBrokeItOff) {
  SlowRefill scene;
  Route route = scene.first;
  int takeover_count = 0;
  for (; !scene.Votes(2, 1); scene.Pass(1s)) {
    ASSERT_LT(++takeover_count, 30);
    route = scene.Call(wire::Take{route.range, route.epoch + 1}).value();
    scene.Put("x", std::string(4 * kKiB, 'x'));
  }
  EXPECT_GT(takeover_count, 1);
  scene.memory(0).Kill();
  for (int key = 0; key < 300; ++key)
    ASSERT_EQ(scene.Get(std::to_string(key)), SlowRefill::ValueOf(key));
}

TEST_F(Scenario, AnEmptyCopyIsRefilledThoughNoOwnerLastsHalfASecond) {
  SlowRefill scene;
  Route route = scene.first;
  for (int takeover_count = 0; !scene.Votes(2, 1); scene.Pass(300ms)) {
    ASSERT_LT(++takeover_count, 200);
    route = scene.Call(wire::Take{route.range, route.epoch + 1}).value();
  }
  scene.memory(0).Kill();
  for (int key = 0; key < 300; ++key)
    ASSERT_EQ(scene.Get(std::to_string(key)), SlowRefill::ValueOf(key));
}

}  // namespace
}  // namespace weir::sim
