#include "client/test_cluster.h"

namespace weir::client::test {
namespace {

// The router of a Redis port. Parties 1 and 2 are loads.
struct Port : TestCluster {
  explicit Port(uint64_t seed = 1) : TestCluster(seed) {
    router = MakeRouter(loop, {"a", "b", "c"}, Shedding::kOff, &origin);
    EXPECT_EQ(Await(Get("k")), kOk);
    for (const int load : {1, 2}) router->patient_parties().Set(load, loop.now() + 1min);
  }
  ~Port() { router.reset(); }

  const Answer& PutFor(uint64_t party, std::string_view key, std::string_view value) {
    router->ActFor(party);
    return Put(key, value);
  }

  lease::LeasePeriods lease{loop, 90ms, [](Instant /*asked*/, auto /*urgency*/) {}};
  lease::Origin origin{lease};
};

// For half a second, the owner refuses the writes of the value "waits".
struct ForkTest : testing::Test, Port {
  ForkTest() {
    script = [this, end = loop.now() + 500ms](const Call& call) {
      call.value == "waits" && loop.now() < end ? call.Fail(Code::kBusy) : call.Serve();
    };
    PutFor(1, "{g}a", "waits");
  }
};

TEST_F(ForkTest, AnotherPartysWriteToAnotherKeyPassesAWaitingLoad) {
  PutFor(3, "{g}b", "1");
  const Answer& second = PutFor(4, "{g}b", "2");
  EXPECT_EQ(Await(second), kOk);
  EXPECT_EQ(second.wait, 100us);
  Drain();
  EXPECT_EQ(applied, (Rows{{"{g}b", "1"}, {"{g}b", "2"}, {"{g}a", "waits"}}));
}

TEST_F(ForkTest, AndOneThatTurnedOutToBeALoadAfterItHadPassed) {
  PutFor(3, "{g}b", "waits");
  router->patient_parties().Set(3, loop.now() + 1min);
  EXPECT_EQ(Await(PutFor(4, "{g}c", "1")), kOk);
  EXPECT_EQ(applied, (Rows{{"{g}c", "1"}}));
}

TEST_F(ForkTest, WritesWithAKeyOrAPartyInCommonKeepTheirOrder) {
  PutFor(3, "{g}a", "1");
  PutFor(3, "{g}b", "2");
  PutFor(4, "{g}b", "3");
  Drain();
  EXPECT_EQ(applied, (Rows{{"{g}a", "waits"}, {"{g}a", "1"}, {"{g}b", "2"}, {"{g}b", "3"}}));
}

TEST_F(ForkTest, ARangeDeletePassesNothing) {
  const Operation erase{Operation::Kind::kEraseRange, "{g}", "{g}z"};
  router->ActFor(3);
  router->Transact({&erase, 1}, [](Status /*status*/, auto /*outcomes*/) {});
  PutFor(4, "{g}b", "1");
  Drain();
  EXPECT_EQ(applied, (Rows{{"{g}a", "waits"}, {"{g}", "{g}z"}, {"{g}b", "1"}}));
}

void Misbehave(Port& port, const Call& call) {
  const uint64_t dice = port.loop.Random() % 100;
  const Duration delay = port.loop.Random() % 20 * 1ms;
  if (call.type != kWrite || dice >= 30) return call.Serve();
  if (dice < 15) return call.Fail(dice < 10 ? Code::kBusy : Code::kRetry);
  if (dice < 26) return port.After(delay, [call] { call.Serve(); });
  if (dice == 26) return port.loop.Break("a");
  port.After(dice == 27 ? 500 * delay : delay, [call] { call.ServeWithoutReply(); });
  if (port.loop.Random() % 4 != 0) call.Fail(Code::kUncertain);
}

TEST(ForksUnderRandomFaults, KeepTheOrderOfEachKeyAndOfEachParty) {
  std::map<Status::Code, int> totals;
  int passed_count = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Port port(seed);
    port.script = [&](const Call& call) { Misbehave(port, call); };
    const auto any_key = [&] { return fmt::format("{{g}}{}", port.loop.Random() % (2 + seed)); };
    std::vector<uint64_t> parties;
    std::map<int, Status::Code> codes;
    for (int index = 0; index < 100; ++index) {
      const std::string value = std::to_string(index);
      const std::set<std::string> keys = {any_key(), any_key()};
      std::vector<Operation> steps;
      steps.reserve(keys.size());
      for (const std::string& key : keys) steps.push_back({Operation::Kind::kPut, key, value});
      port.router->ActFor(parties.emplace_back(1 + port.loop.Random() % 8));
      port.router->Transact(steps, [&, index](Status status, auto) { codes[index] = status.code; });
      port.loop.RunFor(port.loop.Random() % 30 == 0 ? 2s : port.loop.Random() % 8 * 1ms);
    }
    port.loop.RunFor(40s);

    std::map<std::string, int> newest_of_key;
    std::map<uint64_t, int> newest_of_party;
    std::set<int> landed;
    for (const auto& [key, value] : port.applied) {
      const int index = std::stoi(value);
      ASSERT_LT(std::exchange(newest_of_key.try_emplace(key, -1).first->second, index), index);
      ASSERT_LE(std::exchange(newest_of_party[parties[index]], index), index);
      passed_count += landed.insert(index).second && index < *landed.rbegin();
    }
    ASSERT_EQ(codes.size(), parties.size());
    for (const auto& [index, code] : codes) {
      ++totals[code];
      ASSERT_TRUE(code == kUnknown || (code == kOk) == landed.contains(index));
    }
  }
  EXPECT_GT(passed_count, 200);
  EXPECT_GT(totals[kOk], 10'000);
  EXPECT_GT(totals[kUnknown], 0);
}

}  // namespace
}  // namespace weir::client::test
