// What an owner refuses when its replicas are late, and what it must not.

#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

// A connection carries 20 values a millisecond.
class Overload : public Scenario {
 protected:
  struct Tally {
    int done = 0;
    int refused = 0;
    Duration worst_wait{};
    Duration worst_refusal{};
  };

  // The tally grows as the answers come.
  const Tally& Write(Duration length, int each_ms) {
    Tally& tally = tallies_.emplace_back();
    for (; length > 0ms; length -= 1ms) {
      for (int i = 0; i < each_ms; ++i) {
        scene_.UseClient(i % client_count_, [&](Store& store) { Put(store, tally); });
      }
      scene_.Pass(1ms);
    }
    return tally;
  }

  void StallReplicas(Duration delay, Duration length) {
    for (const size_t index : {0, 1, 2}) scene_.Freeze(index, delay, length);
  }

  void CheckPlateau(Duration wait_max) {
    Write(1500ms, 40);
    const Tally& during = Write(1s, 40);
    Write(700ms, 10);
    const Tally& after = Write(200ms, 10);
    Write(100ms, 0);
    EXPECT_GE(during.done, 18'000);
    EXPECT_LE(during.worst_refusal, 50ms);
    EXPECT_LE(during.worst_wait, wait_max);
    EXPECT_EQ(after.done, 2000);
    EXPECT_LE(after.worst_wait, 20ms);
  }

  int client_count_ = 1;

 private:
  void Put(Store& store, Tally& tally) {
    store.Put(std::to_string(++count_ % 50'000), value_,
              [this, &tally, start = scene_.now()](Status status) {
                ++(status.ok() ? tally.done : tally.refused);
                Duration& worst = status.ok() ? tally.worst_wait : tally.worst_refusal;
                worst = std::max(worst, scene_.now() - start);
              });
  }

  const std::string value_ = std::string(2000, 'v');
  std::deque<Tally> tallies_;
  int count_ = 0;
  Scene scene_{Settings{.physics = {.byte_time_ns = 25, .socket_buffer_size = 4 * kMiB},
                        .compute_count = 1,
                        .compute_lanes = 1,
                        .memory_count = 3,
                        .memory_lanes = 1,
                        .lease_timeout = 20ms,
                        .replica = {.memtable_size = 32 * kMiB, .journal_size = 256 * kMiB},
                        .arena = {.budget = 512 * kMiB, .log_budget = 256 * kMiB}}};
};

TEST_F(Overload, AStallOfAllReplicasRefusesNothing) {
  Write(300ms, 8);
  StallReplicas(0ms, 400ms);
  const Tally& tally = Write(1s, 8);
  Write(100ms, 0);
  EXPECT_EQ(tally.done, 8000);
  EXPECT_GE(tally.worst_wait, 390ms);
}

TEST_F(Overload, CommitsThatTurnSlowRefuseNothing) {
  Write(300ms, 8);
  for (int i = 0; i < 25; ++i) StallReplicas(i * 60ms, 59800us);
  const Tally& tally = Write(1500ms, 8);
  Write(500ms, 0);
  EXPECT_EQ(tally.done, 12'000);
  EXPECT_GE(tally.worst_wait, 100ms);
}

TEST_F(Overload, TwiceWhatReachesTheReplicasIsServedAtThePeak) {
  client_count_ = 4;
  CheckPlateau(150ms);
}

// The socket alone holds 100 ms of it.
TEST_F(Overload, TwiceWhatReachesTheOwnerIsServedAtThePeak) { CheckPlateau(250ms); }

}  // namespace
}  // namespace weir::sim
