#include "protocol/wire/operations.h"

#include <gtest/gtest.h>

namespace weir::wire {
namespace {

using enum Status::Code;
using Kind = Operation::Kind;
using Condition = Operation::Condition;
using Telling = Operation::Report;

std::string EncodeAll(const std::vector<Operation>& steps) {
  Buffer out;
  for (const Operation& step : steps) EncodeOperation(out, step);
  return std::string(out.view());
}

Status::Code Verdict(const std::vector<Operation>& steps) { return Validate(steps).code; }

TEST(Operations, StepsSurviveEncoding) {
  const std::string bytes =
      EncodeAll({{Kind::kPut, "k", "new", Condition::kEquals, "old", Telling::kValue}, {}});
  std::vector<Operation> steps(5);
  ASSERT_TRUE(DecodeOperations(bytes, steps));
  ASSERT_EQ(steps.size(), 2);
  EXPECT_EQ(steps[0].value, "new");
  EXPECT_EQ(steps[0].expected, "old");
  EXPECT_EQ(EncodeAll(steps), bytes);
  EXPECT_FALSE(DecodeOperations(bytes.substr(0, bytes.size() - 1), steps));
}

TEST(Operations, NumbersSurviveEncoding) {
  const std::string bytes =
      EncodeAll({{.first = INT32_MIN, .last = -1, .amount = INT64_MIN, .watch = UINT64_MAX}});
  std::vector<Operation> steps;
  ASSERT_TRUE(DecodeOperations(bytes, steps));
  EXPECT_EQ(std::tuple(steps[0].first, steps[0].last, steps[0].amount, steps[0].watch),
            std::tuple(INT32_MIN, -1, INT64_MIN, UINT64_MAX));
}

TEST(Operations, AStepThatCannotBeMeantIsRefused) {
  EXPECT_EQ(Verdict({{.reserved = {0, 1}}}), kInvalid);
  EXPECT_EQ(Verdict({{.kind = static_cast<Kind>(13)}}), kInvalid);
  EXPECT_EQ(Verdict({{.kind = Kind::kPut, .expiry_ms = 5}}), kInvalid);
  EXPECT_EQ(Verdict({{.kind = Kind::kEraseRange}, {}}), kInvalid);
  EXPECT_EQ(Verdict({{.kind = Kind::kOverwrite, .first = -1}}), kInvalid);
  EXPECT_EQ(Verdict({{.kind = Kind::kIf, .amount = -1}, {}}), kInvalid);
  EXPECT_EQ(Verdict({{.kind = Kind::kIf, .amount = 2}, {}}), kInvalid);
  EXPECT_EQ(Verdict({{.kind = Kind::kIf, .amount = 1}, {}}), kOk);
}

TEST(Operations, UnnamedKindsConditionsAndReportsAreMalformed) {
  for (const size_t field : {0, 1, 2}) {
    std::string bytes = EncodeAll({{}});
    bytes[field] = "\x0d\x0c\x06"[field];
    std::vector<Operation> steps;
    EXPECT_FALSE(DecodeOperations(bytes, steps));
  }
}

TEST(Operations, DecodingStopsAtTheMostStepsThatATransactionCanHave) {
  std::string bytes = EncodeAll(std::vector<Operation>(kTransactionSizeMax / 16));
  std::vector<Operation> steps;
  ASSERT_TRUE(DecodeOperations(bytes, steps));
  EXPECT_EQ(Verdict(steps), kOk);
  EXPECT_FALSE(DecodeOperations(bytes + bytes, steps));
  EXPECT_EQ(steps.size(), kTransactionSizeMax / 16);
}

TEST(Operations, LimitsAreInclusive) {
  const std::string bytes(kValueSizeMax + 1, 'x');
  const auto first = [&](size_t size) { return std::string_view(bytes).substr(0, size); };
  EXPECT_EQ(Verdict({}), kInvalid);
  EXPECT_EQ(Verdict({{.key = first(kKeySizeMax), .value = first(kValueSizeMax)}}), kOk);
  EXPECT_EQ(Verdict({{.key = first(kKeySizeMax + 1)}}), kInvalid);
  EXPECT_EQ(Verdict({{.value = bytes}}), kInvalid);
  EXPECT_EQ(Verdict({{.expected = bytes}}), kInvalid);
  EXPECT_EQ(Verdict(std::vector(7, Operation{.value = first(kValueSizeMax)})), kOk);
  EXPECT_EQ(Verdict(std::vector(9, Operation{.value = first(kValueSizeMax)})), kInvalid);
  EXPECT_EQ(Verdict(std::vector(600'000, Operation{})), kInvalid);
}

TEST(Operations, SeveralGroupsNeedTheLevel) {
  const auto passes = [](const std::vector<Operation>& steps) { return Validate(steps, 3).ok(); };
  EXPECT_TRUE(passes({{.key = "t/{1}a"}, {.key = "t/{1}b"}}));
  EXPECT_TRUE(passes({{.key = "plain"}, {.key = "plain"}}));
  EXPECT_FALSE(passes({{.key = "t/{1}a"}, {.key = "u/{1}a"}}));
  EXPECT_FALSE(passes({{.key = "a"}, {.key = "a"}, {.key = "b"}}));
  EXPECT_EQ(Verdict({{.key = "a"}, {.key = "b"}}), kOk);
}

TEST(Operations, TheStepThatNamesTheHomeIsNotCounted) {
  const std::string value(kSpreadSizeMax - 2 * (kStepOverhead + 1), 'v');
  const Operation large{Kind::kPut, "a", value};
  EXPECT_EQ(Verdict({{.key = "b"}, large, {Kind::kPut, "b"}}), kOk);
  EXPECT_EQ(Verdict({{.key = "b"}, large, {Kind::kPut, "b", "v"}}), kCrossGroup);
}

TEST(Operations, OnlyPlainPutsAndErasesAreBlind) {
  EXPECT_TRUE(IsBlind({.kind = Kind::kErase}));
  EXPECT_FALSE(IsBlind({.kind = Kind::kRead}));
  EXPECT_FALSE(IsBlind({.kind = Kind::kPut, .condition = Condition::kAbsent}));
  EXPECT_FALSE(IsBlind({.kind = Kind::kPut, .report = Telling::kPresence}));
}

TEST(Outcomes, ThereIsOneForEachStepOrNoneAtAll) {
  std::vector<Outcome> outcomes;
  ASSERT_TRUE(DecodeOutcomes("", 2, outcomes));
  EXPECT_TRUE(outcomes.at(1).applied);
  Buffer bytes;
  EncodeOutcome(bytes, {.applied = true});
  EncodeOutcome(bytes, {.was_present = true, .old_value = "old"});
  EXPECT_FALSE(DecodeOutcomes(bytes.view(), 1, outcomes));
  EXPECT_FALSE(DecodeOutcomes(bytes.view(), 3, outcomes));
  ASSERT_TRUE(DecodeOutcomes(bytes.view(), 2, outcomes));
  EXPECT_FALSE(outcomes[1].applied);
  EXPECT_TRUE(outcomes[1].was_present);
  EXPECT_EQ(outcomes[1].old_value, "old");
}

TEST(Rows, DecodingAddsToThoseAlreadyThere) {
  Buffer bytes;
  EncodeRow(bytes, {"k", "v"});
  std::vector<Row> rows(1);
  ASSERT_TRUE(DecodeRows(bytes.view(), rows));
  EXPECT_EQ(rows.at(1).key, "k");
  EXPECT_EQ(rows.at(1).value, "v");
  EXPECT_FALSE(DecodeRows(bytes.view().substr(0, 3), rows));
}

TEST(StoredFailure, IsReadWithOrWithoutReports) {
  using std::string_view_literals::operator""sv;
  for (const auto& [bytes, value] :
       {std::pair("\3\1\0"sv, ""sv), std::pair("\3\1\0\0\1\4paid"sv, "paid"sv)}) {
    std::vector<Outcome> outcomes;
    ASSERT_EQ(DecodeOutcomes(bytes, 2, outcomes).value().code, Status::Code::kCheckFailed);
    ASSERT_EQ(outcomes.size(), 1);
    EXPECT_EQ(outcomes[0].old_value, value);
    EXPECT_EQ(OutcomesHoldValue(bytes), !value.empty());
  }
}

}  // namespace
}  // namespace weir::wire
