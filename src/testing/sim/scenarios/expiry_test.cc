// The seeds allow a key to expire at any time after its deadline. These show when it does.

#include "protocol/wire/clock_calls.h"
#include "protocol/wire/operations.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

using Code = Status::Code;
using Expiry = Operation::Expiry;
using Kind = Operation::Kind;

Operation Expiring(std::string_view key, std::string_view value, std::chrono::milliseconds ttl) {
  return {.kind = Kind::kPut,
          .key = key,
          .value = value,
          .expiry = Expiry::kAfter,
          .expiry_ms = ttl.count()};
}

store::TreeStats StatsOf(Scene& scene, size_t memory) {
  return scene.memory(memory).service()->Find(scene.first.range.id)->contents()->tree().Stats();
}

void ExpectNothingStored(Scene& scene) {
  for (size_t memory = 0; memory < 3; ++memory) {
    const store::TreeStats stats = StatsOf(scene, memory);
    EXPECT_EQ(stats.file_bytes + stats.active_bytes + stats.immutable_bytes + stats.clear_count, 0);
  }
}

void FinishUpgrade(Scene& scene) {
  scene.compute().directory()->RaiseLevel(kKnownLevel);
  scene.Pass(3s);
}

void ExpectExpiryOnTimeWhicheverOneClockIsWrong(bool is_upgraded) {
  enum Away { kNever, kAfterTheWrite, kBeforeTheWrite };
  for (size_t wrong = 0; wrong < 4; ++wrong) {
    for (const Duration error : {Duration(1000h), Duration(-1000h)}) {
      for (const Away away : {kNever, kAfterTheWrite, kBeforeTheWrite}) {
        // See NoLifeIsCountedFromEitherOfTwoClocksThatAreFarApart.
        if (away == kBeforeTheWrite && wrong < 3) continue;
        SCOPED_TRACE(fmt::format("{} {} {}", wrong, error / 1h, fmt::underlying(away)));
        Scene scene(3);
        if (is_upgraded) FinishUpgrade(scene);
        scene.Put("other", "v");
        Host& host = wrong < 3 ? scene.memory(wrong).host() : scene.compute().host();
        host.wall_offset = error;
        if (away == kBeforeTheWrite) scene.memory(0).Kill();
        ASSERT_EQ(scene.Write({Expiring("k", "v", 10500ms)}), Code::kOk);
        const Duration deadline = scene.now() + 10500ms;
        if (away == kAfterTheWrite) scene.memory((wrong + 1) % 3).Kill();
        scene.Pass(5s);
        host.wall_offset = -error;
        scene.Pass(deadline - 50ms - scene.now());
        EXPECT_EQ(scene.Get("k"), "v");
        scene.Pass(deadline + 10ms - scene.now());
        // Nothing tells which of two clocks is right, so the key is kept.
        EXPECT_EQ(scene.Get("k"), away != kNever && wrong < 3 && error > 0s ? "v" : "no value");
      }
    }
  }
}

TEST_F(Scenario, AKeyExpiresOnTimeWhicheverOneClockIsWrong) {
  for (const bool is_upgraded : {false, true}) {
    SCOPED_TRACE(is_upgraded);
    ExpectExpiryOnTimeWhicheverOneClockIsWrong(is_upgraded);
  }
}

// Sets a key now, and checks both ends of its life.
void ExpectLifeOf(Scene& scene, std::chrono::milliseconds ttl) {
  const Duration sent = scene.now();
  ASSERT_EQ(scene.Write({Expiring("lock", "v", ttl)}), Code::kOk);
  const Duration answered = scene.now();
  while (scene.now() < sent + ttl - 30ms) {
    ASSERT_EQ(scene.Get("lock"), "v") << (scene.now() - sent) / 1ms;
    scene.Pass(10ms);
  }
  scene.Pass(answered + ttl + 5ms - scene.now());
  EXPECT_EQ(scene.Get("lock"), "no value");
}

void RestartWithClocksOffBy(Scene& scene, std::initializer_list<size_t> nodes, Duration error) {
  for (const size_t index : nodes) {
    scene.StopCleanly(index);
    scene.memory(index).host().wall_offset = error;
    scene.memory(index).Start();
    scene.Pass(2s);
  }
}

// As `weir clock accept` does on a machine whose clock is off by that much.
void AcceptClocksOffBy(Scene& scene, std::initializer_list<size_t> nodes, Duration error) {
  for (const size_t index : nodes) {
    scene.memory(index).host().wall_offset = error;
    const wire::AcceptClock accept{(kWallTimeAtStart + scene.now() + error).count()};
    ASSERT_EQ(scene.AskMemory(index, accept), rpc::Code::kOk);
  }
}

wire::OwnedRange ReportOnFirst(Scene& scene) {
  return scene.Call(wire::Report{}).value().ranges.at(0);
}

TEST_F(Scenario, AMachineWithTheOwnerAndAReplicaHasOneVoteOnTheTime) {
  for (const Duration absence : {Duration(8ms), Duration(5s)}) {
    Scene scene(3);
    ASSERT_EQ(scene.Write({Expiring("k", "v", 720h)}), Code::kOk);
    scene.StopCleanly(0);
    scene.memory(0).host().wall_offset = 1000h;
    scene.memory(0).Start();
    scene.Pass(2s);
    scene.compute().host().wall_offset = 1000h;
    scene.Freeze(2, 0s, absence);
    EXPECT_EQ(scene.Get("k"), "v");
    scene.Pass(10s);
    EXPECT_EQ(scene.Get("k"), "v");
  }
}

TEST_F(Scenario, AReplicaThatAnswersLateStillOutvotesAWrongClock) {
  Scene scene(3);
  scene.memory(0).host().wall_offset = 1000h;
  scene.Freeze(2, 0s, 50ms);
  ExpectLifeOf(scene, 1s);
}

TEST_F(Scenario, AReplicaThatANewOwnerHasNotYetFencedStillOutvotesAWrongClock) {
  Scene scene(3);
  scene.Put("other", "v");
  scene.StopCleanly(0);
  scene.memory(0).host().wall_offset = 1000h;
  scene.memory(0).Start();
  scene.Pass(2s);
  scene.RestartComputeAndClient();
  std::optional<rpc::Code> taken;
  scene.Call(wire::Report{});  // Connects anew.
  scene.BeginCall(wire::Take{scene.first.range, scene.first.epoch}, taken);
  for (; !taken; scene.Pass(1ms)) scene.Freeze(2, 0s, 100ms);
  ASSERT_EQ(taken, rpc::Code::kOk);
  ExpectLifeOf(scene, 1s);
}

TEST_F(Scenario, AReplicaThatWasOnceAwayStillOutvotesAWrongClock) {
  Scene scene(3);
  scene.StopCleanly(2);
  ExpectLifeOf(scene, 100ms);
  scene.Pass(2s);
  scene.memory(2).Start();
  scene.Pass(3s);
  scene.memory(0).host().wall_offset = 1000h;
  scene.Freeze(2, 0s, 20ms);
  ExpectLifeOf(scene, 100ms);
}

TEST_F(Scenario, RangeDeletesOfOtherKeysDoNotPutOffALongWrite) {
  Scene scene(3);
  std::deque<std::string> keys;
  std::vector<Operation> steps;
  while (steps.size() <= owner::Options{}.inline_step_count_max) {
    keys.push_back(fmt::format("m{{g}}{}", steps.size()));
    steps.push_back({Kind::kErase, keys.back(), "", Operation::Condition::kPresent});
  }
  scene.Put(keys.front(), "v");
  const std::function<void(Store&)> erase_others = [&](Store& store) {
    store.EraseRange("a", "b", [](const Status& /*status*/) {});
    store.EraseRange("z", "", [&](const Status& status) {
      if (status.ok()) erase_others(store);
    });
  };
  scene.UseClient(0, erase_others);
  scene.Pass(5ms);
  const Duration began = scene.now();
  EXPECT_EQ(scene.Write(steps), Code::kOk);
  EXPECT_LT(scene.now() - began, 50ms);
  EXPECT_EQ(scene.Get(keys.front()), "no value");
}

TEST_F(Scenario, AKeyLivesItsTimeAtAnyPaceOfTheOwnersClocks) {
  for (const int64_t percent : {92, 108, 200}) {
    SCOPED_TRACE(percent);
    Scene scene(3);
    scene.compute().host().SetPace(scene.now(), percent);
    ExpectLifeOf(scene, 100ms);
    scene.Pass(14s);
    ExpectLifeOf(scene, 2s);
  }
}

TEST_F(Scenario, AKeyLivesItsTimeAfterTheOwnerStoodStillWithItsClocks) {
  Scene scene(3);
  ExpectLifeOf(scene, 100ms);
  scene.compute().host().SetPace(scene.now(), 100, /*pause=*/5s);
  for (Thread* thread : scene.compute().process()->threads()) thread->StallUntil(scene.now() + 5s);
  scene.Pass(5s);
  ExpectLifeOf(scene, 4s);
}

TEST_F(Scenario, ADeadlineThatIsAUnixTimeTakesNoRoundTripOfItsOwn) {
  Scene scene(3);
  for (const size_t index : {0, 1, 2})
    scene.network().SetLag(scene.memory(index).host(), scene.compute().host(), 2ms);
  scene.Put("other", "v");
  const Duration began = scene.now();
  Operation put =
      Expiring("k", "v", ceil<std::chrono::milliseconds>(kWallTimeAtStart + began + 1s));
  put.expiry = Expiry::kAt;
  ASSERT_EQ(scene.WriteEach({put}).size(), 1);
  EXPECT_LT(scene.now() - began, 4ms);
  scene.Pass(began + 980ms - scene.now());
  EXPECT_EQ(scene.Get("k"), "v");
  scene.Pass(25ms);
  EXPECT_EQ(scene.Get("k"), "no value");
}

TEST_F(Scenario, APastStallOfTheReplicasLengthensNoLife) {
  Scene scene(3);
  scene.Put("other", "v");
  for (const size_t index : {0, 1}) scene.Freeze(index, 0s, 1200ms);
  Buffer steps;
  wire::EncodeOperation(steps, Expiring("other", "v", 1000s));
  scene.BeginCall(wire::Write{.client = 1, .number = uint64_t{1} << 62, .operations = steps.view()},
                  [](const auto& /*result*/) {});
  scene.Pass(10s);
  ExpectLifeOf(scene, 100ms);
}

TEST_F(Scenario, AMendedClockKeepsNoWrongVote) {
  Scene scene(3);
  scene.StopCleanly(0);
  scene.memory(0).host().wall_offset = 48h;
  scene.memory(0).Start();
  scene.Pass(2s);
  ASSERT_EQ(scene.Write({Expiring("k", "v", 24h)}), Code::kOk);
  scene.memory(0).host().wall_offset = 0h;
  scene.Freeze(0, 0s, 3s);
  scene.memory(1).host().wall_offset = 48h;
  for (int count = 0; count < 40; ++count, scene.Pass(100ms)) ASSERT_EQ(scene.Get("k"), "v");
}

TEST_F(Scenario, ClocksThatLeapTogetherCostAKeyNoMoreThanTheLeapHasLasted) {
  for (const size_t wrong_count : {2, 3}) {
    for (const Duration error : {Duration(1000h), Duration(-1000h)}) {
      SCOPED_TRACE(fmt::format("{} {}", wrong_count, error / 1h));
      Scene scene(3);
      const auto set_clocks = [&](Duration offset) {
        for (size_t i = 0; i < wrong_count; ++i) scene.memory(i).host().wall_offset = offset;
      };
      scene.Pass(2min);
      ASSERT_EQ(scene.Write({Expiring("before", "v", 25s)}), Code::kOk);
      set_clocks(error);
      scene.Pass(2s);
      ASSERT_EQ(scene.Write({Expiring("during", "v", 30s)}), Code::kBusy);
      scene.Pass(8s);
      EXPECT_EQ(scene.Get("before"), "v");
      EXPECT_GT(ReportOnFirst(scene).time_lag_ms, UnixMs{999h / 1ms});
      set_clocks(0s);
      scene.Pass(14s);
      EXPECT_EQ(scene.Get("before"), "v");
      EXPECT_EQ(scene.Get("during"), "no value");
      ExpectLifeOf(scene, 2s);
      EXPECT_EQ(scene.Get("before"), "no value");
    }
  }
}

void ChangeOwner(Scene& scene) {
  scene.RestartComputeAndClient();
  ASSERT_TRUE(scene.Take(scene.first));
}

TEST_F(Scenario, TwoNodesThatStartWithWrongClocksExpireNoKey) {
  for (const bool all_are_wrong : {false, true}) {
    SCOPED_TRACE(all_are_wrong);
    Scene scene(3);
    FinishUpgrade(scene);
    ASSERT_EQ(scene.Write({Expiring("k", "v", 1h)}), Code::kOk);
    if (all_are_wrong)
      scene.compute().host().wall_offset = scene.memory(2).host().wall_offset = 1000h;
    RestartWithClocksOffBy(scene, {0, 1}, 1000h);
    scene.Pass(20s);
    EXPECT_EQ(scene.Get("k"), "v");
    EXPECT_GT(ReportOnFirst(scene).time_lag_ms, UnixMs{999h / 1ms});
    scene.StopCleanly(2);
    ChangeOwner(scene);
    scene.Pass(20s);
    EXPECT_EQ(scene.Get("k"), "v");
    for (const size_t index : {0, 1, 2}) scene.memory(index).host().wall_offset = 0s;
    scene.memory(2).Start();
    // The time has gained a second in each of the fault's, and gives them back as slowly.
    all_are_wrong ? scene.Pass(46s) : AcceptClocksOffBy(scene, {0, 1, 2}, 0s);
    ExpectLifeOf(scene, 1s);
    EXPECT_EQ(scene.Get("k"), "v");
  }
}

TEST_F(Scenario, NorDoTheyIfAllClocksAreWrongInAClusterThatIsJustFounded) {
  Scene scene(3);
  ASSERT_EQ(scene.Write({Expiring("k", "v", 1h)}), Code::kOk);
  scene.compute().host().wall_offset = scene.memory(2).host().wall_offset = 1000h;
  RestartWithClocksOffBy(scene, {0, 1}, 1000h);
  scene.StopCleanly(2);
  ChangeOwner(scene);
  scene.Pass(20s);
  EXPECT_EQ(scene.Get("k"), "v");
}

TEST_F(Scenario, NorDoTheyEndARangesFirstDeadline) {
  Scene scene(3);
  ASSERT_TRUE(scene.Call(wire::Split{"m"}));
  const Operation read{.kind = Kind::kRead, .key = "x", .report = Operation::Report::kExpiry};
  std::vector<Outcome> outcomes;
  ASSERT_EQ(scene.Write({Expiring("x", "v", 1h), read}, &outcomes), Code::kOk);
  RestartWithClocksOffBy(scene, {0, 1}, 1000h);
  scene.StopCleanly(2);
  Operation put = Expiring("k", "v", std::chrono::milliseconds(outcomes.at(1).expires_at_ms));
  put.expiry = Expiry::kAt;
  ASSERT_EQ(scene.Write({put}), Code::kOk);
  EXPECT_EQ(scene.Get("k"), "v");
}

// The upper range gets its first deadline under wrong clocks. Returns what is left of a key in the
// lower range, whose life is over twice as long as the fault, after a read of both and a change of
// owner.
std::string AfterAReadBesideAWrongTime(std::chrono::milliseconds error,
                                       std::chrono::milliseconds delay = 0s) {
  const std::chrono::milliseconds life = error / 2 + delay / 2;
  Scene scene(3);
  FinishUpgrade(scene);
  EXPECT_TRUE(scene.Call(wire::Split{"m"}));
  EXPECT_EQ(scene.Write({Expiring("a", "v", life)}), Code::kOk);
  scene.compute().host().wall_offset = error;
  RestartWithClocksOffBy(scene, {0, 1}, error);
  EXPECT_EQ(scene.Write({Expiring("y", "v", 720h)}), Code::kOk);
  scene.StopCleanly(2);
  scene.Pass(2s + delay);
  EXPECT_EQ(scene.Get("a"), "v");
  scene.UseClient(0, [](Store& store) {
    store.MultiGet(std::vector<std::string_view>{"a", "z"},
                   [](const Status& /*status*/, auto /*values*/) {});
  });
  scene.Pass(3s);
  const Route lower = scene.Call(wire::Confirm{"a"}).value();
  scene.RestartComputeAndClient();
  EXPECT_TRUE(scene.Take(lower));
  return scene.Get("a");
}

TEST_F(Scenario, AReadCarriesNoTimeThatIsFarAheadIntoAnotherRange) {
  EXPECT_EQ(AfterAReadBesideAWrongTime(3h), "v");
  EXPECT_EQ(AfterAReadBesideAWrongTime(11min), "v");
}

TEST_F(Scenario, NorOneThatIsAheadByMoreThanTheFaultHasLasted) {
  EXPECT_EQ(AfterAReadBesideAWrongTime(8min), "v");
  EXPECT_EQ(AfterAReadBesideAWrongTime(45s), "v");
  EXPECT_EQ(AfterAReadBesideAWrongTime(4min, /*delay=*/64s), "v");
}

TEST_F(Scenario, AfterALongStopRangesLagAlikeAndAreReadTogether) {
  Scene scene(3);
  FinishUpgrade(scene);
  const Route upper = scene.Call(wire::Split{"m"}).value();
  const Route lower = scene.Call(wire::Confirm{"a"}).value();
  ASSERT_EQ(scene.Write({Expiring("a", "v", 20s)}), Code::kOk);
  scene.Pass(8s);
  ASSERT_EQ(scene.Write({Expiring("x", "v", 12s)}), Code::kOk);
  scene.Pass(100ms);
  scene.compute().Kill();
  for (const size_t index : {0, 1, 2}) scene.StopCleanly(index);
  scene.Pass(1h);
  for (const size_t index : {0, 1}) scene.memory(index).Start();
  scene.RestartComputeAndClient();
  ASSERT_TRUE(scene.Take(lower) && scene.Take(upper));
  std::set<size_t> row_counts;
  for (int count = 0; count < 240; ++count, scene.Pass(50ms)) {
    scene.UseClient(0, [&](Store& store) {
      store.Scan({}, [&](const Status& status, std::span<const Row> rows) {
        EXPECT_TRUE(status.ok()) << status.message;
        row_counts.insert(rows.size());
      });
    });
  }
  EXPECT_TRUE(row_counts.contains(2) && row_counts.contains(0));
  EXPECT_EQ(scene.Get("a"), "no value");
}

TEST_F(Scenario, RightClocksStopNoReadOfARangeThatGotItsFirstDeadlineAfterAStop) {
  Scene scene(3);
  FinishUpgrade(scene);
  const Route upper = scene.Call(wire::Split{"m"}).value();
  const Route lower = scene.Call(wire::Confirm{"a"}).value();
  ASSERT_EQ(scene.Write({Expiring("a", "v", 45s)}), Code::kOk);
  scene.Pass(100ms);
  scene.compute().Kill();
  for (const size_t index : {0, 1, 2}) scene.StopCleanly(index);
  scene.Pass(1min);
  for (const size_t index : {0, 1}) scene.memory(index).Start();
  scene.RestartComputeAndClient();
  ASSERT_TRUE(scene.Take(lower) && scene.Take(upper));
  ASSERT_EQ(scene.Write({Expiring("x", "v", 1h)}), Code::kOk);
  const auto scan = [&] {
    std::optional<Code> code;
    scene.UseClient(0, [&](Store& store) {
      store.Scan({}, [&](const Status& status, auto /*rows*/) { code = status.code; });
    });
    scene.Pass(10s);
    return code;
  };
  EXPECT_EQ(scan(), Code::kOk);
  scene.memory(2).Start();
  scene.Pass(2s);
  EXPECT_EQ(scan(), Code::kOk);
}

TEST_F(Scenario, AfterRestartsWithoutAnOwnerKeysExpireThoughOneNodeIsAway) {
  Scene scene(3);
  ASSERT_EQ(scene.Write({Expiring("short", "v", 30s)}), Code::kOk);
  ASSERT_EQ(scene.Write({Expiring("long", "v", 1h)}), Code::kOk);
  scene.compute().Kill();
  scene.Pass(1min);
  RestartWithClocksOffBy(scene, {0, 1, 2}, 0h);
  scene.StopCleanly(2);
  ChangeOwner(scene);
  EXPECT_EQ(scene.Get("short"), "no value");
  ExpectLifeOf(scene, 1s);
  EXPECT_EQ(scene.Get("long"), "v");
}

// With a key whose deadline comes meanwhile, and one that outlives it.
void StopAllForAMinute(Scene& scene) {
  FinishUpgrade(scene);
  ASSERT_EQ(scene.Write({Expiring("short", "v", 30s)}), Code::kOk);
  ASSERT_EQ(scene.Write({Expiring("long", "v", 1h)}), Code::kOk);
  scene.Pass(100ms);
  scene.compute().Kill();
  for (const size_t index : {0, 1, 2}) scene.StopCleanly(index);
  scene.Pass(1min);
}

TEST_F(Scenario, TwoWrongClocksExpireNoKeyWhenAllNodesStartTogether) {
  for (const Duration error : {Duration(0h), Duration(1000h)}) {
    Scene scene(3);
    StopAllForAMinute(scene);
    for (const size_t index : {0, 1}) scene.memory(index).host().wall_offset = error;
    for (const size_t index : {0, 1, 2}) scene.memory(index).Start();
    ChangeOwner(scene);
    EXPECT_EQ(scene.Get("short"), "no value");
    EXPECT_EQ(scene.Get("long"), "v");
  }
}

TEST_F(Scenario, AClockThatIsMendedAfterItsStartHoldsNoKeyBack) {
  Scene scene(3);
  StopAllForAMinute(scene);
  scene.memory(0).host().wall_offset = -1000h;
  for (const size_t index : {0, 1, 2}) scene.memory(index).Start();
  ChangeOwner(scene);
  scene.memory(0).host().wall_offset = 0h;
  EXPECT_EQ(scene.Get("short"), "no value");
  ExpectLifeOf(scene, 1s);
}

TEST_F(Scenario, AShortStopDelaysNoKeyThoughOneNodeStaysAway) {
  Scene scene(3);
  StopAllForAMinute(scene);
  for (const size_t index : {0, 1}) scene.memory(index).Start();
  ChangeOwner(scene);
  ExpectLifeOf(scene, 1s);
  EXPECT_EQ(scene.Get("short"), "no value");
  EXPECT_EQ(scene.Get("long"), "v");
}

// Two of the three nodes return. The key "long" has its deadline 39 minutes later.
void StopAllForTwentyMinutes(Scene& scene) {
  StopAllForAMinute(scene);
  scene.Pass(20min);
  for (const size_t index : {0, 1}) scene.memory(index).Start();
  ChangeOwner(scene);
  EXPECT_EQ(scene.Get("short"), "v");
  EXPECT_EQ(scene.Write({Expiring("lock", "v", 1h)}), Code::kBusy);
  EXPECT_EQ(scene.Write({Expiring("fare", "v", 720h)}), Code::kOk);
  EXPECT_GT(ReportOnFirst(scene).time_lag_ms, UnixMs{20min / 1ms});
}

TEST_F(Scenario, ExpiryCatchesUpWithALongStopAfterAsLongAgain) {
  Scene scene(3);
  StopAllForTwentyMinutes(scene);
  scene.Pass(22min);
  EXPECT_EQ(scene.Get("short"), "no value");
  EXPECT_EQ(scene.Get("long"), "v");
  ExpectLifeOf(scene, 1s);
}

TEST_F(Scenario, OrAtOnceOnAnOperatorsWordWhichANodeThatWasAwayFollows) {
  Scene scene(3);
  StopAllForTwentyMinutes(scene);
  AcceptClocksOffBy(scene, {0, 1}, 0s);
  ExpectLifeOf(scene, 1s);
  EXPECT_EQ(scene.Get("short"), "no value");
  scene.memory(2).Start();
  scene.Pass(5s);
  scene.StopCleanly(0);
  ExpectLifeOf(scene, 1s);
  EXPECT_EQ(scene.Get("long"), "v");
}

TEST_F(Scenario, AllNodesThatStartTogetherWithWrongClocksExpireNoKey) {
  Scene scene(3);
  StopAllForAMinute(scene);
  scene.compute().host().wall_offset = 1000h;
  for (const size_t index : {0, 1, 2}) {
    scene.memory(index).host().wall_offset = 1000h;
    scene.memory(index).Start();
  }
  ChangeOwner(scene);
  scene.Pass(20s);
  EXPECT_EQ(scene.Get("long"), "v");
}

TEST_F(Scenario, TwoThatStartTogetherFiveMinutesAheadTakeTheTimeOfTheThird) {
  Scene scene(3);
  FinishUpgrade(scene);
  ASSERT_EQ(scene.Write({Expiring("k", "v", 2min)}), Code::kOk);
  for (const size_t index : {0, 1}) scene.StopCleanly(index);
  for (const size_t index : {0, 1}) {
    scene.memory(index).host().wall_offset = 5min;
    scene.memory(index).Start();
  }
  ChangeOwner(scene);
  for (int count = 0; count < 50; ++count, scene.Pass(100ms)) ASSERT_EQ(scene.Get("k"), "v");
}

TEST_F(Scenario, NorDoTwoThatHearNoPeerOutvoteItAtTheOwner) {
  Scene scene(3);
  FinishUpgrade(scene);
  ASSERT_EQ(scene.Write({Expiring("k", "v", 2min)}), Code::kOk);
  for (const size_t index : {0, 1}) {
    for (const size_t other : {1, 2}) scene.CutOff(scene.memory(index), scene.memory(other), 1h);
  }
  RestartWithClocksOffBy(scene, {0, 1}, 5min);
  for (int count = 0; count < 20; ++count, scene.Pass(500ms)) {
    scene.Freeze(2, 0s, 50ms);
    ASSERT_EQ(scene.Get("k"), "v");
  }
}

TEST_F(Scenario, ANodeThatStoodStillWithItsClocksTakesTheTimeOfItsPeers) {
  Scene scene(3);
  FinishUpgrade(scene);
  Host& host = scene.memory(0).host();
  host.SetPace(scene.now(), 100, /*pause=*/1h);
  scene.Freeze(0, 0s, 1h);
  scene.Pass(1h);
  host.wall_offset = 1h;  // By its time server.
  scene.Pass(3s);
  scene.StopCleanly(2);
  ExpectLifeOf(scene, 1s);
}

TEST_F(Scenario, ASlowClockOnTheNodeThatHasRunLongestHoldsNoKeyBack) {
  for (const bool has_deadlines : {false, true}) {
    Scene scene(3);
    FinishUpgrade(scene);
    RestartWithClocksOffBy(scene, {0}, -1000h);
    if (has_deadlines) scene.WriteEach({Expiring("k", "v", 1h)});
    for (const size_t index : {1, 2}) {
      scene.Pass(30s);
      RestartWithClocksOffBy(scene, {index}, 0h);
    }
    ChangeOwner(scene);
    ExpectLifeOf(scene, 1s);
  }
}

TEST_F(Scenario, ThreeNodesThatStartWithWrongClocksExpireNoKeyIfTheOwnersIsRight) {
  Scene scene(3);
  StopAllForAMinute(scene);
  for (const size_t index : {0, 1, 2}) {
    scene.memory(index).host().wall_offset = 1000h;
    scene.memory(index).Start();
  }
  ChangeOwner(scene);
  EXPECT_EQ(scene.Get("long"), "v");
  EXPECT_EQ(scene.Write({Expiring("lock", "v", 10s)}), Code::kBusy);
  EXPECT_GT(ReportOnFirst(scene).time_lag_ms, UnixMs{999h / 1ms});
  for (const size_t index : {0, 1, 2}) scene.memory(index).host().wall_offset = 0h;
  EXPECT_EQ(scene.Get("short"), "no value");
  ExpectLifeOf(scene, 1s);
  EXPECT_EQ(scene.Get("long"), "v");
}

TEST_F(Scenario, ASlowOwnerHoldsNoKeyBackAfterAStop) {
  Scene scene(3);
  StopAllForAMinute(scene);
  scene.compute().host().wall_offset = -1000h;
  for (const size_t index : {0, 1, 2}) scene.memory(index).Start();
  ChangeOwner(scene);
  EXPECT_EQ(scene.Get("short"), "no value");
  ExpectLifeOf(scene, 1s);
}

TEST_F(Scenario, AnOwnerThatStartsSlowGivesAFirstKeyItsLife) {
  Scene scene(3);
  FinishUpgrade(scene);
  scene.compute().host().wall_offset = -1000h;
  ChangeOwner(scene);
  scene.StopCleanly(2);
  ExpectLifeOf(scene, 1s);
}

TEST_F(Scenario, ThreeNodesThatStartWithWrongClocksExpireNoKey) {
  Scene scene(3);
  FinishUpgrade(scene);
  ASSERT_EQ(scene.Write({Expiring("k", "v", 1h)}), Code::kOk);
  scene.compute().host().wall_offset = 1000h;
  RestartWithClocksOffBy(scene, {0, 1, 2}, 1000h);
  EXPECT_EQ(scene.Get("k"), "v");
}

TEST_F(Scenario, NoLifeIsCountedFromEitherOfTwoClocksThatAreFarApart) {
  for (size_t wrong = 0; wrong < 3; ++wrong) {
    for (const Duration error : {Duration(1000h), Duration(-1000h)}) {
      Scene scene(3);
      scene.memory((wrong + 1) % 3).Kill();
      scene.memory(wrong).host().wall_offset = error;
      EXPECT_EQ(scene.Write({Expiring("k", "v", 10s)}), Code::kBusy);
    }
  }
}

TEST_F(Scenario, ClocksThatDisagreeLengthenNoLifeForGood) {
  Scene scene(3);
  RestartWithClocksOffBy(scene, {0}, 3h);
  scene.StopCleanly(2);
  EXPECT_EQ(scene.Write({Expiring("lock", "v", 10min)}), Code::kBusy);
  EXPECT_EQ(scene.Get("lock"), "no value");
  EXPECT_EQ(scene.Write({Expiring("fare", "v", 720h)}), Code::kOk);
  Operation shorten = Expiring("fare", "", 10min);
  shorten.kind = Kind::kExpire;
  EXPECT_EQ(scene.Write({shorten}), Code::kBusy);
  scene.memory(2).Start();
  scene.Pass(2s);
  ExpectLifeOf(scene, 1s);
}

// Whether a lock that is asked for beside two replicas that have started ahead, with the third
// away, is still held long after its time, when all is mended.
bool OutlivesTwoWrongStarts(Duration error, Duration owners_error, std::chrono::milliseconds ttl) {
  Scene scene(3);
  FinishUpgrade(scene);
  EXPECT_EQ(scene.Write({Expiring("fare", "v", 720h)}), Code::kOk);
  scene.compute().host().wall_offset = owners_error;
  RestartWithClocksOffBy(scene, {0, 1}, error);
  scene.StopCleanly(2);
  const Code code = scene.Write({Expiring("lock", "v", ttl)});
  EXPECT_TRUE(code == Code::kOk || code == Code::kBusy);
  scene.compute().host().wall_offset = 0h;
  scene.memory(2).Start();
  scene.Pass(2s);
  RestartWithClocksOffBy(scene, {0, 1}, 0h);
  scene.Pass(ttl + 10s);
  return scene.Get("lock") != "no value";
}

TEST_F(Scenario, NorDoTwoThatStartAheadIfTheOwnersIsRight) {
  EXPECT_FALSE(OutlivesTwoWrongStarts(3h, 0h, 10s));
}

TEST_F(Scenario, NorIfItIsAsWrong) { EXPECT_FALSE(OutlivesTwoWrongStarts(3h, 3h, 10s)); }

TEST_F(Scenario, NorALifeThatIsLongerThanTheError) {
  EXPECT_FALSE(OutlivesTwoWrongStarts(1min, 1min, 2min));
}

TEST_F(Scenario, NoLifeIsCountedFromARangesTimeThatIsAhead) {
  Scene scene(3);
  ASSERT_EQ(scene.Write({Expiring("a", "v", 30s)}), Code::kOk);
  AcceptClocksOffBy(scene, {0, 1, 2}, 1min);
  scene.Pass(2s);
  ASSERT_EQ(scene.Get("a"), "no value");
  AcceptClocksOffBy(scene, {0, 1, 2}, 0h);
  scene.Pass(2s);
  EXPECT_EQ(scene.Write({Expiring("lock", "v", 10s)}), Code::kBusy);
  EXPECT_EQ(scene.Write({Expiring("fare", "v", 24h)}), Code::kOk);
  EXPECT_EQ(ReportOnFirst(scene).time_lag_ms, 0);
  scene.Pass(1min);
  ExpectLifeOf(scene, 1s);
}

TEST_F(Scenario, ExpiryCatchesUpWithALeapThatStays) {
  Scene scene(3);
  for (const size_t index : {0, 1, 2}) scene.memory(index).host().wall_offset = 20s;
  scene.Pass(22s);
  ExpectLifeOf(scene, 100ms);
}

TEST_F(Scenario, ARangeWhoseTimeIsAheadSaysSoAndHarmsNoLaterKey) {
  Scene scene(3);
  const Route upper = scene.Call(wire::Split{"m"}).value();
  std::vector<Outcome> outcomes;
  ASSERT_EQ(scene.Write({Expiring("a", "v", 720h),
                         {.kind = Kind::kRead, .key = "a", .report = Operation::Report::kExpiry}},
                        &outcomes),
            Code::kOk);
  AcceptClocksOffBy(scene, {0, 1, 2}, 1000h);
  scene.Pass(20s);
  ASSERT_EQ(scene.Get("a"), "no value");
  AcceptClocksOffBy(scene, {0, 1, 2}, 0h);
  scene.Pass(2s);

  Operation put = Expiring("b", "v", std::chrono::milliseconds(outcomes.at(1).expires_at_ms));
  put.expiry = Expiry::kAt;
  EXPECT_EQ(scene.Write({put}), Code::kBusy);
  put.expiry_ms = 1000;
  EXPECT_EQ(scene.Write({put}), Code::kOk);
  EXPECT_EQ(scene.Write({Expiring("b", "v", 1h)}), Code::kBusy);
  ASSERT_EQ(scene.Write({Expiring("b", "v", 200'000h)}), Code::kOk);
  EXPECT_EQ(scene.Get("b"), "v");
  EXPECT_GT(ReportOnFirst(scene).time_lead_ms, UnixMs{999h / 1ms});

  ASSERT_EQ(scene.Write({Expiring("x", "v", 720h)}), Code::kOk);
  EXPECT_FALSE(scene.Call(wire::Join{upper.range.id}));
  scene.Pass(1s);
  EXPECT_EQ(scene.Get("x"), "v");
}

// The range of the keys below "m" then has a time that is 1,000 h ahead. All clocks are right.
void LeadLowerRange(Scene& scene) {
  scene.compute().directory()->SetRoster({{"compute-0"}});
  FinishUpgrade(scene);
  ASSERT_TRUE(scene.Call(wire::Split{"m"}));
  ASSERT_EQ(scene.Write({Expiring("a", "v", 720h)}), Code::kOk);
  AcceptClocksOffBy(scene, {0, 1, 2}, 1000h);
  scene.Pass(20s);
  ASSERT_EQ(scene.Get("a"), "no value");
  AcceptClocksOffBy(scene, {0, 1, 2}, 0h);
  scene.Pass(2s);
}

TEST_F(Scenario, AHomeWhoseTimeIsAheadEndsNoKeyOfAPart) {
  Scene scene(3);
  LeadLowerRange(scene);
  ASSERT_EQ(scene.Write({Expiring("x", "v", 720h)}), Code::kOk);
  std::vector<Outcome> outcomes;
  const Code code = scene.Write(
      {{.kind = Kind::kRead, .key = "x", .report = Operation::Report::kValue}, {Kind::kPut, "b"}},
      &outcomes);
  EXPECT_TRUE(code == Code::kBusy || outcomes.at(0).was_present);
  EXPECT_EQ(scene.Get("x"), "v");
}

TEST_F(Scenario, APartWhoseTimeIsAheadDropsNoAcknowledgedKey) {
  Scene scene(3);
  LeadLowerRange(scene);
  ASSERT_EQ(scene.Write({Expiring("b", "v", 1h)}), Code::kBusy);
  const Code code = scene.Write({Expiring("b", "v", 1h), {Kind::kPut, "x"}});
  EXPECT_EQ(scene.Get("b"), code == Code::kOk ? "v" : "no value");
}

TEST_F(Scenario, ARangeIsJoinedToOneWhoseTimeIsLaterButRight) {
  Scene scene(3);
  const Route upper = scene.Call(wire::Split{"m"}).value();
  ExpectLifeOf(scene, 1s);
  EXPECT_TRUE(scene.Call(wire::Join{upper.range.id}));
}

TEST_F(Scenario, AnExpiredKeyStaysGoneWhenAllClocksGoBackAndTheOwnerChanges) {
  Scene scene(3);
  scene.Put("k", "older");
  for (int count = 0; count < 40; ++count) scene.Put("other", std::string(kKiB, 'v'));
  ASSERT_EQ(scene.Write({Expiring("k", "v", 100ms)}), Code::kOk);
  scene.Pass(200ms);
  ASSERT_EQ(scene.Get("k"), "no value");
  for (size_t memory = 0; memory < 3; ++memory) scene.memory(memory).host().wall_offset = -1h;
  scene.RestartComputeAndClient();
  ASSERT_TRUE(scene.Take(scene.first));
  EXPECT_EQ(scene.Get("k"), "no value");
  scene.Pass(2min);
  EXPECT_EQ(scene.Get("k"), "no value");
}

TEST_F(Scenario, AKeyThatOnlyAConditionHasSeenExpiredStaysGoneToo) {
  Scene scene(3);
  ASSERT_EQ(scene.Write({Expiring("k", "v", 100ms)}), Code::kOk);
  scene.Pass(200ms);
  ASSERT_EQ(scene.Write({{Kind::kCheck, "k", "", Operation::Condition::kPresent}}),
            Code::kCheckFailed);
  for (size_t memory = 0; memory < 3; ++memory) scene.memory(memory).host().wall_offset = -1h;
  scene.RestartComputeAndClient();
  ASSERT_TRUE(scene.Take(scene.first));
  EXPECT_EQ(scene.Get("k"), "no value");
}

TEST_F(Scenario, DeadlinesOutlastASplitAndAJoin) {
  Scene scene(3);
  ASSERT_EQ(scene.Write({Expiring("x", "v", 60s)}), Code::kOk);
  const Route upper = scene.Call(wire::Split{"m"}).value();
  scene.Pass(1s);
  ASSERT_TRUE(scene.Call(wire::Join{upper.range.id}));
  scene.Pass(50s);
  EXPECT_EQ(scene.Call(wire::Confirm{"x"}).value().range.id, scene.first.range.id);
  EXPECT_EQ(scene.Get("x"), "v");
  scene.Pass(10s);
  EXPECT_EQ(scene.Get("x"), "no value");
}

TEST_F(Scenario, ACachedCounterExpiresAndFailsItsWatch) {
  Scene scene(3);
  std::vector<Outcome> outcomes;
  const Operation increment = {.kind = Kind::kIncrement, .key = "k", .amount = 1};
  ASSERT_EQ(scene.Write({Expiring("k", "5", 500ms)}), Code::kOk);
  ASSERT_EQ(scene.Write({increment}), Code::kOk);
  ASSERT_EQ(scene.Write({{Kind::kWatch, "k"}}, &outcomes), Code::kOk);
  const Operation check = {.kind = Kind::kCheck,
                           .key = "k",
                           .condition = Operation::Condition::kUnchanged,
                           .watch = outcomes.at(0).watch};
  EXPECT_EQ(scene.Write({check}), Code::kOk);
  scene.Pass(510ms);
  EXPECT_EQ(scene.Write({check}), Code::kCheckFailed);
  ASSERT_EQ(scene.Write({increment}), Code::kOk);
  scene.Pass(1min);
  EXPECT_EQ(scene.Get("k"), "1");
}

TEST_F(Scenario, AnIdleRangeFreesWhatHasExpiredOnceItsSnapshotIsClosed) {
  Scene scene(3);
  for (int count = 0; count < 200; ++count) {
    ASSERT_EQ(scene.Write({Expiring(std::to_string(count), std::string(kKiB, 'v'), 20s)}),
              Code::kOk);
  }
  const std::string snapshot = scene.OpenSnapshot();
  scene.Pass(50s);
  EXPECT_GT(StatsOf(scene, 0).file_bytes, 200 * kKiB);
  ASSERT_EQ(scene.CloseSnapshot(snapshot), Code::kOk);
  scene.Pass(20s);
  ExpectNothingStored(scene);
}

TEST_F(Scenario, AnIdleRangeFreesWhatExpiresLongAfterItsLastFlush) {
  Scene scene(3);
  for (int count = 0; count < 200; ++count) {
    ASSERT_EQ(scene.Write({Expiring(std::to_string(count), std::string(kKiB, 'v'), 100s)}),
              Code::kOk);
  }
  scene.Pass(120s);
  ExpectNothingStored(scene);
}

TEST_F(Scenario, ARangeDeleteFreesItsFilesAndIsThenForgotten) {
  Scene scene(3);
  for (int count = 0; count < 200; ++count)
    scene.Put(std::to_string(count), std::string(kKiB, 'v'));
  scene.Pass(1min);
  ASSERT_EQ(scene.Write({{Kind::kEraseRange}}), Code::kOk);
  EXPECT_EQ(scene.Get("7"), "no value");
  scene.Pass(10s);
  ExpectNothingStored(scene);
}

TEST_F(Scenario, RangeDeletesThatASnapshotHoldsUpAreBounded) {
  Scene scene(3);
  for (const char* key : {"a", "z"}) scene.Put(key, "v");
  const std::string snapshot = scene.OpenSnapshot();
  const std::vector<Operation> steps(100, {Kind::kEraseRange, "m", "n"});
  size_t count = 0;
  for (int round = 0; round < 30; ++round) count += scene.WriteEach(steps).size();
  EXPECT_GE(count, 2048);
  EXPECT_LT(count, 2500);
  ASSERT_EQ(scene.CloseSnapshot(snapshot), Code::kOk);
  scene.Pass(10s);
  scene.WriteEach(steps);  // Has the owner ask again.
  EXPECT_EQ(scene.WriteEach(steps).size(), steps.size());
}

}  // namespace
}  // namespace weir::sim
