// Transactions of so many steps that a worker decodes and evaluates them.

#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

class LongWrites : public Scenario {
 protected:
  LongWrites() {
    for (int i = 0; i < 10'000; ++i) {
      steps_.push_back({.kind = Operation::Kind::kErase,
                        .key = keys_.emplace_back("{g}" + std::to_string(i)),
                        .report = Operation::Report::kPresence});
    }
    // Both clients learn the route.
    scene_.UseClient(0, [](Store& store) { store.Get("k", [](auto...) {}); });
    scene_.Put("{g}0", "old");
    scene_.Pass(10ms);
  }

  // Returns while it waits for its first reads.
  void BeginDelete() {
    for (const size_t index : {0, 1, 2}) scene_.Freeze(index, 0ms, 30ms);
    scene_.UseClient(0, [this](Store& store) {
      store.Transact(steps_, [this](Status status, std::span<const Outcome> outcomes) {
        EXPECT_TRUE(status.ok());
        deleted_count_ = std::ranges::count_if(outcomes, &Outcome::was_present);
      });
    });
    scene_.Pass(10ms);
  }

  Scene scene_{3};
  std::deque<std::string> keys_;
  std::vector<Operation> steps_;
  std::optional<ptrdiff_t> deleted_count_;
};

TEST_F(LongWrites, AnotherClientsWriteToAnotherKeyOfTheGroupPasses) {
  steps_.push_back({.kind = Operation::Kind::kPut, .key = "{g}other", .value = "long"});
  BeginDelete();
  scene_.Put("{g}other", "short");
  scene_.Pass(100ms);
  EXPECT_EQ(deleted_count_, 1);
  EXPECT_EQ(scene_.Get("{g}other"), "long");
}

TEST_F(LongWrites, AWriteToAKeyThatItReadsWaits) {
  BeginDelete();
  scene_.Put("{g}1", "new");
  scene_.Pass(100ms);
  EXPECT_EQ(deleted_count_, 1);
  EXPECT_EQ(scene_.Get("{g}0"), "no value");
  EXPECT_EQ(scene_.Get("{g}1"), "new");
}

TEST_F(LongWrites, ItsClientsNextWriteWaits) {
  steps_.push_back({.kind = Operation::Kind::kPut, .key = "{g}other", .value = "long"});
  BeginDelete();
  scene_.UseClient(0, [](Store& store) { store.Put("{g}other", "short", [](Status) {}); });
  scene_.Pass(100ms);
  EXPECT_EQ(scene_.Get("{g}other"), "short");
}

}  // namespace
}  // namespace weir::sim
