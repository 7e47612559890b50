// The owner compares its replicas, and finds a difference that was planted in one.

#include <gmock/gmock.h>

#include "common/base/gauge.h"
#include "memory/store/test_rig.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration kPeriod = 20s;
const std::string kRight(100, 'v');

Settings WithSmallPages(size_t memory_count = 3) {
  return {.compute_count = 1,
          .compute_lanes = 1,
          .memory_count = memory_count,
          .memory_lanes = 1,
          .lease_timeout = 100ms,
          .owner = {.comparison_delay = 100ms, .comparison_page_size = kKiB},
          .replica = {.memtable_size = 16 * kKiB, .journal_size = kMiB, .scrub_period = kPeriod},
          .arena = {.budget = kMiB, .log_budget = 512 * kKiB}};
}

// About twenty pages.
void Fill(Scene& scene) {
  for (int i = 0; i < 200; ++i) scene.Put(fmt::format("key{:03}", i), kRight);
  scene.Pass(200ms);
}

void Plant(Scene& scene, size_t node, std::string_view key, std::optional<std::string_view> value,
           RangeId range = 1) {
  replica::Contents& contents = *scene.memory(node).service()->Find(range)->contents();
  const pool::Block block = replica::HeapBlock(kKiB);
  char* const bytes = block->data();
  key = {bytes, key.copy(bytes, key.size())};
  if (value) value = {bytes + key.size(), value->copy(bytes + key.size(), value->size())};
  contents.tree().Insert(key, value, contents.applied(), block);
}

const wire::Credence& CredenceOn(Scene& scene, size_t node, RangeId range = 1) {
  return scene.memory(node).service()->Find(range)->credence();
}

std::optional<std::string> StoredOn(Scene& scene, size_t node, std::string_view key,
                                    RangeId range = 1) {
  store::Tree& tree = scene.memory(node).service()->Find(range)->contents()->tree();
  return store::Answer(tree.Get(key, store::kNewest)).value();
}

Names OddNodes(Scene& scene) {
  Names nodes;
  for (size_t node = 0; node < 3; ++node) {
    if (scene.memory(node).service() != nullptr && !CredenceOn(scene, node).disputed.empty()) {
      nodes.push_back(kFirstSet[node]);
    }
  }
  return nodes;
}

// It cannot be filled anew for so long.
void CutOffFromPeers(Scene& scene, size_t node, Duration length) {
  for (size_t peer = 0; peer < 3; ++peer) {
    if (peer != node) scene.CutOff(scene.memory(node), scene.memory(peer), length);
  }
}

int64_t DifferingCopiesOn(const std::string& node) {
  const std::vector<const Gauge*> all = Gauge::All();
  return (*std::ranges::find(all, "weir_owner_replicas_differing", &Gauge::name))->levels()[node];
}

void ChangeOwner(Scene& scene) {
  scene.RestartComputeAndClient();
  ASSERT_TRUE(scene.Take(scene.first));
}

TEST_F(Scenario, ACopyWithAChangedAMissingOrAnExtraRowAnswersNothingAndIsReplaced) {
  const std::pair<std::string_view, std::optional<std::string_view>> plants[] = {
      {"key000", "wrong"}, {"key100", std::nullopt}, {"last", ""}};
  for (size_t node = 0; node < 3; ++node) {
    Scene scene(WithSmallPages());
    Fill(scene);
    scene.Pass(2 * kPeriod);
    EXPECT_THAT(OddNodes(scene), IsEmpty());
    const auto& [key, planted] = plants[node];
    const std::optional<std::string> right = StoredOn(scene, node, key);
    Plant(scene, node, key, planted);
    CutOffFromPeers(scene, node, 2 * kPeriod);
    scene.Pass(kPeriod * 5 / 4);
    EXPECT_THAT(OddNodes(scene), ElementsAre(kFirstSet[node]));
    EXPECT_EQ(DifferingCopiesOn(kFirstSet[node]), 1);
    EXPECT_FALSE(scene.Votes(node, 1));
    EXPECT_EQ(scene.Get(key), right.value_or("no value"));
    scene.Pass(2 * kPeriod);
    EXPECT_THAT(OddNodes(scene), IsEmpty());
    EXPECT_EQ(DifferingCopiesOn(kFirstSet[node]), 0);
    EXPECT_TRUE(scene.Votes(node, 1));
    EXPECT_EQ(StoredOn(scene, node, key), right);
  }
}

TEST_F(Scenario, AComparisonGoesOnThoughTheOwnerKeepsChanging) {
  Scene scene(WithSmallPages());
  Fill(scene);
  Plant(scene, 1, "key150", "wrong");
  for (int count = 0; count < 25; ++count) {
    ChangeOwner(scene);
    scene.Pass(kPeriod / 10);
  }
  EXPECT_EQ(StoredOn(scene, 1, "key150"), kRight);
}

TEST_F(Scenario, ACopyStaysOutvotedThroughASplitAndARestartOfAllNodes) {
  Scene scene(WithSmallPages());
  Fill(scene);
  Plant(scene, 1, "key150", "wrong");
  CutOffFromPeers(scene, 1, 3 * kPeriod);
  while (!CredenceOn(scene, 1).outvoted && scene.now() < 2 * kPeriod) scene.Pass(10ms);
  const Route upper = scene.Call(wire::Split{"key100"}).value();
  // First from the journal, and then from a checkpoint.
  for (const Duration pause : {Duration(100ms), kPeriod}) {
    scene.Pass(pause);
    for (const size_t node : {0, 1, 2}) scene.memory(node).Kill();
    for (const size_t node : {0, 1, 2}) scene.memory(node).Start();
    scene.Pass(1s);
    EXPECT_TRUE(CredenceOn(scene, 1).outvoted);
    EXPECT_FALSE(scene.Votes(1, 1) || scene.Votes(1, upper.range.id));
    EXPECT_EQ(scene.Get("key150"), kRight);
  }
  scene.Pass(3 * kPeriod);
  ASSERT_TRUE(scene.Votes(1, 1) && scene.Votes(1, upper.range.id));
  EXPECT_EQ(StoredOn(scene, 1, "key150", upper.range.id), kRight);
}

TEST_F(Scenario, NoNewCopyIsFilledFromAnOutvotedOneEvenIfNoOtherCanBeReached) {
  Scene scene(WithSmallPages(4));
  Fill(scene);
  Plant(scene, 0, "key150", "wrong");
  CutOffFromPeers(scene, 0, 4 * kPeriod);
  scene.Pass(2 * kPeriod);
  for (const size_t peer : {1, 2}) scene.CutOff(scene.memory(3), scene.memory(peer), kPeriod);
  ASSERT_TRUE(scene.Call(wire::Reconfigure{1, kFirstSet, {"memory-0", "memory-1", "memory-3"}}));
  scene.Pass(kPeriod / 2);
  EXPECT_FALSE(scene.Holds(3, 1));
  scene.Pass(2 * kPeriod);
  ASSERT_TRUE(scene.Holds(3, 1));
  EXPECT_EQ(StoredOn(scene, 3, "key150"), kRight);
}

TEST_F(Scenario, TwoCopiesThatDifferRefuseJustThatKeyUntilTheThirdTells) {
  Scene scene(WithSmallPages());
  Fill(scene);
  scene.StopCleanly(2);
  Plant(scene, 1, "key150", "wrong");
  scene.Pass(3 * kPeriod);
  // Each period disputes the whole page again, until a repeat has narrowed it down.
  for (int count = 0; count < 8 && CredenceOn(scene, 0).Disputes("key151"); ++count) scene.Pass(1s);
  EXPECT_THAT(OddNodes(scene), ElementsAre("memory-0", "memory-1"));
  EXPECT_EQ(scene.Get("key149"), kRight);
  EXPECT_EQ(scene.Get("key151"), kRight);
  // Last, as it takes long enough for the next period to begin.
  EXPECT_THAT(scene.Get("key150"), HasSubstr("differ"));
  const Route upper = scene.Call(wire::Split{"key100"}).value();
  EXPECT_THAT(scene.Get("key150"), HasSubstr("differ"));
  EXPECT_FALSE(scene.Call(wire::Join{upper.range.id}));
  scene.memory(2).Start();
  scene.Pass(kPeriod);
  EXPECT_EQ(scene.Get("key150"), kRight);
  for (const size_t node : {0, 1, 2}) {
    EXPECT_EQ(StoredOn(scene, node, "key150", upper.range.id), kRight);
    EXPECT_THAT(CredenceOn(scene, node, upper.range.id).disputed, IsEmpty());
  }
}

TEST_F(Scenario, ADisputedKeyIsDeletedIfItsCopiesAgreeOnWhetherItIsThere) {
  Scene scene(WithSmallPages());
  Fill(scene);
  scene.StopCleanly(2);
  Plant(scene, 1, "key050", std::nullopt);
  Plant(scene, 1, "key150", "wrong");
  scene.Pass(3 * kPeriod);
  Operation erase{
      .kind = Operation::Kind::kErase, .key = "key150", .report = Operation::Report::kSize};
  EXPECT_NE(scene.Write({erase}), Status::Code::kOk);
  erase.report = Operation::Report::kPresence;
  for (const bool is_first : {true, false}) {
    std::vector<Outcome> outcomes;
    ASSERT_EQ(scene.Write({erase}, &outcomes), Status::Code::kOk);
    EXPECT_EQ(outcomes.at(0).was_present, is_first);
  }
  erase.key = "key050";
  EXPECT_NE(scene.Write({erase}), Status::Code::kOk);
  scene.Pass(kPeriod);
  EXPECT_EQ(scene.Get("key150"), "no value");
}

TEST_F(Scenario, AKeyStaysDisputedWhileASnapshotShowsTheRowsThatDiffer) {
  Scene scene(WithSmallPages());
  Fill(scene);
  scene.StopCleanly(2);
  Plant(scene, 1, "key150", "wrong");
  scene.Pass(3 * kPeriod);
  const std::string before = scene.OpenSnapshot();
  scene.Put("key150", "again");
  scene.Pass(12s);
  std::optional<bool> was_read;
  scene.UseClient(0, [&](Store& store) {
    store.Scan({.start = "key150", .snapshot = before},
               [&](Status status, auto /*rows*/) { was_read = status.ok(); });
  });
  scene.Pass(4s);
  EXPECT_EQ(was_read, false);
  // Each pass disputes the whole page again, until the next repeat.
  for (int count = 0; count < 6 && scene.Get("key151") != kRight; ++count) scene.Pass(1s);
  EXPECT_EQ(scene.Get("key151"), kRight);
  ASSERT_NE(scene.OpenSnapshot(), "");
  ASSERT_EQ(scene.CloseSnapshot(before), Status::Code::kOk);
  scene.Pass(12s);
  EXPECT_EQ(scene.Get("key150"), "again");
}

TEST_F(Scenario, ALongScanDoesNotReachTheOldRowsOfAKeyWhoseDisputeHasEnded) {
  Scene scene(WithSmallPages());
  Fill(scene);
  scene.StopCleanly(2);
  Plant(scene, 1, "key150", "wrong");
  scene.Pass(3 * kPeriod);
  const wire::Stamp before = scene.Call(wire::Hold{.key = "key000"}).value().at;
  const auto scan_other_keys_for = [&](Duration length) {
    for (const Duration end = scene.now() + length; scene.now() < end; scene.Pass(300ms)) {
      scene.Call(wire::Get{.key = "key000", .at = before});
    }
  };
  const wire::Scan page{.interval = {"key150", ""}, .limit = 1, .at = before};
  scene.Put("key150", "again");
  scan_other_keys_for(12s);
  ASSERT_EQ(scene.Get("key150"), "again");
  EXPECT_FALSE(scene.Call(page));
  EXPECT_FALSE(scene.Call(wire::Get{.key = "key150", .at = before}));
  EXPECT_FALSE(scene.Call(wire::Pin{.at = before, .snapshot = 1, .ttl_ms = 1}));
  // First from the journal, and then from a checkpoint.
  for (int count = 0; count < 2; ++count) {
    for (const size_t node : {0, 1}) {
      scene.StopCleanly(node);
      scene.memory(node).Start();
      scan_other_keys_for(600ms);
    }
    ASSERT_EQ(scene.Get("key150"), "again");
    EXPECT_FALSE(scene.Call(page));
    scan_other_keys_for(2 * kPeriod);
  }
}

TEST_F(Scenario, AFindingFromBeforeASplitReachesThePartsThatHaveItsKeys) {
  Scene scene(WithSmallPages());
  Fill(scene);
  const RangeId middle = scene.Call(wire::Split{"key100"}).value().range.id;
  const RangeId upper = scene.Call(wire::Split{"key150"}).value().range.id;
  scene.Pass(1s);
  replica::Replica& lower = *scene.memory(1).service()->Find(1);
  const std::lock_guard lock(lower);
  lower.Judge({"key140", "key160"}, wire::JudgeRows::Finding::kDisputed);
  EXPECT_THAT(lower.credence().disputed, IsEmpty());
  EXPECT_THAT(CredenceOn(scene, 1, middle).disputed, ElementsAre(Bounds{"key140", "key150"}));
  EXPECT_THAT(CredenceOn(scene, 1, upper).disputed, ElementsAre(Bounds{"key150", "key160"}));
}

TEST_F(Scenario, AWrongCopyAndItsCloneDoNotOutvoteTheRightOne) {
  Scene scene(WithSmallPages());
  Fill(scene);
  scene.compute().Kill();
  Plant(scene, 0, "key150", "wrong");
  scene.Pass(2 * kPeriod);  // It is flushed, and not compared.
  scene.RestartOn(1, scene.memory(1).EmptyDisks());
  scene.CutOff(scene.memory(1), scene.memory(2), 2 * kPeriod);
  ChangeOwner(scene);
  scene.Pass(5 * kPeriod);
  ASSERT_EQ(StoredOn(scene, 1, "key150"), "wrong");
  EXPECT_EQ(StoredOn(scene, 2, "key150"), kRight);
  EXPECT_THAT(scene.Get("key150"), HasSubstr("differ"));
  scene.Put("key150", "again");
  scene.Pass(6s);
  EXPECT_THAT(OddNodes(scene), IsEmpty());
  EXPECT_EQ(scene.Get("key150"), "again");

  // Once all its keys have been confirmed, a clone is a witness of its own.
  scene.Pass(3 * kPeriod);
  Plant(scene, 2, "key050", "wrong");
  scene.Pass(2 * kPeriod);
  EXPECT_EQ(StoredOn(scene, 2, "key050"), kRight);
}

TEST_F(Scenario, TheOnlyRightCopyOfADisputedKeyStaysUntilTheKeyIsWritten) {
  Scene scene(WithSmallPages(4));
  Fill(scene);
  scene.compute().Kill();
  Plant(scene, 0, "key150", "wrong");
  scene.Pass(2 * kPeriod);
  scene.RestartOn(1, scene.memory(1).EmptyDisks());
  for (const size_t node : {1, 3}) scene.CutOff(scene.memory(node), scene.memory(2), 20 * kPeriod);
  ChangeOwner(scene);
  scene.Pass(5 * kPeriod);
  ASSERT_EQ(StoredOn(scene, 1, "key150"), "wrong");
  const auto members = [&] {
    return scene.memory(0).service()->Find(1)->contents()->state().range.replicas;
  };
  const Names wanted = {"memory-0", "memory-1", "memory-3"};
  // The second owner finds the newcomer filled, and has not yet heard of the dispute.
  for (int count = 0; count < 2; ++count) {
    ChangeOwner(scene);
    ASSERT_TRUE(scene.Call(wire::Reconfigure{1, kFirstSet, wanted}));
    scene.Pass(2 * kPeriod);
    ASSERT_EQ(StoredOn(scene, 3, "key150"), "wrong");
    EXPECT_THAT(scene.Get("key150"), HasSubstr("differ"));
    ASSERT_EQ(members(), kFirstSet);
  }
  scene.Put("key150", "again");
  scene.Pass(kPeriod);
  EXPECT_EQ(members(), wanted);
  EXPECT_EQ(scene.Get("key150"), "again");
}

TEST_F(Scenario, AJoinDoesNotTakeItsRowsFromAWrongCopyAndItsClone) {
  Settings settings = WithSmallPages();
  settings.owner.comparison_delay = 1h;
  Scene scene(settings);
  const RangeId upper = scene.Call(wire::Split{"key100"}).value().range.id;
  Fill(scene);
  Plant(scene, 0, "key150", "wrong", upper);
  scene.Pass(2 * kPeriod);
  scene.RestartOn(1, scene.memory(1).EmptyDisks());
  scene.CutOff(scene.memory(1), scene.memory(2), 2 * kPeriod);
  scene.Pass(3 * kPeriod);
  ASSERT_EQ(StoredOn(scene, 1, "key150", upper), "wrong");
  ASSERT_FALSE(scene.Call(wire::Join{upper}));
  scene.StopCleanly(2);
  ASSERT_FALSE(scene.Call(wire::Join{upper}));
  scene.memory(2).Start();
  scene.Put("key150", "again");
  scene.Pass(1s);
  EXPECT_TRUE(scene.Call(wire::Join{upper}));
  EXPECT_EQ(scene.Get("key150"), "again");
}

}  // namespace
}  // namespace weir::sim
