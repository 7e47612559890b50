#include <gtest/gtest.h>

#include "testing/sim/checks/checker.h"

namespace weir::sim {
namespace {

using Kind = Operation::Kind;

TEST(CheckTwins, OnlyAWritePartsTwoKeysOfOneDeadline) {
  History history{.keys = {"{g}a", "{g}b"}};
  const auto add = [&](std::vector<Step> steps) {
    const Tick began = 2 * history.calls.size() + 1;
    history.calls.push_back(
        {.began = began, .ended = began + 1, .end = Call::End::kDone, .steps = std::move(steps)});
  };
  add({{.kind = Kind::kPut, .key = 0, .value = 1, .ttl = 5ms},
       {.kind = Kind::kPut, .key = 1, .value = 2, .ttl = 5ms}});
  add({Step::Read(0, 1), Step::Read(1, 2)});
  add({Step::Read(0, kNoValue), Step::Read(1, kNoValue)});
  EXPECT_TRUE(CheckTwins(history).ok());
  add({Step::Read(0, 1), Step::Read(1, kNoValue)});
  EXPECT_FALSE(CheckTwins(history).ok());
  history.calls[2].steps = {{.kind = Kind::kErase, .key = 1}};
  EXPECT_TRUE(CheckTwins(history).ok());
}

}  // namespace
}  // namespace weir::sim
