#include "owner/transaction.h"

#include <gtest/gtest.h>

#include "wire/operations.h"

namespace weir::owner {
namespace {

using Kind = Operation::Kind;
using Condition = Operation::Condition;
using Report = Operation::Report;

TEST(Transaction, ConditionsSeeTheStoredValue) {
  const Values values = {{"here", "old"}, {"empty", ""}, {"gone", std::nullopt}};
  const auto applies = [&](std::string_view key, Condition condition, std::string_view expected) {
    const Operation step{Kind::kPut, key, "new", condition, expected};
    return Evaluate({&step, 1}, values)->mutations.size() == 1;
  };
  EXPECT_TRUE(applies("gone", Condition::kAbsent, ""));
  EXPECT_FALSE(applies("empty", Condition::kAbsent, ""));
  EXPECT_TRUE(applies("here", Condition::kPresent, ""));
  EXPECT_FALSE(applies("gone", Condition::kPresent, ""));
  EXPECT_TRUE(applies("here", Condition::kEquals, "old"));
  EXPECT_FALSE(applies("here", Condition::kEquals, "other"));
  EXPECT_TRUE(applies("empty", Condition::kEquals, ""));
  EXPECT_FALSE(applies("gone", Condition::kEquals, ""));
}

TEST(Transaction, EachStepSeesThoseBeforeIt) {
  const std::vector<Operation> steps = {
      {.kind = Kind::kPut, .key = "k", .value = "mine"},
      {.kind = Kind::kRead, .key = "k", .report = Report::kValue},
      {.kind = Kind::kErase, .key = "k", .report = Report::kPresence},
      {.kind = Kind::kErase, .key = "k", .report = Report::kPresence}};
  const Effect effect = *Evaluate(steps, {{"k", std::nullopt}});
  std::vector<Outcome> outcomes;
  ASSERT_TRUE(wire::DecodeOutcomes(effect.outcomes.view(), steps.size(), outcomes));
  EXPECT_EQ(outcomes[1].old_value, "mine");
  EXPECT_FALSE(outcomes[1].applied);
  EXPECT_TRUE(outcomes[2].was_present);
  EXPECT_FALSE(outcomes[3].was_present);
  EXPECT_EQ(effect.mutations.back().value, std::nullopt);
}

TEST(Transaction, AKeyIsReadOnceAndWholeIfAnyStepNeedsThat) {
  const std::vector<Operation> steps = {
      {.kind = Kind::kErase, .key = "b", .report = Report::kPresence},
      {.kind = Kind::kPut, .key = "blind"},
      {.kind = Kind::kRead, .key = "b", .report = Report::kValue},
      {.kind = Kind::kPut, .key = "a", .condition = Condition::kAbsent}};
  Values values;
  values.Want(steps);
  values.Want(steps);
  values.Sort();
  EXPECT_EQ(values.entries().size(), 2);
  EXPECT_FALSE(values.Find("a")->whole);
  EXPECT_TRUE(values.Find("b")->whole);
  EXPECT_EQ(values.Find("blind"), nullptr);
}

TEST(Transaction, AnAnswerPastTheLimitHasNoEffect) {
  const Values values = {{"k", std::string(kValueSizeMax, 'v')}};
  std::vector<Operation> steps(8, {.kind = Kind::kRead, .key = "k", .report = Report::kValue});
  EXPECT_TRUE(Evaluate(steps, values));
  steps.resize(9, steps.front());
  EXPECT_FALSE(Evaluate(steps, values));
}

}  // namespace
}  // namespace weir::owner
