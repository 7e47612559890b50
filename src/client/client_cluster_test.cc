// A client keeps to the cluster that it is told, wherever its addresses lead.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <list>

#include "client/test_lookups.h"
#include "common/io/loop/loop_thread.h"
#include "common/io/net/listener.h"
#include "common/rpc/server.h"
#include "protocol/wire/owner_calls.h"
#include "weir/client.h"

namespace weir::client {
namespace {

using testing::HasSubstr;

// A node on a real port, whose every key has its cluster's id as the value.
class Seed {
 public:
  Seed(io::EventLoop& loop, const std::string& cluster) {
    const io::Credentials credentials;
    credentials.cluster->Adopt(cluster);
    listener_ = *io::Listener::Open(loop, "127.0.0.1:0", credentials, [this, &loop](auto&) {
      return io::Listener::Destination{&loop,
                                       [this](auto stream) { server_.Accept(std::move(stream)); }};
    });
    server_.Handle<wire::Hold>([this](rpc::ReplyTo to, const auto& /*hold*/) {
      server_.Reply(to, wire::Hold::Reply{.route = {.owner = {.address = address()}}});
    });
    client::test::HandleLookups(
        server_, [cluster](std::string_view /*key*/) { return std::string(cluster); });
  }

  std::string address() const { return fmt::format("127.0.0.1:{}", listener_->port()); }

 private:
  rpc::Server server_;
  std::unique_ptr<io::Listener> listener_;
};

class ClientClusterTest : public testing::Test {
 protected:
  ~ClientClusterTest() override { thread_.Stop(); }

  void Add(const std::string& cluster) {
    thread_.Call(
        [&] { addresses_.push_back(seeds_.emplace_back(thread_.loop(), cluster).address()); });
  }

  // What a new client reads, or why it cannot.
  std::string Read(const std::string& cluster_id, Status::Code expected) {
    const auto client = Client::Create({.addresses = addresses_, .cluster_id = cluster_id});
    std::string outcome;
    client->Get("k", [&](Status status, Value value) {
      outcome = value.value_or(status.message);
      EXPECT_EQ(status.code, expected);
    });
    client->Drain();
    return outcome;
  }

  const std::string ours_ = std::string(32, 'a');
  const std::string theirs_ = std::string(32, 'b');
  io::LoopThread thread_{"seeds"};
  std::list<Seed> seeds_;
  std::vector<std::string> addresses_;
};

TEST_F(ClientClusterTest, ItPassesOverStrangersAndSilentAddresses) {
  Add(theirs_);
  Add(theirs_);
  const io::FileDescriptor silent = *io::Listen(io::ResolveNumeric("127.0.0.1:0")->front());
  addresses_.push_back(io::LocalAddress(silent).ToString());
  EXPECT_THAT(Read(ours_, Status::Code::kBusy), HasSubstr("found no owner"));
  Add(ours_);
  for (int count = 0; count < 8; ++count) EXPECT_EQ(Read(ours_, Status::Code::kOk), ours_);
}

TEST_F(ClientClusterTest, AWrongIdIsToldWhoseNodeItMet) {
  Add(theirs_);
  EXPECT_THAT(Read(ours_, Status::Code::kBusy), HasSubstr("another cluster"));
}

TEST_F(ClientClusterTest, AMissingOrMalformedIdIsToldWhereToLook) {
  Add(ours_);
  EXPECT_THAT(Read("", Status::Code::kInvalid),
              testing::AllOf(HasSubstr("is missing"), HasSubstr("weir status --json")));
  for (const std::string& id :
       {ours_ + "\n", ours_ + '\0', ours_.substr(1), ours_.substr(7) + "hunter2"}) {
    EXPECT_THAT(Read(id, Status::Code::kInvalid),
                testing::AllOf(HasSubstr("is malformed"), HasSubstr("weir status --json"),
                               testing::Not(HasSubstr("hunter2"))));
  }
}

}  // namespace
}  // namespace weir::client
