#include "compute/owner/transactions/demand.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <string>
#include <vector>

#include "compute/owner/writes/transaction.h"

namespace weir::owner {
namespace {

using Condition = Operation::Condition;
using Kind = Operation::Kind;
using Mode = log::Lock::Mode;
using Steps = std::vector<Operation>;

constexpr Operation kAdd{.kind = Kind::kAdd, .key = "k", .amount = -5};
constexpr Operation kFloor{
    .kind = Kind::kCheck, .key = "k", .condition = Condition::kAtLeast, .expected = "0"};

Demand::Key KeyFor(const Steps& steps, Value value, UnixMs deadline = 0, bool may_skip = false) {
  Demand demand;
  ListKeys(steps, {{"k", value, deadline}}, may_skip, demand);
  EXPECT_EQ(demand.keys.size(), 1);
  return demand.keys.at(0);
}

TEST(Demand, OnlyAPlainCounterIsShared) {
  EXPECT_EQ(KeyFor({{.key = "k"}, kAdd, kFloor}, "7").mode, Mode::kAdd);
  EXPECT_EQ(KeyFor({kAdd}, std::nullopt).mode, Mode::kAdd);
  EXPECT_EQ(KeyFor({kAdd}, "seven").mode, Mode::kWrite);
  EXPECT_EQ(KeyFor({kAdd}, std::to_string(INT64_MIN)).mode, Mode::kWrite);
  EXPECT_EQ(KeyFor({kAdd}, "7", /*deadline=*/1).mode, Mode::kWrite);
  EXPECT_EQ(KeyFor({kAdd}, "7", /*deadline=*/0, /*may_skip=*/true).mode, Mode::kWrite);
  EXPECT_EQ(KeyFor({{.kind = Kind::kIncrement, .key = "k", .amount = 1}}, "7").mode, Mode::kWrite);
  const Operation read{.key = "k", .report = Operation::Report::kValue};
  EXPECT_EQ(KeyFor({kAdd, read}, "7").mode, Mode::kWrite);
  EXPECT_EQ(KeyFor({kFloor, read}, "7").mode, Mode::kRead);
  EXPECT_EQ(KeyFor({read}, "7", /*deadline=*/1).mode, Mode::kWrite);
}

// The step that fails, if one does, and otherwise what is added.
std::pair<std::string, int64_t> Result(const Steps& steps, int64_t value) {
  WatchTable table;
  Watches watches(table, /*seed=*/0, /*range=*/0, /*start=*/0);
  const std::string text = std::to_string(value);
  const Effect effect = Evaluate(steps, {{"k", text}}, watches);
  const int64_t sum =
      effect.mutations.empty() ? value : std::stoll(std::string(*effect.mutations[0].value));
  return {std::string(effect.outcomes.view()), sum - value};
}

TEST(Demand, ACountersBoundsHoldJustTheValuesWithWhichItsStepsEndAlike) {
  std::mt19937 random(1);
  const auto draw = [&] { return static_cast<int64_t>(random() % 21) - 10; };
  for (int round = 0; round < 3000; ++round) {
    const int64_t base = std::array<int64_t, 3>{0, INT64_MIN + 40, INT64_MAX - 40}[round % 3];
    std::deque<std::string> bounds;
    Steps steps(1 + random() % 3, kAdd);
    for (Operation& step : steps) {
      step.amount = draw();
      if (random() % 2 == 0) continue;
      step = kFloor;
      if (random() % 2 == 0) step.condition = Condition::kAtMost;
      step.expected = bounds.emplace_back(std::to_string(base + draw()));
    }
    const int64_t value = base + draw();
    const Demand::Key key = KeyFor(steps, std::to_string(value));
    ASSERT_EQ(key.mode, Mode::kAdd);
    ASSERT_EQ(key.amount, Result(steps, value).second);
    for (int64_t step = -40; step <= 40; ++step) {
      const int64_t other = base + step;
      const bool is_within = other >= key.floor - std::min<int64_t>(key.amount, 0) &&
                             other <= key.ceiling - std::max<int64_t>(key.amount, 0);
      ASSERT_EQ(is_within, Result(steps, other) == Result(steps, value)) << round << " " << step;
    }
  }
}

}  // namespace
}  // namespace weir::owner
