#include "compute/owner/writes/transaction.h"

#include <gtest/gtest.h>

#include "protocol/wire/operations.h"

namespace weir::owner {
namespace {

using Kind = Operation::Kind;
using Condition = Operation::Condition;
using Report = Operation::Report;

using Code = Status::Code;

class Transaction : public testing::Test {
 protected:
  // Decodes the outcomes as a client would.
  Code Run(const std::vector<Operation>& steps, const Values& values) {
    effect_ = Evaluate(steps, values, watches_);
    const Status status =
        wire::DecodeOutcomes(effect_.outcomes.view(), steps.size(), outcomes_).value();
    EXPECT_TRUE(status.ok() || effect_.mutations.empty());
    message_ = status.message;
    return status.code;
  }

  WatchTable table_;
  Watches watches_{table_, /*seed=*/1, /*range=*/1, /*start=*/0};
  Effect effect_;
  std::vector<Outcome> outcomes_;
  std::string_view message_;
};

TEST_F(Transaction, ConditionsSeeTheStoredValue) {
  const Values values = {{"here", "old"}, {"empty", ""}, {"gone", std::nullopt}};
  const auto applies = [&](std::string_view key, Condition condition, std::string_view expected) {
    Run({{Kind::kPut, key, "new", condition, expected}}, values);
    return effect_.mutations.size() == 1;
  };
  EXPECT_TRUE(applies("gone", Condition::kAbsent, ""));
  EXPECT_FALSE(applies("empty", Condition::kAbsent, ""));
  EXPECT_TRUE(applies("here", Condition::kPresent, ""));
  EXPECT_FALSE(applies("gone", Condition::kPresent, ""));
  EXPECT_TRUE(applies("here", Condition::kEquals, "old"));
  EXPECT_FALSE(applies("here", Condition::kEquals, "other"));
  EXPECT_TRUE(applies("empty", Condition::kEquals, ""));
  EXPECT_FALSE(applies("gone", Condition::kEquals, ""));
  EXPECT_FALSE(applies("here", Condition::kNotEquals, "old"));
  EXPECT_TRUE(applies("here", Condition::kNotEquals, "other"));
  EXPECT_TRUE(applies("gone", Condition::kNotEquals, ""));
}

TEST_F(Transaction, BoundsCompareIntegersAndTakeAnAbsentKeyForZero) {
  const Values values = {{"nine", "9"}, {"text", "9x"}, {"gone", std::nullopt}};
  const auto check = [&](std::string_view key, Condition condition, std::string_view bound) {
    return Run({{Kind::kCheck, key, "", condition, bound}}, values);
  };
  EXPECT_EQ(check("nine", Condition::kAtLeast, "9"), Code::kOk);
  EXPECT_EQ(check("nine", Condition::kAtLeast, "10"), Code::kCheckFailed);
  EXPECT_EQ(check("nine", Condition::kAtMost, "10"), Code::kOk);
  EXPECT_EQ(check("nine", Condition::kAtMost, "-10"), Code::kCheckFailed);
  EXPECT_EQ(check("gone", Condition::kAtLeast, "0"), Code::kOk);
  EXPECT_EQ(check("gone", Condition::kAtLeast, "1"), Code::kCheckFailed);
  EXPECT_EQ(check("text", Condition::kAtMost, "100"), Code::kStepFailed);
}

TEST_F(Transaction, AnAdditionKeepsItsSumToItselfAndFailsBelowItsFloor) {
  const auto pay = [&](int64_t amount) {
    return Run({{.kind = Kind::kPut, .key = "receipt", .value = "paid"},
                {.kind = Kind::kAdd, .key = "cash", .amount = -amount},
                {Kind::kCheck, "cash", "", Condition::kAtLeast, "0"}},
               {{"cash", "100"}});
  };
  EXPECT_EQ(pay(100), Code::kOk);
  EXPECT_EQ(effect_.mutations.back().value, "0");
  EXPECT_EQ(pay(30), Code::kOk);
  EXPECT_EQ(outcomes_[1].number, 0);
  EXPECT_EQ(pay(101), Code::kCheckFailed);
  EXPECT_EQ(outcomes_.size(), 3);
}

TEST_F(Transaction, BoundsAndAdditionsNeedTheirLevel) {
  for (const Operation& step : {Operation{.kind = Kind::kAdd, .key = "k"},
                                Operation{Kind::kCheck, "k", "", Condition::kAtMost, "1"}}) {
    EXPECT_EQ(wire::Validate({&step, 1}, 2).message, wire::kNeedsUpgrade.message);
    EXPECT_TRUE(wire::Validate({&step, 1}, 3).ok());
  }
  const Operation step{Kind::kCheck, "k", "", Condition::kAtMost, "1.5"};
  EXPECT_EQ(wire::Validate({&step, 1}).code, Code::kInvalid);
}

TEST_F(Transaction, EachStepSeesThoseBeforeIt) {
  Run({{.kind = Kind::kPut, .key = "k", .value = "mine"},
       {.kind = Kind::kRead, .key = "k", .report = Report::kValue},
       {.kind = Kind::kErase, .key = "k", .report = Report::kPresence},
       {.kind = Kind::kErase, .key = "k", .report = Report::kPresence}},
      {{"k", std::nullopt}});
  EXPECT_EQ(outcomes_[1].old_value, "mine");
  EXPECT_FALSE(outcomes_[1].applied);
  EXPECT_TRUE(outcomes_[2].was_present);
  EXPECT_FALSE(outcomes_[3].was_present);
  EXPECT_EQ(effect_.mutations.back().value, std::nullopt);
}

TEST_F(Transaction, AKeyIsReadOnceAndWholeIfAnyStepNeedsThat) {
  const std::vector<Operation> steps = {
      {.kind = Kind::kErase, .key = "b", .report = Report::kPresence},
      {.kind = Kind::kPut, .key = "blind"},
      {.kind = Kind::kWatch, .key = "watched"},
      {.kind = Kind::kRead, .key = "b", .report = Report::kValue},
      {.kind = Kind::kRead, .key = "a", .report = Report::kSize},
      {.kind = Kind::kPut, .key = "a", .condition = Condition::kAbsent}};
  Values values;
  values.Want(steps);
  values.Want(steps);
  values.Sort();
  EXPECT_EQ(values.entries().size(), 2);
  EXPECT_FALSE(values.Find("a")->needs_bytes());
  EXPECT_TRUE(values.Find("b")->needs_bytes());
  EXPECT_EQ(values.Find("blind"), nullptr);
}

TEST_F(Transaction, OnlyTheWantedPartsOfAValueAreKept) {
  const std::vector<Operation> steps = {
      {.key = "k", .report = Report::kPart, .first = 2, .last = 3},
      {.key = "k", .report = Report::kPart, .first = -5, .last = -4},
      {.key = "k", .report = Report::kSize}};
  Values values;
  values.Want(steps);
  values.Sort();
  values.Find("k")->Set("0123456789");
  EXPECT_EQ(values.Find("k")->held_size(), 5);
  Run(steps, values);
  EXPECT_EQ(outcomes_[0].old_value, "23");
  EXPECT_EQ(outcomes_[1].old_value, "56");
  EXPECT_EQ(outcomes_[2].old_size, 10);
}

TEST_F(Transaction, AnAnswerPastTheLimitHasNoEffect) {
  const Values values = {{"k", std::string(kValueSizeMax, 'v')}};
  std::vector<Operation> steps(8, {.kind = Kind::kRead, .key = "k", .report = Report::kValue});
  EXPECT_EQ(Run(steps, values), Code::kOk);
  steps.resize(9, steps.front());
  EXPECT_EQ(Run(steps, values), Code::kInvalid);
}

TEST_F(Transaction, AFailedCheckKeepsTheReportsUpToIt) {
  const Values values = {{"cash", "5"}, {"receipt", "paid"}};
  ASSERT_EQ(Run({{.kind = Kind::kCheck, .key = "cash", .condition = Condition::kPresent},
                 {.kind = Kind::kIncrement, .key = "cash", .report = Report::kValue, .amount = 2},
                 {Kind::kCheck, "receipt", "", Condition::kAbsent, "", Report::kValue},
                 {.kind = Kind::kErase, .key = "cash"}},
                values),
            Code::kCheckFailed);
  ASSERT_EQ(outcomes_.size(), 3);
  EXPECT_TRUE(outcomes_[0].applied);
  EXPECT_FALSE(outcomes_[1].applied);
  EXPECT_EQ(outcomes_[1].old_value, "5");
  EXPECT_EQ(outcomes_[1].number, 0);
  EXPECT_FALSE(outcomes_[2].applied);
  EXPECT_TRUE(outcomes_[2].was_present);
  EXPECT_EQ(outcomes_[2].old_value, "paid");
}

TEST_F(Transaction, AFailedCheckOrStepUndoesThoseBeforeIt) {
  const Values values = {{"from", "5"}, {"text", "x"}, {"full", "9223372036854775807"}};
  const Operation debit = {.kind = Kind::kIncrement, .key = "from", .amount = -1};
  EXPECT_EQ(Run({debit, {Kind::kCheck, "from", "", Condition::kEquals, "5"}, debit}, values),
            Code::kCheckFailed);
  EXPECT_EQ(outcomes_.size(), 2);
  for (const Operation& credit : std::vector<Operation>{
           {.kind = Kind::kIncrement, .key = "text", .amount = 1},
           {.kind = Kind::kIncrement, .key = "full", .amount = 1},
           {.kind = Kind::kIncrementFloat, .key = "text", .value = "1"},
           {.kind = Kind::kIncrementFloat, .key = "full", .value = "inf"},
           {.kind = Kind::kOverwrite, .key = "text", .value = "y", .first = kValueSizeMax}}) {
    EXPECT_EQ(Run({debit, credit}, values), Code::kStepFailed);
  }
}

TEST_F(Transaction, AFailedIfSkipsOnlyItsOwnSteps) {
  Run({{.kind = Kind::kIf, .key = "a", .condition = Condition::kAbsent, .amount = 1},
       {Kind::kPut, "a", "1"},
       {Kind::kPut, "b", "2"}},
      {{"a", "0"}});
  ASSERT_EQ(effect_.mutations.size(), 1);
  EXPECT_EQ(effect_.mutations[0].key, "b");
}

TEST_F(Transaction, ManyChangesOfAKeyAreLoggedAsOnePut) {
  const std::string large(kValueSizeMax - 1000, 'v');
  std::vector<Operation> steps(1000, {Kind::kAppend, "k", "+"});
  steps[500] = {.kind = Kind::kOverwrite, .key = "k", .value = "w", .report = Report::kPart};
  ASSERT_EQ(Run(steps, {{"k", large}}), Code::kOk);
  ASSERT_EQ(effect_.mutations.size(), 1);
  EXPECT_TRUE(effect_.mutations[0].value == "w" + large.substr(1) + std::string(999, '+'));
  EXPECT_EQ(outcomes_[500].old_value, "v");
  EXPECT_EQ(outcomes_.back().number, kValueSizeMax - 1);
}

TEST_F(Transaction, ShortStepsCannotMakeMoreThanATransactionMayHold) {
  std::vector<Operation> steps;
  for (int i = 0; i < 9; ++i) {
    steps.push_back(
        {.kind = Kind::kOverwrite, .key = "k", .value = "v", .first = kValueSizeMax - 1});
    steps.push_back({Kind::kErase, "k"});
  }
  EXPECT_EQ(Run(steps, {{"k", std::nullopt}}), Code::kInvalid);
  EXPECT_EQ(message_, "a transaction is limited to 8 MiB");
}

}  // namespace
}  // namespace weir::owner
