// The seeds allow a key to expire at any time after its deadline. These show when it does.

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

TEST_F(Scenario, AKeyExpiresOnTimeWhicheverOneClockIsWrong) {
  for (size_t wrong = 0; wrong < 4; ++wrong) {
    for (const Duration error : {Duration(1000h), Duration(-1000h)}) {
      for (const bool one_is_away : {false, true}) {
        SCOPED_TRACE(fmt::format("{} {} {}", wrong, error / 1h, one_is_away));
        Scene scene(3);
        scene.Put("other", "v");
        if (one_is_away) scene.memory((wrong + 1) % 3).Kill();
        Host& host = wrong < 3 ? scene.memory(wrong).host() : scene.compute().host();
        host.wall_offset = error;
        ASSERT_EQ(scene.Write({Expiring("k", "v", 10500ms)}), Code::kOk);
        const Duration deadline = scene.now() + 10500ms;
        scene.Pass(5s);
        host.wall_offset = -error;
        scene.Pass(deadline - 50ms - scene.now());
        EXPECT_EQ(scene.Get("k"), "v");
        scene.Pass(deadline + 10ms - scene.now());
        EXPECT_EQ(scene.Get("k"), "no value");
      }
    }
  }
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
