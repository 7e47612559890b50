// The memory nodes' part of a purge, beside merges, moves and readers of the feed.

#include <gtest/gtest-spi.h>

#include "control/view/node_client.h"
#include "protocol/wire/operations.h"
#include "protocol/wire/purge_calls.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

const Settings kSettings = {.compute_count = 1,
                            .compute_lanes = 1,
                            .memory_count = 4,
                            .memory_lanes = 1,
                            .lease_timeout = 200ms,
                            .replica = {.memtable_size = 16 * kKiB, .journal_size = kMiB},
                            .arena = {.budget = kMiB, .log_budget = 512 * kKiB, .poison = true}};
const Names kMovedSet = {"memory-0", "memory-1", "memory-3"};
constexpr std::string_view kSecret = "a rider's phone number";

// Keeps asking some memory nodes to purge keys as of now.
class Purging final : public Node {
 public:
  Purging(Scene& scene, uint64_t id, Bounds keys, Names nodes)
      : Node(scene.network(), kSettings, "purge-" + std::to_string(id)),
        scene_(scene),
        request_{id, std::move(keys), {}},
        nodes_(std::move(nodes)),
        loop_(process_.emplace(scene.network(), host_).AddLoop()) {
    for (const wire::Report::Reply report = scene.Call(wire::Report{}).value();
         const wire::OwnedRange& owned : report.ranges) {
      const RangeId range = owned.route.range.id;
      request_.marks.push_back({range, scene.Call(wire::PreparePurge{range}).value().at});
    }
  }
  ~Purging() { process_->Stop(); }

  void AskFor(Duration time) {
    for (const Duration end = scene_.now() + time; scene_.now() < end; scene_.Pass(100ms)) {
      loop_.Post([this] {
        for (const std::string& node : nodes_) {
          client_.Call({node, io::Service::kReplica}, request_, [this, node](const auto& result) {
            clean[node] = result.reply.clean;
            working = result.reply.working;
          });
        }
      });
    }
  }

  bool Completes() {
    const auto is_clean = [this](const std::string& node) { return clean[node] != 0; };
    for (int count = 0; count < 300; ++count) {
      AskFor(100ms);
      if (std::ranges::all_of(nodes_, is_clean)) return true;
    }
    return false;
  }

  std::map<std::string, uint64_t> clean;
  bool working = false;  // By the last answer.

 private:
  Scene& scene_;
  wire::Purge request_;
  const Names nodes_;
  Loop& loop_;
  control::NodeClient client_{loop_};
};

bool HasSecret(MemoryNode& node) {
  return std::ranges::any_of(node.CopyDisks(), [](const auto& disk) {
    return std::ranges::any_of(disk->ReadAll(), [](const auto& file) {
      return file.second.find(kSecret) != std::string::npos;
    });
  });
}

void Move(Scene& scene, Purging& purge) {
  ASSERT_TRUE(scene.Call(wire::Reconfigure{1, kFirstSet, kMovedSet}));
  purge.AskFor(3s);
  ASSERT_TRUE(scene.Votes(3, 1));
}

// A purge with a lower id ends the one before.
TEST_F(Scenario, APurgeOutlastsAMergeThatReadsTheDeletedValues) {
  Scene scene(kSettings);
  scene.Put("a", kSecret);
  Purging flush(scene, 3, {"y", "z"}, {"memory-0"});
  ASSERT_TRUE(flush.Completes());

  scene.Put("t", std::string(12 * kKiB, 'v'));  // Too much for the secret to be worth a sweep.
  const std::vector<Thread*>& threads = scene.memory(0).process()->threads();
  Thread* mergers = *std::find_if(threads.rbegin(), threads.rend(),
                                  [](Thread* one) { return dynamic_cast<Executor*>(one); });
  mergers->StallUntil(scene.now() + 20s);
  Purging merge(scene, 2, {"t", "u"}, {"memory-0"});
  merge.AskFor(5s);

  scene.UseClient(0, [](Store& store) { store.EraseRange("a", "b", [](auto&&... /*done*/) {}); });
  scene.Pass(2s);
  ASSERT_EQ(scene.Get("a"), "no value");
  scene.Put("u", "v");
  scene.Pass(2s);
  Purging purge(scene, 1, {"a", "b"}, {"memory-0"});
  ASSERT_TRUE(purge.Completes());
  EXPECT_FALSE(HasSecret(scene.memory(0)));
}

// Another program takes all the room whenever that is due.
void FillDiskWhile(Scene& scene, size_t index, const std::function<bool()>& is_due) {
  scene.memory(index).LimitDisks(is_due() ? std::optional<uint64_t>(0) : std::nullopt);
  scene.After(20us, [&scene, index, is_due] { FillDiskWhile(scene, index, is_due); });
}

TEST_F(Scenario, APurgeDoesNotCountARewriteThatKeepsFailingAsWork) {
  bool fails = true;
  Scene scene(kSettings);
  scene.Put("a", kSecret);
  for (int key = 0; key < 40; ++key) scene.Put(std::to_string(key), std::string(4 * kKiB, 'v'));
  scene.Put("a", "anonymous");
  FillDiskWhile(scene, 0, [&] {
    return fails && scene.memory(0).service()->Find(1)->purge_progress().stage ==
                        replica::PurgeProgress::Stage::kRewriting;
  });
  Purging purge(scene, 1, {}, {"memory-0"});
  purge.AskFor(10s);
  for (int count = 0; count < 30; ++count) {
    purge.AskFor(100ms);
    ASSERT_EQ(purge.clean["memory-0"], 0);
    ASSERT_FALSE(purge.working);
  }
  fails = false;
  ASSERT_TRUE(purge.Completes());
  EXPECT_FALSE(HasSecret(scene.memory(0)));
}

TEST_F(Scenario, OpenBugAFailedCopyOfAJoinedRangeFailsPurgesUntilItsNodeRestarts) {
  Scene scene(kSettings);
  const RangeId upper = scene.Call(wire::Split{"m"}).value().range.id;
  scene.Put("x", "value");
  scene.Pass(1s);
  scene.memory(0).service()->Find(upper)->Fail(absl::InternalError("a write failed"));
  ASSERT_TRUE(scene.Call(wire::Join{upper}));
  scene.Pass(10s);
  ASSERT_FALSE(scene.Holds(1, upper));
  Purging purge(scene, 1, {}, {"memory-0"});
  const bool completes = purge.Completes();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(completes), "completes");

  scene.memory(0).Kill();
  scene.memory(0).Start();
  EXPECT_TRUE(purge.Completes());
  EXPECT_FALSE(scene.Holds(0, upper));
}

TEST_F(Scenario, ACopyOfACleanCopyLeavesItsNodeClean) {
  Scene scene(kSettings);
  scene.Put("a", kSecret);
  scene.Put("a", "anonymous");
  Purging purge(scene, 1, {}, {"memory-0", "memory-1", "memory-2", "memory-3"});
  ASSERT_TRUE(purge.Completes());
  const auto before = purge.clean;
  Move(scene, purge);
  EXPECT_EQ(purge.clean, before);
  EXPECT_FALSE(HasSecret(scene.memory(3)));
}

TEST_F(Scenario, ACopyOfAnUncleanCopyIsPurgedToo) {
  Scene scene(kSettings);
  scene.Put("a", kSecret);
  Purging flush(scene, 2, {}, kFirstSet);
  ASSERT_TRUE(flush.Completes());
  scene.Put("a", "anonymous");
  Purging purge(scene, 1, {}, {"memory-3"});
  ASSERT_TRUE(purge.Completes());
  const auto before = purge.clean;
  Move(scene, purge);
  ASSERT_TRUE(purge.Completes());
  EXPECT_NE(purge.clean, before);
  EXPECT_FALSE(HasSecret(scene.memory(3)));
}

TEST_F(Scenario, APurgeRemovesAValueFromTheLogOfItsTransactionsHome) {
  Scene scene(kSettings);
  scene.compute().directory()->RaiseLevel(kKnownLevel);
  ASSERT_TRUE(scene.Call(wire::Split{"m"}));
  scene.Pass(2s);
  bool is_open = false;
  scene.UseClient(0, [&](Store& store) {
    store.OpenFeed({}, [&](Status status, std::string_view /*cursor*/) { is_open = status.ok(); });
  });
  scene.Pass(1s);
  ASSERT_TRUE(is_open);
  EXPECT_EQ(scene.Write({{Operation::Kind::kPut, "x", kSecret}, {Operation::Kind::kPut, "a", "v"}}),
            Status::Code::kOk);
  scene.Put("x", "anonymous");
  Purging purge(scene, 1, {"x", "y"}, kFirstSet);
  ASSERT_TRUE(purge.Completes());
  EXPECT_FALSE(HasSecret(scene.memory(0)));
}

TEST_F(Scenario, APurgeKeepsTheChangesThatWereMadeWhileItWaitedForReaders) {
  Scene scene(kSettings);
  std::string cursor;
  const auto open = [&] {
    scene.UseClient(0, [&](Store& store) {
      store.OpenFeed({}, [&](Status /*status*/, std::string_view text) { cursor = text; });
    });
    scene.Pass(100ms);
  };
  open();
  scene.Put("a", kSecret);
  scene.Put("a", "anonymous");
  Purging purge(scene, 1, {}, kFirstSet);
  purge.AskFor(8s);
  open();
  for (int count = 0; count < 10; ++count) scene.Put("b", std::string(4 * kKiB, 'v'));
  ASSERT_TRUE(purge.Completes());
  EXPECT_FALSE(HasSecret(scene.memory(0)));

  size_t change_count = 0;
  scene.UseClient(0, [&](Store& store) {
    store.ReadFeed({cursor, 1}, [&](Status /*status*/, const FeedPage& page) {
      change_count = page.changes.size();
    });
  });
  scene.Pass(1s);
  EXPECT_EQ(change_count, 1);
}

}  // namespace
}  // namespace weir::sim
