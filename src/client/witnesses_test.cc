#include "client/witnesses.h"

#include <gmock/gmock.h>

#include "common/rpc/server.h"
#include "common/rpc/test_loop.h"
#include "protocol/lease/lease_periods.h"
#include "protocol/wire/owner_calls.h"

namespace weir::client {
namespace {

struct WitnessesTest : testing::Test {
  WitnessesTest() {
    for (char name = 'a'; name <= 't'; ++name) Start({name});
    loop.RunFor(100ms);
  }

  void Start(const std::string& node) {
    roster.push_back({node, 1, 1});
    rpc::Server& server = servers[node];
    loop.listeners[node] = [&server](auto stream) { server.Accept(std::move(stream)); };
    server.Handle<wire::Extend>([this, &server, node](rpc::ReplyTo to, const auto& /*request*/) {
      asked.insert(node);
      server.Reply(to, wire::Extend::Reply{clock.Read(), !cut_off.contains(node)});
    });
    server.Handle<wire::Roster>([this, &server](rpc::ReplyTo to, const auto& /*request*/) {
      server.Reply(to, wire::Roster::Reply{roster});
    });
  }

  std::set<std::string> InUse() {
    asked.clear();
    loop.RunFor(100ms);
    return asked;
  }

  void Ask(Instant when, bool overdue) {
    witnesses.Ask(overdue, [this, when](const std::string& witness, uint64_t reading) {
      lease.OnAnswer(witness, when, reading);
    });
  }

  rpc::TestLoop loop;
  lease::Clock clock{loop};
  std::map<std::string, rpc::Server> servers;
  std::vector<RunningNode> roster;
  std::set<std::string> asked;
  std::set<std::string> cut_off;
  Witnesses witnesses{loop, {"a"}, [](const auto& /*nodes*/) {}};
  lease::LeasePeriods lease{loop, 90ms, Witnesses::kQuorum,
                            [this](Instant when, bool overdue) { Ask(when, overdue); }};
};

TEST_F(WitnessesTest, OneThatStallsOrDiesDelaysNoRenewalAndIsReplaced) {
  for (int turn = 0; turn < 12; ++turn) {
    const std::set<std::string> in_use = InUse();
    ASSERT_EQ(in_use.size(), 2);
    if (turn % 2 == 0) {
      loop.stalled.insert(*in_use.begin());
    } else {
      loop.listeners.erase(*in_use.begin());
      loop.Break(*in_use.begin());
    }
    for (int i = 0; i < 100; ++i) {
      const Instant before = loop.now();
      lease.Hasten();
      loop.RunFor(1ms);
      ASSERT_GE(lease.standing().confirmed, before);
    }
  }
  EXPECT_EQ(lease.current(), 1);
}

TEST_F(WitnessesTest, TheLeaseOutlastsBoth) {
  loop.stalled = InUse();
  loop.RunFor(2s);
  EXPECT_EQ(lease.current(), 1);
}

TEST_F(WitnessesTest, NodesThatHaveNoLeaseGiveNone) {
  for (const RunningNode& node : roster) cut_off.insert(node.address);
  loop.RunFor(120ms);
  EXPECT_EQ(lease.current(), lease::kNoLeasePeriod);
  cut_off.erase("q");
  loop.RunFor(300ms);
  EXPECT_EQ(lease.current(), 2);
  loop.RunFor(2s);
  EXPECT_EQ(lease.current(), 2);
}

}  // namespace
}  // namespace weir::client
