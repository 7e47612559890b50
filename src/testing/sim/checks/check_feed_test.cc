#include "testing/sim/checks/check_feed.h"

#include <gmock/gmock.h>

namespace weir::sim {
namespace {

using testing::HasSubstr;

std::string Verdict(std::vector<std::vector<ValueId>> transactions) {
  const auto put = [](KeyId key, ValueId value) {
    return Step{.kind = Operation::Kind::kPut, .key = key, .value = value, .applied = true};
  };
  const History history{.keys = {"{g}a", "{g}b"},
                        .calls = {{0, 1, 2, Call::End::kDone, {put(0, 1), put(1, 2)}},
                                  {0, 3, 4, Call::End::kDone, {put(1, 3)}},
                                  {0, 5, kNever, Call::End::kRefused, {put(0, 4)}},
                                  {0, 6, kNever, Call::End::kUnknown, {put(0, 5)}}}};
  return CheckFeed(history, {.end_call = 4, .transactions = std::move(transactions)}).ToString();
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

}  // namespace
}  // namespace weir::sim
