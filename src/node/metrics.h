#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <string>
#include <thread>

namespace httplib {
class Server;
}

namespace weir::node {

// Serves the process's counters at /metrics, in Prometheus's text format, on threads of its own.
class MetricsServer {
 public:
  static absl::StatusOr<std::unique_ptr<MetricsServer>> Start(const std::string& address);
  MetricsServer();
  ~MetricsServer();

  uint16_t port() const { return port_; }

 private:
  std::unique_ptr<httplib::Server> server_;
  uint16_t port_ = 0;
  std::thread thread_;
};

}  // namespace weir::node
