#include "proxy/node/redis_port.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "client/routing/locator.h"
#include "common/base/check.h"
#include "common/base/clock.h"
#include "node/addresses.h"
#include "node/countdown.h"
#include "node/loops.h"

namespace weir::node {
namespace {

// Every write has its answer sooner, so only a client that does not read, or does not stop sending,
// takes so long.
constexpr Duration kStopPatience = 16s;
// A connection may keep an eighth of this without being counted.
constexpr uint64_t kMemoryPerConnection = 8 * io::BufferBudget::kUnit;
// Small commands then leave half of the store's allowance to modest connections and large commands.
constexpr size_t kMemoryPerCommand = 8 * kKiB;
constexpr const char* kTlsDemand =
    "-ERR this port needs TLS, as with redis-cli --tls --cacert FILE\r\n";
constexpr const char* kNoRoom = "-ERR max number of clients reached\r\n";

}  // namespace

RedisPort::Budgets RedisPort::Budgets::Of(uint64_t process_memory, size_t part) {
  return {.connection_count = process_memory / kMemoryPerConnection,
          .connections = 8 * part,
          .operations = 5 * part};
}

absl::Status RedisPort::Reserve(const std::string& address) {
  const auto resolved = io::Resolve(address);
  WEIR_TRY(Blame("--resp", resolved.status()));
  const io::SocketAddress& wanted = resolved->front();
  reservation_ =
      io::FileDescriptor(socket(wanted.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int on = 1;
  if (!reservation_ ||
      setsockopt(reservation_.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) != 0 ||
      bind(reservation_.get(), reinterpret_cast<const sockaddr*>(&wanted.storage), wanted.size) !=
          0) {
    const std::string cause(io::SocketError(errno).message());
    return Blame("--resp",
                 absl::UnavailableError(fmt::format("cannot listen on {}: {}", address, cause)));
  }
  address_ = io::LocalAddress(reservation_);
  return absl::OkStatus();
}

void RedisPort::AddLane(io::EventLoop& loop, const std::vector<std::string>& nodes,
                        lease::LeasePeriods& lease_periods, resp::Options options) {
  Lane& lane = lanes_.emplace_back();
  lane.loop = &loop;
  lane.origin = std::make_unique<lease::Origin>(lease::Origin{lease_periods});
  const auto allowance = std::make_shared<client::Allowance>(budgets_.operations);
  lane.router =
      client::MakeRouter(loop, nodes, client::Shedding::kOff, lane.origin.get(), allowance);
  lane.large_reads_router =
      client::MakeRouter(loop, nodes, client::Shedding::kOff, /*origin=*/nullptr, allowance);
  options.password = credentials_.password;
  options.users = credentials_.users;
  options.store_has_user = !credentials_.user.empty();
  options.connection_count_max = std::min(resp::ConnectionCountMax(), budgets_.connection_count);
  options.held_size_max = budgets_.connections;
  options.in_flight_count_max = budgets_.operations / kMemoryPerCommand;
  options.origin = lane.origin.get();
  options.patient_parties = &lane.router->patient_parties();
  options.store_for_large_reads = lane.large_reads_router.get();
  options.locator = &lane.router->locator();
  options.cursors = &cursors_;
  options.clients = common_.clients;
  options.slow_log = common_.slow_log;
  lane.server = resp::Server::Create(loop, *lane.router, std::move(options));
}

absl::Status RedisPort::Open() {
  const auto on_knock = [this] { lanes_.front().origin->lease_periods.OnKnock(door_); };
  auto listener = io::Listener::OpenPlain(
      door_, address_.ToString(), [this] { return Direct(); },
      {credentials_, kTlsDemand, io::CallerKind::kClient, kNoRoom, on_knock});
  WEIR_TRY(Blame("--resp", listener.status()));
  listener_ = *std::move(listener);
  reservation_ = io::FileDescriptor();
  open_ = true;
  return absl::OkStatus();
}

void RedisPort::AddNodes(const std::vector<RunningNode>& nodes) {
  for (Lane& lane : lanes_) {
    lane.loop->Post([&lane, nodes] {
      lane.router->locator().AddNodes(nodes);
      lane.large_reads_router->locator().AddNodes(nodes);
    });
  }
}

std::string_view RedisPort::Obstacle() const {
  if (!open_) return "the Redis port is closed";
  const bool leased = lanes_.front().origin->lease_periods.MayWrite(Now());
  return leased ? "" : "it has no lease, as it cannot reach the cluster";
}

void RedisPort::Stop() {
  if (!open_.exchange(false)) return;
  ClosePort(door_, *listener_);
  Countdown closed;
  for (Lane& lane : lanes_) {
    lane.loop->Post([&lane, done = closed.Add()]() mutable { lane.server->Stop(std::move(done)); });
  }
  if (!closed.Wait(kStopPatience)) {
    spdlog::warn("some Redis clients have not taken their last replies");
  }
}

io::Listener::Destination RedisPort::Direct() {
  Lane& lane = lanes_[connection_count_++ % lanes_.size()];
  return {lane.loop, [&lane](auto stream) { lane.server->Accept(std::move(stream)); }};
}

bool AwaitLease(const lease::LeasePeriods& lease_periods, Duration patience) {
  for (const Instant deadline = Now() + patience; lease_periods.current() == lease::kNoLeasePeriod;
       std::this_thread::sleep_for(1ms)) {
    if (Now() >= deadline) return false;
  }
  return true;
}

}  // namespace weir::node
