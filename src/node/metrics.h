#pragma once

#include "common/base/slot_table.h"
#include "common/io/net/listener.h"
#include "node/metrics_page.h"

namespace weir::node {

// Serves the process's counters at /metrics, in Prometheus's text format. It speaks just enough
// HTTP for that, because cpp-httplib's server buffers a request line of any length.
// With a secret or a password, it demands the token of either, except for /healthz and /readyz.
// Destroy it as a listener: after its loop has stopped.
class MetricsServer {
 public:
  // Why the process cannot serve; empty if it can. It is asked on `loop`, and anybody may read it.
  using Obstacle = std::function<std::string_view()>;

  MetricsServer(io::EventLoop& loop, ProcessKind kind, io::Credentials credentials,
                Obstacle obstacle)
      : loop_(loop),
        kind_(kind),
        credentials_(std::move(credentials)),
        obstacle_(std::move(obstacle)) {}

  absl::Status Open(const std::string& address);
  uint16_t port() const { return listener_->port(); }

 private:
  // One request. The connection lasts until the answer is sent, or for a few seconds.
  struct Visit final : io::Stream::Receiver {
    Visit(MetricsServer& owner, std::unique_ptr<io::Stream> connection);
    size_t OnData(std::string_view bytes) override;
    void OnDrained() override { End(); }
    void OnClose(const absl::Status& /*reason*/) override { End(); }
    void End() { server.visits_.Remove(id); }

    MetricsServer& server;
    uint64_t id = 0;
    std::unique_ptr<io::Stream> stream;
    io::Timer deadline;
  };

  void Accept(std::unique_ptr<io::Stream> stream);
  bool Admits(std::string_view request) const;
  std::string Answer(std::string_view request) const;

  io::EventLoop& loop_;
  const ProcessKind kind_;
  const io::Credentials credentials_;
  const Obstacle obstacle_;
  SlotTable<Visit> visits_;
  std::unique_ptr<io::Listener> listener_;
};

}  // namespace weir::node
