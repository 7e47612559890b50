// A write that reads nothing counts its time to live without asking the replicas, where that is
// safe.

#include "protocol/wire/operations.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

class PresumedLives : public Scenario {
 protected:
  static constexpr Duration kLag = 2ms;
  static constexpr Duration kLife = 4s;

  PresumedLives() {
    for (const size_t index : {0, 1, 2})
      scene.network().SetLag(scene.memory(index).host(), scene.compute().host(), kLag);
    scene.Pass(2s);
  }

  // A machine with right clocks, which has run for longer than any other.
  wire::SenderClocks Elsewhere(Duration error = {}) const {
    return {static_cast<uint64_t>((kWallTimeAtStart + scene.now() + error).count()),
            static_cast<uint64_t>(Duration(10'000h).count())};
  }

  wire::SenderClocks OnOwnersMachine() {
    const Host& host = scene.compute().host();
    const Duration ticks = host.Ticks(scene.now());
    return {static_cast<uint64_t>((kWallTimeAtStart + ticks).count()),
            static_cast<uint64_t>((host.boot_offset + ticks).count())};
  }

  // Returns how many round trips to the replicas it took.
  int64_t Set(std::string_view key, wire::SenderClocks sender,
              Operation::Expiry expiry = Operation::Expiry::kAfter) {
    const Duration base = expiry == Operation::Expiry::kAt ? kWallTimeAtStart + scene.now() : 0s;
    Buffer steps;
    wire::EncodeOperation(steps, {.kind = Operation::Kind::kPut,
                                  .key = key,
                                  .value = "v",
                                  .expiry = expiry,
                                  .expiry_ms = (base + kLife) / 1ms});
    const wire::Write write{.client = 1,
                            .number = Elsewhere().wall_time,
                            .operations = steps.view(),
                            .sender_clocks = {sender}};
    sent = scene.now();
    std::optional<rpc::Code> code;
    for (scene.BeginCall(write, code); !code;) scene.Pass(100us);
    EXPECT_EQ(code, rpc::Code::kOk);
    return (scene.now() - sent) / kLag;
  }

  void ExpectItsLife(std::string_view key) {
    scene.Pass(sent + kLife - 10ms - scene.now());
    EXPECT_EQ(scene.Get(key), "v");
    scene.Pass(40ms);
    EXPECT_EQ(scene.Get(key), "no value");
  }

  void PauseOwnersMachine(Duration length) {
    scene.compute().host().SetPace(scene.now(), 100, length);
    for (Thread* thread : scene.compute().process()->threads())
      thread->StallUntil(scene.now() + length);
    scene.Pass(length);
  }

  Scene scene{3};
  Duration sent{};
};

TEST_F(PresumedLives, AWriteWithADeadlineTakesOneRoundTrip) {
  EXPECT_EQ(Set("at", {}, Operation::Expiry::kAt), 1);
  EXPECT_EQ(Set("first", Elsewhere()), 2);
  for (int count = 0; count < 20; ++count) {
    scene.Pass(500ms);
    EXPECT_EQ(Set("k", Elsewhere()), 1);
  }
  ExpectItsLife("k");
}

TEST_F(PresumedLives, TheClientSendsItsClocks) {
  const Operation put{.kind = Operation::Kind::kPut,
                      .key = "k",
                      .expiry = Operation::Expiry::kAfter,
                      .expiry_ms = 1000};
  scene.WriteEach({put});
  const Duration began = scene.now();
  EXPECT_EQ(scene.WriteEach({put}).size(), 1);
  EXPECT_LT(scene.now() - began, 2 * kLag);
}

TEST_F(PresumedLives, ASenderWithoutClocksOrWithWrongOnesMovesNoDeadline) {
  for (const Duration error : {Duration(-1h), Duration(-90ms), Duration(50ms), Duration(1h)}) {
    Set("first", Elsewhere());
    Set("k", Elsewhere(error));
    ExpectItsLife("k");
  }
  for (const wire::SenderClocks sender : {wire::SenderClocks{}, {UINT64_MAX, UINT64_MAX}}) {
    Set("first", Elsewhere());
    EXPECT_EQ(Set("k", sender), 2);
    ExpectItsLife("k");
  }
}

TEST_F(PresumedLives, APauseOfTheOwnersMachineShortensNoLife) {
  for (const Duration length : {Duration(18ms), Duration(3s)}) {
    for (const bool sender_is_there : {false, true}) {
      SCOPED_TRACE(fmt::format("{} {}", length / 1ms, sender_is_there));
      Set("first", Elsewhere());
      // As its time server would, after the last pause.
      const Duration behind = scene.now() - scene.compute().host().Ticks(scene.now());
      PauseOwnersMachine(length);
      wire::SenderClocks sender = sender_is_there ? OnOwnersMachine() : Elsewhere();
      if (sender_is_there) sender.wall_time += behind.count();
      Set("k", sender);
      ExpectItsLife("k");
    }
  }
}

TEST_F(PresumedLives, AClusterOnOneMachineNeedNotAskEither) {
  Set("first", Elsewhere());
  EXPECT_EQ(Set("k", OnOwnersMachine()), 2);
  for (const size_t index : {0, 1}) {
    scene.StopCleanly(index);
    scene.memory(index).host().boot_offset = scene.compute().host().boot_offset;
    scene.memory(index).Start();
    scene.Pass(3s);
  }
  Set("first", Elsewhere());
  EXPECT_EQ(Set("k", OnOwnersMachine()), 1);
}

}  // namespace
}  // namespace weir::sim
