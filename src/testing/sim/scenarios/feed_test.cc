// The seeds allow a feed to expire after several faults. These show when it must, and must not.

#include <gmock/gmock.h>

#include "client/feed/feed_cursor.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

using Code = Status::Code;
using testing::ElementsAre;

Settings SettingsOf(size_t memory_count, Duration retention = 1h) {
  return {.compute_count = 1,
          .compute_lanes = 1,
          .memory_count = memory_count,
          .memory_lanes = 1,
          .lease_timeout = 200ms,
          .owner = {.feed_retention = retention},
          .replica = {.memtable_size = 16 * kKiB, .journal_size = kMiB},
          .arena = {.budget = kMiB, .log_budget = 512 * kKiB, .poison = true}};
}

class Feed {
 public:
  explicit Feed(Scene& scene, const FeedQuery& query = {}) : scene_(scene) {
    EXPECT_EQ(Code::kOk, Await([&](Store& store) {
                store.OpenFeed(query, [this](Status status, std::string_view text) {
                  code_ = status.code;
                  cursor = text;
                });
              }));
  }

  Code Read(uint64_t limit, std::optional<std::string_view> until = {}) {
    return Await([&](Store& store) {
      store.ReadFeed({cursor, limit, wait, until}, [this](Status status, const FeedPage& page) {
        code_ = status.code;
        if (status.ok()) cursor = page.cursor;
        caught_up_ = page.caught_up;
        for (const Change& change : page.changes) keys.emplace_back(change.key);
      });
    });
  }

  Code CatchUp(std::optional<std::string_view> until = {}) {
    Code code = Code::kOk;
    do code = Read(100, until);
    while (code == Code::kOk && !caught_up_);
    return code;
  }

  size_t part_count() const {
    client::FeedCursor parsed;
    return parsed.Parse(cursor).ok() ? parsed.parts.size() : 0;
  }

  std::string cursor;
  Names keys;
  std::chrono::milliseconds wait{};

 private:
  Code Await(const std::function<void(Store&)>& call) {
    code_.reset();
    scene_.UseClient(0, call);
    while (!code_) scene_.Pass(1ms);
    return *code_;
  }

  Scene& scene_;
  std::optional<Code> code_;
  bool caught_up_ = false;
};

// Forty are enough for several flushes.
void Overwrite(Scene& scene, std::string_view key, size_t count = 40) {
  for (; count > 0; --count) scene.Put(key, std::string(4 * kKiB, 'v'));
}

uint64_t KeptBytes(Scene& scene, size_t memory = 0) {
  uint64_t size = 0;
  for (const auto& [name, bytes] : scene.memory(memory).CopyDisks().front()->ReadAll()) {
    size += name.starts_with("feed") ? bytes.size() : 0;
  }
  return size;
}

TEST_F(Scenario, NoLogIsKeptWithoutAFeedOrLongAfterASnapshot) {
  Scene scene(SettingsOf(3));
  Overwrite(scene, "a");
  EXPECT_EQ(KeptBytes(scene), 0);
  const std::string snapshot = scene.OpenSnapshot();
  Overwrite(scene, "a");
  scene.Pass(30s);
  EXPECT_GT(KeptBytes(scene), 0);
  scene.CloseSnapshot(snapshot);
  scene.Pass(17s);
  EXPECT_EQ(KeptBytes(scene), 0);
}

TEST_F(Scenario, AFeedBeginsAtASnapshotFromBeforeManySplits) {
  Scene scene(SettingsOf(3));
  scene.Put("z0", "v");
  const std::string snapshot = scene.OpenSnapshot();
  Names written;
  for (std::string key = "b"; key < "p"; ++key[0]) {
    scene.Put(written.emplace_back("z" + key), "v");
    ASSERT_TRUE(scene.Call(wire::Split{key}));
  }
  Feed feed(scene, {.start = "z", .snapshot = snapshot});
  EXPECT_EQ(feed.CatchUp(), Code::kOk);
  EXPECT_EQ(feed.keys, written);
}

TEST_F(Scenario, AReaderMayBeAwayForTheRetentionWhateverItsOwnersClockSays) {
  Scene scene(SettingsOf(3, /*retention=*/8s));
  Feed feed(scene);
  for (int absence = 0; absence < 3; ++absence) {
    const Duration end = scene.now() + 7990ms;
    Overwrite(scene, "a");
    scene.Pass(1s);
    if (absence == 2) scene.compute().host().wall_offset = 1000h;
    scene.Pass(end - scene.now());
    ASSERT_EQ(feed.CatchUp(), Code::kOk);
  }
  EXPECT_EQ(feed.keys.size(), 120);

  // No one owner has the range for as long as the retention.
  for (int owner = 0; owner < 4; ++owner) {
    scene.RestartComputeAndClient();
    ASSERT_TRUE(scene.Take(scene.first));
    scene.Pass(3s);
  }
  EXPECT_EQ(feed.CatchUp(), Code::kExpired);
  EXPECT_EQ(KeptBytes(scene), 0);
}

TEST_F(Scenario, AReaderThatHasYetToReachASplitKeepsTheUpperPartsStreamGoing) {
  Scene scene(SettingsOf(3, /*retention=*/8s));
  Feed feed(scene);
  scene.Pass(7s);
  for (const char* key : {"a1", "a2", "a3", "a4", "a5"}) scene.Put(key, "v");
  ASSERT_TRUE(scene.Call(wire::Split{"m"}));
  scene.Put("z", "v");
  for (int page = 0; page < 4; ++page, scene.Pass(1s)) ASSERT_EQ(feed.Read(1), Code::kOk);
  EXPECT_EQ(feed.CatchUp(), Code::kOk);
  EXPECT_THAT(feed.keys, ElementsAre("a1", "a2", "a3", "a4", "a5", "z"));
}

TEST_F(Scenario, AFeedFollowsKeysThatWereSplitOffMovedAndJoinedBeforeAPowerCut) {
  Scene scene(SettingsOf(6));
  Feed feed(scene);
  scene.Put("x1", "v");
  const Route upper = scene.Call(wire::Split{"m"}).value();
  scene.Put("x2", "v");
  scene.MoveToSecondSet(upper.range.id);
  scene.Put("x3", "v");
  const Feed cut(scene);
  ASSERT_TRUE(scene.Call(wire::Join{upper.range.id}));
  scene.Put("x4", "v");
  scene.Pass(3s);
  ASSERT_FALSE(scene.Holds(3, upper.range.id));
  for (size_t memory = 0; memory < 6; ++memory) scene.memory(memory).CutPower();
  for (const size_t memory : {0, 1, 2}) scene.memory(memory).Start();
  scene.Pass(3s);

  EXPECT_EQ(feed.CatchUp(cut.cursor), Code::kBusy);
  scene.memory(4).Start();
  EXPECT_EQ(feed.CatchUp(cut.cursor), Code::kOk);
  EXPECT_THAT(feed.keys, ElementsAre("x1", "x2", "x3"));
  EXPECT_EQ(feed.part_count(), 2);
  EXPECT_EQ(feed.CatchUp(), Code::kOk);
  EXPECT_THAT(feed.keys, ElementsAre("x1", "x2", "x3", "x4"));
  EXPECT_EQ(feed.part_count(), 1);
  EXPECT_EQ(feed.CatchUp(cut.cursor), Code::kInvalid);
}

// The flush has one value to write, and so ends long before the log's file does.
TEST_F(Scenario, AFeedSurvivesAPowerCutRightAfterACheckpoint) {
  Settings settings = SettingsOf(3);
  settings.replica = {.memtable_size = 64 * kMiB, .journal_size = kGiB};
  settings.arena = {.budget = 64 * kMiB, .log_budget = 32 * kMiB};
  settings.physics.disk_delay = 50ms;
  Scene scene(settings);
  Feed feed(scene);
  scene.Pass(3s);
  for (int i = 0; i < 90; ++i) scene.Put("a", std::string(128 * kKiB, 'v'));
  scene.Pass(200ms);
  for (const size_t memory : {0, 1, 2}) {
    replica::Replica& copy = *scene.memory(memory).service()->Find(scene.first.range.id);
    const Position end = copy.contents()->applied();
    ASSERT_FALSE(copy.FlushTo(end));
    while (copy.saved_position() < end) scene.Pass(10us);
    EXPECT_GT(KeptBytes(scene, memory), end);
    scene.memory(memory).CutPower();
  }
  for (const size_t memory : {0, 1, 2}) scene.memory(memory).Start();
  scene.Pass(3s);
  EXPECT_EQ(feed.CatchUp(), Code::kOk);
  EXPECT_EQ(feed.keys.size(), 90);
}

TEST_F(Scenario, AFeedPassesTheSealOfARangeWhoseCopyHasRestartedUnburied) {
  Scene scene(SettingsOf(6));
  Feed feed(scene);
  scene.SealAndStop("v");
  scene.Pass(2s);
  scene.Put("y", "v");
  scene.memory(2).Kill();
  scene.memory(3).Start();
  EXPECT_EQ(feed.CatchUp(), Code::kOk);
  EXPECT_THAT(feed.keys, ElementsAre("x", "y"));
}

TEST_F(Scenario, AFeedShowsThatAKeyHasExpiredByJoiningARangeWithALaterTime) {
  Scene scene(SettingsOf(3));
  const Route upper = scene.Call(wire::Split{"m"}).value();
  Feed feed(scene, {.start = "m"});
  Operation put{
      .kind = Operation::Kind::kPut, .expiry = Operation::Expiry::kAfter, .expiry_ms = 100};
  for (const char* key : {"x", "a"}) {
    put.key = key;
    ASSERT_EQ(scene.Write({put}), Code::kOk);
  }
  scene.Pass(200ms);
  ASSERT_EQ(scene.Get("a"), "no value");
  ASSERT_TRUE(scene.Call(wire::Join{upper.range.id}));
  ASSERT_EQ(scene.Get("x"), "no value");
  EXPECT_EQ(feed.CatchUp(), Code::kOk);
  EXPECT_THAT(feed.keys, ElementsAre("x", "m"));
}

TEST_F(Scenario, AFeedsLongWaitEndsOnceItsCursorHasMoved) {
  Scene scene(SettingsOf(3));
  Feed feed(scene, {.start = "m"});
  feed.wait = 30s;
  for (const bool moves : {false, true}) {
    if (moves) scene.Put("a", "v");
    const Duration began = scene.now();
    EXPECT_EQ(feed.Read(1), Code::kOk);
    EXPECT_EQ((scene.now() - began) / 1s, moves ? 10 : 30);
  }
}

TEST_F(Scenario, AnEmptyPageIsNotOnTheWordOfAnOwnerThatMayBeDeposed) {
  Scene scene(SettingsOf(3));
  Feed feed(scene);
  scene.Pass(5s);
  ASSERT_EQ(feed.CatchUp(), Code::kOk);
  for (const size_t memory : {0, 1, 2}) scene.CutOffFromCompute(memory, 20s);
  EXPECT_EQ(feed.CatchUp(), Code::kBusy);
}

TEST_F(Scenario, ARecoveryExpiresEveryCursorOfItsRange) {
  Scene scene(SettingsOf(3));
  Feed behind(scene);
  scene.Put("a", "v");
  Feed at_end(scene);
  scene.memory(2).Kill();
  ASSERT_TRUE(scene.Call(wire::Take{.range = scene.first.range,
                                    .epoch = kEpochLeap,
                                    .accept_loss = true,
                                    .absent = {"memory-2"}}));
  Feed fresh(scene);
  scene.Put("b", "v");
  EXPECT_EQ(behind.Read(1), Code::kExpired);
  EXPECT_EQ(at_end.Read(1), Code::kExpired);
  EXPECT_EQ(fresh.CatchUp(), Code::kOk);
  EXPECT_THAT(fresh.keys, ElementsAre("b"));
}

// The disks of three memory nodes, from which the cluster can start twice.
class ColdCopy {
 public:
  explicit ColdCopy(Scene& scene) : scene_(scene) {
    scene.Pass(1s);
    for (size_t index = 0; index < 6; ++index) {
      disks_.push_back(scene.memory(index % 3).CopyDisks());
    }
  }

  void PutBack() {
    scene_.compute().Kill();
    for (size_t memory = 0; memory < 3; ++memory, disks_.pop_front()) {
      scene_.RestartOn(memory, std::move(disks_.front()));
    }
    scene_.RestartComputeAndClient();
    ASSERT_TRUE(scene_.Take(scene_.first));
    scene_.Pass(3s);
  }

 private:
  Scene& scene_;
  std::deque<MemoryNode::Disks> disks_;
};

// All writes are of one size, so both logs have their records at the same positions.
TEST_F(Scenario, AFeedsCursorOfAnotherHistoryExpiresWhereverTheLogEnds) {
  for (const size_t new_count : {1, 3, 5, 40}) {
    SCOPED_TRACE(new_count);
    Scene scene(SettingsOf(3));
    Feed common(scene);
    ColdCopy copy(scene);
    copy.PutBack();
    Overwrite(scene, "a", 3);
    Feed read = common;
    ASSERT_EQ(read.CatchUp(), Code::kOk);
    Feed opened(scene);
    const std::string snapshot = scene.OpenSnapshot();
    Feed pinned(scene, {.snapshot = snapshot});

    copy.PutBack();
    Overwrite(scene, "b", new_count);
    const Feed fresh(scene);
    for (Feed* undone : {&read, &opened, &pinned}) {
      EXPECT_NE(undone->CatchUp(fresh.cursor), Code::kOk);
      EXPECT_EQ(undone->Read(1), Code::kExpired);
      EXPECT_EQ(Feed(common).CatchUp(undone->cursor), Code::kExpired);
    }
    EXPECT_EQ(common.CatchUp(fresh.cursor), Code::kOk);
    EXPECT_EQ(common.keys, Names(new_count, "b"));
  }
}

TEST_F(Scenario, AnUntilOfAnotherHistoryExpiresAlsoInsideARecord) {
  Scene scene(SettingsOf(3));
  Feed common(scene);
  ColdCopy copy(scene);
  copy.PutBack();
  scene.Put("undone", std::string(500, 'v'));
  const Feed undone(scene);
  copy.PutBack();
  scene.Put("later", std::string(5000, 'v'));
  EXPECT_EQ(common.CatchUp(undone.cursor), Code::kExpired);
  EXPECT_THAT(common.keys, testing::IsEmpty());
}

TEST_F(Scenario, AFeedThatHasPassedItsUntilAndThenSplitsGivesNoChange) {
  Scene scene(SettingsOf(3));
  Feed feed(scene, {.start = "x"});
  const std::string until = feed.cursor;
  ASSERT_TRUE(scene.Call(wire::Split{"m"}));
  ASSERT_EQ(feed.CatchUp(), Code::kOk);
  Overwrite(scene, "x", 2);
  EXPECT_EQ(feed.Read(1, until), Code::kInvalid);
  ASSERT_TRUE(scene.Call(wire::Split{"p"}));
  EXPECT_EQ(feed.Read(1, until), Code::kInvalid);
  EXPECT_THAT(feed.keys, testing::IsEmpty());
}

TEST_F(Scenario, AFeedInARangeThatIsGoneReadsOnlyUpToALaterUntil) {
  Scene scene(SettingsOf(3));
  const Feed earlier(scene, {.start = "x"});
  const RangeId upper = scene.Call(wire::Split{"m"}).value().range.id;
  Feed feed(scene, {.start = "x"});
  scene.Put("x", "1");
  scene.Put("y", "2");
  ASSERT_TRUE(scene.Call(wire::Join{upper}));
  scene.Pass(3s);
  const Feed later(scene, {.start = "x"});
  scene.Put("z", "3");
  EXPECT_EQ(feed.Read(1, earlier.cursor), Code::kInvalid);
  EXPECT_THAT(feed.keys, testing::IsEmpty());
  EXPECT_EQ(feed.Read(1, later.cursor), Code::kOk);
  EXPECT_EQ(feed.Read(1, earlier.cursor), Code::kInvalid);
  EXPECT_EQ(feed.CatchUp(later.cursor), Code::kOk);
  EXPECT_THAT(feed.keys, ElementsAre("x", "y"));
}

TEST_F(Scenario, AFeedBeginsAtASnapshotThatWaitedOutAnOutage) {
  size_t opened_count = 0;
  for (const Duration outage : {5s, 6s, 7s, 8s}) {
    Scene scene(SettingsOf(3));
    scene.Put("k", "before");
    for (const size_t index : {0, 1}) scene.Freeze(index, 0s, outage);
    scene.Pass(1500ms);
    const std::string snapshot = scene.OpenSnapshot();
    if (snapshot.empty()) continue;
    ++opened_count;
    scene.Put("k", "after");
    Feed feed(scene, {.snapshot = snapshot});
    EXPECT_EQ(feed.CatchUp(), Code::kOk);
    EXPECT_THAT(feed.keys, ElementsAre("k"));
  }
  EXPECT_GT(opened_count, 0);
}

TEST_F(Scenario, OnlyAFeedPagesFirstTransactionPassesItsSize) {
  Settings settings = SettingsOf(3);
  settings.replica = {.memtable_size = 64 * kMiB, .journal_size = kGiB};
  settings.arena = {.budget = 64 * kMiB, .log_budget = 32 * kMiB};
  Scene scene(settings);
  Feed feed(scene);
  scene.Put("small", "v");
  const std::string value(kMiB, 'v');
  std::vector<Operation> steps;
  for (const char* key : {"{g}1", "{g}2", "{g}3"})
    steps.push_back({Operation::Kind::kPut, key, value});
  ASSERT_EQ(scene.Write(steps), Code::kOk);
  ASSERT_EQ(feed.Read(100), Code::kOk);
  EXPECT_THAT(feed.keys, ElementsAre("small"));
  ASSERT_EQ(feed.Read(100), Code::kOk);
  EXPECT_EQ(feed.keys.size(), 4);
}

TEST_F(Scenario, TheOldestKeptLogGivesItsRoomToWrites) {
  Settings settings = SettingsOf(3);
  settings.replica.disk_limit = 16 * kMiB;
  settings.replica.memtable_size = 128 * kKiB;
  Scene scene(settings);
  scene.Pass(2s);  // A new owner keeps all versions, which alone would fill so small a disk.
  Feed away(scene);
  Feed present(scene);
  scene.Pass(3s);  // So does an opening.
  for (int round = 0; round < 20; ++round) {
    Overwrite(scene, "a", 200);
    ASSERT_EQ(present.CatchUp(), Code::kOk);
  }
  const uint64_t kept_before = KeptBytes(scene);
  EXPECT_GT(kept_before, 10 * kMiB);
  for (int key = 0; key < 1000; ++key) Overwrite(scene, std::to_string(key), 1);
  EXPECT_LT(KeptBytes(scene), kept_before - 3 * kMiB);
  EXPECT_LT(scene.memory(0).CopyDisks().front()->used_bytes(), settings.replica.disk_limit);
  EXPECT_EQ(present.CatchUp(), Code::kOk);
  EXPECT_EQ(present.keys.size(), 5000);
  EXPECT_EQ(away.CatchUp(), Code::kExpired);
  EXPECT_THAT(away.keys, testing::IsEmpty());
}

TEST_F(Scenario, EachRangeGetsItsTurnAtSmallPages) {
  Scene scene(SettingsOf(3));
  for (const char* key : {"b", "c"}) ASSERT_TRUE(scene.Call(wire::Split{key}));
  Feed feed(scene);
  for (const char* key : {"a", "b", "c"}) Overwrite(scene, key, 3);
  for (int page = 0; page < 4; ++page) ASSERT_EQ(feed.Read(1), Code::kOk);
  EXPECT_THAT(feed.keys, ElementsAre("a", "b", "c", "a"));
}

}  // namespace
}  // namespace weir::sim
