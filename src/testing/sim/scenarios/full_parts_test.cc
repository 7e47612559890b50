// Transactions across groups whose part is short of disk.

#include <gtest/gtest-spi.h>

#include <deque>

#include "protocol/wire/intent_calls.h"
#include "protocol/wire/operations.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

using Kind = wire::IntentCall::Kind;

// A Prepare is admitted by its own size, and a Finish has the room that is kept for erasures.
TEST_F(Scenario, OpenBugDeliveriesTakeADiskPastItsLimit) {
  constexpr uint64_t kLimit = 8 * kMiB;
  constexpr size_t kValueSize = 64 * kKiB;
  Settings settings = Scene::SettingsFor(3, /*ack_disk=*/true, /*compute_count=*/1);
  settings.replica.disk_limit = kLimit;
  settings.replica.memtable_size = 128 * kKiB;
  settings.arena = {.budget = 64 * kMiB, .log_budget = 32 * kMiB};
  Scene scene(settings);
  scene.compute().directory()->RaiseLevel(kKnownLevel);
  scene.Pass(2s);
  ASSERT_TRUE(scene.Call(wire::Extend{}));
  std::deque<std::string> items;
  Chance chance(1);
  for (const Kind kind : {Kind::kPrepare, Kind::kFinish}) {
    for (uint64_t id = 1; id <= 2 * kLimit / kValueSize; ++id) {
      std::string value(kind == Kind::kFinish ? kValueSize : 0, 0);
      for (char& byte : value) byte = static_cast<char>(chance.Below(256));
      Buffer step;
      wire::EncodeOperation(step, {Operation::Kind::kPut, std::to_string(id), value});
      const wire::IntentCall call{.kind = kind,
                                  .intent = id,
                                  .operations = step.view(),
                                  .own_key = "x",
                                  .number = uint64_t{1} << 62};
      scene.BeginCall(wire::IntentBatch{items.emplace_back(Encoded(Encoded(call)))},
                      [](const auto& /*result*/) {});
    }
    scene.Pass(100ms);
  }
  scene.Pass(2s);
  const uint64_t used = scene.memory(0).CopyDisks().front()->used_bytes();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(used, kLimit), "used");
}

}  // namespace
}  // namespace weir::sim
