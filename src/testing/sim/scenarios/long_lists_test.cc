// A lane does not decode a list that is far longer than any client's.

#include "protocol/wire/operations.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

TEST_F(Scenario, AWriteThatNamesAMillionNodesIsMalformed) {
  Scene scene(3);
  Buffer steps;
  wire::EncodeOperation(steps, {.kind = Operation::Kind::kPut, .key = "k", .value = "v"});
  wire::Write write{.client = 1, .number = uint64_t{1} << 62, .operations = steps.view()};
  write.unreached.resize(1'000'000);
  EXPECT_FALSE(scene.Call(write));
  write.unreached.assign(1000, std::string(64, 'n'));
  EXPECT_TRUE(scene.Call(write));
  EXPECT_EQ(scene.Get("k"), "v");
}

}  // namespace
}  // namespace weir::sim
