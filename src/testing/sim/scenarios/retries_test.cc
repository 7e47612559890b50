// A range's retry table stays small enough to be handed on, and always makes room again.

#include <gtest/gtest-spi.h>

#include "compute/owner/writes/number_limit.h"
#include "protocol/wire/operations.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

using rpc::Code;

class Retries : public Scenario {
 protected:
  Retries() {
    scene.compute().set_watch([this](uint32_t /*lane*/, const owner::Replicator& log) {
      horizon = log.retries().horizon();
    });
    scene.Pass(1s);
    scene.Put("k", std::string(kValueSizeMax, 'v'));
    scene.Pass(11s);
    scene.Put("other", "");
    scene.Pass(1s);
    began = horizon + Duration(1h).count();
  }

  // By a new client, whose clock is that far ahead. It leaves a megabyte in the table.
  Code WriteAndRead(Duration ahead) {
    Buffer steps;
    wire::EncodeOperation(steps, {.kind = Operation::Kind::kPut,
                                  .key = "k",
                                  .value = std::string(kValueSizeMax, 'v'),
                                  .report = Operation::Report::kValue});
    std::optional<Code> code;
    scene.BeginCall(wire::Write{.client = ++client_count,
                                .number = began + (scene.now() - 12s + ahead).count(),
                                .operations = steps.view()},
                    code);
    while (!code) scene.Pass(10ms);
    return *code;
  }

  // For a write in doubt that first reads "k" so many times. Only a logged refusal settles one.
  bool IsRefusedForGood(int read_count) {
    Buffer steps;
    for (int count = 0; count < read_count; ++count) {
      wire::EncodeOperation(steps, {.key = "k", .report = Operation::Report::kValue});
    }
    wire::EncodeOperation(steps, {.kind = Operation::Kind::kPut, .key = "k", .value = "written"});
    const bool answered = scene
                              .Call(wire::Write{.client = ++client_count,
                                                .number = began + (scene.now() - 12s).count(),
                                                .operations = steps.view(),
                                                .in_doubt = true})
                              .has_value();
    return answered && scene.Get("k").size() == kValueSizeMax;
  }

  void FillTable(Duration ahead) {
    for (int count = 0; count < 12; ++count) ASSERT_EQ(WriteAndRead(ahead), Code::kOk);
    ASSERT_EQ(WriteAndRead(ahead), Code::kBusy);
  }

  // By a new client that reads "k" so many times.
  Code Read(Operation::Report report, int count) {
    Buffer steps;
    for (; count > 0; --count) {
      wire::EncodeOperation(steps, {.kind = Operation::Kind::kRead, .key = "k", .report = report});
    }
    std::optional<Code> code;
    scene.BeginCall(wire::Write{.client = ++client_count,
                                .number = began + (scene.now() - 12s).count(),
                                .operations = steps.view()},
                    code);
    while (!code) scene.Pass(10ms);
    return *code;
  }

  void KeepChangingOwner() {
    Route route = scene.first;
    for (int count = 0; count < 12; ++count) {
      route = scene.Call(wire::Take{route.range, route.epoch + 1}).value();
      scene.Pass(4s);
    }
  }

  uint64_t horizon = 0;
  uint64_t began = 0;  // By the wall clock, about.
  uint64_t client_count = 0;
  Scene scene{Settings{.compute_count = 1,
                       .compute_lanes = 1,
                       .memory_count = 3,
                       .memory_lanes = 1,
                       .lease_timeout = 200ms,
                       .owner = {.old_retries_size_max = 0},
                       .replica = {.memtable_size = 8 * kMiB, .journal_size = 64 * kMiB},
                       .arena = {.budget = 128 * kMiB, .log_budget = 96 * kMiB}}};
};

TEST_F(Retries, AWriteInDoubtThatIsTooLargeIsRefusedForGood) { EXPECT_TRUE(IsRefusedForGood(9)); }

TEST_F(Retries, SoIsOneForWhoseValuesTheTableHasNoRoom) {
  FillTable(0s);
  EXPECT_TRUE(IsRefusedForGood(1));
}

TEST_F(Retries, SoIsOneThatMeetsATableWithNoRoomForAnyWrite) {
  for (const int count : {8, 3, 8}) ASSERT_EQ(Read(Operation::Report::kValue, count), Code::kOk);
  for (int count = 0; count < 4; ++count) {
    ASSERT_EQ(Read(Operation::Report::kPresence, 480'000), Code::kOk);
  }
  ASSERT_EQ(Read(Operation::Report::kPresence, 1), Code::kBusy);
  EXPECT_TRUE(IsRefusedForGood(0));
  EXPECT_TRUE(scene.Take({scene.first.range, scene.first.epoch + 1}));
}

TEST_F(Retries, ASmallTableSettlesTheWritesOfAClientThatStoodStill) {
  Buffer steps;
  wire::EncodeOperation(steps, {.kind = Operation::Kind::kAppend, .key = "log", .value = "x"});
  wire::Write write{.client = ++client_count, .number = began, .operations = steps.view()};
  ASSERT_TRUE(scene.Call(write));
  for (int count = 0; count < 6; ++count) {
    scene.Pass(11s);
    scene.Put("other", "");
  }
  write.in_doubt = true;
  EXPECT_TRUE(scene.Call(write));
  EXPECT_EQ(scene.Get("log"), "x");
  write.number = began + 1;  // Its first attempt never came.
  EXPECT_TRUE(scene.Call(write));
  EXPECT_EQ(scene.Get("log"), "xx");
}

TEST_F(Retries, OpenBugALargeOneDoesNot) {
  Buffer steps;
  wire::EncodeOperation(steps, {.kind = Operation::Kind::kPut, .key = "other"});
  FillTable(0s);
  scene.Pass(45s);
  const auto reply = scene.Call(wire::Write{
      .client = ++client_count, .number = began, .operations = steps.view(), .in_doubt = true});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(reply.has_value()), "reply");
}

TEST_F(Retries, AFullTableAgesWithoutWrites) {
  FillTable(0s);
  scene.Pass(41s);
  EXPECT_EQ(WriteAndRead(0s), Code::kOk);
}

TEST_F(Retries, AFullTableAgesThoughNoOwnerStaysForLong) {
  FillTable(0s);
  KeepChangingOwner();
  EXPECT_EQ(WriteAndRead(0s), Code::kOk);
}

TEST_F(Retries, SoDoesOneWhoseClientsClocksAreAhead) {
  FillTable(24h);
  KeepChangingOwner();
  EXPECT_EQ(WriteAndRead(24h), Code::kOk);
}

TEST_F(Retries, ClientsWhoseClocksAreAheadAreForgottenToo) {
  FillTable(24h);
  scene.Pass(51s);
  EXPECT_EQ(WriteAndRead(24h), Code::kOk);
  scene.Put("by a client whose clock is right", "");
}

TEST_F(Retries, AHorizonThatIsAheadWaitsForTheClock) {
  scene.compute().host().wall_offset += 65min;
  scene.Pass(11s);
  scene.Put("other", "");
  scene.Pass(1s);
  scene.compute().host().wall_offset -= 65min;
  const uint64_t ahead = horizon;
  ASSERT_GT(ahead, began + Duration(4min).count());
  scene.Pass(11s);
  scene.Put("other", "");
  scene.Pass(1s);
  EXPECT_EQ(horizon, ahead);
}

TEST_F(Retries, ANumberThatNoClockReadsShutsNobodyOut) {
  ASSERT_EQ(WriteAndRead(Duration(INT64_MAX - began) - 1min), Code::kOk);
  scene.Pass(2min);
  scene.Put("other", "");
}

TEST_F(Retries, ANumberThatNobodyCouldPassIsRefused) {
  const uint64_t wall_time = std::exchange(began, UINT64_MAX - Duration(1h).count());
  EXPECT_EQ(WriteAndRead(0s), Code::kBusy);
  scene.Pass(2min);
  scene.Put("other", "");
  EXPECT_LT(horizon, wall_time + Duration(3min).count());
}

TEST_F(Retries, TheHighestNumbersAreForgottenAndPassed) {
  began = owner::WriteNumberMax(began - Duration(5s).count());
  FillTable(0s);
  scene.Pass(51s);
  EXPECT_GT(horizon, began);
  EXPECT_EQ(WriteAndRead(0s), Code::kOk);
  scene.Put("by a client whose clock is right", "");
}

}  // namespace
}  // namespace weir::sim
