#include <fmt/core.h>
#include <gmock/gmock.h>

#include <list>

#include "io/listener.h"
#include "io/loop_thread.h"
#include "rpc/server.h"
#include "weir/client.h"
#include "wire/owner_calls.h"

namespace weir::client {
namespace {

// A node on a real port, whose every key has its cluster's id as the value.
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
  Add("blue", "another");
  const io::FileDescriptor silent = *io::Listen(io::ResolveNumeric("127.0.0.1:0")->front());
  addresses_.push_back(io::LocalAddress(silent).ToString());
  EXPECT_THAT(Outcomes(), testing::Each(testing::Eq("red")));
}

}  // namespace
}  // namespace weir::client
