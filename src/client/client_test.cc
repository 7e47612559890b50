#include "weir/client.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "client/test_lookups.h"
#include "common/io/net/listener.h"
#include "common/rpc/server.h"
#include "protocol/wire/owner_calls.h"

namespace weir {
namespace {

constexpr const char* kCluster = "0123456789abcdef0123456789abcdef";

// A node on a real port and its own thread, whose every key has itself as its value.
class ClientTest : public testing::Test {
 protected:
  ClientTest() {
    const io::Credentials credentials{.password = "right"};
    credentials.cluster->Adopt(kCluster);
    listener_ = *io::Listener::Open(*loop_, "127.0.0.1:0", credentials, [this](auto&) {
      return io::Listener::Destination{loop_.get(),
                                       [this](auto stream) { server_.Accept(std::move(stream)); }};
    });
    address_ = fmt::format("127.0.0.1:{}", listener_->port());
    server_.Handle<wire::Hold>([this](rpc::ReplyTo to, const auto& /*hold*/) {
      server_.Reply(to, wire::Hold::Reply{.at = {1, 1}, .route = {.owner = {.address = address_}}});
    });
    client::test::HandleLookups(server_, [](std::string_view key) { return key; });
    thread_ = std::jthread([this] { loop_->Run(); });
  }
  ~ClientTest() override { loop_->Stop(); }

  std::unique_ptr<io::EventLoop> loop_ = io::EventLoop::Create();
  rpc::Server server_;
  std::unique_ptr<io::Listener> listener_;
  std::string address_;
  std::jthread thread_;
};

TEST_F(ClientTest, DrainRunsEveryCallback) {
  const auto client = Client::Create({{address_}, kCluster, "right"});
  int count = 0;
  for (int i = 0; i < 1000; ++i) {
    client->Get(std::to_string(i), [&count, i](Status status, Value value) {
      EXPECT_TRUE(status.ok()) << status.message;
      count += value == std::to_string(i) ? 1 : 0;
    });
  }
  client->Drain();
  EXPECT_EQ(count, 1000);
}

TEST_F(ClientTest, ACallbackThatThrowsHarmsNoOtherCall) {
  const auto client = Client::Create({{address_}, kCluster, "right"});
  int served_count = 0;
  for (int i = 0; i < 100; ++i) {
    client->Get(std::to_string(i), [&served_count, i](Status status, Value /*value*/) {
      served_count += status.ok() ? 1 : 0;
      if (i < 2) throw std::runtime_error("the program's own");
    });
  }
  EXPECT_THROW(client->Drain(), std::runtime_error);
  EXPECT_THROW(client->Drain(), std::runtime_error);
  client->Drain();
  EXPECT_EQ(served_count, 100);
}

std::string ValueOrError(Client& client, std::string_view key) {
  std::string outcome;
  client.Get(key, [&](Status status, Value value) { outcome = value.value_or(status.message); });
  EXPECT_EQ(outcome, "");
  client.Drain();
  return outcome;
}

TEST_F(ClientTest, AForkedChildIsRefusedAndLeavesTheParentsConnectionsAlone) {
  auto client = Client::Create({{address_}, kCluster, "right"});
  ASSERT_EQ(ValueOrError(*client, "before"), "before");
  std::string in_flight;
  client->Get("during", [&](Status /*status*/, Value value) { in_flight = value.value_or("?"); });
  const pid_t child = fork();
  if (child == 0) {
    const bool refused = ValueOrError(*client, "child").find("fork") != std::string::npos;
    client.reset();
    _exit(refused && in_flight.empty() ? 0 : 1);
  }
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  EXPECT_EQ(ValueOrError(*client, "after"), "after");
  EXPECT_EQ(in_flight, "during");
}

// UBSan needs descriptors of its own to check virtual calls.
#ifndef __SANITIZE_ADDRESS__
TEST(Client, WithoutDescriptorsItsCallsFailWithTheCause) {
  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit none{0, usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &none), 0);
  const auto client = Client::Create({{"127.0.0.1:1"}, kCluster});
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &usual), 0);
  EXPECT_THAT(ValueOrError(*client, "k"), testing::HasSubstr("Too many open files"));
}
#endif

TEST_F(ClientTest, AWrongPasswordIsNamed) {
  const auto client = Client::Create({{address_}, kCluster, "wrong"});
  int count = 0;
  const auto check = [&count](Status status, auto...) {
    ++count;
    EXPECT_EQ(status.code, Status::Code::kInvalid);
    EXPECT_THAT(std::string(status.message), testing::HasSubstr("wrong password"));
  };
  client->Put("k", "v", check);
  client->Drain();
  client->Get("k", check);
  client->Scan({}, check);
  while (count < 3) client->Poll(1s);
}

}  // namespace
}  // namespace weir
