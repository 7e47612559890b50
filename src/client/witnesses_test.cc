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
    server.Handle<wire::Vouch>([this, &server, node](rpc::ReplyTo to, const auto& /*request*/) {
      asked.insert(node);
      const uint64_t now = clock.Read();
      const uint64_t contact = clock.At(std::min(loop.now(), last_contact));
      server.Reply(to,
                   wire::Vouch::Reply{!cut_off.contains(node), now, contact, now, unreached[node]});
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

  void Ask(Witnesses::Urgency urgency) {
    witnesses.Ask(urgency, [this](const auto& witness, const auto& reading, const auto& contact) {
      lease.OnReading(witness, reading);
      lease.OnContact(contact);
    });
  }

  rpc::TestLoop loop;
  lease::Clock clock{loop};
  std::map<std::string, rpc::Server> servers;
  std::vector<RunningNode> roster;
  std::set<std::string> asked;
  std::set<std::string> cut_off;
  Instant last_contact = Instant::max();
  std::map<std::string, std::vector<std::string>> unreached;
  Witnesses witnesses{loop, {"a"}, [](const auto& /*nodes*/) {}};
  lease::LeasePeriods lease{loop, 90ms, [this](Instant /*asked*/, auto urgency) { Ask(urgency); }};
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
      lease.AfterConfirming(before - 1ns, loop, [] {});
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

TEST_F(WitnessesTest, TheLeaseEndsWithThatOfItsWitnesses) {
  last_contact = loop.now();
  loop.RunFor(80ms);
  EXPECT_EQ(lease.current(), 1);
  EXPECT_LE(lease.standing().expiry, last_contact + 90ms);
  loop.RunFor(40ms);
  EXPECT_EQ(lease.current(), lease::kNoLeasePeriod);
}

TEST_F(WitnessesTest, NodesThatMissSomeRangesGiveWayToOneThatMissesNone) {
  for (const RunningNode& node : roster) unreached[node.address] = {"m1", "m2"};
  loop.RunFor(200ms);
  EXPECT_EQ(lease.current(), 2);
  EXPECT_THAT(lease.ExceptionsOf(2).unreached, testing::ElementsAre("m1", "m2"));
  unreached.erase("q");
  loop.RunFor(2s);
  EXPECT_EQ(lease.current(), 3);
  EXPECT_THAT(lease.ExceptionsOf(3).unreached, testing::IsEmpty());
}

TEST_F(WitnessesTest, TwoStalledMemoryNodesCostNoWitnessAndSeemNoPause) {
  const uint64_t pause_count = lease.pause_count();
  for (const Duration length : {30ms, 300ms, 3000ms}) {
    for (const RunningNode& node : roster) unreached[node.address] = {"m1", "m2"};
    loop.RunFor(length);
    unreached.clear();
    loop.RunFor(1s);
  }
  EXPECT_EQ(lease.current(), 5);
  EXPECT_EQ(lease.pause_count(), pause_count);
}

TEST_F(WitnessesTest, TheFirstOfTheRosterArePreferredAgainOnceTheyAnswer) {
  const auto is_among_first = testing::Each(testing::AnyOf("a", "b", "c", "d"));
  EXPECT_THAT(InUse(), is_among_first);
  loop.stalled = {"a", "b", "c"};
  loop.RunFor(7s);
  loop.stalled.clear();
  loop.RunFor(7s);
  asked.clear();
  loop.RunFor(7s);
  EXPECT_THAT(asked, is_among_first);
  EXPECT_EQ(lease.current(), 1);
}

TEST_F(WitnessesTest, TheNextOfTheRosterStandIn) {
  loop.stalled = {"a", "b", "c"};
  loop.RunFor(7s);
  EXPECT_THAT(asked, testing::Each(testing::Le("h")));
  EXPECT_THAT(InUse(), testing::ElementsAre("d", "e"));
}

}  // namespace
}  // namespace weir::client
