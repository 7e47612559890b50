// Commands that stand behind one that the store does not answer, such as a FEED READ that blocks.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "proxy/resp/test_rig.h"

namespace weir::resp {
namespace {

struct WaitingTest : testing::Test, Rig {
  Peer& ConnectBlocked() {
    Peer& client = Connect();
    for (int i = 0; i < 20; ++i) Ask(client, "GET small\n");
    Ask(client, "CLIENT BULK OFF\n");
    client.unsent.Append("RANGE c/ c0\n");
    Turn();
    return client;
  }

  // The store answers all but its first call.
  void Serve(Peer& client, const std::vector<std::string>& command) {
    client.unsent.Append(Encoding(command));
    for (int i = 0; i < 10; ++i) {
      Turn();
      while (store.pending_count() > 1) store.Step(1);
    }
  }

  // As its lane counts it.
  size_t MemoryOfLastClient() {
    Serve(peer, {"CLIENT", "LIST"});
    const std::string list = std::exchange(peer.received, "");
    return std::stoul(list.substr(list.rfind("tot-mem=") + strlen("tot-mem=")));
  }
};

TEST_F(WaitingTest, ACommandThatWaitsHoldsUpNoOtherClient) {
  std::vector<std::string> mget = {"MGET"};
  for (int i = 0; i < 2000; ++i) mget.push_back(fmt::format("c/{}", i));
  Peer& cache = Connect();
  Serve(cache, {"RANGE", "c/", "c0"});
  Serve(cache, mget);
  Serve(peer, {"GET", "k"});
  Serve(peer, {"SET", "k", std::string(40'000, 'v')});
  EXPECT_EQ(peer.received, "$-1\r\n+OK\r\n");
  EXPECT_THAT(Ask(cache, ""), testing::StartsWith("*0\r\n*2000\r\n"));
}

TEST_F(WaitingTest, ScansThatWaitCountWithTheirBounds) {
  Peer& client = ConnectBlocked();
  const std::string start = "c/" + std::string(4000, 'a');
  for (int i = 0; i < 50; ++i) Serve(client, {"RANGE", start, start + "z"});
  EXPECT_GT(MemoryOfLastClient(), 100 * start.size());
  Settle();
  EXPECT_LT(MemoryOfLastClient(), kKiB);
}

TEST_F(WaitingTest, RepliesThatWaitCountWithTheirKeysAndKeepNoValues) {
  Peer& client = ConnectBlocked();
  const std::string key(4000, 'k');
  for (int i = 0; i < 50; ++i) {
    Serve(client, {"SET", key, "v"});
    Serve(client, {"MSET", "{g}a", std::string(100'000, 'v'), "{g}b", "v"});
  }
  EXPECT_GT(MemoryOfLastClient(), 50 * key.size());
  EXPECT_LT(MemoryOfLastClient(), kMiB);
  EXPECT_EQ(Ask(client, "").size(), strlen("*0\r\n") + 100 * strlen("+OK\r\n"));
}

TEST_F(WaitingTest, ALaneThatIsShortOfMemoryHoldsSuchAClientBack) {
  server = Server::Create(loop, store, {.held_size_max = kMiB});
  Peer& client = ConnectBlocked();
  for (int i = 0; i < 400; ++i) Serve(client, {"SET", "c/k", std::string(4000, 'v')});
  EXPECT_GT(client.unsent.size(), kMiB / 2);
  EXPECT_EQ(Ask(client, "").size(), strlen("*0\r\n") + 400 * strlen("+OK\r\n"));
}

}  // namespace
}  // namespace weir::resp
