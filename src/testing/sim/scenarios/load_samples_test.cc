// Where a lane's sample lets the planner cut a range.

#include "protocol/wire/load_calls.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

class LoadSamples : public Scenario {
 protected:
  // Of 900 keys from "100" on, under lookups of all, and as many scans of those that begin with 5.
  std::set<std::string> PlacesToCut(uint64_t limit, bool reverse) {
    for (int key = 100; key < 1000; key += 3) scene_.Put(std::to_string(key), "value");
    std::set<std::string> places;
    scene_.BeginCall(wire::SampleLoad{}, [&](const auto& result) {
      for (const auto& slice : result.reply.slices) places.insert(slice.first_group);
    });
    for (int step = 0; places.empty(); ++step, scene_.Pass(50us)) {
      scene_.UseClient(0, [=](Store& store) {
        store.Get(std::to_string(100 + step * 557 % 900), [](auto... /*answer*/) {});
        store.Scan({.start = "5", .end = "6", .limit = limit, .reverse = reverse},
                   [](auto... /*answer*/) {});
      });
    }
    return places;
  }

  static bool HasAny(const std::set<std::string>& places, const Bounds& bounds) {
    return std::ranges::any_of(places, [&](const auto& key) { return bounds.Contains(key); });
  }

  Scene scene_{3};
};

TEST_F(LoadSamples, NoneLiesInsideAnIntervalThatIsOftenScanned) {
  const auto places = PlacesToCut(100, /*reverse=*/false);
  EXPECT_FALSE(HasAny(places, {"500", "6"}));
  EXPECT_TRUE(HasAny(places, {"4", "5"}));
  EXPECT_TRUE(HasAny(places, {"6", "7"}));
}

TEST_F(LoadSamples, KeysBeyondTheLimitOfThoseScansMayBeCutOff) {
  const auto places = PlacesToCut(16, /*reverse=*/false);
  EXPECT_FALSE(HasAny(places, {"500", "545"}));
  EXPECT_TRUE(HasAny(places, {"550", "6"}));
}

TEST_F(LoadSamples, SoMayThoseBelowReverseScans) {
  const auto places = PlacesToCut(16, /*reverse=*/true);
  EXPECT_TRUE(HasAny(places, {"500", "545"}));
  EXPECT_FALSE(HasAny(places, {"556", "6"}));
}

}  // namespace
}  // namespace weir::sim
