// A write in doubt is settled unless its range has had to forget writes with higher numbers.

#include <gtest/gtest-spi.h>

#include "protocol/wire/operations.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

class StaleNumbers : public Scenario {
 protected:
  StaleNumbers() {
    scene.compute().set_watch([this](uint32_t /*lane*/, const owner::Replicator& log) {
      horizon = log.retries().horizon();
      table_size = log.retries().bytes();
    });
    wire::EncodeOperation(append, {.kind = Operation::Kind::kAppend, .key = "log", .value = "x"});
    scene.Put("value", std::string(kKiB, 'v'));
  }

  // By a new client, whose clock is that far ahead.
  wire::Write Append(Duration ahead = {}) {
    return {
        .client = ++client_count,
        .number = static_cast<uint64_t>((kWallTimeAtStart + scene.now() + skipped + ahead).count()),
        .operations = append.view()};
  }

  bool IsSettled(wire::Write write) {
    write.in_doubt = true;
    return scene.Call(write).has_value();
  }

  // Each is by a client that then goes away.
  void LeaveResults(size_t kib_count) {
    Buffer read;
    wire::EncodeOperation(
        read,
        {.kind = Operation::Kind::kRead, .key = "value", .report = Operation::Report::kValue});
    for (; kib_count > 0; --kib_count) {
      wire::Write write = Append();
      write.operations = read.view();
      ASSERT_TRUE(scene.Call(write));
    }
  }

  // At least 11 s, for the owner to think of the horizon. Wall clocks skip the rest.
  void WriteAfter(Duration time) {
    skipped += time - 11s;
    scene.compute().host().wall_offset += time - 11s;
    scene.Pass(11s);
    scene.Put("other", "");
    scene.Pass(100ms);
  }

  Scene scene{3};
  Buffer append;
  Duration skipped{};
  uint64_t horizon = 0;
  size_t table_size = 0;
  uint64_t client_count = 0;
};

TEST_F(StaleNumbers, AFirstWriteInDoubtIsSettledThoughItsClientsClockIsSlow) {
  WriteAfter(11s);
  EXPECT_TRUE(IsSettled(Append(-2h)));
  EXPECT_EQ(scene.Get("log"), "x");
}

TEST_F(StaleNumbers, OrItsOwnersClockHasBeenFast) {
  scene.compute().host().wall_offset = 2h;
  WriteAfter(11s);
  scene.compute().host().wall_offset = 0h;
  EXPECT_TRUE(IsSettled(Append()));
}

TEST_F(StaleNumbers, AWriteIsSettledOnceAfterAPauseOfHours) {
  const wire::Write write = Append();
  ASSERT_TRUE(scene.Call(write));
  WriteAfter(2h);
  EXPECT_TRUE(IsSettled(write));
  EXPECT_EQ(scene.Get("log"), "x");
}

TEST_F(StaleNumbers, RecentResultsOfOthersDoNotShortenThePause) {
  const wire::Write write = Append();
  ASSERT_TRUE(scene.Call(write));
  scene.Pass(1min);
  LeaveResults(40);
  WriteAfter(11s);
  EXPECT_TRUE(IsSettled(write));
  EXPECT_EQ(scene.Get("log"), "x");
}

TEST_F(StaleNumbers, ManyOldResultsGoSoonAndAFewAfterAnHour) {
  LeaveResults(40);
  WriteAfter(41s);
  EXPECT_LT(table_size, kKiB);
  LeaveResults(5);
  WriteAfter(59min);
  EXPECT_GT(table_size, 5 * kKiB);
  WriteAfter(2min);
  EXPECT_LT(table_size, kKiB);
}

TEST_F(StaleNumbers, ARefusedClientIsToldTheOwnersTimeThoughTheHorizonTrailsByFar) {
  LeaveResults(5);
  WriteAfter(61min);
  Fixed64 floor;
  scene.BeginCall(Append(-2h), [&](const auto& result) {
    EXPECT_EQ(result.code, rpc::Code::kStaleNumber);
    EXPECT_TRUE(Decode(result.detail, floor));
  });
  const uint64_t wanted = Append(-wire::Write::kHorizonLag).number;
  scene.Pass(1s);
  EXPECT_LT(horizon, Append(-1h).number);
  EXPECT_GE(floor, wanted);
}

TEST_F(StaleNumbers, AForgottenWriteIsNotAppliedAgain) {
  const wire::Write write = Append();
  ASSERT_TRUE(scene.Call(write));
  LeaveResults(40);
  WriteAfter(41s);
  EXPECT_FALSE(IsSettled(write));
  EXPECT_EQ(scene.Get("log"), "x");
}

TEST_F(StaleNumbers, OpenBugASlowClientsFirstWriteStaysInDoubtInARangeThatHasForgottenLaterOnes) {
  LeaveResults(40);
  WriteAfter(41s);
  const bool is_settled = IsSettled(Append(-2min));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_settled), "is_settled");
}

}  // namespace
}  // namespace weir::sim
