// An erase that reports whether its key was there.

#include "protocol/wire/operations.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

Operation Del(std::string_view key) {
  return {.kind = Operation::Kind::kErase, .key = key, .report = Operation::Report::kPresence};
}

// A client whose every attempt the test makes by hand.
class Sender {
 public:
  struct Answer {
    std::optional<rpc::Code> code;
    bool was_present = false;
  };

  explicit Sender(Scene& scene) : scene_(scene) {}

  // It awaits all its numbers from `floor` on.
  const Answer& Begin(uint64_t number, const Operation& step, uint64_t floor = 0,
                      uint64_t after_distance = 0) {
    Buffer& steps = steps_.emplace_back();
    wire::EncodeOperation(steps, step);
    Answer& answer = answers_.emplace_back();
    scene_.BeginCall(
        wire::Write{7, kFarAhead + number, number - floor, after_distance, steps.view()},
        [&answer](const auto& result) {
          answer.code = result.code;
          std::vector<Outcome> outcomes;
          ASSERT_TRUE(wire::DecodeOutcomes(result.reply.outcomes, 1, outcomes));
          answer.was_present = outcomes.at(0).was_present;
        });
    return answer;
  }

  std::optional<bool> Erase(uint64_t number, std::string_view key) {
    const Answer& answer = Begin(number, Del(key));
    while (!answer.code) scene_.Pass(100us);
    return answer.code == rpc::Code::kOk ? std::optional(answer.was_present) : std::nullopt;
  }

 private:
  static constexpr uint64_t kFarAhead = uint64_t{1} << 62;  // Of any horizon.

  Scene& scene_;
  std::deque<Buffer> steps_;
  std::deque<Answer> answers_;
};

// Until flushes and merges have dropped all versions that nobody keeps.
void Age(Scene& scene) {
  for (int round = 0; round < 300; ++round) {
    for (const char* key : {"b", "y"}) scene.Put(key, std::string(kKiB, 'v'));
    scene.Pass(30ms);
  }
}

TEST_F(Scenario, ALateRetryGetsItsCountAfterACrashASplitOrAJoin) {
  for (const std::string_view event : {"none", "crash", "split", "join"}) {
    SCOPED_TRACE(event);
    Scene scene(3);
    Sender sender(scene);
    const RangeId upper = event == "join" ? scene.Call(wire::Split{"m"})->range.id : 0;
    scene.Put("x", "v");
    ASSERT_EQ(sender.Erase(1, "x"), true);
    ASSERT_EQ(sender.Erase(2, "z"), false);
    if (event == "crash") {
      scene.RestartComputeAndClient();
      ASSERT_TRUE(scene.Take(scene.first));
    }
    ASSERT_TRUE(event != "split" || scene.Call(wire::Split{"m"}));
    for (int tries = 0; event == "join" && !scene.Call(wire::Join{upper}); ++tries) {
      ASSERT_LT(tries, 1000);
    }
    scene.Put("z", "v");
    Age(scene);
    EXPECT_EQ(sender.Erase(1, "x"), true);
    EXPECT_EQ(sender.Erase(2, "z"), false);
    EXPECT_EQ(scene.Get("z"), "v");
  }
}

TEST_F(Scenario, ErasingAnAbsentKeyIsNoChangeForItsWatcher) {
  Scene scene(3);
  std::vector<Outcome> watched;
  ASSERT_EQ(scene.Write({{Operation::Kind::kWatch, "k"}}, &watched), Status::Code::kOk);
  ASSERT_EQ(scene.Write({Del("k")}), Status::Code::kOk);
  EXPECT_EQ(scene.Write({{.kind = Operation::Kind::kCheck,
                          .key = "k",
                          .condition = Operation::Condition::kUnchanged,
                          .watch = watched.at(0).watch}}),
            Status::Code::kOk);
}

TEST_F(Scenario, AWriteThatWaitsIsNotSentBackBecauseTheOneBeforeItWasForgotten) {
  Scene scene(3);
  Sender sender(scene);
  ASSERT_EQ(sender.Erase(1, "k"), false);
  const Operation reads{.kind = Operation::Kind::kIncrement, .key = "k", .amount = 1};
  const Sender::Answer& waiting = sender.Begin(2, reads, /*floor=*/1, /*after_distance=*/1);
  sender.Begin(3, {Operation::Kind::kPut, "other"}, /*floor=*/2);
  scene.Pass(100ms);
  EXPECT_EQ(waiting.code, rpc::Code::kOk);
}

}  // namespace
}  // namespace weir::sim
