// The owner compares its replicas, and finds a difference that was planted in one.

#include <gmock/gmock.h>

#include "common/base/gauge.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kPeriod = 20s;

Settings WithSmallPages() {
  return {.compute_count = 1,
          .compute_lanes = 1,
          .memory_count = 3,
          .memory_lanes = 1,
          .lease_timeout = 100ms,
          .owner = {.comparison_delay = 100ms, .comparison_page_size = kKiB},
          .replica = {.memtable_size = 16 * kKiB, .journal_size = kMiB, .scrub_period = kPeriod},
          .arena = {.budget = kMiB, .log_budget = 512 * kKiB}};
}

// About twenty pages.
void Fill(Scene& scene) {
  for (int i = 0; i < 200; ++i) scene.Put(fmt::format("key{:03}", i), std::string(100, 'v'));
  scene.Pass(200ms);
}

void Plant(Scene& scene, size_t node, std::string_view key, std::optional<std::string_view> value) {
  replica::Contents& contents = *scene.memory(node).service()->Find(1)->contents();
  const pool::Block block = replica::HeapBlock(kKiB);
  char* const bytes = block->data();
  key = {bytes, key.copy(bytes, key.size())};
  if (value) value = {bytes + key.size(), value->copy(bytes + key.size(), value->size())};
  contents.tree().Insert(key, value, contents.applied(), block);
}

Names OddNodes(Scene& scene) {
  const wire::Report::Reply report = scene.Call(wire::Report{}).value();
  std::set<std::string> nodes;
  for (const wire::Difference& difference : report.ranges.at(0).differences) {
    nodes.insert(difference.nodes.begin(), difference.nodes.end());
  }
  return {nodes.begin(), nodes.end()};
}

int64_t DifferingCopiesOn(const std::string& node) {
  const std::vector<const Gauge*> all = Gauge::All();
  return (*std::ranges::find(all, "weir_owner_replicas_differing", &Gauge::name))->levels()[node];
}

void ChangeOwner(Scene& scene) {
  scene.RestartComputeAndClient();
  ASSERT_TRUE(scene.Take(scene.first));
}

TEST_F(Scenario, AChangedAMissingAndAnExtraRowAreEachFoundOnTheirNodeUntilTheKeyIsWritten) {
  const std::pair<std::string_view, std::optional<std::string_view>> plants[] = {
      {"key000", "wrong"}, {"key100", std::nullopt}, {"last", ""}};
  for (size_t node = 0; node < 3; ++node) {
    Scene scene(WithSmallPages());
    Fill(scene);
    scene.Pass(2 * kPeriod);
    EXPECT_THAT(OddNodes(scene), IsEmpty());
    Plant(scene, node, plants[node].first, plants[node].second);
    scene.Pass(kPeriod * 5 / 4);
    EXPECT_THAT(OddNodes(scene), ElementsAre(kFirstSet[node]));
    EXPECT_EQ(DifferingCopiesOn(kFirstSet[node]), 1);
    scene.Put(plants[node].first, "right");
    scene.Pass(6s);
    EXPECT_THAT(OddNodes(scene), IsEmpty());
    EXPECT_EQ(DifferingCopiesOn(kFirstSet[node]), 0);
  }
}

TEST_F(Scenario, AComparisonGoesOnAndIsRememberedThoughTheOwnerKeepsChanging) {
  Scene scene(WithSmallPages());
  Fill(scene);
  Plant(scene, 1, "key150", "wrong");
  for (int count = 0; count < 25; ++count) {
    ChangeOwner(scene);
    scene.Pass(kPeriod / 10);
  }
  ChangeOwner(scene);
  scene.Pass(200ms);
  EXPECT_THAT(OddNodes(scene), ElementsAre("memory-1"));
}

TEST_F(Scenario, TwoCopiesThatDifferAreBothNamedUntilTheThirdTellsAndARefillMendsIt) {
  Scene scene(WithSmallPages());
  Fill(scene);
  scene.StopCleanly(2);
  Plant(scene, 1, "key150", "wrong");
  scene.Pass(3 * kPeriod);
  EXPECT_THAT(OddNodes(scene), ElementsAre("memory-0", "memory-1"));
  scene.memory(2).Start();
  scene.Pass(12s);
  EXPECT_THAT(OddNodes(scene), ElementsAre("memory-1"));
  scene.memory(1).Kill();
  scene.Pass(6s);
  EXPECT_THAT(OddNodes(scene), ElementsAre("memory-1"));
  scene.RestartOn(1, scene.memory(1).EmptyDisks());
  scene.Pass(12s);
  EXPECT_THAT(OddNodes(scene), IsEmpty());
}

}  // namespace
}  // namespace weir::sim
