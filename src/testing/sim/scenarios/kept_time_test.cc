// Keys expire on time while one memory node is away.

#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

using Code = Status::Code;

class KeptTime : public Scenario {
 protected:
  KeptTime() {
    scene.compute().set_watch([this](uint32_t /*lane*/, const owner::Replicator& log) {
      if (log.range().id == 1) logged_time = log.state().time;
    });
    scene.compute().directory()->RaiseLevel(kKnownLevel);
    scene.Pass(3s);
  }

  Code Set(std::string_view key, std::chrono::milliseconds ttl) {
    return scene.Write({{.kind = Operation::Kind::kPut,
                         .key = key,
                         .value = "v",
                         .expiry = Operation::Expiry::kAfter,
                         .expiry_ms = ttl.count()}});
  }

  void ExpectALockToLastItsTime() {
    ASSERT_EQ(Set("lock", 500ms), Code::kOk);
    scene.Pass(450ms);
    EXPECT_EQ(scene.Get("lock"), "v");
    scene.Pass(60ms);
    EXPECT_EQ(scene.Get("lock"), "no value");
  }

  void Restart(size_t index, Duration clock_error = {}) {
    scene.StopCleanly(index);
    scene.memory(index).host().wall_offset = clock_error;
    scene.memory(index).Start();
    scene.Pass(600ms);  // For the owner's next try.
  }

  void ChangeOwner(const Route& route) {
    scene.RestartComputeAndClient();
    ASSERT_TRUE(scene.Take(route));
  }

  // Any record after the join may be lost with the owner.
  Route JoinAndKillOwner(const Route& upper) {
    Route lower = scene.Call(wire::Confirm{"a"}).value();
    scene.compute().set_watch([&](uint32_t /*lane*/, const owner::Replicator& log) {
      if (log.range().id != 1 || !log.range().bounds.end.empty() || lower.range.joined != 0) return;
      lower = {log.range(), log.epoch()};
    });
    EXPECT_TRUE(scene.Call(wire::Join{upper.range.id}));
    EXPECT_EQ(scene.Get("session"), "v");
    scene.compute().Kill();
    scene.compute().set_watch([](uint32_t /*lane*/, const owner::Replicator& /*log*/) {});
    return lower;
  }

  UnixMs logged_time = 0;
  Scene scene{6};
};

TEST_F(KeptTime, TheOperatorsWordOutlastsACrashRightAfterIt) {
  ASSERT_EQ(Set("lock", 1h), Code::kOk);
  for (size_t index = 0; index < 6; ++index) {
    scene.memory(index).host().wall_offset = 2h;
    const wire::AcceptClock accept{(kWallTimeAtStart + scene.now() + 2h).count()};
    ASSERT_EQ(scene.AskMemory(index, accept), rpc::Code::kOk);
    scene.memory(index).Kill();
  }
  for (size_t index = 0; index < 6; ++index) scene.memory(index).Start();
  scene.Pass(10s);
  EXPECT_EQ(scene.Get("lock"), "no value");
  ExpectALockToLastItsTime();
}

TEST_F(KeptTime, ARollingRestartDelaysNoKey) {
  ASSERT_EQ(Set("session", 24h), Code::kOk);
  scene.Pass(40s);
  for (const size_t index : {0, 1}) Restart(index);
  scene.memory(2).Kill();
  ChangeOwner(scene.first);
  ExpectALockToLastItsTime();
}

TEST_F(KeptTime, NorDoesOneThatChangesTheOwnerEachTime) {
  ASSERT_EQ(Set("session", 24h), Code::kOk);
  scene.Pass(40s);
  for (const size_t index : {0, 1}) {
    scene.compute().Kill();
    Restart(index);
    ChangeOwner(scene.first);
    scene.Pass(50ms);
  }
  scene.memory(2).Kill();
  ChangeOwner(scene.first);
  ExpectALockToLastItsTime();
}

TEST_F(KeptTime, NorDoesAMoveToNodesThatHaveJustStarted) {
  ASSERT_EQ(Set("session", 24h), Code::kOk);
  scene.Pass(40s);
  for (const size_t index : {3, 4, 5}) Restart(index);
  ASSERT_TRUE(scene.Call(wire::Reconfigure{1, kFirstSet, kSecondSet}));
  Route route;
  for (; route.range.replicas != kSecondSet; scene.Pass(10ms))
    route = scene.Call(wire::Confirm{"a"}).value();
  scene.Pass(50ms);
  scene.memory(5).Kill();
  ChangeOwner(route);
  ExpectALockToLastItsTime();
}

TEST_F(KeptTime, ANewOwnerOrConnectionAloneLogsNoTime) {
  ASSERT_EQ(Set("session", 24h), Code::kOk);
  scene.Pass(10s);
  const UnixMs before = logged_time;
  scene.ResetConnections(0);
  scene.Pass(10s);
  ChangeOwner(scene.first);
  scene.Pass(20s);
  EXPECT_EQ(logged_time, before);
}

TEST_F(KeptTime, AJoinThatBringsTheFirstDeadlinesDelaysNoKey) {
  const Route upper = scene.Call(wire::Split{"m"}).value();
  ASSERT_EQ(Set("session", 24h), Code::kOk);
  scene.Pass(40s);
  const Route joined = JoinAndKillOwner(upper);
  scene.memory(2).Kill();
  ChangeOwner(joined);
  ExpectALockToLastItsTime();
  EXPECT_EQ(scene.Get("session"), "v");
}

TEST_F(KeptTime, NorDoesItEndOneEarly) {
  const Route upper = scene.Call(wire::Split{"m"}).value();
  ASSERT_EQ(Set("session", 1h), Code::kOk);
  scene.compute().host().wall_offset = 3h;
  for (const size_t index : {0, 1}) Restart(index, 3h);
  const Route joined = JoinAndKillOwner(upper);
  scene.memory(2).Kill();
  ChangeOwner(joined);
  scene.Pass(20s);
  EXPECT_EQ(scene.Get("session"), "v");
}

TEST_F(KeptTime, NorDoesAStopOfAllReplicas) {
  ASSERT_EQ(Set("session", 24h), Code::kOk);
  scene.compute().Kill();
  for (const size_t index : {0, 1, 2}) scene.StopCleanly(index);
  scene.Pass(1h);
  for (const size_t index : {0, 1}) scene.memory(index).Start();
  ChangeOwner(scene.first);
  ExpectALockToLastItsTime();
}

TEST_F(KeptTime, NorDoesASlowOwner) {
  scene.compute().host().wall_offset = -1h;
  ChangeOwner(scene.first);
  scene.memory(2).Kill();
  ExpectALockToLastItsTime();
  ASSERT_EQ(Set("fare", 720h), Code::kOk);
  scene.compute().host().wall_offset = 0h;
  ChangeOwner(scene.first);
  ExpectALockToLastItsTime();
}

TEST_F(KeptTime, NorDoNodesThatStartOnEmptyDisksWithWrongClocksEndOneEarly) {
  ASSERT_EQ(Set("session", 1h), Code::kOk);
  for (const size_t index : {3, 4, 5}) {
    scene.memory(index).Kill();
    scene.memory(index).host().wall_offset = 3h;
  }
  for (const size_t index : {3, 4, 5}) scene.RestartOn(index, scene.memory(index).EmptyDisks());
  scene.MoveToSecondSet(1);
  scene.Pass(20s);
  EXPECT_EQ(scene.Get("session"), "v");
}

}  // namespace
}  // namespace weir::sim
