#include <gmock/gmock.h>

#include "common/rpc/caller.h"
#include "common/rpc/server.h"
#include "common/rpc/test_loop.h"

namespace weir::rpc {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::Pair;

// A call of a type that the server echoes, puts off or lacks.
template <uint8_t type, class Answer = std::string_view>
struct Say {
  static constexpr uint8_t kType = type;
  using Reply = Answer;

  std::string_view text;
  WEIR_FIELDS(text)
};
using Echo = Say<1>;
using Postpone = Say<2>;

// Sends any bytes, and reads nothing.
struct RawPeer final : io::Stream::Receiver {
  RawPeer(std::unique_ptr<io::Stream> owned, std::string_view bytes) : stream(std::move(owned)) {
    stream->Start(*this);
    stream->Output().Append(bytes);
  }
  size_t OnData(std::string_view bytes) override { return bytes.size(); }
  void OnClose(const absl::Status& /*reason*/) override { closed = true; }

  std::unique_ptr<io::Stream> stream;
  bool closed = false;
};

std::string Header(size_t size) {
  std::string header(sizeof(uint32_t), '\0');
  Save(header.data(), static_cast<uint32_t>(size));
  return header;
}
std::string Framed(const std::string& body) { return Header(body.size()) + body; }

struct RpcTest : testing::Test {
  RpcTest() {
    loop.listeners["node"] = [this](auto stream) { server->Accept(std::move(stream)); };
    server->Handle<Echo>([this](ReplyTo to, const Echo& echo) {
      ++echo_count;
      server->Reply(to, echo.text);
    });
    server->Handle<Postpone>([this](ReplyTo to, const Postpone&) { postponed.push_back(to); });
  }

  template <class Request>
  Caller::CallId Call(const Request& request) {
    return caller->Call(request, [this](const Result<std::string_view>& result) {
      results.emplace_back(result.code, result.ok() ? result.reply : result.detail);
    });
  }
  void Settle() { loop.RunFor(10ms); }

  TestLoop loop;
  std::unique_ptr<Server> server = std::make_unique<Server>();
  std::unique_ptr<Caller> caller = std::make_unique<Caller>(loop, io::Endpoint{"node"});
  std::vector<ReplyTo> postponed;
  int echo_count = 0;
  std::vector<std::pair<Code, std::string>> results;
};

struct HintedEcho : Echo {
  [[maybe_unused]] static constexpr bool kNeedsHints = true;
};

TEST_F(RpcTest, ACallThatNeedsItsHintsCountsOnlyAfterTheHandshake) {
  for (const char* text : {"early", "late"}) {
    Call(HintedEcho{{text}});
    Settle();
  }
  EXPECT_THAT(results, ElementsAre(Pair(Code::kRetry, testing::_), Pair(Code::kOk, "late")));
}

TEST_F(RpcTest, RepliesFindTheirCallsInAnyOrder) {
  Call(Postpone{});
  Call(Echo{"second"});
  Call(Say<200>{});
  EXPECT_TRUE(results.empty());
  Settle();
  server->Fail(postponed.at(0), Code::kBusy, "first");
  server->Fail(postponed.at(0), Code::kBusy, "again");
  Settle();
  EXPECT_THAT(results, ElementsAre(Pair(Code::kOk, "second"), Pair(Code::kUnsupported, testing::_),
                                   Pair(Code::kBusy, "first")));
  EXPECT_EQ(caller->waiting(), 0);
}

// Echo, as the next release might have it.
struct LaterEcho {
  static constexpr uint8_t kType = Echo::kType;
  using Reply = std::string_view;

  std::string_view text;
  Since<io::kWireVersion + 1, bool> guard;
  Since<io::kWireVersion + 1, bool, IfUnknown::kOmit> hint;
  WEIR_FIELDS(text, guard, hint)
};

TEST_F(RpcTest, AnOlderServerRefusesOnlyTheCallThatNeedsALaterField) {
  Call(LaterEcho{.text = "plain"});
  Call(LaterEcho{.text = "guarded", .guard = {true}});
  Call(LaterEcho{.text = "hinted", .hint = {true}});
  Settle();
  EXPECT_THAT(results, ElementsAre(Pair(Code::kOk, "plain"),
                                   Pair(Code::kUnsupported, testing::HasSubstr("upgrade it")),
                                   Pair(Code::kOk, "hinted")));
  EXPECT_EQ(echo_count, 2);
}

TEST_F(RpcTest, AnOlderCallerIsLeftInDoubtByAReplyThatItCannotKnow) {
  for (int count = 0; count < 3; ++count) Call(Postpone{});
  Settle();
  server->Reply(postponed.at(0), LaterEcho{.text = "hinted", .hint = {true}});
  server->Reply(postponed.at(1), LaterEcho{.text = "guarded", .guard = {true}});
  server->Fail(postponed.at(2), Code{100});
  Settle();
  EXPECT_THAT(results, ElementsAre(Pair(Code::kOk, "hinted"), Pair(Code::kLost, testing::_),
                                   Pair(Code::kLost, testing::_)));
}

TEST_F(RpcTest, AServerThatStopsLeavesNoCallInDoubt) {
  Call(Postpone{});
  Settle();
  bool answered = false;
  bool closed = false;
  server->Stop([&] { answered = true; }, [&] { closed = true; });
  Call(Echo{"while one is under way"});
  Settle();
  EXPECT_FALSE(answered);
  server->Reply(postponed.at(0), std::string_view("begun"));
  EXPECT_TRUE(answered);
  EXPECT_FALSE(closed);
  Call(Echo{"crosses the last reply"});
  Settle();
  EXPECT_TRUE(closed);
  Call(Echo{"on a new connection"});
  Settle();
  EXPECT_THAT(results, ElementsAre(Pair(Code::kElsewhere, testing::_), Pair(Code::kOk, "begun"),
                                   Pair(Code::kUnreachable, testing::HasSubstr("stopping")),
                                   Pair(Code::kUnreachable, testing::HasSubstr("stopping"))));
  EXPECT_EQ(echo_count, 0);
}

TEST_F(RpcTest, AnAbandonedCallsReplyReachesNoLaterCall) {
  caller->Abandon(Call(Echo{"abandoned"}));
  Call(Echo{"kept"});
  Settle();
  EXPECT_THAT(results, ElementsAre(Pair(Code::kOk, "kept")));
}

TEST_F(RpcTest, OnlyACallThatCannotHaveArrivedIsUnreachable) {
  caller->set_address("nowhere");
  Call(Echo{});
  Settle();
  EXPECT_TRUE(absl::IsUnavailable(caller->close_reason()));
  caller->set_address("node");
  Call(Postpone{});
  Settle();
  loop.Break("node");
  Settle();
  Call(Postpone{});
  Settle();
  server->Reply(postponed.at(0), "for the closed connection"s);
  Settle();
  caller->Reset();
  EXPECT_THAT(results,
              ElementsAre(Pair(Code::kUnreachable, testing::StartsWith("nowhere: ")),
                          Pair(Code::kLost, testing::_), Pair(Code::kLost, "node: no answer")));
}

TEST_F(RpcTest, AFrameMayArriveByteByByte) {
  const RawPeer peer(loop.Dial({"node"}), "");
  for (const char byte : Framed(Encoded(Echo::kType, 1U, "text"s))) {
    EXPECT_EQ(echo_count, 0);
    peer.stream->Output().Append({&byte, 1});
    Settle();
  }
  EXPECT_EQ(echo_count, 1);
}

TEST_F(RpcTest, AMalformedRequestClosesOnlyItsOwnConnection) {
  Call(Postpone{});
  const std::string valid = Encoded(Echo::kType, 1U, "text"s);
  for (const std::string& bytes : {Header(kFrameSizeMax + 1), Header(UINT32_MAX), Framed(""),
                                   Framed("\1"), Framed("\1\1\7x"), Framed(valid + "extra")}) {
    const RawPeer peer(loop.Dial({"node"}), bytes + Framed(valid));
    Settle();
    EXPECT_TRUE(peer.closed);
  }
  EXPECT_EQ(echo_count, 0);
  server->Reply(postponed.at(0), "unharmed"s);
  Settle();
  EXPECT_THAT(results, ElementsAre(Pair(Code::kOk, "unharmed")));
}

TEST_F(RpcTest, AMalformedReplyLeavesTheCallsFateOpen) {
  std::optional<Code> code;
  caller->Call(Say<Echo::kType, Done>{}, [&](const auto& result) { code = result.code; });
  Settle();
  EXPECT_EQ(code, Code::kLost);

  std::optional<RawPeer> impostor;
  loop.listeners["impostor"] = [&](auto stream) {
    impostor.emplace(std::move(stream), Framed(""));
  };
  caller->Reset();
  caller->set_address("impostor");
  Call(Echo{});
  Settle();
  EXPECT_THAT(results, ElementsAre(Pair(Code::kLost, testing::HasSubstr("malformed"))));
}

TEST_F(RpcTest, APeerThatLeavesRepliesUnreadIsNotServedUntilItReads) {
  const RawPeer peer(loop.Dial({"node"}), "");
  peer.stream->Pause(true);
  const std::string request = Framed(Encoded(Echo::kType, 1U, std::string(kMiB, 'x')));
  for (int i = 0; i < 24; ++i) peer.stream->Output().Append(request);
  Call(Echo{"other"});
  Settle();
  EXPECT_EQ(echo_count, 16 + 1);
  EXPECT_THAT(results, ElementsAre(Pair(Code::kOk, "other")));
  peer.stream->Pause(false);
  Settle();
  EXPECT_EQ(echo_count, 24 + 1);
}

TEST_F(RpcTest, ACallbackMayDestroyTheCaller) {
  for (const char* address : {"node", "nowhere"}) {
    caller = std::make_unique<Caller>(loop, io::Endpoint{address});
    caller->Call(Echo{}, [&](const auto& /*result*/) { caller.reset(); });
    Call(Echo{"dropped"});
    Settle();
    EXPECT_EQ(caller, nullptr);
  }
  EXPECT_TRUE(results.empty());
}

TEST_F(RpcTest, ACallbackMayResetTheConnectionAndCallAgain) {
  caller->Call(Echo{}, [&](const auto& /*result*/) {
    caller->Reset();
    Call(Echo{"fresh"});
  });
  Call(Echo{"cut off"});
  Settle();
  EXPECT_THAT(results, ElementsAre(Pair(Code::kLost, testing::_), Pair(Code::kOk, "fresh")));
}

TEST_F(RpcTest, AFailedCallsCallbackMayCallAgain) {
  caller->Call(Postpone{}, [&](const auto& /*result*/) { Call(Echo{"again"}); });
  Call(Postpone{});
  Settle();
  loop.Break("node");
  Settle();
  EXPECT_THAT(results, ElementsAre(Pair(Code::kLost, testing::_), Pair(Code::kOk, "again")));
}

TEST_F(RpcTest, AHandlerMayDestroyTheServerAsItsLastAct) {
  server->Handle<Postpone>([this](ReplyTo, const Postpone&) { server.reset(); });
  Call(Postpone{});
  Call(Echo{});
  Settle();
  EXPECT_EQ(echo_count, 0);
  EXPECT_THAT(results, ElementsAre(Pair(Code::kLost, testing::_), Pair(Code::kLost, testing::_)));
}

}  // namespace
}  // namespace weir::rpc
