#include "compute/node/compute_node.h"

#include <spdlog/spdlog.h>

#include <future>
#include "common/base/check.h"
#include "common/base/units.h"
#include "common/io/loop/thread_pool.h"
#include "common/io/net/listener.h"
#include "common/io/net/local_stream.h"
#include "compute/node/compute_budgets.h"
#include "compute/node/hand_over.h"
#include "compute/owner/replication/replicator.h"
#include "compute/owner/service.h"
#include "compute/owner/user_guard.h"
#include "compute/planner/controller.h"
#include "node/addresses.h"
#include "node/countdown.h"
#include "node/descriptors.h"
#include "node/hang_watch.h"
#include "node/loops.h"
#include "node/memory_watch.h"
#include "node/metrics.h"
#include "node/readiness.h"
#include "proxy/node/proxy_node.h"

namespace weir::node {
namespace {

using Destination = io::Listener::Destination;

constexpr uint64_t kRangeSizeMin = 256 * kKiB;
// Enough for clients to hear of a new node, and for some hundreds of handshakes.
constexpr Duration kTlsGreetingTime = 8 * wire::Roster::kPeriod;
// The memory nodes may all be down, and the node must then still answer `weir status`.
constexpr Duration kFirstLeasePatience = 1s;
// Every write has its answer sooner, so only a client that does not read takes so long.
constexpr Duration kOwnerStopPatience = 6s;
// How long a range without a quorum may keep all the node's others from their successors. It is
// less than clients wait for an owner, and more than a commit takes under overload.
constexpr Duration kHandOverPatience = 500ms;

class ComputeNode final : public Node {
 public:
  ComputeNode(const ComputeOptions& options, const ComputeBudgets& budgets)
      : options_(options), budgets_(budgets), loops_(options.node.access.credentials) {}
  ~ComputeNode() override { Stop().IgnoreError(); }

  absl::Status Start() {
    const NodeOptions& node = options_.node;
    WEIR_TRY(OpenPorts());
    auto application = Application(node, listener_->port(), metrics_.port());
    control::Member& self = application.member;
    self.role = control::Role::kCompute;
    self.resp = PublicAddress(node, options_.resp, redis_port_->port());
    if (options_.require_etcd) directory_.isolation().RequireEtcd();
    lease_holder_.emplace(loops_.AddUrgent("lease"), directory_, self.name, options_.lease_timeout);
    for (io::EventLoop* loop : AddLoops(node.lanes, self)) {
      AddLane(*loop, {self.name, static_cast<uint32_t>(lanes_.size()), self.address});
    }
    for (io::EventLoop* loop : AddLoops(options_.resp_lanes, self)) ServeRedis(*loop, self.address);

    // As a crash, so that a supervisor starts the node again, and so that it hands nothing over.
    application.on_retired = EndAtOnce;
    auto membership = control::Membership::Join(application);
    WEIR_TRY(membership.status());
    membership_ = *std::move(membership);
    node.access.credentials.cluster->Adopt(membership_->cluster_id());
    controller_.emplace(self.name, node.access,
                        control::Planner::Options{
                            .range_size = options_.range_size,
                            .replace_after = options_.replace_after,
                            .fixed_replicas = options_.fixed_replicas,
                            .greeting_time = node.access.credentials.tls ? kTlsGreetingTime : 0ns},
                        *membership_, directory_,
                        [this](bool draining) { lease_holder_->SetReluctant(draining); });
    for (io::Loop* loop : lane_loops_) lease_holder_->lease_periods().Watch(*loop);
    lease_holder_->lease_periods().WatchDoor(door_);
    readiness_.emplace(node.access, self);
    // Nobody is answered until the node takes writes, so that none takes it for ready too soon.
    absl::Status opened;
    loops_.Start(/*last=*/door_, [&] {
      AwaitLease(lease_holder_->lease_periods(), kFirstLeasePatience);
      opened = redis_port_->Open();
    });
    WEIR_TRY(opened);
    hang_watch_.emplace(lane_loops_);
    serving_ = true;
    spdlog::info(
        "compute node {} serves at {}, RESP at {}, metrics at {}; {} lanes, memory budget {}",
        self.name, self.address, self.resp, self.metrics, self.lanes, FormatSize(budgets_.memory));
    return absl::OkStatus();
  }

  absl::Status Stop() override {
    if (std::exchange(serving_, false)) {
      lease_holder_->SetReluctant(true);
      // In this order, because the Redis clients' commands may need this node's own ranges.
      redis_port_->Stop();
      HandOverRanges();
      StopOwners();
    }
    controller_.reset();
    hang_watch_.reset();
    loops_.Stop();
    worker_.Stop();
    // Peers hear of the stop before etcd, which may be slow to answer.
    listener_.reset();
    redis_port_.reset();
    lanes_.clear();
    lease_holder_.reset();
    membership_.reset();
    return absl::OkStatus();
  }

 private:
  struct Lane {
    io::EventLoop* loop = nullptr;
    std::unique_ptr<owner::ForbiddenWithdrawals> withdrawals;
    std::unique_ptr<owner::Service> owner;
  };

  absl::Status OpenPorts() {
    const NodeOptions& node = options_.node;
    io::Credentials credentials = node.access.credentials;
    credentials.node = node.name;
    auto listener = io::Listener::Open(door_, node.listen, credentials,
                                       [this](const auto& guest) { return Direct(guest); });
    WEIR_TRY(Blame("--listen", listener.status()));
    listener_ = *std::move(listener);
    WEIR_TRY(Blame("--metrics", metrics_.Open(node.metrics)));
    redis_port_.emplace(door_, node.access.credentials, budgets_.resp,
                        [this] { return directory_.Roster(); });
    return redis_port_->Reserve(options_.resp);
  }

  void HandOverRanges() {
    std::vector<Route> ranges;
    for (Lane& lane : lanes_) {
      std::packaged_task<std::vector<Route>()> list([&lane] {
        std::vector<Route> served;
        lane.owner->VisitLogs([&](const owner::Replicator& log) {
          if (log.serving() && log.responsive()) served.push_back({log.range(), log.epoch()});
        });
        return served;
      });
      std::future<std::vector<Route>> listed = list.get_future();
      lane.loop->Post(std::move(list));
      if (listed.wait_for(kHandOverPatience) != std::future_status::ready) return;
      std::ranges::copy(listed.get(), std::back_inserter(ranges));
    }
    std::vector<RunningNode> others = directory_.Roster();
    std::erase_if(others, [this](const auto& node) { return node.name == options_.node.name; });
    HandOver(std::move(ranges), others, options_.node.access.credentials);
  }

  void StopOwners() {
    ClosePort(door_, *listener_);
    Countdown answered;
    Countdown closed;
    for (Lane& lane : lanes_) {
      lane.loop->Post([&lane, on_answered = answered.Add(), on_closed = closed.Add()]() mutable {
        lane.owner->Stop(std::move(on_answered), std::move(on_closed));
      });
    }
    // A write that a successor cuts short is sent there again, and gets its true result.
    answered.Wait(kHandOverPatience);
    lease_holder_->Leave();
    controller_.reset();
    if (!closed.Wait(kOwnerStopPatience)) {
      spdlog::warn("some clients have not taken their last replies");
    }
  }

  std::vector<io::EventLoop*> AddLoops(uint32_t count, const control::Member& self) {
    auto loops = loops_.AddLanes(lane_loops_.size(), count, options_.turn_spacing);
    for (io::EventLoop* loop : loops) {
      lane_loops_.push_back(loop);
      loop->set_shortcut(
          [this, loop, name = self.name, address = self.address](const io::Endpoint& endpoint) {
            const bool own =
                endpoint.address == address && (endpoint.node.empty() || endpoint.node == name);
            return own ? DialWithin(*loop, endpoint) : nullptr;
          });
    }
    return loops;
  }

  void AddLane(io::EventLoop& loop, const LaneId& lane_id) {
    const NodeOptions& node = options_.node;
    Lane& lane = lanes_.emplace_back();
    lane.loop = &loop;
    lane.withdrawals = std::make_unique<owner::ForbiddenWithdrawals>(*lane.loop);
    lane.owner =
        owner::Service::Create(*lane.loop, directory_, *lease_holder_,
                               {.lane_id = lane_id,
                                .ack_disk = node.ack_disk,
                                .shares = budgets_.owner,
                                .worker = &worker_,
                                .standby_patience = wire::FailoverStep(options_.lease_timeout),
                                .feed_retention = options_.feed_retention});
    if (options_.resp_lanes == 0) ServeRedis(*lane.loop, lane_id.address);
  }

  void ServeRedis(io::EventLoop& loop, const std::string& own_address) {
    const NodeOptions& node = options_.node;
    // The router learns of other nodes from this node's lanes, which answer from the directory.
    redis_port_->AddLane(loop, {own_address}, lease_holder_->lease_periods(),
                         {.node_name = node.name,
                          .allow_flush = options_.allow_flush,
                          .is_read_only = [this] { return directory_.role().is_read_only; }});
  }

  Destination Direct(const io::Listener::Guest& guest) {
    if (guest.service != io::Service::kOwner) return {};
    Lane& lane = lanes_[guest.lane % lanes_.size()];
    return {lane.loop, [&lane, guest](auto stream) {
              lane.owner->Accept(
                  std::move(stream), guest.trusted,
                  guest.login ? owner::GuardFor(*guest.login, *lane.withdrawals) : nullptr);
            }};
  }

  std::unique_ptr<io::Stream> DialWithin(io::EventLoop& from, const io::Endpoint& endpoint) {
    Destination to = Direct({endpoint.service, endpoint.lane, /*trusted=*/true});
    return to.loop ? io::DialLocal(from, *to.loop, std::move(to.accept)) : nullptr;
  }

  const ComputeOptions options_;
  const ComputeBudgets budgets_;
  Directory directory_;
  Loops loops_;
  io::EventLoop& door_ = loops_.Add("accept");
  QuotaKeeper quota_keeper_{door_, directory_, options_.node.lanes + options_.resp_lanes};
  std::optional<lease::LeaseHolder> lease_holder_;
  io::ThreadPool worker_{"long-writes", 1};
  std::vector<Lane> lanes_;
  std::vector<io::Loop*> lane_loops_;  // With those that only serve Redis clients.
  bool serving_ = false;
  std::unique_ptr<io::Listener> listener_;
  std::optional<RedisPort> redis_port_;
  MemoryWatch memory_watch_{door_, options_.node, budgets_.memory, budgets_.memory / 4};
  std::optional<Readiness> readiness_;
  MetricsServer metrics_{door_, ProcessKind::kCompute, options_.node.access.credentials, [this] {
                           const std::string_view own = redis_port_->Obstacle();
                           return own.empty() ? readiness_->Obstacle() : own;
                         }};
  std::unique_ptr<control::Membership> membership_;
  std::optional<control::Controller> controller_;
  std::optional<HangWatch> hang_watch_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Node>> StartComputeNode(const ComputeOptions& options) {
  WEIR_TRY(ParseAddress(options.resp).status());
  WEIR_TRY(CheckExposure(options.node, options.resp));
  if (options.range_size < kRangeSizeMin) {
    return absl::InvalidArgumentError("--range-size must be at least " + FormatSize(kRangeSizeMin));
  }
  WEIR_TRY(CheckTimes(options.lease_timeout, options.turn_spacing));
  if (options.feed_retention < 1s || options.feed_retention > 30 * 24h) {
    return absl::InvalidArgumentError("--feed-retention must be from 1s to 720h");
  }
  // A lane's memory has shares for an owner and for Redis clients, on whichever loops those run.
  NodeOptions sized = options.node;
  sized.lanes = std::max(sized.lanes, options.resp_lanes);
  const auto budgets = PlanComputeBudgets(sized);
  WEIR_TRY(budgets.status());
  WEIR_TRY(PlanComputeDescriptors(io::DescriptorCountMax(), options.node.lanes + options.resp_lanes)
               .shortage);
  auto node = std::make_unique<ComputeNode>(options, *budgets);
  WEIR_TRY(node->Start());
  return node;
}

}  // namespace weir::node
