// The feed dates a change by its sender's clock, whatever other clients' clocks say.

#include "protocol/wire/operations.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

// The parameter says whether the upgrade is finished. Until then, no date can be stored.
class FeedTimes : public Scenario, public testing::WithParamInterface<bool> {
 protected:
  template <class Begin>
  void Await(Begin begin) {
    done_ = false;
    scene_.UseClient(0, begin);
    while (!done_) scene_.Pass(1ms);
  }
  void End(Status status) {
    EXPECT_TRUE(status.ok()) << status.message;
    done_ = true;
  }
  int64_t WallMs() const { return (kWallTimeAtStart + scene_.now()) / 1ms; }

  static Settings RoomySettings() {
    Settings settings = Scene::SettingsFor(3, /*ack_disk=*/true, 1);
    settings.replica = {.memtable_size = 8 * kMiB, .journal_size = 64 * kMiB};
    settings.arena = {.budget = 64 * kMiB, .log_budget = 32 * kMiB};
    return settings;
  }

  Scene scene_{RoomySettings()};
  bool done_ = false;
};

TEST_P(FeedTimes, AReaderWhoseClockIsAheadMisdatesNoWrite) {
  const bool is_upgraded = GetParam();
  scene_.compute().directory()->RaiseLevel(is_upgraded ? kKnownLevel : log::kDatesLevel - 1);
  scene_.Pass(2s);
  ASSERT_TRUE(scene_.Call(wire::Split{"m"}));
  uint64_t horizon = 0;
  scene_.compute().set_watch([&](uint32_t /*lane*/, const owner::Replicator& log) {
    horizon = std::max(horizon, log.retries().horizon());
  });
  scene_.Put("large", std::string(300'000, 'v'));
  Buffer step;
  wire::EncodeOperation(step, {.key = "large", .report = Operation::Report::kValue});
  const uint64_t ahead = (kWallTimeAtStart + std::chrono::years(1)).count();
  ASSERT_TRUE(scene_.Call(wire::Write{.client = 5, .number = ahead, .operations = step.view()}));
  scene_.Pass(60s);
  ASSERT_GT(horizon, ahead);

  std::string cursor;
  Await([&](Store& store) {
    store.OpenFeed({}, [&](Status status, std::string_view text) {
      cursor = text;
      End(status);
    });
  });
  const int64_t began = WallMs();
  for (const char* key : {"a", "x"})
    Await([&](Store& store) { store.Put(key, "plain", [&](Status status) { End(status); }); });
  const Operation steps[] = {{.kind = Operation::Kind::kAdd, .key = "y", .amount = 1},
                             {Operation::Kind::kPut, "z", "across"},
                             {Operation::Kind::kPut, "b", "across"}};
  Await([&](Store& store) {
    store.Transact(std::span(steps).first(is_upgraded ? 3 : 1),
                   [&](Status status, auto /*outcomes*/) { End(status); });
  });
  Await([&](Store& store) { store.EraseRange("c", "d", [&](Status status) { End(status); }); });
  const int64_t ended = WallMs();
  scene_.compute().directory()->RaiseLevel(kKnownLevel);
  scene_.Pass(2s);

  std::vector<int64_t> times;
  for (bool caught_up = false; !caught_up;) {
    Await([&](Store& store) {
      store.ReadFeed({cursor, 100}, [&](Status status, const FeedPage& page) {
        for (const Change& change : page.changes) times.push_back(change.written_at_ms);
        cursor = page.cursor;
        caught_up = !status.ok() || page.changes.empty();
        End(status);
      });
    });
  }
  EXPECT_EQ(times.size(), is_upgraded ? 6 : 4);
  for (const int64_t time : times)
    EXPECT_TRUE(is_upgraded ? began <= time && time <= ended : time == 0) << time - began;
}

INSTANTIATE_TEST_SUITE_P(Upgrade, FeedTimes, testing::Bool());

}  // namespace
}  // namespace weir::sim
