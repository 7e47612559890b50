#include "testing/sim/checks/check_feed.h"

#include <gmock/gmock.h>

#include "testing/sim/scenarios/tally.h"

namespace weir::sim {
namespace {

using testing::HasSubstr;

std::string Verdict(std::vector<std::vector<ValueId>> batches) {
  const auto put = [](KeyId key, ValueId value) {
    return Step{.kind = Operation::Kind::kPut, .key = key, .value = value, .applied = true};
  };
  const History history{.keys = {"{g}a", "{g}b"},
                        .calls = {{0, 1, 2, Call::End::kDone, {put(0, 1), put(1, 2)}},
                                  {0, 3, 4, Call::End::kDone, {put(1, 3)}},
                                  {0, 5, kNever, Call::End::kRefused, {put(0, 4)}},
                                  {0, 6, kNever, Call::End::kUnknown, {put(0, 5)}}}};
  return CheckFeed(history, {.end_call = 4, .batches = std::move(batches)}).ToString();
}

TEST(CheckFeed, NoticesEachBrokenPromise) {
  EXPECT_EQ(Verdict({{1, 2}, {3}}), "OK");
  EXPECT_EQ(Verdict({{1, 2}, {3}, {5}}), "OK");
  EXPECT_THAT(Verdict({{1, 2}}), HasSubstr("missed"));
  EXPECT_THAT(Verdict({{1, 2}, {3}, {3}}), HasSubstr("twice"));
  EXPECT_THAT(Verdict({{1}, {2}, {3}}), HasSubstr("tore"));
  EXPECT_THAT(Verdict({{3}, {1, 2}}), HasSubstr("after a later one"));
  EXPECT_THAT(Verdict({{1, 2}, {3}, {4}}), HasSubstr("refused"));
}

TEST(CheckFeed, RejectsABatchWithHalfOfATransfer) {
  const ValueId debit = TallyValue(0, 1);
  const ValueId credit = TallyValue(1, 1);
  const auto verdict = [&](Call::End end, std::vector<std::vector<ValueId>> batches) {
    const auto add = [](ValueId value) {
      return Step{.kind = Operation::Kind::kAdd, .key = KeyOf(value), .value = value};
    };
    const History history{{"{a}wallet0", "{b}wallet0"},
                          {{0, 1, 2, end, {add(debit), add(credit)}}}};
    // It began before the feed was opened.
    return CheckFeed(history, {.first_call = 1, .end_call = 1, .batches = std::move(batches)})
        .ToString();
  };
  for (const Call::End end : {Call::End::kDone, Call::End::kUnknown}) {
    EXPECT_EQ(verdict(end, {{debit, credit}}), "OK");
    EXPECT_EQ(verdict(end, {{}, {credit, debit}}), "OK");
    EXPECT_THAT(verdict(end, {{debit}, {credit}}), HasSubstr("tore"));
    EXPECT_THAT(verdict(end, {{}, {debit}}), HasSubstr("tore"));
  }
}

}  // namespace
}  // namespace weir::sim
