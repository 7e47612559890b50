// Once its sender may have been fenced, no read misses a write that will still land.

#include "protocol/wire/operations.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

class FencedWrites : public Scenario {
 protected:
  static constexpr uint64_t kClient = 7;
  static constexpr uint64_t kLeasePeriod = 1;

  // Leaves a write in the log that cannot commit for 700 ms.
  FencedWrites() {
    scene.Put("k", "old");
    scene.Pass(100ms);  // Or the next write to the key would wait for the memory nodes' clocks.
    clock = scene.Call(wire::Extend{}).value().clock;
    wire::EncodeOperation(steps, {.kind = Operation::Kind::kPut, .key = "k", .value = "new"});
    for (const size_t index : {0, 1}) scene.Freeze(index, 0s, 700ms);
    scene.BeginCall(wire::Write{.client = kClient,
                                .number = uint64_t{1} << 62,
                                .operations = steps.view(),
                                .lease_period = kLeasePeriod,
                                .deadline = clock + Duration(90ms).count()},
                    written);
    scene.Pass(50ms);
  }

  template <class Request>
  bool IsPutOff(const Request& request) {
    std::optional<rpc::Code>& code = codes.emplace_back();
    scene.BeginCall(request, code);
    scene.Pass(10ms);
    return code == rpc::Code::kRetry;
  }

  std::deque<std::optional<rpc::Code>> codes;
  std::optional<rpc::Code> written;
  Buffer steps;
  uint64_t clock = 0;
  Scene scene{3};
};

TEST_F(FencedWrites, ALookupAfterTheFenceSeesTheWrite) {
  scene.Pass(50ms);
  EXPECT_EQ(scene.Get("k"), "new");
  EXPECT_EQ(written, rpc::Code::kOk);
}

TEST_F(FencedWrites, ScansAndSnapshotsWaitToo) {
  scene.Pass(50ms);
  EXPECT_TRUE(IsPutOff(wire::Scan{.limit = 1}));
  EXPECT_TRUE(IsPutOff(wire::Hold{.key = "k"}));
  EXPECT_TRUE(IsPutOff(wire::Hold{.key = "k", .freeze = true}));
  EXPECT_FALSE(IsPutOff(wire::Hold{.key = "k", .route_only = true}));
  EXPECT_FALSE(IsPutOff(wire::Get{.key = "other"}));
}

TEST_F(FencedWrites, NoReadWaitsForASenderThatKeepsItsLease) {
  scene.BeginCall(wire::Extend{kClient, kLeasePeriod, clock + Duration(300ms).count()},
                  codes.emplace_back());
  scene.Pass(150ms);
  EXPECT_FALSE(IsPutOff(wire::Get{.key = "k"}));
  scene.Pass(150ms);
  EXPECT_TRUE(IsPutOff(wire::Get{.key = "k"}));
}

TEST_F(FencedWrites, TheSenderIsToldUntilItsWriteCommits) {
  const auto is_told = [&](uint64_t lease_period) {
    return scene.Call(wire::Extend{kClient, lease_period, 0, {true}}).value().has_uncommitted.value;
  };
  EXPECT_TRUE(is_told(kLeasePeriod));
  EXPECT_FALSE(is_told(kLeasePeriod + 1));
  scene.Pass(1s);
  ASSERT_EQ(scene.Get("k"), "new");
  EXPECT_FALSE(is_told(kLeasePeriod));
}

}  // namespace
}  // namespace weir::sim
