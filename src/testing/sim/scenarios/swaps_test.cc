// A copy moves from memory-2 to memory-3, which share a zone. Each other node is a zone of its own.

#include "testing/sim/checks/holding.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

constexpr RangeId kRange = 1;
const Names kMoved = {"memory-0", "memory-1", "memory-3"};
const std::vector<std::vector<size_t>> kZones = {{0}, {1}, {2, 3}};

Names LoggedSet(Scene& scene, size_t index) {
  return Holding::Of(*scene.memory(index).service()->Find(kRange)).set;
}

// Returns once the first replica has the record that makes four members.
void BeginMove(Scene& scene) {
  static std::optional<rpc::Code> code;
  scene.Put("x", "before");
  scene.BeginCall(wire::Reconfigure{kRange, kFirstSet, kMoved}, code);
  const auto has_four = [&](size_t index) { return LoggedSet(scene, index).size() == 4; };
  for (const Duration end = scene.now() + 1s; !has_four(0) && !has_four(1) && !has_four(2);) {
    ASSERT_LT(scene.now(), end);
    scene.Pass(5us);
  }
}

TEST_F(Scenario, AnyZoneMayFailAtAnyMomentOfAMove) {
  for (const std::vector<size_t>& zone : kZones) {
    for (const bool with_owner : {false, true}) {
      for (Duration delay = 0us; delay < 8ms; delay += delay / 2 + 20us) {
        SCOPED_TRACE(fmt::format("zone {}, owner {}, {} us", zone[0], with_owner, delay / 1us));
        Scene scene(4);
        BeginMove(scene);
        scene.Pass(delay);
        for (const size_t index : zone) scene.memory(index).Kill();
        if (with_owner) {
          scene.RestartComputeAndClient();
          ASSERT_TRUE(scene.Take(scene.first));
        }
        ASSERT_EQ(scene.Get("x"), "before");
        ASSERT_NO_FATAL_FAILURE(scene.Put("x", "after"));
      }
    }
  }
}

// The new owner knows of no move, so the swap lasts.
void LoseZoneAmidMoveAndRegainIt(Scene& scene) {
  BeginMove(scene);
  for (const size_t index : {2, 3}) scene.memory(index).Kill();
  while (LoggedSet(scene, 0).size() != 4) scene.Pass(5us);
  scene.RestartComputeAndClient();
  ASSERT_TRUE(scene.Take(scene.first));
  scene.Put("x", "on two of four");
  for (const size_t index : {2, 3}) scene.memory(index).Start();
  scene.Pass(3s);
  ASSERT_EQ(LoggedSet(scene, 0).size(), 4);
}

TEST_F(Scenario, BothCopiesOfAZoneRejoinASwapOnTheWordOfTheOtherTwo) {
  Scene scene(4);
  ASSERT_NO_FATAL_FAILURE(LoseZoneAmidMoveAndRegainIt(scene));
  EXPECT_TRUE(scene.Votes(2, kRange) && scene.Votes(3, kRange));
  scene.memory(0).Kill();
  EXPECT_EQ(scene.Get("x"), "on two of four");
}

TEST_F(Scenario, AMemberThatWasToStayLeavesOnlyAfterTheSwapHasEnded) {
  Scene scene(4);
  ASSERT_NO_FATAL_FAILURE(LoseZoneAmidMoveAndRegainIt(scene));
  scene.memory(0).Kill();
  const Names wanted = {"memory-1", "memory-2", "memory-3"};
  std::optional<rpc::Code> code;
  scene.BeginCall(wire::Reconfigure{kRange, LoggedSet(scene, 1), wanted}, code);
  bool had_equal_votes = false;
  for (const Duration end = scene.now() + 1s; LoggedSet(scene, 1) != wanted; scene.Pass(5us)) {
    ASSERT_LT(scene.now(), end);
    had_equal_votes = !Holding::Of(*scene.memory(1).service()->Find(kRange)).swapping;
  }
  EXPECT_TRUE(had_equal_votes);
  EXPECT_EQ(scene.Get("x"), "on two of four");
}

}  // namespace
}  // namespace weir::sim
