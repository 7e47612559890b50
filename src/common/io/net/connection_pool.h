#pragma once

#include <map>

#include "common/io/net/listener.h"
#include "common/io/net/multiplexer.h"
#include "common/io/net/relay.h"

namespace weir::io {

// A loop's connections in Weir's own protocol. All its streams to one service of one node share a
// connection, whichever lanes they are from and for, unless they ask for one to their lane alone.
class ConnectionPool {
 public:
  explicit ConnectionPool(EpollLoop& loop) : loop_(loop) {}

  std::unique_ptr<SharedStream> Dial(const Endpoint& endpoint, Sharing sharing);
  // The same for another loop, on whose thread it is called.
  std::unique_ptr<Stream> DialFor(EventLoop& lane, const Endpoint& endpoint);

  void Accept(Connection connection, const Listener::Guest& guest, const Multiplexer::Host& host);
  // The destination may be on another loop.
  void Deliver(std::unique_ptr<SharedStream> stream, const Listener::Destination& destination);

  // Closes the connections that it accepted, and the streams that it carries for other loops.
  void StopServing();

 private:
  using Key = std::tuple<std::string, std::string, Service, uint8_t, std::optional<uint32_t>>;
  using Multiplexers = std::map<uint64_t, std::unique_ptr<Multiplexer>>;

  void AddRelay(std::unique_ptr<SharedStream> remote, std::unique_ptr<RelayEnd> lane);

  EpollLoop& loop_;
  uint64_t last_id_ = 0;
  std::map<Key, Multiplexers> dialed_;
  Multiplexers accepted_;
  size_t relay_count_ = 0;
  std::map<uint64_t, Relay> relays_;
};

}  // namespace weir::io
