#include "testing/sim/checks/loss.h"

#include <gtest/gtest.h>

#include "testing/sim/checks/checker.h"

namespace weir::sim {
namespace {

enum : KeyId { kLost, kKept };

Step Put(KeyId key, ValueId value) {
  return {.kind = Operation::Kind::kPut, .key = key, .value = value, .applied = true};
}

// Each key was written twice, and a third write to the lost one was refused, or ended so. Then come
// the reads.
bool Allows(const std::vector<Step>& reads, Call::End third = Call::End::kRefused,
            const std::set<std::pair<KeyId, ValueId>>& held = {}) {
  History history = {.keys = {"a", "b"}};
  Tick tick = 0;
  const auto add = [&](const Step& step) {
    history.calls.push_back(
        {.began = tick + 1, .ended = tick + 2, .end = Call::End::kDone, .steps = {step}});
    tick += 2;
  };
  for (const Step& put : {Put(kLost, 1), Put(kLost, 2), Put(kKept, 3), Put(kKept, 4)}) add(put);
  history.calls.push_back({.client = 1,
                           .began = ++tick,
                           .end = third,
                           .steps = {{.kind = Operation::Kind::kPut, .key = kLost, .value = 5}}});
  const Loss loss = {.keys = {true, false}, .until = tick + 1, .held = held};
  tick += 2;
  for (const Step& read : reads) add(read);
  const absl::StatusOr<History> left = Forgive(history, loss);
  return left.ok() && Check(*left).ok();
}

TEST(Loss, ALostKeyMayHaveAnyValueThatWasSentForIt) {
  for (const ValueId value : std::initializer_list<ValueId>{kNoValue, 1, 2, 5})
    EXPECT_TRUE(Allows({Step::Read(kLost, value)}));
  EXPECT_FALSE(Allows({Step::Read(kLost, 3)}));
  EXPECT_FALSE(Allows({Step::Read(kLost, 6)}));
}

TEST(Loss, ButNoneThatIsOlderThanWhatACopyHeld) {
  const auto allows = [](ValueId read, ValueId held) {
    return Allows({Step::Read(kLost, read)}, Call::End::kRefused, {{kLost, held}});
  };
  EXPECT_TRUE(allows(2, 2) && allows(2, 1) && allows(5, 2));
  EXPECT_TRUE(allows(1, 5));  // That write was refused.
  EXPECT_FALSE(allows(1, 2));
  EXPECT_FALSE(allows(kNoValue, 1));
}

TEST(Loss, ItKeepsThatValue) {
  EXPECT_TRUE(Allows({Step::Read(kLost, 1), Step::Read(kLost, 1)}));
  EXPECT_FALSE(Allows({Step::Read(kLost, 1), Step::Read(kLost, 2)}));
  EXPECT_FALSE(Allows({Step::Read(kLost, kNoValue), Step::Read(kLost, 2)}));
}

TEST(Loss, OnlyAWriteWithoutAnAnswerMayLandAfterwardsAndOnlyOnce) {
  const Step old = Step::Read(kLost, 1);
  const Step late = Step::Read(kLost, 5);
  EXPECT_TRUE(Allows({old, late}, Call::End::kUnknown));
  EXPECT_TRUE(Allows({late, late}, Call::End::kUnknown));
  EXPECT_FALSE(Allows({old, late, old}, Call::End::kUnknown));
  EXPECT_FALSE(Allows({old, late}, Call::End::kRefused));
}

// Client 1 sends 5 to the lost key and has no answer. After the loss it is read as 1, and then
// as 5.
bool AllowsLateLandingAfter(Call next, Tick given_up = kNever) {
  const auto done = [](Tick began, const Step& step) {
    return Call{.began = began, .ended = began + 1, .end = Call::End::kDone, .steps = {step}};
  };
  next.began = 5;
  next.ended = 6;
  next.end = Call::End::kDone;
  const History history = {.keys = {"a", "b"},
                           .calls = {done(1, Put(kLost, 1)),
                                     {.client = 1,
                                      .began = 3,
                                      .steps = {{.kind = Operation::Kind::kPut, .value = 5}},
                                      .given_up = given_up},
                                     next,
                                     done(9, Step::Read(kLost, 1)),
                                     done(11, Step::Read(kLost, 5))}};
  const absl::StatusOr<History> left = Forgive(history, {.keys = {true, false}, .until = 7});
  return left.ok() && Check(*left).ok();
}

TEST(Loss, AWriteThatWasSeenDoesNotLandAgain) {
  EXPECT_TRUE(AllowsLateLandingAfter({.steps = {Step::Read(kLost, 1)}}));
  EXPECT_FALSE(AllowsLateLandingAfter({.steps = {Step::Read(kLost, 5)}}));
}

TEST(Loss, AWriteThatWasSupersededDoesNotLand) {
  EXPECT_TRUE(AllowsLateLandingAfter({.client = 2, .steps = {Put(kLost, 2)}}));
  EXPECT_FALSE(AllowsLateLandingAfter({.client = 1, .steps = {Put(kLost, 2)}}));
  EXPECT_FALSE(AllowsLateLandingAfter({.client = 2, .steps = {Put(kLost, 2)}}, /*given_up=*/4));
}

// The write's value is far from its deadline. After the loss one read misses it, and one beside
// that and a later one see it.
bool AllowsAValueWithADeadlineToAppear(Call::End end) {
  const auto read = [](Tick began, Tick ended, ValueId seen) {
    return Call{.began = began,
                .ended = ended,
                .end = Call::End::kDone,
                .steps = {Step::Read(kLost, seen)},
                .end_time = 1s};
  };
  const Step put = {.kind = Operation::Kind::kPut, .value = 5, .ttl = 1h};
  const History history = {.keys = {"a", "b"},
                           .calls = {{.client = 1, .began = 1, .end = end, .steps = {put}},
                                     read(5, 8, kNoValue),
                                     read(6, 7, 5),
                                     read(9, 10, 5)},
                           .deadlines = {{5, 1h}}};
  const absl::StatusOr<History> left = Forgive(history, {.keys = {true, false}, .until = 3});
  return left.ok() && Check(*left).ok();
}

TEST(Loss, AValueWithADeadlineMayLandBesideTheFirstReadButMayNotReturn) {
  EXPECT_TRUE(AllowsAValueWithADeadlineToAppear(Call::End::kUnknown));
  EXPECT_FALSE(AllowsAValueWithADeadlineToAppear(Call::End::kRefused));
}

TEST(Loss, OtherKeysLoseNothing) {
  EXPECT_TRUE(Allows({Step::Read(kKept, 4)}));
  EXPECT_FALSE(Allows({Step::Read(kKept, 3)}));
  EXPECT_FALSE(Allows({Step::Read(kKept, kNoValue)}));
}

}  // namespace
}  // namespace weir::sim
