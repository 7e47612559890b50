#include "protocol/topology/witness_choice.h"

#include <gmock/gmock.h>

#include <map>

namespace weir {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

std::vector<WitnessCandidate> Nodes(int count, int zone_count) {
  std::vector<WitnessCandidate> nodes(count);
  for (int i = 0; i < count; ++i) nodes[i] = {std::to_string(i), std::to_string(i % zone_count)};
  return nodes;
}

Descriptor RangeOn012(RangeId id) { return {.id = id, .replicas = {"0", "1", "2"}}; }
constexpr auto kAny = [](const std::string& /*node*/) { return true; };

TEST(WitnessChoice, TakesWhatThereIs) {
  EXPECT_THAT(ChooseWitnesses(RangeOn012(1), "c", Nodes(3, 1), kAny), IsEmpty());
  EXPECT_THAT(ChooseWitnesses(RangeOn012(1), "c", Nodes(4, 1), kAny), ElementsAre("3"));
  EXPECT_THAT(ChooseWitnesses(RangeOn012(1), "c", Nodes(5, 1), kAny),
              UnorderedElementsAre("3", "4"));
}

TEST(WitnessChoice, SpreadsOverNodesAndNeverSharesAZone) {
  std::map<std::string, int> counts;
  for (int id = 1; id <= 900; ++id) {
    const std::vector<std::string> two =
        ChooseWitnesses(RangeOn012(1), std::to_string(id), Nodes(12, 3), kAny);
    ASSERT_EQ(two.size(), 2);
    EXPECT_NE(std::stoi(two[0]) % 3, std::stoi(two[1]) % 3);
    for (const std::string& node : two) ++counts[node];
  }
  EXPECT_EQ(counts.size(), 9);
  for (const auto& [node, count] : counts) EXPECT_NEAR(count, 200, 50) << node;
}

TEST(WitnessChoice, AnOwnersRangesShareThem) {
  for (RangeId id = 2; id <= 10; ++id) {
    EXPECT_EQ(ChooseWitnesses(RangeOn012(id), "c", Nodes(12, 3), kAny),
              ChooseWitnesses(RangeOn012(1), "c", Nodes(12, 3), kAny));
  }
}

TEST(WitnessChoice, ReplacesOnlyTheOneThatNoLongerQualifies) {
  for (int id = 1; id <= 100; ++id) {
    const std::vector<std::string> two =
        ChooseWitnesses(RangeOn012(1), std::to_string(id), Nodes(12, 3), kAny);
    for (const size_t gone : {0, 1}) {
      const std::vector<std::string> next =
          ChooseWitnesses(RangeOn012(1), std::to_string(id), Nodes(12, 3),
                          [&](const std::string& node) { return node != two[gone]; });
      EXPECT_THAT(next, UnorderedElementsAre(two[1 - gone], testing::Ne(two[gone])));
    }
  }
}

}  // namespace
}  // namespace weir
