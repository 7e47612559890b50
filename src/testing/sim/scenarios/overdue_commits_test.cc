// Once a write is overdue, no read misses it if it will still land.

#include "protocol/wire/operations.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

class OverdueCommits : public Scenario {
 protected:
  // Leaves a write in the log that cannot commit for 700 ms, while reads are still confirmed: the
  // third replica is away, and so is etcd.
  void Stall(uint64_t lease_period = 1) {
    scene.Put("k", "old");
    scene.Pass(100ms);  // Or the next write to the key would wait for the memory nodes' clocks.
    const uint64_t clock = scene.Call(wire::Extend{}).value().clock;
    wire::EncodeOperation(steps, {.kind = Operation::Kind::kPut, .key = "k", .value = "new"});
    scene.Freeze(2, 0s, 700ms);
    for (const size_t index : {0, 1}) scene.memory(index).set_etcd_away(true);
    scene.BeginCall(wire::Write{.client = 7,
                                .number = uint64_t{1} << 62,
                                .operations = steps.view(),
                                .lease_period = lease_period,
                                .deadline = clock + Duration(90ms).count()},
                    written);
    scene.Pass(20ms);
  }

  template <class Request>
  bool IsAnswered(const Request& request) {
    std::optional<rpc::Code>& code = codes.emplace_back();
    scene.BeginCall(request, code);
    scene.Pass(30ms);
    EXPECT_EQ(written, std::nullopt);
    return code == rpc::Code::kOk;
  }

  std::deque<std::optional<rpc::Code>> codes;
  std::optional<rpc::Code> written;
  Buffer steps;
  Scene scene{3};
};

TEST_F(OverdueCommits, ALookupSeesTheWrite) {
  Stall();
  scene.Pass(80ms);
  EXPECT_EQ(scene.Get("k"), "new");
  EXPECT_EQ(written, rpc::Code::kOk);
}

TEST_F(OverdueCommits, ScansAndSnapshotsWaitToo) {
  Stall();
  scene.Pass(80ms);
  EXPECT_FALSE(IsAnswered(wire::Scan{.limit = 1}));
  EXPECT_FALSE(IsAnswered(wire::Hold{.key = "k"}));
  EXPECT_FALSE(IsAnswered(wire::Hold{.key = "k", .freeze = true}));
  EXPECT_FALSE(IsAnswered(wire::HoldLane{.freeze = true}));
}

TEST_F(OverdueCommits, ReadsOfOtherKeysAndBackupsDoNot) {
  Stall();
  scene.Pass(80ms);
  EXPECT_TRUE(IsAnswered(wire::Hold{.key = "k", .route_only = true}));
  EXPECT_TRUE(IsAnswered(wire::Get{.key = "other"}));
  EXPECT_TRUE(IsAnswered(wire::Scan{{"l", ""}, 1}));
  EXPECT_TRUE(IsAnswered(wire::Hold{.key = "a", .keys = {{"a", "k"}}}));
  EXPECT_TRUE(IsAnswered(wire::HoldLane{.freeze = true, .party = {wire::kBystander}}));
}

TEST_F(OverdueCommits, NorDoReadsBeforeTheDueTime) {
  Stall();
  EXPECT_TRUE(IsAnswered(wire::Get{.key = "k"}));
  EXPECT_TRUE(IsAnswered(wire::Scan{.limit = 1}));
}

TEST_F(OverdueCommits, NorAnyBesideAWriteWithoutOne) {
  Stall(/*lease_period=*/0);
  scene.Pass(200ms);
  EXPECT_TRUE(IsAnswered(wire::Get{.key = "k"}));
  EXPECT_TRUE(IsAnswered(wire::Scan{.limit = 1}));
}

TEST_F(OverdueCommits, AReadThatWaitsIsServedAtTheCommit) {
  Stall();
  scene.Pass(550ms);
  EXPECT_FALSE(IsAnswered(wire::Scan{.limit = 1}));
  scene.Pass(200ms);
  EXPECT_EQ(codes.back(), rpc::Code::kOk);
}

}  // namespace
}  // namespace weir::sim
