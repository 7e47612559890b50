// An owner's part in keeping a client's order: see protocol/wire/ordered_calls.h.

#include "protocol/wire/operations.h"
#include "protocol/wire/ordered_calls.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

using rpc::Code;

// One party of a client whose every attempt the test makes by hand. All are for the key "k".
class Sender {
 public:
  struct Answer {
    std::optional<Code> code;
    std::string value;
    wire::Stamp at;  // Or the write's mark.
    Duration time{};
  };

  explicit Sender(Scene& scene) : scene_(scene) {}

  const Answer& Write(uint64_t number, Operation step, bool is_marked = false) {
    step.key = "k";
    Buffer& steps = bytes_.emplace_back();
    wire::EncodeOperation(steps, step);
    Answer& answer = answers_.emplace_back();
    scene_.BeginCall(wire::Write{.client = kClient,
                                 .number = kFarAhead + number,
                                 .floor_distance = number,
                                 .operations = steps.view(),
                                 .party = kParty,
                                 .is_marked = {is_marked}},
                     [this, &answer](const auto& result) {
                       std::string_view outcomes = result.reply.outcomes;
                       answer = {result.code, "", wire::Mark::Take(outcomes).at, scene_.now()};
                     });
    return answer;
  }
  const Answer& Put(uint64_t number, std::string_view value, bool is_marked = false) {
    return Write(number, {.kind = Operation::Kind::kPut, .value = value}, is_marked);
  }

  // It was issued just after the write with that number, which it may follow.
  const Answer& Get(uint64_t number, bool follows, wire::Stamp mark = {}, uint64_t party = kParty) {
    Buffer& after = bytes_.emplace_back();
    if (follows) Encode(after, Fixed64{kFarAhead + number});
    Answer& answer = answers_.emplace_back();
    scene_.BeginCall(wire::OrderedGet{{.key = "k", .at = mark, .party = {party}},
                                      {kClient, kFarAhead + number},
                                      /*at_end=*/follows,
                                      after.view()},
                     [this, &answer](const auto& result) {
                       answer = {result.code, std::string(result.reply.value.value_or("none")),
                                 result.reply.at, scene_.now()};
                     });
    return answer;
  }

  Answer Await(const Answer& answer) {
    while (!answer.code) scene_.Pass(100us);
    return answer;
  }

 private:
  static constexpr uint64_t kClient = 7;
  static constexpr uint64_t kParty = 9;
  static constexpr uint64_t kFarAhead = uint64_t{1} << 62;  // Of any horizon.

  Scene& scene_;
  std::deque<Buffer> bytes_;
  std::deque<Answer> answers_;
};

TEST_F(Scenario, ALookupBetweenTwoWritesSeesTheFirstAsThatCommits) {
  Scene scene(3);
  Sender sender(scene);
  sender.Await(sender.Put(1, "old"));
  const auto& first = sender.Put(2, "first");
  const auto& get = sender.Get(2, /*follows=*/true);
  const auto& second = sender.Await(sender.Put(3, "second", /*is_marked=*/true));
  EXPECT_EQ(sender.Await(get).value, "first");
  EXPECT_EQ(get.at, second.at);
  EXPECT_LT(get.time, first.time + 200us);
  EXPECT_EQ(sender.Await(sender.Get(3, /*follows=*/false, second.at)).value, "first");
}

TEST_F(Scenario, NorDoesItSeeThatWriteSooner) {
  Scene scene(3);
  Sender sender(scene);
  ASSERT_TRUE(scene.Call(wire::Hold{.key = "k", .freeze = true}));
  const auto& put = sender.Put(1, "held");
  const auto& get = sender.Await(sender.Get(1, /*follows=*/true));
  EXPECT_EQ(get.value, "held");
  EXPECT_GT(get.time + 1ms, sender.Await(put).time);
}

TEST_F(Scenario, ALookupFollowsOnlyBlindWritesThatHaveArrived) {
  Scene scene(3);
  Sender sender(scene);
  EXPECT_EQ(sender.Await(sender.Get(1, /*follows=*/true)).code, Code::kOutOfOrder);
  sender.Await(
      sender.Write(2, {.kind = Operation::Kind::kErase, .report = Operation::Report::kPresence}));
  EXPECT_EQ(sender.Await(sender.Get(2, /*follows=*/true)).code, Code::kOutOfOrder);
}

TEST_F(Scenario, ALookupThatArrivesBehindAMarkedWriteHasNoStampEvenAfterACrash) {
  for (const bool crashes : {false, true}) {
    Scene scene(3);
    Sender sender(scene);
    sender.Await(sender.Put(1, "old"));
    const wire::Stamp mark = sender.Await(sender.Put(2, "new", /*is_marked=*/true)).at;
    if (crashes) {
      scene.RestartComputeAndClient();
      ASSERT_TRUE(scene.Take(scene.first));
    }
    scene.Put("other", "");
    EXPECT_EQ(sender.Await(sender.Get(1, /*follows=*/false)).at, wire::Stamp());
    EXPECT_NE(sender.Await(sender.Get(2, /*follows=*/false)).at, wire::Stamp());
    EXPECT_NE(sender.Await(sender.Get(1, /*follows=*/false, {}, /*party=*/10)).at, wire::Stamp());
    EXPECT_EQ(sender.Await(sender.Get(1, /*follows=*/false, mark)).value, "old");
  }
}

TEST_F(Scenario, AMarkStaysReadableThroughFlushesOnceALookupNeedsIt) {
  Scene scene(3);
  Sender sender(scene);
  scene.Pass(5s);  // A new owner keeps all.
  scene.Put("other", "");
  scene.Pass(5s);
  sender.Await(sender.Put(1, "old"));
  const wire::Stamp mark = sender.Await(sender.Put(2, "new", /*is_marked=*/true)).at;
  scene.Put("other", "");
  scene.Pass(100ms);
  EXPECT_EQ(sender.Await(sender.Get(1, /*follows=*/false)).at, wire::Stamp());
  for (int count = 0; count < 40; ++count) {
    scene.Put("other", std::string(kKiB, 'v'));
    scene.Pass(20ms);
  }
  EXPECT_EQ(sender.Await(sender.Get(1, /*follows=*/false, mark)).value, "old");
}

TEST_F(Scenario, AKeyThatExpiredBeforeAMarkedWriteIsGoneAtItsMark) {
  Scene scene(3);
  Sender sender(scene);
  sender.Await(sender.Write(1, {.kind = Operation::Kind::kPut,
                                .value = "old",
                                .expiry = Operation::Expiry::kAfter,
                                .expiry_ms = 20}));
  scene.Pass(100ms);
  const auto& early = sender.Get(1, /*follows=*/false);
  const wire::Stamp mark = sender.Await(sender.Put(2, "new", /*is_marked=*/true)).at;
  // It is read again once the time has committed, and the write with that.
  EXPECT_EQ(sender.Await(early).at, wire::Stamp());
  const auto& get = sender.Await(sender.Get(1, /*follows=*/false, mark));
  EXPECT_EQ(get.code, Code::kOk);
  EXPECT_EQ(get.value, "none");
}

}  // namespace
}  // namespace weir::sim
