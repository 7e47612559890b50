// The checker on transactions across groups: made-up histories, and those of a real cluster.

#include <gmock/gmock.h>

#include "testing/sim/checks/checker.h"
#include "testing/sim/checks/recorder.h"
#include "testing/sim/scenarios/tally.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

using testing::HasSubstr;
using Kind = Operation::Kind;

enum : KeyId { kAna, kBo, kFees, kReceipt };
const std::vector<std::string> kKeys = {"{ana}wallet0", "{bo}wallet0", "{fees}wallet0", "{r}a"};

const auto kNoOrder = HasSubstr("no order explains");
const auto kHalf = HasSubstr("half of a transaction");

class Transfers : public testing::Test {
 protected:
  Step Add(KeyId wallet, uint64_t bit, int64_t money) {
    payments_[TallyValue(wallet, bit)] = money;
    return {.kind = Kind::kAdd, .key = wallet, .value = TallyValue(wallet, bit), .applied = true};
  }
  static Step Floor(KeyId wallet, int64_t money, bool held = true) {
    return {.kind = Kind::kCheck,
            .key = wallet,
            .condition = Operation::Condition::kAtLeast,
            .applied = held,
            .bound = money};
  }
  static Step Saw(KeyId wallet, uint64_t bits) {
    return Step::Read(wallet, bits == 0 ? kNoValue : TallyValue(wallet, bits));
  }
  // Each is of a client of its own.
  static Call Done(Tick began, Tick ended, std::vector<Step> steps) {
    return {static_cast<uint32_t>(began), began, ended, Call::End::kDone, std::move(steps)};
  }
  static Call Open(Call::End end, std::vector<Step> steps) {
    return {0, 1, kNever, end, std::move(steps)};
  }
  std::vector<Step> Pay(uint64_t bit) {
    return {Add(kAna, bit, -5), Floor(kAna, -5), Add(kBo, bit, 5)};
  }

  std::string Complaint(std::vector<Call> calls) {
    return std::string(Check({kKeys, std::move(calls), {}, payments_}).message());
  }

  std::map<ValueId, int64_t> payments_;
};

TEST_F(Transfers, AReadSeesAllOfOneOrNothing) {
  const auto complaint = [&](uint64_t ana, uint64_t bo) {
    return Complaint({Done(1, 4, Pay(1)), Done(2, 3, {Saw(kAna, ana), Saw(kBo, bo)})});
  };
  EXPECT_EQ(complaint(0, 0), "");
  EXPECT_EQ(complaint(1, 1), "");
  EXPECT_THAT(complaint(1, 0), kHalf);
  EXPECT_THAT(complaint(0, 1), kHalf);
}

TEST_F(Transfers, ReadsOfSingleKeysKeepToRealTime) {
  const auto complaint = [&](Tick second_began) {
    return Complaint(
        {Done(1, 9, Pay(1)), Done(2, 4, {Saw(kBo, 1)}), Done(second_began, 6, {Saw(kAna, 0)})});
  };
  EXPECT_EQ(complaint(3), "");
  EXPECT_THAT(complaint(5), kNoOrder);
}

TEST_F(Transfers, TwoCannotBothSpendTheLastMoney) {
  EXPECT_THAT(Complaint({Done(1, 4, Pay(1)), Done(2, 3, Pay(2))}), kNoOrder);
  EXPECT_EQ(Complaint({Done(1, 4, Pay(1)), Done(2, 3, {Add(kAna, 2, -5), Floor(kAna, -5, false)})}),
            "");
}

TEST_F(Transfers, AFloorDoesNotFailForMoneyThatWasOnlySetAside) {
  const Call poor = Done(2, 3, {Add(kAna, 2, -5), Floor(kAna, -5, false)});
  const auto complaint = [&](uint64_t bits) {
    return Complaint(
        {Open(Call::End::kUnknown, Pay(1)), poor, Done(5, 6, {Saw(kAna, bits), Saw(kBo, bits)})});
  };
  EXPECT_EQ(complaint(1), "");
  EXPECT_THAT(complaint(0), kNoOrder);
}

TEST_F(Transfers, TheGuardThatIsNamedIsTheFirstToFail) {
  const Step receipt = {.kind = Kind::kPut, .key = kReceipt, .value = 1, .applied = true};
  const auto no_receipt = [](bool held) {
    return Step{.kind = Kind::kCheck,
                .key = kReceipt,
                .condition = Operation::Condition::kAbsent,
                .applied = held};
  };
  const Call paid = Done(1, 2, {receipt, Add(kAna, 1, -5), Add(kBo, 1, 5)});
  EXPECT_EQ(Complaint({paid, Done(3, 4, {no_receipt(false)})}), "");
  EXPECT_THAT(
      Complaint({paid, Done(3, 4, {no_receipt(true), Add(kAna, 2, -5), Floor(kAna, -5, false)})}),
      kNoOrder);
}

TEST_F(Transfers, OneThatWasRefusedOrFailedLeavesNothing) {
  const Call read = Done(3, 4, {Saw(kAna, 1)});
  EXPECT_THAT(Complaint({Open(Call::End::kRefused, Pay(1)), read}), HasSubstr("refused write"));
  EXPECT_THAT(Complaint({Done(1, 2, {Add(kAna, 1, -5), Floor(kBo, 1, false)}), read}),
              HasSubstr("refused write"));
}

TEST_F(Transfers, AnUnknownOneLandsWholeOrNotAtAll) {
  const auto complaint = [&](uint64_t ana, uint64_t bo) {
    return Complaint({Open(Call::End::kUnknown, Pay(1)), Done(2, 3, {Saw(kAna, ana)}),
                      Done(4, 5, {Saw(kBo, bo)})});
  };
  EXPECT_EQ(complaint(0, 0), "");
  EXPECT_EQ(complaint(0, 1), "");
  EXPECT_EQ(complaint(1, 1), "");
  EXPECT_THAT(complaint(1, 0), kNoOrder);
}

TEST_F(Transfers, TwoGuardsCannotEachMissTheOthersWrite) {
  EXPECT_THAT(Complaint({Done(1, 4, {Floor(kAna, 0), Add(kBo, 1, -5)}),
                         Done(2, 3, {Floor(kBo, 0), Add(kAna, 1, -5)})}),
              kNoOrder);
}

// A real cluster takes the legs of each transfer one after the other, while another client reads.
TEST_F(Scenario, TheCheckerRejectsATransferMadeOfSeparateWrites) {
  Scene scene(3);
  scene.compute().directory()->RaiseLevel(kKnownLevel);
  ASSERT_TRUE(scene.Call(wire::Split{"{bo}"}));
  Recorder recorder(scene.network().world(), kKeys);
  const std::vector<KeyId> wallets = {kAna, kBo};
  const std::vector<Step> legs = {{Kind::kAdd, kAna, recorder.NewPayment(kAna, -5)},
                                  {Kind::kAdd, kBo, recorder.NewPayment(kBo, 5)}};
  for (const Step& leg : legs) {
    scene.UseClient(0, [&](Store& store) { recorder.Run({store, 0, [] {}}, {leg}, false); });
    scene.Pass(100ms);
    scene.UseClient(1, [&](Store& store) { recorder.MultiGet({store, 1, [] {}}, wallets); });
    scene.Pass(100ms);
  }
  History history = recorder.history();
  ASSERT_EQ(Check(history), absl::OkStatus());
  ASSERT_EQ(std::ranges::count(history.calls, Call::End::kDone, &Call::end), 4);

  history.calls[0].steps.push_back(history.calls[2].steps.front());
  history.calls[0].ended = history.calls[2].ended;
  history.calls.erase(history.calls.begin() + 2);
  EXPECT_THAT(Check(history).ToString(), kHalf);
}

}  // namespace
}  // namespace weir::sim
