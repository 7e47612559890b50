// An owner's machine is paused together with its clock, and nobody takes its range. So by that
// clock the deadline of a write from before the pause is still ahead.

#include "protocol/wire/operations.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

using Kind = Operation::Kind;

constexpr Operation kPut{Kind::kPut, "k", "abandoned"};
constexpr Operation kPutIfPresent{Kind::kPut, "k", "abandoned", Operation::Condition::kPresent};
constexpr Operation kErase{Kind::kEraseRange, "j", "l"};

// It is due in 90 ms.
wire::Write LeasedWrite(Scene& scene, const Operation& step, Buffer& bytes) {
  wire::EncodeOperation(bytes, step);
  return {.client = 7,
          .number = uint64_t{1} << 62,
          .operations = bytes.view(),
          .lease_period = 1,
          .deadline = scene.Call(wire::Extend{}).value().clock + Duration(90ms).count()};
}

void Pause(Scene& scene, Node& node, Duration length) {
  node.host().SetPace(scene.now(), 100, length);
  for (Thread* thread : node.process()->threads()) thread->StallUntil(scene.now() + length);
}

class Stage {
 public:
  // The write is sent for `lead` before the pause. With a negative one, it is that long on its way
  // after what a client sends 100 ms into the pause.
  Stage(const Operation& step, Duration lead) {
    scene_.Put("k", "first");
    scene_.UseClient(0, [](Store& store) { store.Get("k", [](Status, Value) {}); });
    scene_.Pass(1s);
    const wire::Write write = LeasedWrite(scene_, step, steps_);
    scene_.After(lead < 0ns ? 100ms - lead : 0ns,
                 [this, write] { scene_.BeginCall(write, [](const auto& /*result*/) {}); });
    scene_.Pass(std::max(lead, 0ns));
    Pause(scene_.compute());
  }

  void Pause(Node& node) { sim::Pause(scene_, node, kPause); }

  // Only its answers to the lease's questions are late, by so much after the pause.
  void DelayWitness(size_t index, Duration delay) {
    scene_.memory(index).process()->threads().back()->StallUntil(scene_.now() + kPause + delay);
  }

  // Returns the key's value once all is over.
  std::string After(std::function<void(Store&)> use) {
    scene_.Pass(100ms);
    scene_.UseClient(0, std::move(use));
    scene_.Pass(1s);
    return scene_.Get("k");
  }

  std::string AfterALaterWrite() {
    return After([](Store& store) {
      store.Put("k", "later", [](Status status) { EXPECT_TRUE(status.ok()); });
    });
  }
  void ExpectALaterWriteToLast() { EXPECT_EQ(AfterALaterWrite(), "later"); }

  Scene& scene() { return scene_; }

 private:
  static constexpr Duration kPause = 120ms;

  Buffer steps_;
  Scene scene_{3};
};

class StoppedClocks : public Scenario {
 protected:
  static void AtEveryMoment(const std::function<void(Stage&)>& check) {
    for (const Operation& step : {kPut, kPutIfPresent, kErase}) {
      for (Duration lead = -21ms; lead < 3ms; lead = lead < 0ns ? 0ns : lead * 5 / 4 + 20us) {
        SCOPED_TRACE(fmt::format("kind {}, condition {}, {} us", fmt::underlying(step.kind),
                                 fmt::underlying(step.condition), lead / 1us));
        Stage stage(step, lead);
        check(stage);
      }
    }
  }
};

TEST_F(StoppedClocks, NoOldWriteLandsOnALaterOne) {
  AtEveryMoment(&Stage::ExpectALaterWriteToLast);
}

TEST_F(StoppedClocks, AMemoryNodeOnTheSameMachineHidesNoPause) {
  AtEveryMoment([](Stage& stage) {
    stage.Pause(stage.scene().memory(0));
    for (const size_t index : {1, 2}) stage.DelayWitness(index, 20ms);
    stage.ExpectALaterWriteToLast();
  });
}

TEST_F(StoppedClocks, NorDoTwoThatAnswerBeforeTheThird) {
  AtEveryMoment([](Stage& stage) {
    for (const size_t index : {0, 1}) stage.Pause(stage.scene().memory(index));
    stage.DelayWitness(2, 8ms);
    stage.ExpectALaterWriteToLast();
  });
}

// No node can tell this from the third's death without any pause, in which a write must be served.
// See journal/where-no-fix-exists.md.
TEST_F(StoppedClocks, TwoDoWhileTheThirdIsSilent) {
  Stage stage(kPut, -21ms);
  for (const size_t index : {0, 1}) stage.Pause(stage.scene().memory(index));
  stage.DelayWitness(2, 100ms);
  EXPECT_EQ(stage.AfterALaterWrite(), "abandoned");
}

TEST_F(StoppedClocks, NoLookupMissesAnOldWriteThatLands) {
  AtEveryMoment([](Stage& stage) {
    std::string read;
    const std::string last = stage.After([&](Store& store) {
      store.Get("k", [&](Status status, Value value) {
        if (status.ok()) read = value.value_or("no value");
      });
    });
    EXPECT_EQ(read, last);
  });
}

TEST_F(StoppedClocks, NoScanMissesAnOldWriteThatLands) {
  AtEveryMoment([](Stage& stage) {
    std::string read;
    const std::string last = stage.After([&](Store& store) {
      store.Scan({}, [&](Status status, std::span<const Row> rows) {
        if (status.ok()) read = rows.empty() ? "no value" : rows.front().value;
      });
    });
    EXPECT_EQ(read, last);
  });
}

// The replicas say how long ago that was, and the new owner counts back by a clock that lags.
TEST_F(StoppedClocks, ANewOwnerLogsNoOldWriteOnOneThatCameInItsPause) {
  Scene scene(3, /*ack_disk=*/true, /*compute_count=*/2);
  scene.StartCompute(1);
  scene.Pass(1s);
  scene.TellSecondCompute(wire::Take{scene.first.range, scene.first.epoch});
  scene.Pass(1s);
  scene.Put("k", "first");
  scene.Pass(1s);
  Buffer bytes;
  const wire::Write write = LeasedWrite(scene, kPut, bytes);
  Pause(scene, scene.compute(), 300ms);
  for (const size_t index : {0, 1, 2})
    scene.memory(index).process()->threads().back()->StallUntil(scene.now() + 330ms);
  std::optional<rpc::Code> taken;
  std::optional<rpc::Code> written;
  scene.BeginCall(wire::Take{scene.first.range, scene.first.epoch + 1}, taken);
  scene.BeginCall(write, written);
  scene.Pass(100ms);
  scene.Put("k", "later");
  ASSERT_EQ(taken, std::nullopt);
  scene.Pass(1s);
  ASSERT_EQ(taken, rpc::Code::kOk);
  EXPECT_EQ(written, rpc::Code::kRetry);
  EXPECT_EQ(scene.Get("k"), "later");
}

TEST_F(StoppedClocks, NoWriteThatWaitedThroughThePauseLands) {
  Scene scene(3);
  scene.Put("k", "first");
  scene.Pass(1s);
  Buffer bytes;
  const wire::Write write = LeasedWrite(scene, kPutIfPresent, bytes);
  // Its read is answered after the witnesses.
  for (const size_t index : {0, 1, 2}) {
    const auto& threads = scene.memory(index).process()->threads();
    for (Thread* thread : threads) {
      if (thread != threads.back()) thread->StallUntil(scene.now() + 150ms);
    }
  }
  std::optional<rpc::Code> written;
  scene.BeginCall(write, written);
  scene.Pass(2ms);
  Pause(scene, scene.compute(), 120ms);
  scene.Pass(100ms);
  EXPECT_EQ(scene.Get("k"), "first");
  scene.Pass(1s);
  EXPECT_EQ(written, rpc::Code::kRetry);
}

TEST_F(StoppedClocks, NoLookupMissesAWriteThatWasLoggedBeforeThePause) {
  Scene scene(3);
  scene.Put("k", "first");
  scene.Pass(1s);
  Buffer bytes;
  const wire::Write write = LeasedWrite(scene, kPut, bytes);
  // It commits only once the third replica is back.
  for (const size_t index : {0, 1}) scene.memory(index).set_etcd_away(true);
  scene.Freeze(2, 0ms, 250ms);
  scene.BeginCall(write, [](const auto& /*result*/) {});
  scene.Pass(5ms);
  Pause(scene, scene.compute(), 120ms);
  scene.Pass(100ms);
  EXPECT_EQ(scene.Get("k"), "abandoned");
}

}  // namespace
}  // namespace weir::sim
