#pragma once

#include <functional>
#include <map>

#include "testing/sim/world/process.h"

namespace weir::sim {

// The links between hosts. A cut link holds bytes back until it is mended, as TCP does.
class Network {
 public:
  // Where a process sends a new connection: `accept` runs in a turn of `loop`.
  struct Destination {
    Loop* loop = nullptr;
    std::function<void(std::unique_ptr<io::Stream>)> accept;
  };
  using Listener = std::function<Destination(const io::Endpoint&)>;
  // Gets each end of each new connection, and returns the stream to use in its place.
  using Tap = std::function<std::unique_ptr<io::Stream>(std::unique_ptr<io::Stream>, io::Service,
                                                        bool accepted)>;

  Network(World& world, const Physics& physics) : world_(world), physics_(physics) {}

  // A null listener refuses connections.
  void Listen(const Host& host, Listener listener);
  std::unique_ptr<io::Stream> Dial(Loop& loop, const io::Endpoint& endpoint);
  void set_tap(Tap tap) { tap_ = std::move(tap); }

  // In one direction.
  void Cut(const Host& from, const Host& to, Duration until);
  Duration CutUntil(const Host& from, const Host& to) const;
  // Likewise. All that is sent from now on takes so long at least.
  void SetLag(const Host& from, const Host& to, Duration lag) { lags_[{&from, &to}] = lag; }
  Duration LagOf(const Host& from, const Host& to) const;
  // Breaks about one in `odds` of the host's connections. The two ends find out at different times.
  void Reset(const Host& host, uint64_t odds);

  // Holds back about half of the streams to and from the host, each by itself and for up to
  // `length`, so that what was sent later on the others overtakes them.
  void HoldBack(const Host& host, Duration length);

  // For `size` bytes that cannot arrive before `earliest`.
  Duration ArrivalTime(Duration earliest, size_t size);
  // How long it takes to notice that a peer has gone without a word.
  Duration Silence();
  Duration latency() const;

  World& world() const { return world_; }
  const Physics& physics() const { return physics_; }

 private:
  struct Port {
    const Host* host = nullptr;
    Listener listener;
  };

  void Connect(const std::shared_ptr<Socket>& caller, const io::Endpoint& endpoint,
               Duration deadline);

  World& world_;
  const Physics& physics_;
  Tap tap_ = [](auto stream, io::Service /*service*/, bool /*accepted*/) { return stream; };
  std::map<std::string, Port> ports_;
  std::map<std::pair<const Host*, const Host*>, Duration> cuts_;  // Never iterated.
  std::map<std::pair<const Host*, const Host*>, Duration> lags_;  // Likewise.
  std::vector<std::weak_ptr<Socket>> sockets_;
};

}  // namespace weir::sim
