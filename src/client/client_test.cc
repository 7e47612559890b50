#include "weir/client.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <thread>

#include "io/listener.h"
#include "rpc/server.h"
#include "wire/owner_calls.h"

namespace weir {
namespace {

// A node on a real port and its own thread, whose every key has itself as its value.
class ClientTest : public testing::Test {
 protected:
  ClientTest() {
    const io::Credentials credentials{.password = "right"};
    credentials.cluster->Adopt("red");
    listener_ = *io::Listener::Open(*loop_, "127.0.0.1:0", credentials, [this](auto&) {
      return io::Listener::Destination{loop_.get(),
                                       [this](auto stream) { server_.Accept(std::move(stream)); }};
    });
    address_ = fmt::format("127.0.0.1:{}", listener_->port());
    server_.Handle<wire::Hold>([this](rpc::ReplyTo to, const auto& /*hold*/) {
      server_.Reply(to, wire::Hold::Reply{.at = {1, 1}, .route = {.owner = {.address = address_}}});
    });
    server_.Handle<wire::Get>(
        [this](rpc::ReplyTo to, const auto& get) { server_.Reply(to, wire::Get::Reply{get.key}); });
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
  const auto client = Client::Create({{address_}, "right"});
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

TEST_F(ClientTest, ItKeepsToTheClusterThatItIsTold) {
  const auto get = [&](const std::string& cluster) {
    const auto client =
        Client::Create({.addresses = {address_}, .password = "right", .cluster_id = cluster});
    std::string outcome;
    client->Get("k", [&](Status status, Value value) { outcome = value.value_or(status.message); });
    client->Drain();
    return outcome;
  };
  EXPECT_EQ(get("red"), "k");
  EXPECT_THAT(get("blue"), testing::HasSubstr("another cluster"));
}

TEST_F(ClientTest, AWrongPasswordIsNamed) {
  const auto client = Client::Create({{address_}, "wrong"});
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
