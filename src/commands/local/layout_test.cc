#include "commands/local/layout.h"

#include <gmock/gmock.h>

#include <set>

#include "commands/local/cluster_file.h"
#include "common/base/units.h"
#include "common/io/disk/temporary_folder.h"
#include "common/io/net/socket.h"

namespace weir::local {
namespace {

constexpr Machine kSmall{.core_count = 2, .memory_size = 4 * kGiB};

TEST(Settings, DefaultsFitTheMachineAndYieldToFlags) {
  const Settings settings = WithDefaults({{"memory", "8"}, {"compute-lanes", "7"}}, kSmall);
  EXPECT_TRUE(CheckSettings(settings).ok());
  EXPECT_EQ(NumberIn(settings, "compute-lanes"), 7);
  EXPECT_EQ(NumberIn(settings, "memory-lanes"), 1);
  EXPECT_LE(*ParseSize(settings.at("pool-size")) * 8, kSmall.memory_size / 2);
}

TEST(Settings, RedisClientsGetLanesOfTheirOwnOnALargeMachineUnlessLanesAreGiven) {
  constexpr Machine kLarge{.core_count = 32, .memory_size = 64 * kGiB};
  EXPECT_EQ(NumberIn(WithDefaults({}, kLarge), "resp-lanes"), 3);
  EXPECT_FALSE(WithDefaults({}, kSmall).contains("resp-lanes"));
  EXPECT_FALSE(WithDefaults({{"compute-lanes", "2"}}, kLarge).contains("resp-lanes"));
  EXPECT_FALSE(WithDefaults({{"compute-args", "--resp-lanes=1"}}, kLarge).contains("resp-lanes"));
}

TEST(Layout, TheLargestClusterHasDistinctPortsInItsBlocks) {
  Settings settings{{"base-port", "7000"}};
  for (const Role role : kRoles)
    settings[CountSettingOf(role)] = std::to_string(NodeCountMax(role));
  ASSERT_TRUE(CheckSettings(settings).ok());
  const Layout layout = Layout::Create("/cluster", settings);
  std::set<uint16_t> ports;
  for (const Node& node : layout.nodes) {
    for (const std::string& address : layout.ListenAddresses(node)) {
      EXPECT_TRUE(ports.insert(io::ResolveNumeric(address)->front().port()).second) << address;
    }
  }
  EXPECT_EQ(*ports.begin(), 7000);
  EXPECT_LE(*ports.rbegin(), 9499);
  settings["base-port"] = "64000";
  EXPECT_FALSE(CheckSettings(settings).ok());
}

TEST(Layout, ProxiesAndComputeNodesShareNoPort) {
  Settings settings = WithDefaults({{"compute", "80"}, {"proxies", "10"}}, kSmall);
  ASSERT_TRUE(CheckSettings(settings).ok());
  const Layout layout = Layout::Create("/cluster", settings);
  EXPECT_EQ(layout.Count(Role::kProxy), 10);
  std::set<std::string> addresses;
  for (const Node& node : layout.nodes) {
    for (const std::string& address : layout.ListenAddresses(node)) {
      EXPECT_TRUE(addresses.insert(address).second) << address;
    }
  }
  for (const char* count : {"151", "-1"}) {
    settings["proxies"] = count;
    EXPECT_FALSE(CheckSettings(settings).ok());
  }
}

TEST(Layout, OutlastsSavingAndMoving) {
  const io::TemporaryFolder first;
  const io::TemporaryFolder second;
  Layout saved = Layout::Create(first.path(), WithDefaults({}, kSmall));
  saved.Add(Role::kMemory).pid = 77;
  ASSERT_TRUE(SaveLayout(saved).ok());
  std::filesystem::rename(ClusterFile(first.path()), ClusterFile(second.path()));

  EXPECT_TRUE(absl::IsNotFound(LoadLayout(first.path()).status()));
  const Layout loaded = *LoadLayout(second.path());
  EXPECT_EQ(loaded.settings, saved.settings);
  EXPECT_EQ(loaded.etcd_token, saved.etcd_token);
  EXPECT_EQ(loaded.nodes.back().pid, 77);
  EXPECT_THAT(loaded.Arguments(loaded.nodes.back()),
              testing::Contains(second.path() + "/memory-3"));
}

}  // namespace
}  // namespace weir::local
