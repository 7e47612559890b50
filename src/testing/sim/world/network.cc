#include "testing/sim/world/network.h"

#include "testing/sim/world/socket.h"

namespace weir::sim {
namespace {

constexpr Duration kConnectTimeout = 2s;
constexpr Duration kCalmLatency = 100us;

}  // namespace

void Network::Listen(const Host& host, Listener listener) {
  ports_[host.name] = {&host, std::move(listener)};
}

std::unique_ptr<io::Stream> Network::Dial(Loop& loop, const io::Endpoint& endpoint) {
  auto caller = std::make_shared<Socket>(*this, loop);
  const Duration deadline = world_.now() + kConnectTimeout;
  world_.At(ArrivalTime(world_.now() + latency(), 0),
            [this, caller, endpoint, deadline] { Connect(caller, endpoint, deadline); });
  return tap_(caller->MakeStream(), endpoint.service, /*accepted=*/false);
}

void Network::Connect(const std::shared_ptr<Socket>& caller, const io::Endpoint& endpoint,
                      Duration deadline) {
  if (!caller->open()) return;
  const auto port = ports_.find(endpoint.address);
  if (port == ports_.end()) return caller->Break(absl::NotFoundError("no such address"));
  const Host& host = *port->second.host;
  if (host.dark ||
      std::max(CutUntil(caller->host(), host), CutUntil(host, caller->host())) > world_.now()) {
    if (world_.now() >= deadline) return caller->Break(absl::DeadlineExceededError("timed out"));
    return world_.At(world_.Disturb(Silence()),
                     [this, caller, endpoint, deadline] { Connect(caller, endpoint, deadline); });
  }
  const Destination destination =
      port->second.listener ? port->second.listener(endpoint) : Destination();
  if (destination.loop == nullptr) return caller->Break(absl::UnavailableError("refused"));

  const auto callee = std::make_shared<Socket>(*this, *destination.loop);
  Socket::Join(caller, callee);
  sockets_.push_back(caller);
  sockets_.push_back(callee);
  auto stream = tap_(callee->MakeStream(), endpoint.service, /*accepted=*/true);
  destination.loop->Post([accept = destination.accept, stream = std::move(stream)]() mutable {
    accept(std::move(stream));
  });
}

void Network::Cut(const Host& from, const Host& to, Duration until) {
  Duration& end = cuts_[{&from, &to}];
  end = std::max(end, until);
}

Duration Network::CutUntil(const Host& from, const Host& to) const {
  const auto cut = cuts_.find({&from, &to});
  return cut == cuts_.end() ? Duration::zero() : cut->second;
}

Duration Network::LagOf(const Host& from, const Host& to) const {
  const auto lag = lags_.find({&from, &to});
  return lag != lags_.end() ? lag->second : 0ns;
}

void Network::Reset(const Host& host, uint64_t odds) {
  std::erase_if(sockets_, [](const auto& socket) { return socket.expired(); });
  for (const auto& weak : sockets_) {
    const auto socket = weak.lock();
    if (&socket->host() != &host || !world_.chance().OneIn(odds)) continue;
    socket->Break(absl::UnavailableError("reset"));
    if (const auto peer = socket->peer()) {
      world_.At(world_.Disturb(Silence()),
                [peer] { peer->Break(absl::UnavailableError("reset")); });
    }
  }
}

void Network::HoldBack(const Host& host, Duration length) {
  std::erase_if(sockets_, [](const auto& socket) { return socket.expired(); });
  for (const auto& weak : sockets_) {
    const auto socket = weak.lock();
    const auto peer = socket->peer();
    if (!peer || (&socket->host() != &host && &peer->host() != &host)) continue;
    if (world_.chance().OneIn(2)) continue;
    socket->HoldBack(world_.Disturb(world_.chance().Spread(length / 4, length)));
  }
}

Duration Network::ArrivalTime(Duration earliest, size_t size) {
  Chance& chance = world_.chance();
  const Duration arrival =
      std::max(earliest, world_.now() + chance.Spread(latency() / 8, latency())) + 1ns;
  if (world_.calm()) return arrival;
  Duration delay = arrival - world_.now() + Duration(size * physics_.byte_time_ns);
  if (chance.OneIn(physics_.late_send_odds)) delay += chance.Spread(1ms, physics_.lateness);
  return world_.Disturb(delay);
}

Duration Network::Silence() { return world_.chance().Spread(500us, 2 * physics_.lateness); }

Duration Network::latency() const {
  return world_.calm() ? std::min(physics_.latency, kCalmLatency) : physics_.latency;
}

}  // namespace weir::sim
