#include "client/routing/send_queue.h"

#include <gtest/gtest.h>

#include "common/rpc/test_loop.h"
#include "protocol/wire/owner_calls.h"

namespace weir::client {
namespace {

TEST(SendQueue, EndsItsOverloadWhenASpareReplacesTheConnection) {
  rpc::TestLoop loop;
  loop.stalled.insert("a");
  rpc::Caller stuck(loop, {"a"});
  const rpc::Caller spare(loop, {"a"});
  stuck.Call(wire::Confirm{"key"}, [](const auto& /*result*/) {});
  SendQueue queue;
  const auto watch = [&](const rpc::Caller& caller) {
    for (int tick = 0; tick < 500; ++tick) {
      loop.RunFor(4ms);
      queue.Watch(loop.now(), loop.now().time_since_epoch(), caller);
    }
  };
  watch(stuck);
  ASSERT_TRUE(queue.Sheds(loop.now()));
  watch(spare);
  EXPECT_FALSE(queue.Sheds(loop.now()));
}

}  // namespace
}  // namespace weir::client
