#pragma once

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <set>

#include "common/io/loop/loop.h"

namespace weir::rpc {

// For tests: a loop with made-up time, whose connections are in memory and take 50 us each way.
// Its streams must be destroyed before it.
class TestLoop final : public io::Loop {
 public:
  using Accept = std::function<void(std::unique_ptr<io::Stream>)>;

  explicit TestLoop(uint64_t seed = 1) : Loop(seed) { BeginTurn(Instant(1h)); }

  uint64_t WallTime() const override { return (now().time_since_epoch() + clock_error).count(); }
  void Post(Task task) override { posted_.push_back(std::move(task)); }

  std::unique_ptr<io::Stream> Dial(const io::Endpoint& endpoint) override {
    ++dial_counts[endpoint.address];
    Connection& connection = connections_.emplace_back();
    connection.address = endpoint.address;
    connection.wire_version = wire_version;
    return std::make_unique<Handle>(connection, connection.ends[0]);
  }

  // Closes the connections to an address, and loses what they carry.
  void Break(const std::string& address) {
    for (Connection& connection : connections_) connection.broken |= connection.address == address;
  }

  // Holds what the connections that are now open to an address carry one way, as a lost packet
  // does.
  enum class Way : uint8_t { kRequests, kReplies };
  void HoldBack(const std::string& address, Way way, Duration length) {
    for (Connection& connection : connections_) {
      if (connection.address != address) continue;
      connection.ends[static_cast<size_t>(way)].held_until = now() + length;
    }
  }
  size_t ConnectionCount(const std::string& address) const {
    return std::ranges::count_if(connections_, [&](const Connection& connection) {
      return connection.address == address && !connection.broken;
    });
  }

  // Time passes without a turn, as for a program that does not poll.
  void Skip(Duration length) { skipped_ += length; }

  // False if that did not come about in time.
  [[nodiscard]] bool RunUntil(const std::function<bool()>& done, Duration limit = 30s) {
    const Instant end = now() + limit;
    while (!done() && now() < end) Turn(end);
    return done();
  }
  void RunFor(Duration length) {
    for (const Instant end = now() + length; now() < end;) Turn(end);
  }

  std::map<std::string, Accept> listeners;
  // Nothing moves to or from these addresses, and nothing is lost.
  std::set<std::string> stalled;
  // Connections to these addresses fail as their handshakes would, for that reason.
  std::map<std::string, absl::Status> refusals;
  std::map<std::string, int> dial_counts;
  Duration clock_error{};
  size_t request_bytes_per_10ms = SIZE_MAX;  // Of each connection.
  // Of new connections, once they are made. Without it they speak the newest from the start.
  std::optional<uint16_t> wire_version;

 private:
  struct End {
    io::Stream::Receiver* receiver = nullptr;
    Buffer output;
    Buffer input;
    Instant held_until;
    bool paused = false;
    bool has_news = false;
    bool drained = false;
    bool destroyed = false;
  };

  struct Connection {
    std::string address;
    End ends[2];  // The dialler's first.
    bool connected = false;
    bool broken = false;
    std::optional<uint16_t> wire_version;
    absl::Status reason = absl::UnavailableError("connection refused or broken");
  };

  struct Handle final : io::Stream {
    Handle(Connection& whole, End& own) : connection(whole), end(own) {}
    ~Handle() override {
      end.receiver = nullptr;
      end.destroyed = connection.broken = true;
    }
    void Start(Receiver& receiver) override { end.receiver = &receiver; }
    Buffer& Output() override { return end.output; }
    size_t unsent() const override { return end.output.size(); }
    void Pause(bool paused) override { end.has_news |= std::exchange(end.paused, paused); }
    bool ever_connected() const override { return connection.connected; }
    uint16_t wire_version() const override {
      if (!connection.wire_version) return io::kWireVersion;
      return connection.connected ? *connection.wire_version : io::kWireVersionMin;
    }

    Connection& connection;
    End& end;
  };

  void Turn(Instant limit) {
    if (skipped_ > 0ns) BeginTurn(now() + std::exchange(skipped_, 0ns));
    bool busy = !posted_.empty();
    for (Connection& connection : connections_) busy |= Carry(connection);
    BeginTurn(std::max(now(), std::min({limit, next_deadline(), busy ? now() + 50us : limit})));
    for (Task& task : std::exchange(posted_, {})) task();
    for (Connection& connection : connections_) {
      for (End& end : connection.ends) Deliver(connection, end);
    }
    FinishTurn();
    connections_.remove_if([](const Connection& connection) {
      return connection.ends[0].destroyed &&
             (!connection.connected || connection.ends[1].destroyed);
    });
  }

  // Returns whether either end has something to hear.
  bool Carry(Connection& connection) {
    if (!connection.broken && stalled.contains(connection.address)) return false;
    if (!connection.connected && !connection.broken) {
      const auto listener = listeners.find(connection.address);
      const auto refusal = refusals.find(connection.address);
      if (refusal != refusals.end()) connection.reason = refusal->second;
      connection.connected = listener != listeners.end() && refusal == refusals.end();
      connection.broken = !connection.connected;
      if (connection.connected) {
        listener->second(std::make_unique<Handle>(connection, connection.ends[1]));
      }
    }
    bool busy = false;
    for (const int side : {0, 1}) {
      End& from = connection.ends[side];
      End& to = connection.ends[1 - side];
      if (!connection.broken && !to.paused && !from.output.empty() && now() >= from.held_until) {
        const size_t size =
            std::min(from.output.size(), side == 0 ? request_bytes_per_10ms : SIZE_MAX);
        to.input.Append(from.output.view().substr(0, size));
        from.output.Consume(size);
        to.has_news = true;
        from.drained = from.output.empty();
        if (!from.drained) from.held_until = now() + 10ms;
      }
      busy |= to.receiver != nullptr && (connection.broken || (to.has_news && !to.paused));
    }
    return busy;
  }

  static void Deliver(Connection& connection, End& end) {
    if (end.receiver != nullptr && connection.broken) {
      std::exchange(end.receiver, nullptr)->OnClose(connection.reason);
    }
    if (end.receiver != nullptr && std::exchange(end.drained, false)) end.receiver->OnDrained();
    if (end.receiver != nullptr && !end.paused && std::exchange(end.has_news, false)) {
      end.input.Consume(end.receiver->OnData(end.input.view()));
    }
  }

  std::list<Connection> connections_;
  std::vector<Task> posted_;
  Duration skipped_{};
};

}  // namespace weir::rpc
