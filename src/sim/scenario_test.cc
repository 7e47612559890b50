// Exact sequences of faults that random seeds reach too rarely. There is no planner and no etcd, so
// a compute node knows only the routes that it hears from its peers.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "client/router.h"
#include "owner/replicator.h"
#include "replica/replica.h"
#include "rpc/caller.h"
#include "sim/nodes.h"

namespace weir::sim {
namespace {

using Names = std::vector<std::string>;

const Names kFirstSet = {"memory-0", "memory-1", "memory-2"};
const Names kSecondSet = {"memory-3", "memory-4", "memory-5"};

// One compute node of one lane, which serves one range on the first three memory nodes.
class Scene {
 public:
  explicit Scene(size_t memory_count)
      : settings_{.compute_count = 1,
                  .compute_lanes = 1,
                  .memory_count = memory_count,
                  .memory_lanes = 1,
                  .lease_timeout = 20ms,
                  .replica = {.memtable_size = 16 * kKiB, .journal_size = kMiB},
                  .arena = {.budget = kMiB, .log_budget = 512 * kKiB, .poison = true}} {
    for (const auto& node : cluster_.memories) {
      node->set_watch([] {});
      node->Start();
    }
    compute().set_watch([](uint32_t /*lane*/, const owner::Replicator& /*log*/) {});
    StartCompute();
    first = Call(wire::Take{.range = {.id = 1, .replicas = kFirstSet}, .found = true}).value();
  }
  ~Scene() { process_.Stop(); }

  ComputeNode& compute() { return *cluster_.computes.front(); }
  MemoryNode& memory(size_t index) { return *cluster_.memories[index]; }

  void StartCompute() {
    compute().Start();
    for (const auto& node : cluster_.memories) {
      compute().directory()->SetAddress(node->name(), node->name());
      compute().directory()->AddMemoryNode(node->name());
    }
  }

  // Nothing tells the node that these are not its latest.
  void RestartOn(size_t index, MemoryNode::Disks disks) {
    memory(index).Kill();
    memory(index).ReplaceDisks(std::move(disks));
    memory(index).ForgetJournalMark();
    memory(index).Start();
  }

  Duration now() const { return world_.now(); }

  // For `length`, from `delay` on.
  void Freeze(size_t index, Duration delay, Duration length) {
    world_.At(now() + delay, [this, index, length] {
      for (Thread* thread : memory(index).process()->threads()) thread->StallUntil(now() + length);
    });
  }

  void Pass(Duration time) { world_.RunUntil(world_.now() + time); }

  template <class Request>
  std::optional<typename Request::Reply> Call(const Request& request) {
    return Await<typename Request::Reply>([&](auto& answer, bool& answered) {
      lane_.Reset();  // The node may have restarted.
      lane_.Call(request, [&](const auto& result) {
        if (result.ok()) answer = result.reply;
        answered = true;
      });
    });
  }

  rpc::Code AskMemory(size_t index, const wire::ReadRows& request) {
    rpc::Caller caller(loop_, {memory(index).name(), io::Service::kReplica});
    return *Await<rpc::Code>([&](auto& answer, bool& answered) {
      caller.Call(request, [&](const auto& result) {
        answer = result.code;
        answered = true;
      });
    });
  }

  void Put(std::string_view key, std::string_view value) {
    const auto status = Await<Status>([&](auto& answer, bool& answered) {
      store_->Put(key, value, [&](const Status& result) {
        answer = result;
        answered = true;
      });
    });
    ASSERT_TRUE(status.value().ok());
  }

  // The value, or else what went wrong.
  std::string Get(std::string_view key) {
    return *Await<std::string>([&](auto& answer, bool& answered) {
      store_->Get(key, [&](const Status& status, Value value) {
        answer = status.ok() ? value.value_or("no value") : status.message;
        answered = true;
      });
    });
  }

  // Also frees the copies on the first set, where it can.
  void MoveToSecondSet(RangeId range) {
    ASSERT_TRUE(Call(wire::Regroup{range, kFirstSet, kSecondSet}));
    Pass(3s);
    for (const std::string& node : kFirstSet) ASSERT_TRUE(Call(wire::Evict{range, node}));
    Pass(1s);
  }

  bool Holds(size_t index, RangeId range) {
    replica::Replica* replica = memory(index).service()->Find(range);
    return replica != nullptr && replica->contents() != nullptr;
  }

  Route first;

 private:
  template <class Answer, class Ask>
  std::optional<Answer> Await(Ask ask) {
    std::optional<Answer> answer;
    bool answered = false;
    loop_.Post([&] { ask(answer, answered); });
    for (const Duration deadline = world_.now() + 60s; !answered; Pass(1ms)) {
      WEIR_CHECK(world_.now() < deadline);
    }
    return answer;
  }

  World world_{/*seed=*/1, Trace::kNothing};
  const Settings settings_;
  Network network_{world_, settings_.physics};
  Cluster cluster_{network_, settings_};
  Host host_{"operator", world_, settings_.physics};
  Process process_{network_, host_};
  Loop& loop_ = process_.AddLoop();
  rpc::Caller lane_{loop_, {"compute-0", io::Service::kOwner}};
  const std::unique_ptr<Store> store_ = client::MakeRouter(loop_, {"compute-0"});
};

class Scenario : public testing::Test {
 protected:
  Scenario() { spdlog::set_level(spdlog::level::off); }
  ~Scenario() override { spdlog::set_level(spdlog::level::info); }
};

// Node 0 is away while `leave` takes the key "x" from the range's copies on the first set. The
// other two then lose their tombstones, and a compute node that knows no better is asked to take
// the range. The nodes in `silent` are down until it has tried.
void ExpectNoRevival(Scene& scene, const Route& route, const std::function<void()>& leave,
                     const std::vector<size_t>& silent = {}) {
  scene.Put("x", "old");
  scene.Pass(1s);
  MemoryNode::Disks backup = scene.memory(1).CopyDisks();
  scene.memory(0).Kill();
  leave();
  scene.Put("x", "new");
  ASSERT_FALSE(scene.Holds(1, route.range.id) || scene.Holds(2, route.range.id));

  scene.RestartOn(2, scene.memory(2).EmptyDisks());
  scene.Pass(3s);
  scene.compute().Kill();
  scene.RestartOn(1, std::move(backup));
  scene.memory(0).Start();
  for (const size_t index : silent) scene.memory(index).Kill();
  scene.StartCompute();
  const std::optional<Route> served = scene.Call(wire::Take{route.range, route.epoch});
  EXPECT_FALSE(served && served->range.replicas == kFirstSet);
  for (const size_t index : silent) scene.memory(index).Start();
  EXPECT_EQ(scene.Get("x"), "new");
}

TEST_F(Scenario, AJoinedRangeStaysGoneWhenItsTombstonesAreLost) {
  for (const size_t memory_count : {3, 6}) {
    SCOPED_TRACE(memory_count);
    Scene scene(memory_count);
    const Route upper = scene.Call(wire::Split{"m"}).value();
    if (memory_count == 6) scene.MoveToSecondSet(scene.first.range.id);
    ExpectNoRevival(scene, upper, [&] {
      ASSERT_TRUE(scene.Call(wire::Join{upper.range.id}));
      scene.Pass(1s);
    });
    scene.Pass(10s);
    EXPECT_FALSE(scene.Holds(0, upper.range.id) || scene.Holds(1, upper.range.id));
  }
}

TEST_F(Scenario, AMovedRangeDoesNotReturnWhenItsTombstonesAreLost) {
  Scene scene(6);
  ExpectNoRevival(scene, scene.first, [&] { scene.MoveToSecondSet(scene.first.range.id); });
}

TEST_F(Scenario, AMovedRangeDoesNotReturnWhileItsNewNodesAreSilent) {
  Scene scene(6);
  ExpectNoRevival(scene, scene.first, [&] { scene.MoveToSecondSet(scene.first.range.id); },
                  {3, 4, 5});
}

TEST_F(Scenario, OneLostDiskInAPowerCutClosesNothingOnceAllNodesButOneAreBackOrLost) {
  Scene scene(6);
  scene.Put("x", "kept");
  scene.Pass(1s);
  scene.compute().Kill();
  for (size_t index = 0; index < 6; ++index) scene.memory(index).CutPower();
  scene.memory(0).Start();
  scene.memory(1).Start();
  scene.RestartOn(2, scene.memory(2).EmptyDisks());
  scene.memory(3).Start();
  scene.StartCompute();
  EXPECT_FALSE(scene.Call(wire::Take{scene.first.range, scene.first.epoch}));
  scene.compute().directory()->SetLost("memory-4", true);
  EXPECT_TRUE(scene.Call(wire::Take{scene.first.range, scene.first.epoch}));
  EXPECT_EQ(scene.Get("x"), "kept");
}

// The upper part may have a pin there, so the reader must not hear that its snapshot has expired.
TEST_F(Scenario, AReadThatASplitHasOvertakenIsSentElsewhereHoweverOld) {
  Scene scene(3);
  wire::ReadPoint point;
  scene.compute().set_watch([&](uint32_t /*lane*/, const owner::Replicator& log) {
    if (point.at == 0) point = {log.followers().front().ticket(), log.commit(), log.commit()};
  });
  scene.Put("x", "1");
  ASSERT_TRUE(scene.Call(wire::Split{"m"}));
  scene.Pass(5s);
  EXPECT_EQ(scene.AskMemory(0, {point, {"a", "b"}, /*limit=*/1}), rpc::Code::kExpired);
  EXPECT_EQ(scene.AskMemory(0, {point, {"x", "y"}, /*limit=*/1}), rpc::Code::kElsewhere);
}

TEST_F(Scenario, ATakeOverGoesOnWhenAReplicaFreezesBetweenItsRoundTrips) {
  for (size_t index = 0; index < 3; ++index) {
    for (Duration delay = 0us; delay < 2ms; delay += 50us) {
      Scene scene(3);
      scene.Put("x", "kept");
      scene.Pass(1s);
      const Duration began = scene.now();
      scene.Freeze(index, delay, 30s);
      const bool taken =
          scene.Call(wire::Take{scene.first.range, scene.first.epoch + 1}).has_value();
      while (scene.Get("x") != "kept") ASSERT_LT(scene.now(), began + 40s);
      EXPECT_TRUE(taken) << "memory-" << index << " froze after " << delay / 1us
                         << " us; served again after " << (scene.now() - began) / 1ms << " ms";
    }
  }
}

TEST_F(Scenario, AReplicaThatSleptThroughASplitCanStandInForADeadOne) {
  for (const bool split : {false, true}) {
    SCOPED_TRACE(split);
    Scene scene(3);
    scene.Put("x", "kept");
    scene.Freeze(0, 0s, 10s);
    const Duration wakes = scene.now() + 10s;
    scene.Pass(1ms);
    Route route = scene.Call(wire::Take{scene.first.range, scene.first.epoch + 1}).value();
    ASSERT_TRUE(!split || scene.Call(wire::Split{"m"}));
    // More than is kept of a log without a split, and less than the pool has to spare.
    for (int count = 0; count < 25; ++count) scene.Put("a", std::string(4 * kKiB, 'a'));
    scene.Pass(3s);
    scene.Call(wire::Take{route.range, route.epoch + 5}).value();
    ASSERT_LT(scene.now(), wakes);
    scene.Pass(wakes - scene.now() - 1ms);
    scene.memory(2).Kill();
    scene.Pass(30s);
    EXPECT_EQ(scene.Get("a").size(), 4 * kKiB);
    EXPECT_EQ(scene.Get("x"), "kept");
  }
}

// Each take-over leaves a segment with nothing but its start record.
TEST_F(Scenario, AnIdleRangeFreesTheLogThatItKeptForAPeerOnceThatHasCaughtUp) {
  Scene scene(3);
  scene.memory(0).Kill();
  Route route = scene.first;
  for (int count = 0; count < 20; ++count) {
    route = scene.Call(wire::Take{route.range, route.epoch + 1}).value();
  }
  scene.Pass(5s);
  ASSERT_TRUE(scene.memory(1).IsFull());
  scene.memory(0).Start();
  scene.Pass(5s);
  EXPECT_FALSE(scene.memory(1).IsFull());
}

}  // namespace
}  // namespace weir::sim
