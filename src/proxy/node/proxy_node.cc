#include "proxy/node/proxy_node.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <future>

#include "client/polled_client.h"
#include "client/witnesses.h"
#include "common/base/check.h"
#include "common/base/clock.h"
#include "common/io/security/tls_context.h"
#include "node/addresses.h"
#include "node/budgets.h"
#include "node/hang_watch.h"
#include "node/loops.h"
#include "node/memory_watch.h"
#include "node/metrics.h"
#include "proxy/node/redis_port.h"

namespace weir::node {
namespace {

constexpr Duration kLeaseTimeoutMin = 2ms;
constexpr Duration kLeaseTimeoutMax = 60s;
constexpr Duration kTurnSpacingMax = 2ms;
// It also allows 16,384 connections.
constexpr uint64_t kLaneMemory = 2 * kGiB;
// Its shares still hold the largest command and the largest answer.
constexpr uint64_t kLaneMemoryMin = 256 * kMiB;
// Another node may yet accept the credentials that one has turned down.
constexpr Duration kDenialPatience = 1s;

io::Credentials TowardsNodes(const ProxyOptions& options) {
  io::Credentials credentials = options.node.access.credentials;
  credentials.is_client = true;
  credentials.cluster->Adopt(options.cluster_id);
  return credentials;
}

io::Credentials TowardsClients(const ProxyOptions& options) {
  io::Credentials credentials = options.node.access.credentials;
  if (!options.has_certificate) credentials.tls = nullptr;
  return credentials;
}

class Proxy final : public Node {
 public:
  Proxy(const ProxyOptions& options, uint64_t memory)
      : options_(options), memory_(memory), loops_(TowardsNodes(options)) {}
  ~Proxy() override { Stop().IgnoreError(); }

  absl::Status Start() {
    const NodeOptions& node = options_.node;
    WEIR_TRY(Blame("--metrics", metrics_.Open(node.metrics)));
    WEIR_TRY(port_.Reserve(options_.resp));
    std::vector<io::Loop*> lanes;
    for (io::EventLoop* loop : loops_.AddLanes(0, node.lanes, options_.turn_spacing)) {
      port_.AddLane(*loop, options_.nodes, lease_periods_,
                    {.node_name = node.name,
                     .allow_flush = options_.allow_flush,
                     .is_read_only = [this] { return is_read_only_.load(); }});
      lanes.push_back(loop);
    }
    for (io::Loop* loop : lanes) lease_periods_.Watch(*loop);
    lease_periods_.WatchDoor(door_);
    loops_.Start();
    WEIR_TRY(AwaitCluster());
    WEIR_TRY(port_.Open());
    hang_watch_.emplace(std::move(lanes));
    spdlog::info("proxy {} serves RESP on port {}, metrics on port {}; {} lanes, memory budget {}",
                 node.name, port_.port(), metrics_.port(), node.lanes, FormatSize(memory_));
    return absl::OkStatus();
  }

  absl::Status Stop() override {
    port_.Stop();
    hang_watch_.reset();
    loops_.Stop();
    return absl::OkStatus();
  }

 private:
  absl::Status AwaitCluster() {
    const Instant deadline = Now() + options_.connect_timeout;
    while (!AwaitLease(lease_periods_, std::min(kDenialPatience, deadline - Now()))) {
      std::packaged_task<absl::Status()> look([this] { return witnesses_.obstacle(); });
      std::future<absl::Status> seen = look.get_future();
      lease_loop_.Post(std::move(look));
      const absl::Status obstacle = seen.get();
      if (Now() < deadline && !absl::IsUnauthenticated(obstacle)) continue;
      return {obstacle.code(), "cannot use any of --nodes: " + std::string(obstacle.message())};
    }
    return absl::OkStatus();
  }

  void AskForRenewal(lease::LeasePeriods::Urgency urgency) {
    witnesses_.Ask(urgency, [this](const auto& witness, const auto& reading, const auto& contact) {
      is_read_only_ = witnesses_.role().is_read_only;
      lease_periods_.OnReading(witness, reading);
      lease_periods_.OnContact(contact);
    });
  }

  void OnRoster(const std::vector<RunningNode>& nodes) {
    port_.AddNodes(nodes);
    door_.Post([this, nodes] { roster_ = nodes; });
  }

  const ProxyOptions options_;
  const uint64_t memory_;
  std::vector<RunningNode> roster_;  // Belongs to the door.
  std::atomic<bool> is_read_only_ = false;
  Loops loops_;
  io::EventLoop& door_ = loops_.Add("accept");
  io::EventLoop& lease_loop_ = loops_.AddUrgent("lease");
  client::Witnesses witnesses_{lease_loop_, options_.nodes,
                               [this](const auto& nodes) { OnRoster(nodes); }};
  lease::LeasePeriods lease_periods_{
      lease_loop_, lease::LeasePeriods::LengthFor(options_.lease_timeout),
      [this](Instant /*asked*/, auto urgency) { AskForRenewal(urgency); }};
  RedisPort port_{door_, TowardsClients(options_),
                  RedisPort::Budgets::Of(memory_, memory_ / options_.node.lanes / 16),
                  [this] { return roster_; }};
  MemoryWatch memory_watch_{door_, options_.node, memory_, memory_ / 4};
  MetricsServer metrics_{door_, ProcessKind::kProxy, TowardsClients(options_),
                         [this] { return port_.Obstacle(); }};
  std::optional<HangWatch> hang_watch_;
};

absl::Status CheckCluster(const ProxyOptions& options) {
  for (const std::string& address : options.nodes) WEIR_TRY(ParseAddress(address).status());
  if (client::IsClusterId(options.cluster_id)) return absl::OkStatus();
  // The text is left out, as it may be a password in the wrong place.
  return absl::InvalidArgumentError(
      "--cluster-id must be the 32 characters that `weir status --json` shows as \"cluster_id\"");
}

absl::Status CheckProxyExposure(const ProxyOptions& options) {
  const io::Credentials& credentials = options.node.access.credentials;
  if (credentials.all_callers_certified && !options.has_certificate) {
    return absl::InvalidArgumentError(
        "--tls-require-client-cert needs --tls-ca-file, --tls-cert-file and --tls-key-file");
  }
  if (options.has_certificate && credentials.tls) WEIR_TRY(credentials.tls->RequireProxy());
  for (const std::string& address : {options.resp, options.node.metrics}) {
    WEIR_TRY(ParseAddress(address).status());
    const auto loopback = io::IsLoopback(address);
    WEIR_TRY(loopback.status());
    const char* lack = credentials.password.empty() ? "--password-file"
                       : credentials.tls && !options.has_certificate
                           ? "--tls-cert-file and --tls-key-file, as its cluster uses TLS"
                           : nullptr;
    if (*loopback || lack == nullptr) continue;
    return absl::FailedPreconditionError(
        fmt::format("{} is not a loopback address, so the proxy needs {}", address, lack));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckTimes(Duration lease_timeout, Duration turn_spacing) {
  if (lease_timeout < kLeaseTimeoutMin || lease_timeout > kLeaseTimeoutMax) {
    return absl::InvalidArgumentError(fmt::format("--lease-timeout must be from {} to {}",
                                                  ExactDuration(kLeaseTimeoutMin),
                                                  ExactDuration(kLeaseTimeoutMax)));
  }
  if (turn_spacing <= kTurnSpacingMax) return absl::OkStatus();
  return absl::InvalidArgumentError("--turn-spacing must be at most " +
                                    ExactDuration(kTurnSpacingMax));
}

absl::StatusOr<std::unique_ptr<Node>> StartProxy(const ProxyOptions& options) {
  WEIR_TRY(CheckName(options.node.name));
  WEIR_TRY(CheckCluster(options));
  WEIR_TRY(CheckProxyExposure(options));
  WEIR_TRY(CheckTimes(options.lease_timeout, options.turn_spacing));
  const auto memory = BudgetForLanes(options.node, kLaneMemoryMin, kLaneMemory);
  WEIR_TRY(memory.status());
  auto proxy = std::make_unique<Proxy>(options, *memory);
  WEIR_TRY(proxy->Start());
  return proxy;
}

}  // namespace weir::node
