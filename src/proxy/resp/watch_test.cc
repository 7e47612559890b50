// What becomes of an EXEC that was refused, or whose WATCH was.

#include <gmock/gmock.h>

#include "common/io/security/users.h"
#include "proxy/resp/test_rig.h"

namespace weir::resp {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

struct RefusedWatch : testing::Test, Rig {
  // The store refuses the first of them. Returns all replies.
  std::string AskWhileBusy(std::string_view commands) {
    Send(commands);
    store.AnswerAll({Status::Code::kBusy, "away"});
    return Ask("");
  }

  std::string Post() {
    Ask("MULTI\nSET {g}receipt 1\n");
    return Ask("EXEC NX {g}receipt\n");
  }

  const std::string applied = "*1\r\n+OK\r\n";
};

TEST_F(RefusedWatch, MakesTheNextExecBusyAndNotNil) {
  for (const char* watch : {"WATCH {g}cash\n", "WATCH {other}cash\n"}) {
    store.data.clear();
    EXPECT_EQ(AskWhileBusy(watch), "-BUSY away\r\n");
    EXPECT_THAT(Post(), StartsWith("-BUSY"));
    EXPECT_TRUE(store.data.empty());
    EXPECT_EQ(Post(), applied);
  }
}

TEST_F(RefusedWatch, MakesAPipelinedExecBusy) {
  EXPECT_THAT(AskWhileBusy("WATCH k\nGET k\nMULTI\nSET k 1\nEXEC\n"),
              HasSubstr("+QUEUED\r\n-BUSY"));
  EXPECT_TRUE(store.data.empty());
}

TEST_F(RefusedWatch, MayBeRepeatedButNotAfterTheKeyWasRead) {
  AskWhileBusy("WATCH {g}cash\nGET {g}cash\nWATCH {g}cash\n");
  EXPECT_THAT(Post(), StartsWith("-BUSY"));
  AskWhileBusy("WATCH {g}cash\n");
  Ask("WATCH {g}cash\nGET {g}cash\n");
  EXPECT_EQ(Post(), applied);
}

TEST_F(RefusedWatch, AbortsTheNextExecIfItWasInvalid) {
  std::vector<std::string> many_groups = {"WATCH", "{g}cash"};
  for (size_t i = 0; i < kGroupCountMax; ++i) many_groups.push_back(std::to_string(i));
  for (const std::string& watch : {Encoding(many_groups), Encoding({"WATCH"}),
                                   Encoding({"WATCH", std::string(kKeySizeMax + 1, 'k')}),
                                   Encoding({"WATCH", std::string(kValueSizeMax + 1, 'k')}),
                                   Encoding(std::vector<std::string>(140'000, "watch"))}) {
    store.data.clear();
    EXPECT_THAT(Ask(watch), StartsWith("-"));
    for (int i = 0; i < 1000; ++i) Turn();  // Skipping many words takes as many.
    EXPECT_THAT(Post(), StartsWith("-EXECABORT")) << watch.size();
    EXPECT_TRUE(store.data.empty());
    EXPECT_EQ(Post(), applied);
  }
}

TEST_F(RefusedWatch, AbortsTheNextExecIfTheOwnerDeniedIt) {
  const std::string transaction = "MULTI\nSET k 1\nEXEC\n";
  for (const bool is_pipelined : {false, true}) {
    Send("WATCH k\n" + (is_pipelined ? transaction : ""));
    store.AnswerAll({Status::Code::kDenied, "not yours"});
    EXPECT_THAT(Ask(is_pipelined ? "" : transaction), HasSubstr("+QUEUED\r\n-EXECABORT"));
    EXPECT_TRUE(store.data.empty());
  }
}

TEST_F(RefusedWatch, AbortsTheTransactionThatItIsIn) {
  EXPECT_THAT(Ask("MULTI\nWATCH k\nSET k 1\nEXEC\n"), HasSubstr("-EXECABORT"));
  EXPECT_TRUE(store.data.empty());
}

TEST_F(RefusedWatch, IsForgottenByUnwatch) {
  Ask("WATCH a b\nUNWATCH\n");
  EXPECT_EQ(Post(), applied);
}

TEST_F(RefusedWatch, EndsWithItsTransactionAtAnExecThatIsTooLarge) {
  Ask("WATCH a b\nMULTI\nSET k 1\n");
  EXPECT_THAT(Ask(Encoding({"EXEC", "IFNE", "k", std::string(kValueSizeMax + 1, 'v')})),
              StartsWith("-ERR"));
  EXPECT_EQ(Ask("GET k\n"), "$-1\r\n");
  EXPECT_EQ(Post(), applied);
}

using enum Status::Code;

struct RefusedExec : testing::Test {
  struct CheckedStore : FakeStore {
    void Transact(std::span<const Operation> steps, TransactionCallback done) override {
      was_guarded =
          std::ranges::any_of(steps, [](const Operation& step) { return step.watch != 0; });
      FakeStore::Transact(steps, std::move(done));
    }
    bool was_guarded = false;
  };

  Peer& Connect() {
    Options options{.password = "default", .users = users};
    options.held_size_max = 4 * kMiB;
    rig.server = Server::Create(rig.loop, store, options);
    Peer& client = rig.Connect();
    rig.Ask(client, "AUTH default\n");
    return client;
  }

  bool is_guarded(std::string_view commands, Status::Code answer) {
    store.was_guarded = false;
    rig.Ask(peer, commands);
    EXPECT_EQ(store.pending_count(), 1);
    store.AnswerAll({answer, ""});
    return store.was_guarded;
  }

  void AnswerUntilIdle() {
    do {
      store.AnswerAll();
      rig.Ask(peer, "");
    } while (store.pending_count() > 0);
  }

  // Its last command is more than the lane can hold.
  void AbortForMemory(const std::string& before = "SET {g}cash 70\n") {
    std::vector<std::string> large = {"MSET"};
    for (int i = 0; i < 6; ++i) large.insert(large.end(), {"{g}log", std::string(kMiB, 'v')});
    is_guarded("WATCH {g}cash\n", kOk);
    EXPECT_THAT(rig.Ask(peer, "MULTI\n" + before + Encoding(large) + "EXEC\n"),
                testing::ContainsRegex(std::string(before.empty() ? "OK" : "QUEUED") +
                                       "..-BUSY.*-EXECABORT"));
  }

  // With commands that lack the last byte of their values.
  std::vector<Peer*> FillTheLane() {
    const std::string command = Encoding({"SET", "k", std::string(500 * kKiB, 'v')});
    std::vector<Peer*> others;
    for (int i = 0; i < 6; ++i) {
      others.push_back(&rig.Connect());
      rig.Ask(*others.back(), "AUTH default\n" + command.substr(0, command.size() - 3));
    }
    return others;
  }

  const std::shared_ptr<io::Users> users = std::make_shared<io::Users>();
  CheckedStore store;
  Rig rig;
  Peer& peer = Connect();
  const std::string debit = "MULTI\nSET cash 70\nEXEC\n";
};

TEST_F(RefusedExec, KeepsItsWatchesIfAQueuedCommandGotBusy) {
  const std::string again = "MULTI\nSET {g}cash 70\nMSET {g}log v\nEXEC";
  AbortForMemory();
  EXPECT_FALSE(is_guarded("MULTI\nSET {g}cash 5\nEXEC\n", kOk));
  EXPECT_FALSE(is_guarded(again + " NX {g}receipt\n", kOk));
  EXPECT_TRUE(is_guarded(again + "\n", kBusy));
  EXPECT_TRUE(is_guarded(again + "\n", kOk));
  EXPECT_FALSE(is_guarded(again + "\n", kOk));
}

TEST_F(RefusedExec, KeepsThemThroughOthersOfItsGroupAfterNoperm) {
  for (const bool watches : {false, true}) {
    const std::string forbidden = "MULTI\nSET {g}cash 70\nEXEC\n";
    ASSERT_TRUE(users->Replace("user u on >p %R~{g}cash +@all").ok());
    is_guarded("AUTH u p\nWATCH {g}cash\n", kOk);
    ASSERT_THAT(rig.Ask(peer, forbidden), HasSubstr("-NOPERM"));
    ASSERT_TRUE(users->Replace("user u on >p ~* +@all").ok());
    if (watches) is_guarded("WATCH {g}log\n", kOk);
    EXPECT_EQ(is_guarded("MULTI\nSET {g}log x\nEXEC\n", kOk), watches);
    EXPECT_TRUE(is_guarded(forbidden, kOk));
  }
}

TEST_F(RefusedExec, KeepsThemIfARightWasLostAfterTheCommandsWereQueued) {
  ASSERT_TRUE(users->Replace("user u on >p ~* +@all").ok());
  is_guarded("AUTH u p\nWATCH cash\n", kOk);
  rig.Ask(peer, "MULTI\nSET cash 70\n");
  ASSERT_TRUE(users->Replace("user u on >p %R~* +@all").ok());
  ASSERT_THAT(rig.Ask(peer, "EXEC\n"), StartsWith("-NOPERM"));
  ASSERT_TRUE(users->Replace("user u on >p ~* +@all").ok());
  EXPECT_TRUE(is_guarded(debit, kOk));
  EXPECT_FALSE(is_guarded(debit, kOk));
}

TEST_F(RefusedExec, KeepsThemIfAConditionWasForbidden) {
  ASSERT_TRUE(users->Replace("user u on >p ~cash +@all").ok());
  is_guarded("AUTH u p\nWATCH cash\n", kOk);
  ASSERT_THAT(rig.Ask(peer, "MULTI\nSET cash 70\nEXEC NX {cash}receipt\n"), HasSubstr("-NOPERM"));
  EXPECT_TRUE(is_guarded(debit, kOk));
}

TEST_F(RefusedExec, KeepsThemIfAnotherIsReadBeforeTheyAreTaken) {
  ASSERT_TRUE(users->Replace("user u on >p %R~cash ~other +@all").ok());
  rig.Ask(peer, "AUTH u p\nWATCH cash\n" + debit + "WATCH other\nMULTI\nSET other 1\nEXEC\n");
  AnswerUntilIdle();
  ASSERT_TRUE(users->Replace("user u on >p ~* +@all").ok());
  EXPECT_TRUE(is_guarded(debit, kOk));
}

TEST_F(RefusedExec, KeepsThemThroughADeepPipelineThatSucceeds) {
  is_guarded("WATCH cash\n", kOk);
  is_guarded(debit, kBusy);
  std::string others;
  for (int i = 0; i < 100; ++i) others += "WATCH k\nMULTI\nSET k " + std::to_string(i) + "\nEXEC\n";
  rig.Ask(peer, others);
  AnswerUntilIdle();
  EXPECT_TRUE(is_guarded(debit, kOk));
}

TEST_F(RefusedExec, KeepsThemThroughManyWhoseWatchWasRefused) {
  is_guarded("WATCH cash\n", kOk);
  is_guarded(debit, kBusy);
  for (int i = 0; i < 100; ++i) {
    is_guarded("WATCH k\n", kBusy);
    ASSERT_THAT(rig.Ask(peer, "MULTI\nSET k " + std::to_string(i) + "\nEXEC\n"),
                HasSubstr("QUEUED\r\n-BUSY"));
  }
  EXPECT_TRUE(is_guarded(debit, kOk));
}

TEST_F(RefusedExec, KeepsThemThroughOtherCommandsIfNoneOfItsOwnWasRead) {
  AbortForMemory("");
  EXPECT_FALSE(is_guarded("MULTI\nINCR {g}count\nEXEC\n", kOk));
  is_guarded("WATCH {g}count\n", kOk);
  is_guarded("MULTI\nINCR {g}count\nEXEC\n", kOk);
  EXPECT_TRUE(is_guarded("MULTI\nMSET {g}log v\nEXEC\n", kOk));
}

TEST_F(RefusedExec, KeepsThemThroughOneThatDiffersOnlyInWhatWasNotRead) {
  const std::string value(kMiB - 1, 'v');
  const std::string large =
      "MULTI\n" + Encoding({"MSET", "{g}a", value, "{g}b", "", "{g}c", value}) + "EXEC\n";
  for (const size_t packet_size : {1021, 65536}) {
    for (const bool watches : {false, true}) {
      peer.packet_size = packet_size;
      is_guarded("WATCH {g}cash\n", kOk);
      const std::vector<Peer*> others = FillTheLane();
      ASSERT_THAT(rig.Ask(peer, large), testing::ContainsRegex("OK..-BUSY.*-EXECABORT"));
      for (Peer* other : others) rig.Ask(*other, "v\r\n");
      store.AnswerAll();

      if (watches) is_guarded("WATCH {g}other\n", kOk);
      is_guarded("MULTI\nMSET {g}other v\nEXEC\n", kOk);
      EXPECT_FALSE(is_guarded("MULTI\nMSET {g}other v\nEXEC\n", kOk));
      EXPECT_TRUE(is_guarded(large, kOk));
      EXPECT_FALSE(is_guarded(large, kOk));
    }
  }
}

TEST_F(RefusedExec, EndsThemIfAQueuedCommandWasInvalid) {
  is_guarded("WATCH cash\n", kOk);
  rig.Ask(peer, "MULTI\nSET cash 70\nLPOP cash\nEXEC\n");
  EXPECT_FALSE(is_guarded(debit, kOk));
}

TEST_F(RefusedExec, KeepsThemAfterEveryErrorThatMayPass) {
  for (const Status::Code error : {kDenied, kDamaged}) {
    is_guarded("WATCH cash\n", kOk);
    is_guarded(debit, error);
    EXPECT_TRUE(is_guarded(debit, kOk));
  }
}

TEST_F(RefusedExec, KeepsThemThroughOtherWatchedTransactions) {
  is_guarded("WATCH cash\n", kOk);
  is_guarded(debit, kBusy);
  for (int i = 100; i < 300; ++i) {
    is_guarded("WATCH cash\n", kOk);
    is_guarded("MULTI\nSET cash " + std::to_string(i) + "\nEXEC\n", i % 4 == 0 ? kBusy : kOk);
  }
  EXPECT_TRUE(is_guarded(debit, kOk));
}

TEST_F(RefusedExec, EndsThemOnceItHasBegunAgainFromWatch) {
  for (const Status::Code answer : {kBusy, kOk}) {
    is_guarded("WATCH cash\n", kOk);
    is_guarded(debit, answer);
  }
  EXPECT_FALSE(is_guarded(debit, kOk));
}

TEST_F(RefusedExec, KeepsThemForAResendWithoutItsConditions) {
  is_guarded("WATCH cash\n", kOk);
  is_guarded("MULTI\nSET cash 70\nEXEC XX cash\n", kBusy);
  EXPECT_TRUE(is_guarded(debit, kOk));
}

TEST_F(RefusedExec, KeepsItsWatchesForTheSameTransactionOnly) {
  is_guarded("WATCH cash\n", kOk);
  EXPECT_TRUE(is_guarded(debit, kBusy));
  EXPECT_FALSE(is_guarded("MULTI\nSET cash 5\nEXEC\n", kOk));
  EXPECT_FALSE(is_guarded("MULTI\nSET cash 70\nEXEC NX cash\n", kOk));
  EXPECT_TRUE(is_guarded(debit, kUnknown));
  EXPECT_TRUE(is_guarded(debit, kCheckFailed));
  EXPECT_FALSE(is_guarded(debit, kOk));

  is_guarded("WATCH cash\n", kOk);
  EXPECT_TRUE(is_guarded(debit, kBusy));
  EXPECT_FALSE(is_guarded("UNWATCH\n" + debit, kOk));

  is_guarded("WATCH cash\n", kOk);
  EXPECT_TRUE(is_guarded("MULTI\nSET cash 70\nEXEC XX cash IFNE cash 0\n", kBusy));
  EXPECT_TRUE(is_guarded("MULTI\nSET cash 70\nEXEC ifne cash 0 xx cash\n", kOk));

  is_guarded("WATCH cash\n", kOk);
  const std::string unread = Encoding({"EXEC", "IFNE", "cash", std::string(2 * kMiB, 'v')});
  rig.Ask(peer, "MULTI\nSET cash 70\n" + unread);
  EXPECT_TRUE(is_guarded(debit, kOk));
}

}  // namespace
}  // namespace weir::resp
