// A snapshot lasts until it is closed, whatever happens to its ranges.

#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

using rpc::Code;

constexpr uint64_t kSnapshot = 7;
constexpr uint64_t kHourMs = 1h / 1ms;

// More than an owner remembers.
void CloseManyUnknownSnapshots(Scene& scene) {
  std::vector<std::optional<Code>> codes(2 * owner::EndedPins::kCountMax);
  uint64_t snapshot = kSnapshot;
  for (auto& code : codes) scene.BeginCall(wire::Unpin{"x", ++snapshot}, code);
  scene.Pass(50ms);
  ASSERT_EQ(std::ranges::count(codes, Code::kOk), codes.size());
}

TEST_F(Scenario, APinThatASplitMovesBeforeItCommitsCanBeRead) {
  size_t pinned_count = 0;
  for (Duration delay = 3s; delay < 4500ms; delay += 100ms) {
    Scene scene(3);
    scene.Put("x", "old");
    scene.Pass(delay);
    const wire::Stamp at = scene.Call(wire::Hold{"x"}).value().at;
    scene.Put("x", "new");
    for (const size_t index : {1, 2}) scene.Freeze(index, 0s, 1900ms);
    std::optional<Code> pinned;
    std::optional<Code> split;
    scene.BeginCall(wire::Pin{{"x", "y"}, at, kSnapshot, kHourMs}, pinned);
    scene.BeginCall(wire::Split{"m"}, split);
    scene.Pass(5s);
    if (pinned != Code::kOk) continue;
    ++pinned_count;
    const auto page =
        scene.Call(wire::Scan{.interval = {"x", "y"}, .limit = 1, .snapshot = kSnapshot});
    EXPECT_TRUE(page.has_value()) << delay / 1ms << " ms";
  }
  EXPECT_GT(pinned_count, 0);
}

// The replicas have yet to apply either, and the state at the end of the log shows no pin.
TEST_F(Scenario, APinThatASplitMovedOutlastsANewOwnerThatIsSlowToCommit) {
  Scene scene(3);
  scene.Put("x", "old");
  const wire::Stamp at = scene.Call(wire::Hold{"x"}).value().at;
  scene.Put("x", "new");
  scene.Pass(100ms);
  bool ended = false;
  std::optional<Code> pinned;
  std::optional<Code> split;
  // Both commit, and the owner's word of that never arrives.
  scene.compute().set_watch([&](uint32_t /*lane*/, const owner::Replicator& log) {
    if (log.range().bounds.end.empty() || std::exchange(ended, true)) return;
    for (const size_t index : {0, 1, 2}) scene.Freeze(index, 0s, 300us);
    scene.After(200us, [&] {
      for (const size_t index : {0, 1, 2}) scene.CutOffFromCompute(index, 20ms);
    });
    scene.After(10ms, [&] {
      for (const size_t index : {0, 1, 2}) scene.ResetConnections(index);
      scene.compute().Kill();
    });
  });
  scene.BeginCall(wire::Pin{{"x", "y"}, at, kSnapshot, kHourMs}, pinned);
  scene.BeginCall(wire::Split{"m"}, split);
  scene.Pass(1s);
  ASSERT_EQ(pinned, Code::kOk);
  ASSERT_TRUE(scene.memory(0).service()->Find(1)->contents()->state().range.bounds.end.empty());

  bool stalled = false;
  scene.compute().set_watch([&](uint32_t /*lane*/, const owner::Replicator& /*log*/) {
    if (std::exchange(stalled, true)) return;
    for (const size_t index : {1, 2}) scene.CutOffFromCompute(index, 5s);
  });
  scene.StartCompute();
  scene.Take(scene.first);
  scene.Pass(10s);
  ASSERT_EQ(scene.Get("x"), "new");
  const RangeId upper = scene.Call(wire::Confirm{"x"}).value().range.id;
  for (const size_t index : {0, 1, 2}) {
    replica::Contents& contents = *scene.memory(index).service()->Find(upper)->contents();
    EXPECT_TRUE(contents.tree().Readable(at.position)) << index;
  }
}

TEST_F(Scenario, TheFirstCloseOfASnapshotSucceedsThoughItsAnswerIsLost) {
  for (const bool crash : {false, true}) {
    for (Duration delay = 0us; delay < 3ms; delay += 100us) {
      Scene scene(3);
      scene.Put("x", "");
      const std::string id = scene.OpenSnapshot();
      std::optional<Code> taken;
      scene.After(delay, [&] {
        if (crash) {
          scene.compute().Kill();
          scene.StartCompute();
        }
        scene.BeginCall(wire::Take{scene.first.range, scene.first.epoch + 1}, taken);
      });
      EXPECT_EQ(scene.CloseSnapshot(id), Status::Code::kOk)
          << crash << ", " << delay / 1us << " us";
      scene.Pass(5s);
      if (!crash) {
        EXPECT_EQ(scene.CloseSnapshot(id), Status::Code::kExpired);
      }
    }
  }
}

TEST_F(Scenario, ADeposedOwnerDoesNotReadASnapshotThatItsSuccessorHasClosed) {
  Scene scene(3, /*ack_disk=*/true, /*compute_count=*/2);
  scene.Put("x", "old");
  ASSERT_TRUE(scene.Call(wire::Pin{{}, scene.Call(wire::Hold{}).value().at, kSnapshot, kHourMs}));
  const wire::Scan scan{.limit = 1, .snapshot = kSnapshot};
  ASSERT_TRUE(scene.Call(scan));
  scene.StartCompute(1);
  scene.compute(1).directory()->Learn(scene.first);
  scene.Pass(100ms);
  // Its lease thread, which would tell the lane of its successor.
  scene.compute().process()->threads().front()->StallUntil(scene.now() + 1s);
  for (const size_t index : {0, 2}) scene.CutOffFromCompute(index, 10s);
  scene.CutOffSecondCompute(1, 10s);
  scene.TellSecondCompute({scene.first.range, 10});
  scene.Pass(20ms);
  scene.TellSecondCompute(wire::Unpin{.snapshot = kSnapshot});
  scene.Pass(5ms);
  ASSERT_TRUE(scene.memory(0).service()->Find(1)->contents()->StateAtEnd().value().pins.empty());
  EXPECT_FALSE(scene.Call(scan));
}

// The same call again is just what an abandoned connection delivers.
TEST_F(Scenario, ALatePinDoesNotOpenAClosedSnapshot) {
  const auto take = [](Scene& scene) {
    const Route route = scene.Call(wire::Confirm{"x"}).value();
    EXPECT_TRUE(scene.Call(wire::Take{route.range, route.epoch + 1}));
  };
  const std::map<std::string, std::function<void(Scene&)>> meanwhile = {
      {"nothing", [](Scene& /*scene*/) {}},
      {"a take-over", take},
      {"a split", [](Scene& scene) { EXPECT_TRUE(scene.Call(wire::Split{"w"})); }},
      {"a split and a take-over",
       [&](Scene& scene) {
         EXPECT_TRUE(scene.Call(wire::Split{"w"}));
         take(scene);
       }},
      {"a join",
       [](Scene& scene) {
         EXPECT_TRUE(scene.Call(wire::Join{scene.Call(wire::Confirm{"x"}).value().range.id}));
       }},
      {"many closes", CloseManyUnknownSnapshots}};
  for (const auto& [name, act] : meanwhile) {
    for (const bool repeated : {true, false}) {
      SCOPED_TRACE(name + (repeated ? ", after a repetition" : ", after a failed opening"));
      Scene scene(3);
      ASSERT_TRUE(scene.Call(wire::Split{"m"}));
      scene.Put("x", "old");
      const wire::Pin pin{{"x", "y"}, scene.Call(wire::Hold{"x"}).value().at, kSnapshot, kHourMs};
      if (repeated) {
        ASSERT_TRUE(scene.Call(pin));
      }
      ASSERT_EQ(scene.Call(wire::Unpin{"x", kSnapshot}).value().found, repeated);
      act(scene);
      ASSERT_EQ(scene.Get("x"), "old");
      std::optional<Code> code;
      scene.BeginCall(pin, code);
      scene.Pass(100ms);
      EXPECT_EQ(code, Code::kExpired);
      EXPECT_FALSE(
          scene.Call(wire::Scan{.interval = {"x", "y"}, .limit = 1, .snapshot = kSnapshot}));
    }
  }
}

// A freeze holds a split back until just before the pins arrive.
TEST_F(Scenario, SplitsAndOtherClosesDoNotSpoilAnOpening) {
  Scene scene(3);
  scene.Put("x", "old");
  const wire::Stamp at = scene.Call(wire::Hold{"x"}).value().at;
  ASSERT_TRUE(scene.Call(wire::Pin{{}, at, kSnapshot + 1, kHourMs}));
  ASSERT_TRUE(scene.Call(wire::Unpin{"", kSnapshot + 1}));
  for (const char* key : {"m", "w"}) ASSERT_TRUE(scene.Call(wire::Split{key}));
  for (const char* key : {"a", "n", "x"}) {
    EXPECT_TRUE(scene.Call(wire::Pin{{key, ""}, at, kSnapshot, kHourMs})) << key;
  }
}

TEST_F(Scenario, AnIdleRangeCanBePinnedAfterManyCloses) {
  Scene scene(3);
  scene.Put("x", "");
  CloseManyUnknownSnapshots(scene);
  EXPECT_TRUE(scene.Call(wire::Pin{{}, scene.Call(wire::Hold{}).value().at, kSnapshot, kHourMs}));
}

TEST_F(Scenario, RenewalsAreRefusedWhileManyHaveYetToCommit) {
  Scene scene(3);
  scene.Put("x", "");
  ASSERT_TRUE(scene.Call(wire::Pin{{}, scene.Call(wire::Hold{}).value().at, kSnapshot, kHourMs}));
  for (const size_t index : {1, 2}) scene.Freeze(index, 0s, 10ms);
  std::vector<std::optional<Code>> codes(400);
  for (auto& code : codes) scene.BeginCall(wire::Renew{"", kSnapshot}, code);
  scene.Pass(5s);
  EXPECT_EQ(codes.front(), Code::kOk);
  EXPECT_EQ(codes.back(), Code::kBusy);
  EXPECT_TRUE(scene.Call(wire::Renew{"", kSnapshot}));
}

}  // namespace
}  // namespace weir::sim
