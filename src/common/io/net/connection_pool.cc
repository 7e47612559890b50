#include "common/io/net/connection_pool.h"

namespace weir::io {

std::unique_ptr<SharedStream> ConnectionPool::Dial(const Endpoint& endpoint, Sharing sharing) {
  const Key key{endpoint.address, endpoint.node, endpoint.service, endpoint.connection,
                sharing == Sharing::kOneLane ? std::optional(endpoint.lane) : std::nullopt};
  const auto peer = dialed_.try_emplace(key).first;
  for (const auto& [id, multiplexer] : peer->second) {
    if (multiplexer->takes_streams()) return multiplexer->Open(endpoint.lane);
  }
  const uint64_t id = ++last_id_;
  auto& added = peer->second[id];
  added = std::make_unique<Multiplexer>(loop_, endpoint, sharing, [this, peer, id] {
    auto released = std::move(peer->second.extract(id).mapped());
    if (peer->second.empty()) dialed_.erase(peer);
    return released;
  });
  return added->Open(endpoint.lane);
}

std::unique_ptr<Stream> ConnectionPool::DialFor(EventLoop& lane, const Endpoint& endpoint) {
  return DialRelay(lane, loop_, endpoint.service, [this, endpoint](std::unique_ptr<RelayEnd> end) {
    // After the close of a stream that this one replaces, which may retire their connection.
    loop_.Defer([this, endpoint, end = std::move(end)]() mutable {
      loop_.NoteManyPeers();
      AddRelay(Dial(endpoint, Sharing::kAllLanes), std::move(end));
    });
  });
}

void ConnectionPool::Accept(Connection connection, const Listener::Guest& guest,
                            const Multiplexer::Host& host) {
  const uint64_t id = ++last_id_;
  accepted_[id] = std::make_unique<Multiplexer>(
      loop_, std::move(connection), guest.service, host,
      [this, id] { return std::move(accepted_.extract(id).mapped()); });
  host.accept(guest.lane, accepted_[id]->Open(guest.lane));
}

void ConnectionPool::Deliver(std::unique_ptr<SharedStream> stream,
                             const Listener::Destination& destination) {
  if (destination.loop == &loop_) return destination.accept(std::move(stream));
  if (destination.loop == nullptr) return;
  auto lane = DialLane(loop_, *destination.loop, stream->wire_version(), destination.accept);
  AddRelay(std::move(stream), std::move(lane));
}

void ConnectionPool::AddRelay(std::unique_ptr<SharedStream> remote,
                              std::unique_ptr<RelayEnd> lane) {
  const uint64_t id = ++last_id_;
  relays_.try_emplace(id, std::move(remote), std::move(lane), relay_count_,
                      [this, id] { relays_.erase(id); });
}

void ConnectionPool::StopServing() {
  relays_.clear();
  accepted_.clear();
}

}  // namespace weir::io
