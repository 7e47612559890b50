// The search takes short cuts. This compares it with trying every order of every subset.

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "testing/sim/checks/checker.h"
#include "testing/sim/world/chance.h"

namespace weir::sim {
namespace {

using Kind = Operation::Kind;
using Condition = Operation::Condition;
using Values = std::array<ValueId, 2>;

// The step with the outcome that it has on these values, which it changes.
Step Execute(Step step, Values& values) {
  ValueId& value = values[step.key];
  const std::array holds = {true, value == kNoValue, value != kNoValue, value == step.expected};
  step.was_present = step.report != Operation::Report::kNothing && value != kNoValue;
  step.old_value = step.report == Operation::Report::kValue ? value : kNoValue;
  step.applied = step.writes() && holds[static_cast<size_t>(step.condition)];
  if (step.applied) value = step.value;
  return step;
}

bool MustPrecede(const Call& a, const Call& b) {
  bool share_a_key = false;
  for (const Step& x : a.steps) {
    for (const Step& y : b.steps) share_a_key |= x.writes() && y.writes() && x.key == y.key;
  }
  return a.ended < b.began || (a.client == b.client && a.began < b.began && share_a_key);
}

// Whether the order explains the calls, when it may stop after the last one that is done.
bool Explains(const std::vector<Call>& calls, const std::vector<size_t>& order) {
  auto left = std::ranges::count(calls, Call::End::kDone, &Call::end);
  Values values{};
  for (size_t i = 0; left > 0; ++i) {
    const Call& call = calls[order[i]];
    for (size_t j = 0; j < i; ++j) {
      if (MustPrecede(call, calls[order[j]])) return false;
    }
    for (const Step& seen : call.steps) {
      const Step real = Execute(seen, values);
      const bool same = real.applied == seen.applied && real.was_present == seen.was_present &&
                        real.old_value == seen.old_value;
      if (call.end == Call::End::kDone && !same) return false;
    }
    if (call.end == Call::End::kDone) --left;
  }
  return true;
}

bool SomeOrderExplains(const std::vector<Call>& calls) {
  std::vector<size_t> order(calls.size());
  std::iota(order.begin(), order.end(), 0);
  do {
    if (Explains(calls, order)) return true;
  } while (std::ranges::next_permutation(order).found);
  return false;
}

// The outcomes come from running the calls in an order that ignores their times.
std::vector<Call> RandomCalls(Chance& chance) {
  std::vector<Call> calls(chance.Between(2, 6));
  Values values{};
  ValueId last_value = 0;
  for (size_t i = 0; i < calls.size(); ++i) {
    Call& call = calls[i];
    call.client = chance.Below(2);
    call.began = (i + chance.Below(8)) * 16 + i;
    if (!chance.OneIn(3)) {
      call.end = Call::End::kDone;
      call.ended = call.began + chance.Below(4) * 16 + 8;
    }
    const Values before = values;
    for (uint64_t count = chance.Between(1, 2); count > 0; --count) {
      Step step = {.kind = static_cast<Kind>(chance.Below(3)), .key = chance.OneIn(4)};
      if (step.kind == Kind::kPut) step.value = ++last_value;
      if (step.writes() && chance.OneIn(2))
        step.condition = static_cast<Condition>(chance.Below(4));
      step.expected = chance.Between(1, last_value + 1);
      step.report = static_cast<Operation::Report>(chance.Below(3));
      const Step executed = Execute(step, values);
      call.steps.push_back(call.end == Call::End::kDone ? executed : step);
    }
    if (chance.OneIn(5)) values = before;
  }
  std::ranges::sort(calls, {}, &Call::began);
  return calls;
}

TEST(CheckGroups, AgreesWithTryingEveryOrder) {
  constexpr int kHistoryCount = 20'000;
  Chance chance(1);
  int good_count = 0;
  for (int i = 0; i < kHistoryCount; ++i) {
    const History history = {{"{g}a", "{g}b"}, RandomCalls(chance)};
    const bool good = SomeOrderExplains(history.calls);
    ASSERT_EQ(CheckGroups(history).ok(), good) << "history " << i;
    good_count += good ? 1 : 0;
  }
  EXPECT_GT(good_count, kHistoryCount / 10);
  EXPECT_LT(good_count, kHistoryCount * 9 / 10);
}

// The erasure ends before the put does, so it is tried first, but it must come second.
TEST(CheckGroups, FindsAWrongGuessOutBeforeItOrdersTheOtherKeys) {
  constexpr KeyId kOtherCount = 40;
  History history;
  const auto add = [&](Tick began, Tick ended, Step step) {
    step.applied = step.writes();
    history.calls.push_back({static_cast<uint32_t>(began), began, ended, Call::End::kDone, {step}});
  };
  for (KeyId key = 0; key <= kOtherCount; ++key)
    history.keys.push_back("{g}" + std::to_string(100 + key));
  add(1, 100, {Kind::kErase, 0});
  add(2, 101, {Kind::kPut, 0, 1});
  for (KeyId key = 1; key <= kOtherCount; ++key)
    add(2 + key, 101 + key, {Kind::kPut, key, 1 + key});
  add(200, 201, Step::Read(0, kNoValue));
  EXPECT_EQ(CheckGroups(history), absl::OkStatus());
}

}  // namespace
}  // namespace weir::sim
