// Redis ports with deep pipelines on a few keys, in a storm of faults.

#include <deque>
#include <set>

#include "proxy/resp/test_rig.h"
#include "testing/sim/actors/nemesis.h"
#include "testing/sim/checks/auditor.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

// What one command did to one key. Each SET has a value of its own.
struct Use {
  enum class Kind : uint8_t { kRead, kWrite, kUnknownWrite, kRefusedWrite };

  bool Precedes(const Use& other) const {
    if (kind == Kind::kUnknownWrite)
      return other.kind != Kind::kRead && connection == other.connection && index < other.index;
    return connection == other.connection ? index < other.index : answered < other.sent;
  }

  Kind kind = Kind::kRead;
  std::string value;
  const void* connection = nullptr;
  size_t index = 0;
  Duration sent{};
  Duration answered{};
};

struct Record {
  std::map<std::string, std::vector<Use>> uses;  // By key.
  size_t value_count = 0;
  size_t read_count = 0;
  // Reads that were refused as overtaken. Only the next write of the key that may have taken effect
  // excuses one, by being in doubt: that leaves no mark to go back to.
  size_t unexcused_count = 0;
};

// A write and the reads of its value lie together in any order that explains them. So there is such
// an order unless these clusters precede each other in a circle.
std::string Judge(const std::vector<Use>& uses) {
  std::map<std::string, std::vector<const Use*>> by_value;
  for (const Use& use : uses) {
    if (use.kind == Use::Kind::kWrite || use.kind == Use::Kind::kUnknownWrite)
      by_value[use.value] = {&use};
  }
  for (const Use& use : uses) {
    if (use.kind != Use::Kind::kRead) continue;
    const auto cluster = by_value.find(use.value);
    if (cluster == by_value.end()) return "no write that could land had the value " + use.value;
    if (use.Precedes(*cluster->second.front())) return use.value + " was read before its write";
    cluster->second.push_back(&use);
  }
  std::vector<std::vector<const Use*>> clusters;
  for (const auto& [value, cluster] : by_value) {
    if (cluster.size() > 1 || cluster.front()->kind == Use::Kind::kWrite)
      clusters.push_back(cluster);
  }
  std::vector<std::vector<size_t>> later(clusters.size());
  std::vector<size_t> earlier_count(clusters.size());
  for (size_t one = 0; one < clusters.size(); ++one) {
    for (size_t other = 0; other < clusters.size(); ++other) {
      const auto precedes_other = [&](const Use* use) {
        return std::ranges::any_of(clusters[other],
                                   [&](const Use* it) { return use->Precedes(*it); });
      };
      if (one == other || std::ranges::none_of(clusters[one], precedes_other)) continue;
      later[one].push_back(other);
      ++earlier_count[other];
    }
  }
  for (size_t left = clusters.size(); left > 0; --left) {
    const auto first = std::ranges::find(earlier_count, 0);
    if (first == earlier_count.end()) {
      const size_t near = std::ranges::min_element(earlier_count) - earlier_count.begin();
      return "no order explains the replies around the value " + clusters[near].front()->value;
    }
    *first = SIZE_MAX;
    for (const size_t other : later[first - earlier_count.begin()]) --earlier_count[other];
  }
  return "";
}

// The real port and router, with two connections.
class Port final : public Node {
 public:
  Port(Network& network, const Settings& settings, std::string name,
       const std::vector<std::string>& keys, Record& record)
      : Node(network, settings, std::move(name)),
        keys_(keys),
        record_(record),
        loop_(process_.emplace(network, host_).AddLoop()) {
    std::vector<std::string> nodes(settings.compute_count);
    for (size_t i = 0; i < nodes.size(); ++i) nodes[i] = fmt::format("compute-{}", i);
    router_ = client::MakeRouter(loop_, nodes, client::Shedding::kOff);
    server_ = resp::Server::Create(loop_, *router_, {.locator = &router_->locator()});
    for (Connection& it : connections_)
      server_->Accept(std::make_unique<resp::FakeStream>(it.peer));
    loop_.Post([this] { Tick(); });
  }
  ~Port() {
    process_->Stop();
    router_.reset();
  }

  // Each connection sends about so many more commands, in that time.
  void Allow(size_t count, Duration length) {
    pause_ = length / count;
    for (Connection& it : connections_) it.left = count;
  }
  bool idle() const {
    return std::ranges::all_of(connections_,
                               [](const auto& it) { return it.left == 0 && it.open.empty(); });
  }

 private:
  static constexpr size_t kDepthMax = 48;

  struct Command {
    std::vector<std::string> words;
    Use use;
  };
  struct Connection {
    resp::Peer peer;
    std::deque<Command> open;
    std::multiset<std::string> overtaken;  // Keys of reads whose next write is still to come.
    size_t left = 0;
    size_t sent_count = 0;
    Duration next{};
  };

  void Tick() {
    Chance& chance = world().chance();
    for (Connection& it : connections_) {
      for (; it.left > 0 && it.open.size() < kDepthMax && it.next <= world().now(); --it.left) {
        Send(it);
        // In bursts, whose commands arrive a little apart.
        const Duration gap = chance.OneIn(2) ? 0ns : Duration(chance.Below(2 * kTick.count()));
        it.next = world().now() + (chance.OneIn(16) ? 8 * pause_ : gap);
      }
      it.peer.now = loop_.now();
      it.peer.Exchange();
      TakeReplies(it);
    }
    timer_.After(kTick);
  }

  void Send(Connection& it) {
    Chance& chance = world().chance();
    const size_t first = chance.Spread(1, keys_.size()) - 1;
    const std::string& key = keys_[first];
    Command command{{"GET", key},
                    {.connection = &it, .index = it.sent_count++, .sent = world().now()}};
    if (const uint64_t draw = chance.Below(40); draw < 16) {
      command.use.value = std::to_string(++record_.value_count);
      command.words = {"SET", key, command.use.value};
      if (draw == 0) command.words.insert(command.words.end(), {"EX", "3600"});
      if (draw == 1) command.words.front() = "GETSET";
      if (draw == 2 && key != keys_.back())
        command.words = {"MSET", key, command.use.value, keys_.back(), command.use.value};
    } else if (draw < 22) {
      command.words = {"RANGE", key, keys_[chance.Between(first, keys_.size() - 1)] + "!"};
    } else if (draw == 22) {
      command.words = {"DEL", key};
    }
    it.peer.unsent.Append(resp::Encoding(command.words));
    it.open.push_back(std::move(command));
  }

  void CountOvertaken(Connection& it, const std::vector<std::string>& words,
                      std::string_view reply) {
    if (reply.find("overtaken this read") != std::string_view::npos) {
      it.overtaken.insert(words[1]);
      ++record_.unexcused_count;
    }
    const bool is_unknown = reply.starts_with("-UNKNOWN");
    if (words[0] == "GET" || words[0] == "RANGE" || (reply.starts_with('-') && !is_unknown)) return;
    size_t count = it.overtaken.erase(words[1]);
    if (words[0] == "MSET") count += it.overtaken.erase(words[3]);
    if (is_unknown) record_.unexcused_count -= count;
  }

  // The port writes whole replies. A key that is absent tells nothing here.
  void TakeReplies(Connection& it) {
    const std::string bytes = std::exchange(it.peer.received, "");
    std::string_view rest = bytes;
    const auto line = [&] {
      const std::string_view first = rest.substr(0, rest.find('\r'));
      rest.remove_prefix(first.size() + 2);
      return std::string(first);
    };
    for (; !rest.empty(); it.open.pop_front()) {
      auto& [words, use] = it.open.front();
      use.answered = world().now();
      const std::string head = line();
      const bool has_value = head.starts_with('$') && head != "$-1";
      const std::string value = has_value ? line() : "";
      const auto note_read = [&, read = use](const std::string& key, const std::string& found) {
        record_.uses[key].emplace_back(read).value = found;
        ++record_.read_count;
      };
      CountOvertaken(it, words, head);
      if (!use.value.empty()) {
        use.kind = head.starts_with("-UNKNOWN") ? Use::Kind::kUnknownWrite
                   : head.starts_with('-')      ? Use::Kind::kRefusedWrite
                                                : Use::Kind::kWrite;
        record_.uses[words[1]].push_back(use);
        if (words[0] == "MSET") record_.uses[words[3]].push_back(use);
      } else if (has_value) {
        note_read(words[1], value);
      }
      for (int left = head.starts_with('*') ? std::stoi(head.substr(1)) : 0; left > 0; left -= 2) {
        line();
        const std::string key = line();
        line();
        note_read(key, line());
      }
    }
  }

  static constexpr Duration kTick = 200us;

  const std::vector<std::string>& keys_;
  Record& record_;
  Loop& loop_;
  std::array<Connection, 2> connections_;
  std::unique_ptr<client::Router> router_;
  std::unique_ptr<resp::Server> server_;
  io::Timer timer_{loop_, [this] { Tick(); }};
  Duration pause_{};
};

Record Storm(uint64_t seed) {
  World world(seed, Trace::kNothing);
  Chance& chance = world.chance();
  const Settings settings = Settings::Draw(chance, Faults::kPromised);
  Network network(world, settings.physics);
  Cluster cluster(network, settings);
  Planner planner(network, settings, cluster);
  const KeySpace space(settings, chance);
  // It makes no call, and is there for the nemesis to restart.
  Recorder recorder(world, space.keys);
  std::vector<std::unique_ptr<Client>> clients;
  clients.push_back(std::make_unique<Client>(network, settings, space, recorder, 0));
  Nemesis nemesis(network, settings, cluster, planner, clients, space);
  const Auditor auditor(world, cluster, /*losses_are_noticed=*/false,
                        [&](const Moment& moment) { nemesis.Ambush(moment); });
  for (const auto& node : cluster.memories) node->Start();
  for (const auto& node : cluster.computes) planner.StartCompute(*node);
  const auto await = [&](const auto& is_done) {
    for (const Duration end = world.now() + 10min; !is_done() && world.now() < end;)
      world.RunUntil(world.now() + 2ms);
    EXPECT_TRUE(is_done());
  };
  await([&] { return planner.founded(); });

  std::vector<std::string> keys = space.keys;
  std::ranges::sort(keys);
  keys.resize(std::min<size_t>(keys.size(), chance.Between(1, 8)));
  Record record;
  std::deque<Port> ports;
  for (const char* name : {"port-0", "port-1"})
    ports.emplace_back(network, settings, name, keys, record).Allow(300, settings.storm_length);
  nemesis.Begin();
  for (int count = 0; count < 12; ++count) {
    world.RunUntil(world.now() + settings.storm_length / 12);
    Host& host = ports[chance.Below(2)].host();
    if (chance.OneIn(3)) network.Reset(host, /*odds=*/2);
    if (chance.OneIn(3)) network.HoldBack(host, chance.Spread(1ms, 100ms));
    if (chance.OneIn(3)) planner.TakeAny(1);
  }
  world.Calm();
  await([&] { return nemesis.AllUp() && world.now() > world.disturbed_until(); });
  if (nemesis.has_exile()) nemesis.RecallExile();
  await([&] { return world.failed() || std::ranges::all_of(ports, &Port::idle); });
  EXPECT_EQ(world.failure(), "");
  return record;
}

TEST_F(Scenario, PipelinesKeepTheirOrderInAStorm) {
  constexpr uint64_t kSeedCount = 60;
  // In this one a write that has passed two reads ends in doubt.
  constexpr uint64_t kSeedOfDoubt = 789;
  size_t read_count = 0;
  for (uint64_t index = 0; index <= kSeedCount; ++index) {
    const uint64_t seed = index < kSeedCount ? index : kSeedOfDoubt;
    SCOPED_TRACE(seed);
    const Record record = Storm(seed);
    for (const auto& [key, uses] : record.uses) ASSERT_EQ(Judge(uses), "") << key;
    read_count += record.read_count;
    EXPECT_EQ(record.unexcused_count, 0);
  }
  EXPECT_GT(read_count, 500 * kSeedCount);
}

}  // namespace
}  // namespace weir::sim
