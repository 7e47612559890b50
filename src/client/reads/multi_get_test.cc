#include "client/test_cluster.h"

namespace weir::client::test {
namespace {

struct RefusedMultiGetTest : testing::Test, TestCluster {};

TEST_F(RefusedMultiGetTest, AsksAgainOnlyWhileLargeValuesArrive) {
  data["a"] = std::string(kValueSizeMax, 'v');
  for (const int refusal_count : {1, 2}) {
    script = [left = refusal_count](const Call& call) mutable {
      call.type == kGet&& call.key == "b" && left-- > 0 ? call.Fail(Code::kBusy) : call.Serve();
    };
    EXPECT_EQ(Await(MultiGet({"a", "b"})), refusal_count == 1 ? kOk : kBusy);
  }
}

}  // namespace
}  // namespace weir::client::test
