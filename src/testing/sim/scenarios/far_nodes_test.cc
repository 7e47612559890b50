// The memory nodes are far away, and the leases are as long as the manual advises for that.

#include "testing/sim/actors/front_end.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

constexpr int kWriteCount = 20;

// Returns how many of a proxy's writes fail, one after another to one key.
int FailuresAt(Duration round_trip) {
  const Duration timeout = 100ms + 2 * round_trip;
  Scene scene(Settings{.compute_count = 1,
                       .compute_lanes = 1,
                       .memory_count = 3,
                       .memory_lanes = 1,
                       .lease_timeout = timeout,
                       .replica = {.memtable_size = 16 * kKiB, .journal_size = kMiB},
                       .arena = {.budget = kMiB, .log_budget = 512 * kKiB}});
  Network& network = scene.network();
  for (const size_t index : {0, 1, 2}) {
    network.SetLag(scene.compute().host(), scene.memory(index).host(), round_trip / 2);
    network.SetLag(scene.memory(index).host(), scene.compute().host(), round_trip / 2);
  }
  Host host("proxy", network.world(), network.physics());
  Process process(network, host);
  Loop& lane = process.AddLoop();
  FrontEnd front_end(network.world(), process.AddLoop(), {"compute-0"},
                     lease::LeasePeriods::LengthFor(timeout));
  const std::unique_ptr<Store> router =
      client::MakeRouter(lane, {"compute-0"}, client::Shedding::kOff, &front_end.origin());
  scene.Pass(10s);
  int failure_count = 0;
  for (int count = 0; count < kWriteCount; ++count) {
    std::optional<bool> ok;
    front_end.Stamp();
    lane.Post([&] { router->Put("k", "v", [&](Status status) { ok = status.ok(); }); });
    while (!ok.has_value()) scene.Pass(7ms);
    failure_count += *ok ? 0 : 1;
  }
  process.Stop();
  return failure_count;
}

using FarNodes = Scenario;

TEST_F(FarNodes, AProxyWritesAtTheAdvisedLease) {
  for (const Duration round_trip : {30ms, 80ms, 150ms, 200ms, 240ms, 300ms, 400ms}) {
    EXPECT_EQ(FailuresAt(round_trip), 0) << round_trip / 1ms << " ms";
  }
}

}  // namespace
}  // namespace weir::sim
