// What a move between two live lanes costs the requests that meet it.

#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

// One way, between any two machines.
constexpr Duration kLag = 4ms;

// The third compute node only lends its machine to the client.
class PlannedMove : public Scenario {
 protected:
  PlannedMove() {
    std::vector<Node*> nodes;
    for (const size_t index : {1, 2}) scene_.StartCompute(index);
    for (const size_t index : {0, 1, 2}) {
      nodes.insert(nodes.end(), {&scene_.compute(index), &scene_.memory(index)});
      scene_.compute(index).directory()->Learn(scene_.first);
    }
    for (Node* from : nodes) {
      for (Node* to : nodes) scene_.network().SetLag(from->host(), to->host(), kLag);
    }
    loop_ = &scene_.compute(2).process()->AddLoop();
    client_ = client::MakeRouter(*loop_, {"compute-0"});
    const Route upper = scene_.Call(wire::Split{"y"}).value();
    scene_.Pass(1s);
    scene_.TellSecondCompute({.range = upper.range, .epoch = upper.epoch, .optional = true});
    UseFor(2s);
  }

  // Writes and reads both ranges every millisecond. Returns the longest waits of the two kinds.
  std::pair<Duration, Duration> UseFor(Duration length) {
    std::pair<Duration, Duration> longest;
    size_t open_count = 0;
    for (const Duration end = scene_.now() + length; scene_.now() < end; scene_.Pass(1ms)) {
      const auto timing = [&](Duration& most) {
        ++open_count;
        return [&, began = scene_.now()](const Status& status, auto... /*value*/) {
          EXPECT_TRUE(status.ok()) << status.message;
          most = std::max(most, scene_.now() - began);
          --open_count;
        };
      };
      loop_->Post([&, timing] {
        for (const std::string prefix : {"x", "y"}) {
          client_->Put(prefix + std::to_string(++write_count_), "value", timing(longest.first));
          client_->Get(prefix, timing(longest.second));
        }
      });
    }
    while (open_count > 0) scene_.Pass(1ms);
    return longest;
  }

  Route route() { return *scene_.compute().directory()->Find("x"); }

  Scene scene_{Settings{.compute_count = 3,
                        .compute_lanes = 1,
                        .memory_count = 3,
                        .memory_lanes = 1,
                        .lease_timeout = 10s,
                        .replica = {.memtable_size = 256 * kKiB, .journal_size = 4 * kMiB},
                        .arena = {.budget = 16 * kMiB, .log_budget = 8 * kMiB}}};
  Loop* loop_ = nullptr;
  std::unique_ptr<Store> client_;
  int write_count_ = 0;
};

TEST_F(PlannedMove, HoldsRequestsUpForAboutTwoRoundTrips) {
  const auto [usual_write, usual_read] = UseFor(300ms);
  for (size_t round = 1; round <= 6; ++round) {
    const wire::Take take{.range = route().range, .epoch = route().epoch, .optional = true};
    scene_.After(100ms + round * 300us, [&] {
      round % 2 == 1 ? scene_.TellSecondCompute(take)
                     : scene_.BeginCall(take, [](const auto& /*result*/) {});
    });
    const auto [write, read] = UseFor(500ms);
    EXPECT_EQ(route().owner.node, scene_.compute(round % 2).name());
    EXPECT_LT((write - usual_write) / kLag, 5) << "round " << round;
    EXPECT_LT((read - usual_read) / kLag, 5) << "round " << round;
  }
}

}  // namespace
}  // namespace weir::sim
