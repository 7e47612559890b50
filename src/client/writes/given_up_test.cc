// An owner puts reads off once the sender of an uncommitted write stops extending its deadline.

#include "client/test_cluster.h"

namespace weir::client::test {
namespace {

struct GivenUpWrite : testing::Test, TestCluster {
  GivenUpWrite() {
    router = MakeRouter(loop, {"a"}, Shedding::kOff, &origin);
    loop.RunFor(100ms);
    origin.lease_period = lease.current();
    EXPECT_EQ(Await(Put("k", "old")), kOk);
    has_uncommitted = true;
    script = [this](const Call& call) {
      call.type == kWrite ? After(1s, [call] { call.Fail(Code::kUncertain); }) : call.Serve();
    };
    EXPECT_EQ(Await(Put("k", "new")), kUnknown);
  }
  ~GivenUpWrite() override { router.reset(); }

  bool IsLive() const { return lease::Distance(clock.Read(), last_deadline) > 0ns; }

  bool has_contact = true;
  lease::LeasePeriods lease{loop, 90ms, [this](Instant asked, auto /*urgency*/) {
                              if (!has_contact) return;
                              lease.OnReading("witness", {clock.Read(), asked, asked});
                              lease.OnContact({asked});
                            }};
  lease::Origin origin{lease};
};

TEST_F(GivenUpWrite, KeepsItsDeadlineUntilItCommits) {
  EXPECT_FALSE(loop.RunUntil([&] { return !IsLive(); }, 30s));
  has_uncommitted = false;
  loop.RunFor(200ms);
  EXPECT_FALSE(IsLive());
}

TEST_F(GivenUpWrite, LosesItForGoodAtAFence) {
  has_contact = false;
  loop.RunFor(100ms);
  EXPECT_FALSE(IsLive());
  has_contact = true;
  EXPECT_FALSE(loop.RunUntil([&] { return IsLive(); }, 1s));
  EXPECT_NE(lease.current(), lease::kNoLeasePeriod);
}

TEST_F(GivenUpWrite, GetsItBackAfterABrokenConnection) {
  Kill("a");
  loop.RunFor(1s);
  Start("a");
  loop.RunFor(100ms);
  EXPECT_TRUE(IsLive());
}

TEST_F(GivenUpWrite, IsForgottenIfItsOwnerStaysAway) {
  Kill("a");
  loop.RunFor(6s);
  const int dial_count = loop.dial_counts["a"];
  loop.RunFor(1s);
  EXPECT_EQ(loop.dial_counts["a"], dial_count);
}

}  // namespace
}  // namespace weir::client::test
