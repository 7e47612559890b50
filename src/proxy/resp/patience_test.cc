// Which connections have their writes wait for a busy owner, and for how long.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "proxy/resp/test_rig.h"

namespace weir::resp {
namespace {

struct PatienceTest : testing::Test {
  struct PartyStore : FakeStore {
    void ActFor(uint64_t id) override { party = id; }
    uint64_t party = 0;
  };

  Peer& Connect() {
    rig.server = Server::Create(rig.loop, store, {.patient_parties = &parties});
    return rig.Connect();
  }

  void Send(size_t count, std::string_view command) {
    for (size_t i = 0; i < count; ++i) peer.unsent.Append(fmt::format(fmt::runtime(command), i));
    for (int i = 0; i < 10; ++i) rig.Turn();
  }
  bool IsPatient() const { return parties.Contains(store.party, rig.loop.now()); }

  PartyStore store;
  client::PatientParties parties;
  Rig rig;
  Peer& peer = Connect();
};

TEST_F(PatienceTest, ALoadIsPatientButNotASingleWriteUnlessItSaysSo) {
  Send(200, "INCR {}\n");
  EXPECT_TRUE(IsPatient());
  store.AnswerAll();
  Send(1, "SET k v\n");
  EXPECT_FALSE(IsPatient());
  store.AnswerAll();
  rig.Turn(1min);
  Send(1, "CLIENT BULK ON\nSET k v\n");
  EXPECT_TRUE(IsPatient());
  Send(200, "CLIENT BULK OFF\nSET k v\n");
  EXPECT_FALSE(IsPatient());
}

TEST_F(PatienceTest, NorIsABusyConnectionWithFewWritesWaiting) {
  Send(10, "SET {} v\n");
  for (int i = 0; i < 1000; ++i) {
    Send(1, "SET {} v\n");
    store.Step(0);
    store.Step(0);
    ASSERT_FALSE(IsPatient());
  }
}

TEST_F(PatienceTest, NorOneLargeWriteThatComesInPieces) {
  peer.unsent.Append(Encoding({"SET", "k", std::string(kValueSizeMax, 'v')}));
  while (store.pending_count() == 0) rig.Turn();
  EXPECT_FALSE(IsPatient());
}

TEST_F(PatienceTest, ItLastsWhileTheStoreTakesSomeOfItsWrites) {
  Send(200, "SET {} v\n");
  for (int i = 0; i < 20; ++i) {
    store.Step(0);
    rig.Turn(1s);
  }
  EXPECT_TRUE(IsPatient());
  rig.Turn(4s);
  EXPECT_FALSE(IsPatient());
  store.AnswerAll({Status::Code::kBusy, "full"});
  Send(200, "SET {} v\n");
  EXPECT_FALSE(IsPatient());
}

TEST_F(PatienceTest, ItLastsWhileOtherLoadsAreServedFirst) {
  Send(200, "SET {} v\n");
  rig.Connect().unsent.Append("CLIENT BULK ON\nSET k v\n");
  for (int i = 0; i < 20; ++i) {
    store.Step(0);
    rig.Turn(1s);
  }
  EXPECT_TRUE(IsPatient());
}

TEST_F(PatienceTest, ItBeginsWithALargeWriteThatHasMoreBehindIt) {
  Send(1, "SET k " + std::string(20'000, 'v') + "\nSET");
  EXPECT_TRUE(IsPatient());
}

TEST_F(PatienceTest, ALoadHasOnlyAsMuchInFlightAsIsAnsweredPromptly) {
  const auto count_after = [this](int round_count, Duration delay, Status status = {}) {
    for (; round_count > 0; --round_count) {
      rig.Turn(delay);
      store.AnswerAll(status);
      for (int i = 0; i < 40; ++i) rig.Turn();
    }
    return store.pending_count();
  };
  Send(50'000, "SET {} v\n");
  EXPECT_LT(store.pending_count(), 300);
  EXPECT_EQ(count_after(6, 1ms), 4096);
  EXPECT_LT(count_after(4, 500ms), 40);
  EXPECT_EQ(count_after(3, 1s, {Status::Code::kBusy, "away"}), 4096);
}

TEST_F(PatienceTest, ItEndsWithTheConnection) {
  Send(200, "SET {} v\n");
  peer.receiver->OnClose(absl::UnavailableError("closed"));
  EXPECT_FALSE(IsPatient());
}

TEST_F(PatienceTest, ItDoesNotHoldUpAStop) {
  Send(200, "SET {} v\n");
  rig.server->Stop([] {});
  rig.Turn(2s);
  EXPECT_FALSE(IsPatient());
}

}  // namespace
}  // namespace weir::resp
