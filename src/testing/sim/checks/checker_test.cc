#include "testing/sim/checks/checker.h"

#include <gmock/gmock.h>

#include "testing/sim/scenarios/tally.h"

namespace weir::sim {
namespace {

using ::testing::HasSubstr;

// kA and kB are one group. kX and kY are each their own.
enum : KeyId { kA, kB, kX, kY };

Step Put(KeyId key, ValueId value) {
  return {.kind = Operation::Kind::kPut, .key = key, .value = value, .applied = true};
}
Step Erase(KeyId key) { return {.kind = Operation::Kind::kErase, .key = key, .applied = true}; }
Step Saw(KeyId key, ValueId value) { return Step::Read(key, value); }
Step PutIfAbsent(KeyId key, ValueId value, bool applied) {
  Step step = Put(key, value);
  step.condition = Operation::Condition::kAbsent;
  step.applied = applied;
  return step;
}

Call Done(uint32_t client, Tick began, Tick ended, std::vector<Step> steps) {
  return {client, began, ended, Call::End::kDone, std::move(steps)};
}
Call Unknown(uint32_t client, Tick began, std::vector<Step> steps) {
  return {client, began, kNever, Call::End::kUnknown, std::move(steps)};
}
Call Refused(uint32_t client, Tick began, std::vector<Step> steps) {
  return {client, began, kNever, Call::End::kRefused, std::move(steps)};
}

std::string Complaint(std::vector<Call> calls) {
  return std::string(Check({{"{g}a", "{g}b", "~x", "~y"}, std::move(calls)}).message());
}

const auto kNoOrder = HasSubstr("no order explains");
const auto kTorn = HasSubstr("a snapshot is torn");

TEST(Checker, AGivenUpWriteLandsBeforeLaterWritesOrNever) {
  const auto complaint = [](Call late, Tick given_up, ValueId seen) {
    late.given_up = given_up;
    return Complaint({late, Done(1, 3, 5, {Put(kA, 2)}), Done(1, 7, 8, {Saw(kA, seen)})});
  };
  for (const Call& late : {Unknown(0, 1, {Put(kA, 1)}), Done(0, 1, 6, {Put(kA, 1)})}) {
    EXPECT_EQ(complaint(late, 2, 2), "");
    EXPECT_EQ(complaint(late, 4, 1), "");
    EXPECT_THAT(complaint(late, 2, 1), kNoOrder);
  }
}

TEST(Checker, NorDoesItLandAfterAReadThatMissedIt) {
  const auto complaint = [](Call late, Tick given_up, KeyId read) {
    late.given_up = given_up;
    return Complaint({late, Done(1, 3, 5, {Saw(read, kNoValue)}), Done(1, 7, 8, {Saw(kA, 1)})});
  };
  for (const Call& late : {Unknown(0, 1, {Put(kA, 1)}), Done(0, 1, 6, {Put(kA, 1)})}) {
    EXPECT_EQ(complaint(late, 4, kA), "");
    EXPECT_EQ(complaint(late, 2, kA + 1), "");
    EXPECT_THAT(complaint(late, 2, kA), kNoOrder);
  }
}

TEST(Checker, AWatchEndsWithAKeyThatCameAndWent) {
  const auto complaint = [](Tick watch_ended) {
    const Step check = {.kind = Operation::Kind::kCheck,
                        .key = kA,
                        .condition = Operation::Condition::kUnchanged,
                        .applied = true,
                        .watched = 1};
    return Complaint(
        {Done(0, 1, watch_ended, {{.kind = Operation::Kind::kWatch, .key = kA, .applied = true}}),
         Done(1, 3, 4, {Put(kA, 1)}), Done(1, 5, 6, {Erase(kA)}),
         Done(0, 8, 9, {check, Put(kB, 2)})});
  };
  EXPECT_EQ(complaint(7), "");
  EXPECT_THAT(complaint(2), kNoOrder);
}

TEST(Checker, AFailedCheckStopsItsCall) {
  const Step check = {
      .kind = Operation::Kind::kCheck, .key = kA, .condition = Operation::Condition::kPresent};
  EXPECT_EQ(Complaint({Done(0, 1, 2, {check})}), "");
  EXPECT_THAT(Complaint({Done(0, 1, 2, {check, Put(kB, 1)})}), kNoOrder);
  EXPECT_THAT(Complaint({Unknown(0, 1, {check, Put(kB, 1)}), Done(1, 2, 3, {Saw(kB, 1)})}),
              kNoOrder);
}

TEST(Checker, AnUnknownAdditionCountsOnceAtMost) {
  const auto complaint = [](uint64_t seen) {
    const auto add = [](uint64_t bit) {
      return Step{.kind = Operation::Kind::kIncrement,
                  .key = kA,
                  .value = TallyValue(kA, bit),
                  .applied = true};
    };
    return Complaint({Unknown(0, 1, {add(2)}), Done(1, 2, 3, {add(1)}),
                      Done(1, 4, 5, {Saw(kA, TallyValue(kA, seen))})});
  };
  EXPECT_EQ(complaint(1), "");
  EXPECT_EQ(complaint(3), "");
  EXPECT_THAT(complaint(2), kNoOrder);
  EXPECT_THAT(complaint(5), kNoOrder);
}

TEST(Checker, AReadSeesWhatWasAcknowledged) {
  const auto read = [](ValueId seen) {
    return Complaint(
        {Done(0, 1, 2, {Put(kA, 1)}), Done(0, 3, 4, {Put(kA, 2)}), Done(1, 5, 6, {Saw(kA, seen)})});
  };
  EXPECT_EQ(read(2), "");
  EXPECT_THAT(read(1), kNoOrder);
  EXPECT_THAT(read(kNoValue), kNoOrder);
}

TEST(Checker, AnErasedValueStaysGone) {
  EXPECT_THAT(Complaint({Done(0, 1, 2, {Put(kA, 1)}), Done(1, 3, 4, {Erase(kA)}),
                         Done(1, 5, 6, {Saw(kA, 1)})}),
              kNoOrder);
}

TEST(Checker, AReadDuringAWriteSeesEitherValueButNeverGoesBack) {
  const auto reads = [](ValueId first, ValueId second) {
    return Complaint({Done(0, 1, 9, {Put(kA, 1)}), Done(1, 2, 3, {Saw(kA, first)}),
                      Done(2, 4, 5, {Saw(kA, second)})});
  };
  EXPECT_EQ(reads(kNoValue, kNoValue), "");
  EXPECT_EQ(reads(kNoValue, 1), "");
  EXPECT_THAT(reads(1, kNoValue), kNoOrder);
}

TEST(Checker, NobodyReadsTheFutureOrAnotherKeysValue) {
  EXPECT_THAT(Complaint({Done(1, 1, 2, {Saw(kA, 1)}), Done(0, 3, 4, {Put(kA, 1)})}), kNoOrder);
  EXPECT_THAT(Complaint({Done(0, 1, 2, {Put(kA, 1)}), Done(1, 3, 4, {Saw(kX, 1)})}), kNoOrder);
}

TEST(Checker, ARefusedWriteNeverLands) {
  EXPECT_THAT(Complaint({Refused(0, 1, {Put(kA, 1)}), Done(1, 3, 4, {Saw(kA, 1)})}),
              HasSubstr("a refused write landed"));
  EXPECT_THAT(Complaint({Done(0, 1, 2, {Put(kA, 1)}), Refused(0, 3, {Erase(kA)}),
                         Done(1, 5, 6, {Saw(kA, kNoValue)})}),
              kNoOrder);
}

TEST(Checker, AnUnknownWriteLandsAtMostOnce) {
  const auto reads = [](ValueId first, ValueId second) {
    return Complaint({Unknown(0, 1, {Put(kA, 1)}), Done(1, 2, 3, {Saw(kA, first)}),
                      Done(1, 4, 5, {Put(kA, 2)}), Done(1, 6, 7, {Saw(kA, second)})});
  };
  EXPECT_EQ(reads(kNoValue, 2), "");
  EXPECT_EQ(reads(1, 2), "");
  EXPECT_EQ(reads(kNoValue, 1), "");
  EXPECT_THAT(reads(1, 1), kNoOrder);
}

TEST(Checker, AnUnknownWriteNeverLandsAfterItsClientsNextOne) {
  EXPECT_THAT(Complaint({Unknown(0, 1, {Put(kA, 1)}), Done(0, 2, 3, {Put(kA, 2)}),
                         Done(1, 4, 5, {Saw(kA, 1)})}),
              kNoOrder);
  EXPECT_EQ(Complaint({Unknown(0, 1, {Put(kA, 1)}), Done(0, 2, 3, {Put(kB, 2)}),
                       Done(1, 4, 5, {Saw(kA, kNoValue)}), Done(1, 6, 7, {Saw(kA, 1)})}),
            "");
}

TEST(Checker, PipelinedWritesOfOneClientKeepTheirOrder) {
  const auto second_by = [](uint32_t client) {
    return Complaint({Done(0, 1, 3, {Put(kA, 1)}), Done(client, 2, 4, {Put(kA, 2)}),
                      Done(2, 5, 6, {Saw(kA, 1)})});
  };
  EXPECT_EQ(second_by(1), "");
  EXPECT_THAT(second_by(0), kNoOrder);
}

TEST(Checker, ExactlyOneOfTwoConditionalWritesWins) {
  const auto race = [](bool first, bool second) {
    return Complaint(
        {Done(0, 1, 3, {PutIfAbsent(kA, 1, first)}), Done(1, 2, 4, {PutIfAbsent(kA, 2, second)})});
  };
  EXPECT_EQ(race(false, true), "");
  EXPECT_THAT(race(true, true), kNoOrder);
  EXPECT_THAT(race(false, false), kNoOrder);
}

TEST(Checker, ATransactionIsSeenWholeOrNotAtAll) {
  const auto read = [](ValueId a, ValueId b) {
    return Complaint(
        {Unknown(0, 1, {Put(kA, 1), Put(kB, 2)}), Done(1, 2, 3, {Saw(kA, a), Saw(kB, b)})});
  };
  EXPECT_EQ(read(1, 2), "");
  EXPECT_EQ(read(kNoValue, kNoValue), "");
  EXPECT_THAT(read(1, kNoValue), kNoOrder);
}

TEST(Checker, AStepSeesTheStepsBeforeIt) {
  EXPECT_EQ(Complaint({Done(0, 1, 2, {Put(kA, 1), Saw(kA, 1), Put(kA, 2)})}), "");
  EXPECT_THAT(Complaint({Done(0, 1, 2, {Put(kA, 1), Saw(kA, kNoValue)})}), kNoOrder);
}

TEST(Checker, ASnapshotSeesNoLinkOfAChainWithoutTheOneBefore) {
  const auto scan = [](ValueId x, ValueId y) {
    return Complaint({Done(1, 1, 9, {Saw(kX, x), Saw(kY, y)}), Done(0, 2, 3, {Put(kX, 1)}),
                      Done(0, 4, 5, {Put(kY, 2)})});
  };
  EXPECT_EQ(scan(1, kNoValue), "");
  EXPECT_EQ(scan(1, 2), "");
  EXPECT_THAT(scan(kNoValue, 2), kTorn);
}

TEST(Checker, TwoSnapshotsAgreeOnOrder) {
  const auto second_sees = [](ValueId x) {
    return Complaint({Done(0, 1, 5, {Put(kX, 1)}), Done(1, 2, 6, {Put(kY, 2)}),
                      Done(2, 3, 7, {Saw(kX, 1), Saw(kY, kNoValue)}),
                      Done(3, 4, 8, {Saw(kX, x), Saw(kY, 2)})});
  };
  EXPECT_EQ(second_sees(1), "");
  EXPECT_THAT(second_sees(kNoValue), kTorn);
}

}  // namespace
}  // namespace weir::sim
