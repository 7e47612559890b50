#include <fmt/core.h>
#include <gmock/gmock.h>

#include <list>

#include "base/clock.h"
#include "io/listener.h"
#include "io/loop_thread.h"
#include "rpc/server.h"
#include "weir/client.h"
#include "wire/owner_calls.h"

namespace weir::client {
namespace {

// A node on a real port, whose every key has its cluster's id as the value. It refuses writes with
// that id too.
class Seed {
 public:
  Seed(io::EventLoop& loop, const std::string& cluster, const std::string& password) {
    const io::Credentials credentials{.password = password};
    credentials.cluster->Adopt(cluster);
    listener_ = *io::Listener::Open(loop, "127.0.0.1:0", credentials, [this, &loop](auto&) {
      return io::Listener::Destination{&loop,
                                       [this](auto stream) { server_.Accept(std::move(stream)); }};
    });
    server_.Handle<wire::Hold>([this](rpc::ReplyTo to, const auto& /*hold*/) {
      server_.Reply(to, wire::Hold::Reply{.route = {.owner = {.address = address()}}});
    });
    server_.Handle<wire::Get>([this, cluster](rpc::ReplyTo to, const auto& /*get*/) {
      server_.Reply(to, wire::Get::Reply{cluster});
    });
    server_.Handle<wire::Write>([this, cluster](rpc::ReplyTo to, const auto& /*write*/) {
      server_.Fail(to, rpc::Code::kInvalid, cluster);
    });
  }

  std::string address() const { return fmt::format("127.0.0.1:{}", listener_->port()); }

 private:
  rpc::Server server_;
  std::unique_ptr<io::Listener> listener_;
};

class SeedCheckTest : public testing::Test {
 protected:
  ~SeedCheckTest() override { thread_.Stop(); }

  void Add(const std::string& cluster, const std::string& password = "right") {
    thread_.Call([&] {
      addresses_.push_back(seeds_.emplace_back(thread_.loop(), cluster, password).address());
    });
  }

  io::FileDescriptor AddSilent() {
    io::FileDescriptor silent = *io::Listen(io::ResolveNumeric("127.0.0.1:0")->front());
    addresses_.push_back(io::LocalAddress(silent).ToString());
    return silent;
  }

  // What each of some new clients reads, or why it cannot.
  std::vector<std::string> Outcomes(const std::string& cluster_id = "") {
    std::vector<std::string> outcomes;
    for (int i = 0; i < 8; ++i) {
      const auto client =
          Client::Create({.addresses = addresses_, .password = "right"}, cluster_id);
      for (int attempt = 0; attempt < 2; ++attempt) {
        client->Get("k", [&](Status status, Value value) {
          outcomes.emplace_back(value.value_or(status.message));
          EXPECT_EQ(status.code, value ? Status::Code::kOk : Status::Code::kInvalid);
        });
        client->Drain();
      }
    }
    return outcomes;
  }

  io::LoopThread thread_{"seeds"};
  std::list<Seed> seeds_;
  std::vector<std::string> addresses_;
};

TEST_F(SeedCheckTest, SeedsOfTwoClustersAreRefusedUnlessOneIsNamed) {
  Add("red");
  Add("blue");
  EXPECT_THAT(Outcomes(), testing::Each(testing::HasSubstr("lead to two clusters")));
  EXPECT_THAT(Outcomes("red"), testing::Each(testing::Eq("red")));
}

TEST_F(SeedCheckTest, SeedsThatRefuseTheClientOrAreSilentHaveNoSay) {
  Add("red");
  Add("red");
  Add("blue", "another");
  const io::FileDescriptor silent = AddSilent();
  EXPECT_THAT(Outcomes(), testing::Each(testing::Eq("red")));
}

TEST_F(SeedCheckTest, ALoneAnswerDoesNotSpeakForASeedThatIsLate) {
  Add("blue");
  io::LoopThread late("late", {}, io::LoopThread::Begin::kOnStart);
  const Seed own(late.loop(), "red", "right");
  addresses_.push_back(own.address());
  const auto client = Client::Create({.addresses = addresses_, .password = "right"});
  std::string outcome;
  client->Get("k", [&](Status status, Value value) { outcome = value.value_or(status.message); });
  // As long as a lost first packet takes to be sent again.
  for (const Instant end = Now() + 1s; Now() < end;) client->Poll(10ms);
  late.Start();
  client->Drain();
  late.Stop();
  EXPECT_THAT(outcome, testing::HasSubstr("lead to two clusters"));
}

TEST_F(SeedCheckTest, AWriteOutlastsTheWaitForASeedThatStaysSilent) {
  Add("red");
  const io::FileDescriptor silent = AddSilent();
  const auto client = Client::Create({.addresses = addresses_, .password = "right"});
  std::string outcome;
  client->Put("k", "v", [&](Status status) { outcome = status.message; });
  client->Drain();
  EXPECT_EQ(outcome, "red");
}

}  // namespace
}  // namespace weir::client
