#include "control/view/node_client.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <thread>

#include "common/io/net/listener.h"
#include "common/rpc/server.h"
#include "control/etcd/test_etcd.h"

namespace weir::control {
namespace {

TEST(NodeClient, ASilentNodeDelaysOneSurveyOnly) {
  const auto loop = io::EventLoop::Create();
  rpc::Server server;
  std::vector<rpc::ReplyTo> unanswered;
  bool frozen = true;
  server.Handle<wire::Report>(
      [&](rpc::ReplyTo to, auto) { server.Reply(to, wire::Report::Reply{}); });
  rpc::Server memory;
  memory.Handle<wire::Inventory>([&](rpc::ReplyTo to, const auto&) {
    frozen ? unanswered.push_back(to) : memory.Reply(to, wire::Inventory::Reply{});
  });
  const auto choose = [&](const auto& guest) {
    rpc::Server& chosen = guest.service == io::Service::kOwner ? server : memory;
    return io::Listener::Destination{loop.get(),
                                     [&chosen](auto stream) { chosen.Accept(std::move(stream)); }};
  };
  std::vector<std::unique_ptr<io::Listener>> listeners;
  const auto listen = [&](const std::string& name) {
    listeners.push_back(*io::Listener::Open(*loop, "127.0.0.1:0", {.node = name}, choose));
    return fmt::format("127.0.0.1:{}", listeners.back()->port());
  };
  ClusterState state;
  state.members["alive"] = {"alive", Role::kCompute, listen("alive")};
  state.members["dead"] = {"dead", Role::kCompute, UnusedUrl().substr(sizeof "http://" - 1)};
  state.members["frozen"] = {"frozen", Role::kMemory, listen("frozen")};
  state.members["former"] = {"former", Role::kCompute, state.members["alive"].address};

  NodeClient node_client(*loop);
  const auto take_survey = [&] {
    std::optional<Survey> result;
    node_client.TakeSurvey(state, true, [&](Survey survey) { result = std::move(survey); });
    while (!result) loop->Turn(1s);
    return *result;
  };
  const Survey first = take_survey();
  EXPECT_TRUE(first.FindLane({"alive"})->reply);
  EXPECT_TRUE(first.FindLane({"dead"})->refused);
  EXPECT_TRUE(first.FindLane({"former"})->refused);
  EXPECT_FALSE(first.FindInventory("frozen") || first.inventories.at("frozen").refused);

  // Had each of these waited for its question to time out, each would have asked one.
  for (int i = 0; i < 10; ++i) EXPECT_TRUE(take_survey().FindLane({"alive"})->reply);
  EXPECT_LT(unanswered.size(), 5);

  frozen = false;
  EXPECT_TRUE(Eventually([&] { return take_survey().FindInventory("frozen") != nullptr; }));
}

bool IsSeenUpAfterAStall(Duration length) {
  const auto loop = io::EventLoop::Create();
  rpc::Server server;
  server.Handle<wire::Report>(
      [&](rpc::ReplyTo to, auto) { server.Reply(to, wire::Report::Reply{}); });
  const auto listener = *io::Listener::Open(*loop, "127.0.0.1:0", {.node = "alive"}, [&](auto&) {
    return io::Listener::Destination{loop.get(),
                                     [&](auto stream) { server.Accept(std::move(stream)); }};
  });
  ClusterState state;
  state.members["alive"] = {"alive", Role::kCompute, fmt::format("127.0.0.1:{}", listener->port())};

  NodeClient node_client(*loop);
  std::optional<Survey> survey;
  node_client.TakeSurvey(state, false, [&](Survey taken) { survey = std::move(taken); });
  loop->Turn(0s);
  std::this_thread::sleep_for(length);
  while (!survey) loop->Turn(1s);
  return survey->FindLane({"alive"})->reply.has_value();
}

TEST(NodeClient, ANodeIsNotBlamedForTheTimeInWhichTheAskerStoodStill) {
  EXPECT_TRUE(IsSeenUpAfterAStall(NodeClient::kSurveyTimeout));
}

TEST(NodeClient, OpenBugItIsIfThatOutlastsTheHandshake) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(IsSeenUpAfterAStall(3s)), "IsSeenUp");
}

}  // namespace
}  // namespace weir::control
