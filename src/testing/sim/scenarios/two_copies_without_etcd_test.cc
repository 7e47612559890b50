// etcd and one copy are away, so a range commits nothing, and only its present owner can be read.

#include <gtest/gtest-spi.h>

#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

class TwoCopies : public Scenario {
 protected:
  TwoCopies() {
    scene_.StartCompute(1);
    scene_.Pass(1s);
    scene_.Put("x", "old");
  }

  void SetEtcdAway(bool away) {
    for (const size_t index : {0, 1, 2}) scene_.memory(index).set_etcd_away(away);
  }

  void LoseEtcdAndACopy() {
    SetEtcdAway(true);
    scene_.memory(2).Kill();
  }

  void BeginMove() {
    scene_.TellSecondCompute(
        wire::Take{.range = scene_.first.range, .epoch = scene_.first.epoch, .optional = true});
  }

  void StallOwner(Duration length) {
    for (Thread* thread : scene_.compute().process()->threads()) {
      thread->StallUntil(scene_.now() + length);
    }
  }

  // As the second compute node knows it.
  std::string Owner() {
    const std::optional<Route> route = scene_.compute(1).directory()->Find("x");
    return route ? route->owner.node : "";
  }

  Scene scene_{/*memory_count=*/3, /*ack_disk=*/true, /*compute_count=*/2};
};

TEST_F(TwoCopies, AMoveJustAfterTheFaultLeavesTheRangeReadable) {
  LoseEtcdAndACopy();
  BeginMove();
  scene_.Pass(1s);
  EXPECT_EQ(scene_.Get("x"), "old");
}

TEST_F(TwoCopies, SoItDoesIfTheCopyIsSilent) {
  SetEtcdAway(true);
  scene_.Freeze(2, 0s, 1min);
  scene_.Pass(1ms);
  BeginMove();
  scene_.Pass(1s);
  EXPECT_EQ(scene_.Get("x"), "old");
}

TEST_F(TwoCopies, ASplitJustAfterTheFaultIsRefused) {
  LoseEtcdAndACopy();
  EXPECT_FALSE(scene_.Call(wire::Split{"m"}));
  EXPECT_EQ(scene_.Get("x"), "old");
}

TEST_F(TwoCopies, AnOwnerThatStallsKeepsTheRange) {
  LoseEtcdAndACopy();
  EXPECT_EQ(scene_.Get("x"), "old");
  scene_.Pass(10ms);
  StallOwner(1s);
  scene_.Pass(1100ms);
  EXPECT_EQ(scene_.Get("x"), "old");
  scene_.Pass(10s);
  EXPECT_EQ(scene_.Get("x"), "old");
}

TEST_F(TwoCopies, ADeadOwnerIsSucceededOnceEtcdIsBack) {
  LoseEtcdAndACopy();
  scene_.Pass(10ms);
  scene_.compute().Kill();
  scene_.Pass(10s);
  SetEtcdAway(false);
  scene_.Pass(500ms);
  EXPECT_EQ(Owner(), "compute-1");
}

TEST_F(TwoCopies, EitherFaultAloneHoldsNothingBack) {
  SetEtcdAway(true);
  EXPECT_TRUE(scene_.Call(wire::Split{"y"}));
  SetEtcdAway(false);
  scene_.memory(2).Kill();
  EXPECT_TRUE(scene_.Call(wire::Split{"xx"}));
  scene_.first = scene_.Call(wire::Confirm{"x"}).value();
  BeginMove();
  scene_.Pass(50ms);
  EXPECT_EQ(Owner(), "compute-1");
}

TEST_F(TwoCopies, OpenBugAFaultAmidAMoveEndsTheReads) {
  SetEtcdAway(true);
  BeginMove();
  while (scene_.memory(0).service()->Find(1)->promised() == scene_.first.epoch) scene_.Pass(10us);
  scene_.memory(2).Kill();
  scene_.Pass(1s);
  const std::string value = scene_.Get("x");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value, "old"), "old");
}

}  // namespace
}  // namespace weir::sim
