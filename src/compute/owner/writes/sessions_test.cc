#include "compute/owner/writes/sessions.h"

#include <gmock/gmock.h>

#include "common/rpc/caller.h"
#include "common/rpc/test_loop.h"

namespace weir::owner {
namespace {

using rpc::Code;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class SessionsTest : public testing::Test {
 protected:
  SessionsTest() {
    loop_.listeners["lane"] = [this](auto stream) { server_.Accept(std::move(stream)); };
    server_.Handle<wire::Write>([this](rpc::ReplyTo to, const auto& write) { Handle(to, write); });
    server_.Handle<wire::Extend>(
        [this](rpc::ReplyTo to, const auto& request) { sessions_.Serve(to, request); });
    Extend(0, 0);
  }

  void Handle(rpc::ReplyTo to, const wire::Write& write) {
    if (sessions_.Admits(write)) return server_.Reply(to, wire::Write::Reply{});
    sessions_.Park(to, write, 1, [this, to, write] { Handle(to, write); });
  }

  uint64_t In(Duration time) const { return reading_.LeastAt(loop_.now() + time); }

  void Extend(lease::LeasePeriod lease_period, uint64_t deadline) {
    caller_.Call(wire::Extend{7, lease_period, deadline}, [this](const auto& result) {
      reading_ = {result.reply.clock, loop_.now(), loop_.now()};
    });
    loop_.RunFor(1ms);
  }

  void Write(uint64_t number, lease::LeasePeriod lease_period, uint64_t deadline) {
    caller_.Call(
        wire::Write{
            .client = 7, .number = number, .lease_period = lease_period, .deadline = deadline},
        [this, number](const auto& result) { answers_.emplace_back(number, result.code); });
    loop_.RunFor(1ms);
  }

  rpc::TestLoop loop_;
  rpc::Server server_;
  lease::LeasePeriods own_lease_{loop_, 90ms, [](Instant /*asked*/, auto /*urgency*/) {}};
  Sessions sessions_{loop_, server_, own_lease_};
  rpc::Caller caller_{loop_, {"lane"}};
  lease::Reading reading_;
  std::vector<std::pair<uint64_t, Code>> answers_;
};

TEST_F(SessionsTest, ALateWriteWaitsForAnExtensionOfItsOwnLeasePeriod) {
  Write(1, 1, In(-1ms));
  Write(2, 2, 0);
  Extend(1, In(-1ms));
  EXPECT_THAT(answers_, IsEmpty());
  Extend(2, In(50ms));
  loop_.RunFor(1s);
  EXPECT_THAT(answers_, ElementsAre(Pair(2, Code::kOk), Pair(1, Code::kRetry)));
}

TEST_F(SessionsTest, APromptWriteLetsThoseBeforeItInFirst) {
  Write(1, 1, In(-1ms));
  Write(2, 1, In(50ms));
  EXPECT_THAT(answers_, ElementsAre(Pair(1, Code::kOk), Pair(2, Code::kOk)));
}

TEST_F(SessionsTest, AnExtensionRunsOut) {
  const wire::Write write{.client = 7, .lease_period = 1, .deadline = In(10ms)};
  Extend(1, In(50ms));
  loop_.RunFor(40ms);
  EXPECT_TRUE(sessions_.IsLive(write));
  loop_.RunFor(10ms);
  EXPECT_FALSE(sessions_.IsLive(write));
  EXPECT_TRUE(sessions_.IsLive({.client = 7}));
}

TEST_F(SessionsTest, ADeadlineForAnEarlierRunIsRefusedAtOnce) {
  Write(1, 1, lease::Clock(loop_).Read() + Duration(50ms).count());
  EXPECT_THAT(answers_, ElementsAre(Pair(1, Code::kRetry)));
}

}  // namespace
}  // namespace weir::owner
