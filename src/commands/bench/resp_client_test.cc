#include "commands/bench/resp_client.h"

#include "commands/bench/driver.h"
#include "commands/bench/reply_parser.h"
#include "common/io/net/test_peer.h"

namespace weir::bench {
namespace {

using testing::ElementsAre;
using Progress = ReplyParser::Progress;

TEST(ReplyParserTest, TakesRowsByteByByte) {
  const std::string wire = "*4\r\n$1\r\na\r\n$0\r\n\r\n$2\r\n\r\n\r\n$1\r\nd\r\n";
  ReplyParser parser;
  Reply reply;
  for (size_t size = 0; size < wire.size(); ++size) {
    ASSERT_EQ(parser.Parse(wire.substr(0, size), reply), Progress::kIncomplete) << size;
  }
  const std::string more = wire + "+OK\r\n";
  ASSERT_EQ(parser.Parse(more, reply), Progress::kComplete);
  EXPECT_EQ(reply.size, wire.size());
  ASSERT_EQ(reply.rows.size(), 2);
  EXPECT_EQ(reply.rows[0].value, "");
  EXPECT_EQ(reply.rows[1].key, "\r\n");
  EXPECT_EQ(reply.rows[1].value, "d");
}

TEST(ReplyParserTest, RefusesWhatIsMalformed) {
  for (const char* wire :
       {"\n", "\r\n", "+OK\n", "?\r\n", "$-2\r\n", "$x\r\n", "$1\r\nabc", ":\r\n",
        "$999999999999\r\n", "*1\r\n$", "*1\r\n+NO", "*-2\r\n", "*2\r\n:1\r\n", "*2\r\n$-1\r\n"}) {
    Reply reply;
    EXPECT_EQ(ReplyParser().Parse(wire, reply), Progress::kMalformed) << wire;
  }
}

// The test plays the server.
class RespClientTest : public testing::Test {
 protected:
  RespClientTest() { network_.ListenPlain(); }

  void Connect(size_t pipeline = 0, const std::string& password = "") {
    client_ = CreateRespClient({{network_.address()}, {.password = password}, pipeline});
  }
  void Await(const std::function<bool()>& done) {
    ASSERT_TRUE(network_.TurnUntil([&] {
      client_->Poll(0s);
      return done();
    }));
  }
  void AwaitRequest(const std::string& ending) {
    Await([&] { return !network_.accepted.empty() && server().received.ends_with(ending); });
  }
  void AwaitAnswers(size_t count) {
    Await([&] { return answers_.size() == count; });
  }
  io::TestPeer& server() { return network_.accepted.back(); }

  WriteCallback Note() {
    return [this](Status status) {
      static constexpr std::array kNames = {"ok", "busy", "unknown", "", "", "invalid"};
      answers_.push_back(status.message == kConnectionBroke
                             ? "broke"
                             : kNames.at(static_cast<size_t>(status.code)));
    };
  }
  void Get(std::string_view key) {
    client_->Get(key, [this](Status status, Value value) {
      if (!status.ok()) return Note()(status);
      answers_.emplace_back(value.value_or("nil"));
    });
  }

  io::TestNetwork network_;
  std::unique_ptr<Client> client_;
  std::vector<std::string> answers_;
};

TEST_F(RespClientTest, ATransferIsOneTransaction) {
  using Code = Status::Code;
  Connect();
  const std::vector<Operation> steps = {
      {.kind = Operation::Kind::kAdd, .key = "a", .amount = -5},
      {Operation::Kind::kCheck, "a", "", Operation::Condition::kAtLeast, "0"},
      {.kind = Operation::Kind::kAdd, .key = "b", .amount = 5}};
  std::vector<Code> codes;
  for (int i = 0; i < 3; ++i)
    client_->Transact(steps, [&](Status status, auto) { codes.push_back(status.code); });
  AwaitRequest(
      "$3\r\nMIN\r\n$1\r\n0\r\n*3\r\n$5\r\nADDBY\r\n$1\r\nb\r\n$1\r\n5\r\n*1\r\n$4\r\nEXEC\r\n");
  for (const std::string end : {"*2\r\n+OK\r\n+OK\r\n", "*-1\r\n", "*2\r\n+OK\r\n:1\r\n"})
    server().stream->Output().Append("+OK\r\n+QUEUED\r\n+QUEUED\r\n" + end);
  Await([&] { return codes.size() == 3; });
  EXPECT_THAT(codes, ElementsAre(Code::kOk, Code::kCheckFailed, Code::kUnknown));
}

TEST_F(RespClientTest, PipelinesAndTellsErrorsApart) {
  Connect(0, "pw");
  for (int i = 0; i < 4; ++i) client_->Put("k", "v", Note());
  client_->Erase("k", Note());
  Get("k");
  Get("k");
  client_->Scan({.start = "a", .end = "b", .reverse = true},
                [&](Status, std::span<const Row> rows) { answers_.emplace_back(rows[0].value); });
  AwaitRequest("*4\r\n$5\r\nRANGE\r\n$1\r\na\r\n$1\r\nb\r\n$3\r\nREV\r\n");
  EXPECT_THAT(server().received, testing::StartsWith("*2\r\n$4\r\nAUTH\r\n$2\r\npw\r\n*3"));
  server().stream->Output().Append(
      "+OK\r\n+OK\r\n-BUSY x\r\n-UNKNOWN x\r\n-ERR x\r\n:1\r\n$0\r\n\r\n$-1\r\n"
      "*2\r\n$1\r\na\r\n$3\r\nrow\r\n");
  AwaitAnswers(8);
  EXPECT_THAT(answers_, ElementsAre("ok", "busy", "unknown", "invalid", "ok", "", "nil", "row"));
}

TEST_F(RespClientTest, UnpipelinedCommandsWaitAndOnlySentOnesAreInDoubt) {
  Connect(1);
  for (const char* key : {"a", "b", "c"}) client_->Erase(key, Note());
  AwaitRequest("a\r\n");
  server().stream->Output().Append(":1\r\n");
  AwaitRequest("b\r\n");
  network_.accepted.clear();
  AwaitAnswers(3);
  EXPECT_THAT(answers_, ElementsAre("ok", "broke", "busy"));

  Get("d");
  AwaitRequest("d\r\n");
  EXPECT_EQ(server().received, "*2\r\n$3\r\nGET\r\n$1\r\nd\r\n");
}

TEST_F(RespClientTest, APoolSendsBatchesAndKeepsAKeysWritesTogether) {
  client_ = CreateRespClient({.addresses = {4, network_.address()}, .pipeline = 4, .batch = 2});
  for (const char* key : {"a", "b", "c", "a", "d"}) client_->Erase(key, Note());
  std::vector<std::string> keys;
  Await([&] {
    keys.clear();
    size_t count = 0;
    for (const io::TestPeer& peer : network_.accepted) {
      std::erase_if(keys.emplace_back(peer.received), [](char c) { return c < 'a'; });
      count += keys.back().size();
    }
    return count == 5;
  });
  EXPECT_THAT(keys, testing::UnorderedElementsAre("aba", "cd"));
}

TEST_F(RespClientTest, APoolPassesOverAConnectionThatIsStuck) {
  client_ = CreateRespClient({.addresses = {2, network_.address()}, .pipeline = 1});
  Get("stuck");
  AwaitRequest("stuck\r\n");
  for (const std::string key : {"a", "b", "c"}) {
    Get(key);
    AwaitRequest(key + "\r\n");
    server().stream->Output().Append("$-1\r\n");
    AwaitAnswers(answers_.size() + 1);
  }
  EXPECT_THAT(answers_, ElementsAre("nil", "nil", "nil"));
}

TEST_F(RespClientTest, ReplyOfTheWrongTypeBreaksTheConnection) {
  Connect();
  Get("a");
  client_->Erase("b", Note());
  AwaitRequest("b\r\n");
  server().stream->Output().Append("+OK\r\n:1\r\n");
  AwaitAnswers(2);
  EXPECT_THAT(answers_, ElementsAre("busy", "broke"));
}

TEST_F(RespClientTest, WritesAreAnsweredOnlyByTheWaitBehindThem) {
  const std::string wait = "*3\r\n$4\r\nWAIT\r\n$1\r\n1\r\n$1\r\n0\r\n";
  client_ = CreateRespClient({.addresses = {network_.address()}, .wait_replicas = 1});
  client_->Put("a", "v", Note());
  client_->Erase("b", Note());
  AwaitRequest("b\r\n" + wait);
  server().stream->Output().Append("+OK\r\n-BUSY x\r\n");
  AwaitAnswers(1);
  client_->Erase("c", Note());
  AwaitRequest("c\r\n");
  server().stream->Output().Append(":1\r\n:0\r\n");
  AwaitRequest("c\r\n" + wait);
  EXPECT_EQ(answers_.size(), 2);
  network_.accepted.clear();
  AwaitAnswers(3);
  EXPECT_THAT(answers_, ElementsAre("busy", "ok", "broke"));
}

TEST_F(RespClientTest, AGroupGoesToOneShardWhateverTheOrderOfAddresses) {
  io::TestNetwork other;
  other.ListenPlain();
  std::vector<std::string> addresses = {network_.address(), other.address()};
  constexpr size_t kGroupCount = 40;
  const auto received_by = [](const io::TestNetwork& shard) {
    std::string received;
    for (const io::TestPeer& peer : shard.accepted) received += peer.received;
    return received;
  };
  for (size_t round = 1; round <= 2; ++round) {
    client_ = CreateRespClient({.addresses = addresses, .sharded = true});
    std::swap(addresses[0], addresses[1]);
    for (size_t i = 0; i < kGroupCount; ++i) {
      client_->Erase("{" + std::to_string(i) + "}a", Note());
      Get("{" + std::to_string(i) + "}b");
    }
    Await([&] {
      other.loop->Turn(0s);
      return std::ranges::count(received_by(network_) + received_by(other), '}') ==
             static_cast<int>(2 * round * kGroupCount);
    });
  }
  size_t first_count = 0;
  for (size_t i = 0; i < kGroupCount; ++i) {
    const std::string group = "{" + std::to_string(i) + "}";
    const bool in_first = received_by(network_).find(group) != std::string::npos;
    EXPECT_NE(in_first, received_by(other).find(group) != std::string::npos) << group;
    first_count += in_first;
  }
  EXPECT_THAT(first_count, testing::AllOf(testing::Gt(5), testing::Lt(kGroupCount - 5)));
}

}  // namespace
}  // namespace weir::bench
