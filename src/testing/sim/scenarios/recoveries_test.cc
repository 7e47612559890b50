// Recoveries by the real plan: each key comes from its latest copy, and that copy stays whole.

#include <deque>

#include "control/recovery/reopening.h"
#include "protocol/wire/home_step.h"
#include "protocol/wire/intent_calls.h"
#include "protocol/wire/operations.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

// With those routes in the map, and the nodes that are down declared lost.
std::vector<control::Reopening> Reopenings(Scene& scene, size_t memory_count,
                                           const std::vector<Route>& map) {
  control::ClusterState state;
  control::Survey survey;
  for (const Route& route : map) state.routes[route.range.id] = route;
  for (size_t index = 0; index < memory_count; ++index) {
    MemoryNode& node = scene.memory(index);
    const bool down = node.service() == nullptr;
    state.members[node.name()] = {
        .name = node.name(), .role = control::Role::kMemory, .lost = down};
    if (down) continue;
    std::vector<RangeId> held;
    node.service()->VisitReplicas(std::nullopt, [&](const Descriptor& range, Epoch, const LaneId&) {
      held.push_back(range.id);
    });
    wire::Inventory::Reply inventory{.pool_bytes_max = kGiB};
    for (const RangeId id : held) inventory.replicas.push_back(node.service()->Find(id)->Summary());
    survey.inventories[node.name()].reply = inventory;
  }
  const auto view = control::ClusterView::Draw(state, survey);
  std::vector<control::Reopening> all = control::PlanReopenings(state, survey, view, "");
  for (const Bounds& gap : view.gaps)
    std::ranges::copy(control::PlanRefounding(gap, state, survey, view, ""),
                      std::back_inserter(all));
  return all;
}

std::vector<wire::Take> Plan(Scene& scene, size_t memory_count, const std::vector<Route>& map) {
  std::vector<wire::Take> takes;
  for (const control::Reopening& reopening : Reopenings(scene, memory_count, map))
    takes.push_back(reopening.take.value());
  return takes;
}

void Recover(Scene& scene, size_t memory_count, const std::vector<Route>& map) {
  for (const wire::Take& take : Plan(scene, memory_count, map)) scene.Call(take);
  scene.Pass(1s);
}

Route RouteOf(Scene& scene, std::string_view key) { return scene.Call(wire::Confirm{key}).value(); }

// Node 0 goes back to those disks, and nodes 1 and 2 lose theirs.
void KeepOnly(Scene& scene, MemoryNode::Disks disks) {
  scene.compute().Kill();
  scene.RestartOn(0, std::move(disks));
  for (const size_t index : {1, 2}) scene.RestartOn(index, scene.memory(index).EmptyDisks());
  scene.RestartComputeAndClient();
}

// Returns node 0's disks as they are once the range from "m" is sealed. With `logs_join` they also
// have the join record, and otherwise nothing of it.
MemoryNode::Disks JoinAndCopyDisks(Scene& scene, bool logs_join) {
  const Route upper = scene.Call(wire::Split{"m"}).value();
  for (const char* key : {"a", "n", "x"}) scene.Put(key, "paid");
  scene.Pass(1s);
  bool held = false;
  scene.compute().set_watch([&](uint32_t /*lane*/, const owner::Replicator& log) {
    if ((logs_join ? log.range().joined : log.state().sealed) == 0 || std::exchange(held, true))
      return;
    for (const size_t index : {1, 2}) scene.Freeze(index, 0s, 10ms);
  });
  EXPECT_TRUE(scene.Call(wire::Join{upper.range.id}));
  while (!held) scene.Pass(100us);
  scene.Pass(5ms);
  MemoryNode::Disks disks = scene.memory(0).CopyDisks();
  scene.Pass(1s);
  scene.compute().set_watch([](uint32_t /*lane*/, const owner::Replicator& /*log*/) {});
  return disks;
}

TEST_F(Scenario, ARecoveryKeepsAllKeysOfACopyFromAmidAJoinThoughTheyWereSplitSince) {
  for (const bool logs_join : {false, true}) {
    SCOPED_TRACE(logs_join);
    Scene scene(3);
    MemoryNode::Disks disks = JoinAndCopyDisks(scene, logs_join);
    const Route top = scene.Call(wire::Split{"t"}).value();
    const Route lower = RouteOf(scene, "a");
    KeepOnly(scene, std::move(disks));
    const wire::ReplicaSummary copy = scene.memory(0).service()->Find(1)->Summary();
    ASSERT_EQ(copy.route.range.bounds.end, "m");
    ASSERT_EQ(copy.logged().bounds.end, logs_join ? "" : "m");
    Recover(scene, 3, {lower, top});
    for (const char* key : {"a", "n", "x"}) EXPECT_EQ(scene.Get(key), "paid") << key;
  }
}

// Node 0 has left before the split, and node 1's disk is from between the split and the join.
TEST_F(Scenario, ARecoveryTakesJoinedKeysFromACopyFromBeforeTheirSplit) {
  Scene scene(6);
  for (const char* key : {"a", "x"}) scene.Put(key, "first");
  scene.Pass(1s);
  scene.StopCleanly(0);
  const Names later_set = {"memory-1", "memory-2", "memory-3"};
  ASSERT_TRUE(scene.Call(wire::Reconfigure{1, kFirstSet, later_set}));
  scene.Pass(3s);
  const Route upper = scene.Call(wire::Split{"m"}).value();
  ASSERT_TRUE(scene.Call(wire::Reconfigure{upper.range.id, later_set, kSecondSet}));
  scene.Pass(3s);
  ASSERT_TRUE(scene.Call(wire::Evict{upper.range.id, "memory-1"}));
  scene.Put("a", "second");
  scene.Pass(1s);
  ASSERT_FALSE(scene.Holds(1, upper.range.id));
  scene.StopCleanly(1);
  ASSERT_TRUE(scene.Call(wire::Join{upper.range.id}));
  scene.Pass(1s);
  const Route joined = RouteOf(scene, "x");
  scene.compute().Kill();
  for (const size_t index : {2, 3, 4, 5}) scene.RestartOn(index, scene.memory(index).EmptyDisks());
  for (const size_t index : {0, 1}) scene.memory(index).Start();
  scene.RestartComputeAndClient();
  Recover(scene, 6, {joined});
  EXPECT_EQ(scene.Get("a"), "second");
  EXPECT_EQ(scene.Get("x"), "first");
}

// The keys below "m" are on the nodes that will lose their disks, and the others are safe.
class CutTransfers : public Scenario {
 protected:
  CutTransfers() {
    RaiseLevel();
    upper_ = scene_.Call(wire::Split{"m"}).value();
    scene_.MoveToSecondSet(upper_.range.id);
    upper_ = RouteOf(scene_, "x");
  }

  void RaiseLevel() {
    scene_.compute().directory()->RaiseLevel(kKnownLevel);
    scene_.Pass(2s);
  }
  uint64_t WallTime() const { return (kWallTimeAtStart + scene_.now()).count(); }
  wire::Write Transfer() {
    Buffer& steps = transfers_.emplace_back();
    wire::EncodeOperation(steps, wire::HomeStep("a", wire::RecoveryOf(RouteOf(scene_, "a").epoch)));
    for (const char* key : {"a", "x"})
      wire::EncodeOperation(steps, {.kind = Operation::Kind::kAdd, .key = key, .amount = 1});
    return {.client = 5, .number = WallTime(), .operations = steps.view()};
  }
  void GoBackTo(MemoryNode::Disks disks) {
    const Route lower = RouteOf(scene_, "a");
    KeepOnly(scene_, std::move(disks));
    RaiseLevel();
    ASSERT_TRUE(scene_.Take(upper_));
    plan_ = Reopenings(scene_, 6, {lower, upper_});
    ASSERT_EQ(plan_.size(), 1);
    Recover(scene_, 6, {lower, upper_});
  }

  Scene scene_{6};
  Route upper_;
  std::deque<Buffer> transfers_;
  std::vector<control::Reopening> plan_;
};

TEST_F(CutTransfers, OneInDoubtIsNotAppliedAgainInTheGroupThatKeptIt) {
  MemoryNode::Disks disks = scene_.memory(0).CopyDisks();
  wire::Write write = Transfer();
  write.number = WallTime() + Duration(24h).count();  // Its client's clock is ahead.
  ASSERT_TRUE(scene_.Call(write));
  ASSERT_EQ(scene_.Get("x"), "1");
  GoBackTo(std::move(disks));
  // The last is the first attempt, which the network has held.
  for (const auto& [in_doubt, withdrawn] : {std::pair{true, false}, {true, true}, {false, false}}) {
    write.in_doubt = in_doubt;
    write.withdrawn = withdrawn;
    std::optional<uint64_t> told;
    scene_.BeginCall(write, [&](const auto& result) {
      EXPECT_EQ(result.code, rpc::Code::kRetry);
      told = wire::RecoveryInDetail(result.detail);
    });
    scene_.Pass(1s);
    EXPECT_EQ(told, 1);
    EXPECT_EQ(scene_.Get("x"), "1");
  }
  wire::Write next = Transfer();
  next.number = write.number + 1;
  EXPECT_TRUE(scene_.Call(next));
  EXPECT_EQ(scene_.Get("x"), "2");
}

TEST_F(CutTransfers, ThePlanHasATimeBetweenTheLastWholeOneAndTheFirstThatIsCut) {
  for (const bool is_open_in_copy : {false, true}) {
    SCOPED_TRACE(is_open_in_copy);
    ASSERT_TRUE(scene_.Call(Transfer()));
    scene_.Pass(1s);
    const uint64_t whole = WallTime();
    // A copy that has restarted applies a record only if a later one says that it has committed.
    for (const char* key : {"b", "d"}) scene_.Put(key, "");
    scene_.Pass(1s);
    const uint64_t cut = WallTime();
    if (is_open_in_copy) {
      Buffer step;
      wire::EncodeOperation(step, {.kind = Operation::Kind::kAdd, .key = "c", .amount = 1});
      const std::string item = Encoded(Encoded(
          wire::IntentCall{.intent = 7, .operations = step.view(), .own_key = "x", .number = cut}));
      ASSERT_TRUE(scene_.Call(wire::IntentBatch{item}));
      scene_.Pass(100ms);
      for (const char* key : {"b", "d"}) scene_.Put(key, "");
      scene_.Pass(700ms);
    }
    MemoryNode::Disks disks = scene_.memory(0).CopyDisks();
    ASSERT_TRUE(scene_.Call(Transfer()));
    GoBackTo(std::move(disks));
    EXPECT_GE(plan_.at(0).whole_until, whole / (1ms / 1ns));
    EXPECT_LE(plan_.at(0).whole_until, cut / (1ms / 1ns));
  }
}

// Its log has the first recovery's join of no keys, beyond its last checkpoint.
TEST_F(Scenario, ARecoveryGoesOnFromTheCopyThatAnEarlierOneMade) {
  Scene scene(3);
  for (const char* key : {"a", "b"}) {
    scene.Put(key, "paid");
    scene.Pass(1s);
    const Route route = RouteOf(scene, key);
    KeepOnly(scene, scene.memory(0).CopyDisks());
    Recover(scene, 3, {route});
  }
  for (const char* key : {"a", "b"}) EXPECT_EQ(scene.Get(key), "paid");
}

TEST_F(Scenario, ARecoveryThatStopsHalfwayLeavesItsSourceWhole) {
  Scene scene(3);
  for (const char* key : {"a", "x"}) scene.Put(key, "paid");
  scene.Pass(1s);
  MemoryNode::Disks disks = scene.memory(0).CopyDisks();
  const Route upper = scene.Call(wire::Split{"m"}).value();
  const Route lower = RouteOf(scene, "a");
  KeepOnly(scene, std::move(disks));
  const Route reopened = scene.Call(Plan(scene, 3, {lower, upper}).at(0)).value();
  scene.Pass(30s);
  ASSERT_TRUE(scene.Holds(0, 1));
  EXPECT_EQ(scene.memory(0).service()->Find(1)->Summary().logged().bounds, Bounds{});
  Recover(scene, 3, {reopened, upper});
  EXPECT_EQ(scene.Get("x"), "paid");
  scene.Pass(30s);
  EXPECT_FALSE(scene.Holds(0, 1));
}

// The empty replicas are slow to copy, and a planner takes the new range for an orphan.
TEST_F(Scenario, ATakeOverLeavesARangeAloneWhileARecoveryFoundsIt) {
  Scene scene(3, /*ack_disk=*/true, /*compute_count=*/2);
  scene.Put("x", "paid");
  scene.Pass(1s);
  KeepOnly(scene, scene.memory(0).CopyDisks());
  const wire::Take take = Plan(scene, 3, {scene.first}).at(0);
  scene.StartCompute(1);
  RecoveryOrders recovery_orders;
  recovery_orders.Set({}, take.epoch);
  scene.compute(1).directory()->Learn(recovery_orders);
  bool adopted = false;
  scene.compute().set_watch([&](uint32_t /*lane*/, const owner::Replicator& log) {
    if (std::exchange(adopted, true)) return;
    for (const size_t index : {1, 2}) scene.Freeze(index, 0s, 10ms);
    scene.TellSecondCompute({log.range(), log.epoch()});
  });
  EXPECT_TRUE(scene.Call(take));
  EXPECT_EQ(scene.Get("x"), "paid");
}

// Its command would let the nodes that it gives up come back.
TEST_F(Scenario, AnOrderOfAnEarlierReleaseIsRefused) {
  Scene scene(3);
  scene.Put("x", "kept");
  scene.Pass(1s);
  KeepOnly(scene, scene.memory(0).CopyDisks());
  const wire::Take take = Plan(scene, 3, {scene.first}).at(0);
  wire::Take earlier = take;
  earlier.others_retired = {false};
  EXPECT_FALSE(scene.Call(earlier));
  EXPECT_FALSE(scene.Holds(0, take.range.id));
  EXPECT_TRUE(scene.Call(take));
  EXPECT_EQ(scene.Get("x"), "kept");
}

// The order would found the upper keys from node 0's copy of the range below, which has since
// joined them.
TEST_F(Scenario, ALateOrderFoundsNothingInsideARangeThatHasJoinedItsKeys) {
  Scene scene(3);
  const Route upper = scene.Call(wire::Split{"m"}).value();
  scene.Pass(1s);
  ASSERT_TRUE(scene.Call(wire::Join{upper.range.id}));
  scene.Pass(1s);
  for (const RangeId ancestor : {RangeId{0}, RangeId{1}}) {
    EXPECT_FALSE(scene.Call(wire::Take{.range = {9, upper.range.bounds, kFirstSet, kEpochLeap},
                                       .epoch = kEpochLeap,
                                       .found = true,
                                       .accept_loss = true,
                                       .donor = ancestor == 0 ? "" : "memory-0",
                                       .ancestor = ancestor}));
  }
  ASSERT_TRUE(scene.Call(wire::Split{"m"}));
  scene.Put("x", "new");
  EXPECT_FALSE(scene.Holds(0, 9));
}

void StopNodeThreeAndJoin(Scene& scene, const Route& upper) {
  scene.StopCleanly(3);
  // Or the join would wait for its word, if the other two copies were filled from one source.
  scene.compute().directory()->SetLost("memory-3", true);
  ASSERT_TRUE(scene.Call(wire::Join{upper.range.id}));
  scene.compute().directory()->SetLost("memory-3", false);
}

// The upper range is closed when the order is planned. Then its nodes return, and it is joined.
// Node 3 misses that, and the joined range's nodes are away when the order arrives.
TEST_F(Scenario, ALateOrderFoundsNothingInsideAJoinedRangeWhoseCopiesAreSilent) {
  Scene scene(8);
  Route upper = scene.Call(wire::Split{"m"}).value();
  scene.MoveToSecondSet(upper.range.id);
  upper.range.replicas = kSecondSet;
  scene.Put("x", "old");
  scene.Pass(1s);
  for (const size_t index : {4, 5}) scene.StopCleanly(index);
  wire::Take take = Plan(scene, 8, {RouteOf(scene, "a"), upper}).at(0);
  ASSERT_EQ(take.donor, "memory-3");
  take.range.replicas = {"memory-3", "memory-6", "memory-7"};
  for (const size_t index : {4, 5}) scene.memory(index).Start();
  scene.Pass(3s);
  StopNodeThreeAndJoin(scene, upper);
  scene.Pass(1s);
  scene.Put("x", "new");
  const Route joined = RouteOf(scene, "x");
  ASSERT_EQ(joined.range.id, 1);
  scene.compute().Kill();
  for (const size_t index : {0, 1, 2}) scene.StopCleanly(index);
  scene.memory(3).Start();
  scene.RestartComputeAndClient();
  EXPECT_FALSE(scene.Call(take));
  for (const size_t index : {0, 1, 2}) scene.memory(index).Start();
  ASSERT_TRUE(scene.Take(joined));
  EXPECT_EQ(scene.Get("x"), "new");
}

// The sealed range was joined, and its keys were split off again to nodes that are lost. No route
// tells of that, and only the sealed copies are left.
TEST_F(Scenario, ARecoveryReopensSealedKeysThatCannotBeJoinedAgain) {
  Scene scene(9);
  scene.SealAndStop("kept");
  scene.Pass(3s);
  const Route again = scene.Call(wire::Split{"m"}).value();
  ASSERT_TRUE(scene.Call(
      wire::Reconfigure{again.range.id, kFirstSet, {"memory-6", "memory-7", "memory-8"}}));
  scene.Pass(3s);
  for (const std::string& node : kFirstSet)
    ASSERT_TRUE(scene.Call(wire::Evict{again.range.id, node}));
  scene.Pass(1s);
  const Route lower = RouteOf(scene, "a");
  scene.compute().Kill();
  for (const size_t index : {6, 7, 8}) scene.RestartOn(index, scene.memory(index).EmptyDisks());
  for (const size_t index : {3, 4, 5}) scene.memory(index).Start();
  scene.RestartComputeAndClient();
  scene.Pass(3s);
  ASSERT_TRUE(scene.Take(lower));
  Recover(scene, 9, {lower});
  EXPECT_EQ(scene.Get("x"), "kept");
}

}  // namespace
}  // namespace weir::sim
