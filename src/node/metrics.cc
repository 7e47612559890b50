#include "node/metrics.h"

#include <absl/strings/strip.h>
#include <fmt/core.h>
#include <httplib.h>
#include <prometheus/text_serializer.h>
#include <unistd.h>

#include <ctime>
#include <fstream>

#include "base/check.h"
#include "base/counter.h"
#include "base/types.h"
#include "io/socket.h"
#include "io/thread_pool.h"
#include "node/addresses.h"

namespace weir::node {
namespace {

using prometheus::MetricFamily;
using prometheus::MetricType;

constexpr size_t kThreadCount = 2;
constexpr Duration kPeerTimeout = 1s;

MetricFamily Family(std::string_view name, std::string_view help, MetricType type, double value) {
  return {std::string(name), std::string(help), type, {{.counter = {value}, .gauge = {value}}}};
}

double ResidentBytes() {
  double total_pages = 0;
  double resident_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

std::string Page() {
  std::vector<MetricFamily> families = {
      Family("process_cpu_seconds_total", "User and system CPU time.", MetricType::Counter,
             static_cast<double>(std::clock()) / CLOCKS_PER_SEC),
      Family("process_resident_memory_bytes", "Resident memory.", MetricType::Gauge,
             ResidentBytes())};
  for (const Counter* counter : Counter::All()) {
    families.push_back(
        Family(counter->name(), counter->help(), MetricType::Counter, counter->value()));
  }
  std::ranges::sort(families, {}, &MetricFamily::name);
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace

MetricsServer::MetricsServer() : server_(std::make_unique<httplib::Server>()) {
  server_->new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
  // httplib's default, SO_REUSEPORT, would let two nodes share a port without a word.
  server_->set_socket_options([](int socket) {
    const int yes = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  });
  server_->set_keep_alive_max_count(1);
  server_->set_keep_alive_timeout(kPeerTimeout / 1s);
  server_->set_read_timeout(kPeerTimeout);
  server_->set_write_timeout(kPeerTimeout);
  // Answering before routing means that no request's body is ever read.
  server_->set_pre_routing_handler([](const httplib::Request& request, httplib::Response& reply) {
    if (request.method == "GET" && request.path == "/metrics") {
      reply.set_content(Page(), "text/plain; version=0.0.4");
    } else {
      reply.status = 404;
    }
    return httplib::Server::HandlerResponse::Handled;
  });
}

absl::StatusOr<std::unique_ptr<MetricsServer>> MetricsServer::Start(const std::string& address) {
  const auto parsed = ParseAddress(address);
  WEIR_TRY(parsed.status());
  const std::string host(absl::StripSuffix(absl::StripPrefix(parsed->host, "["), "]"));
  auto metrics = std::make_unique<MetricsServer>();
  httplib::Server& server = *metrics->server_;
  const int port = parsed->port == 0                         ? server.bind_to_any_port(host)
                   : server.bind_to_port(host, parsed->port) ? parsed->port
                                                             : -1;
  if (port < 0) {
    const absl::Status cause = io::SocketError(errno);
    return absl::UnavailableError(
        fmt::format("cannot listen on {} for metrics: {}", address, std::string(cause.message())));
  }
  metrics->port_ = port;
  metrics->thread_ = std::thread([&server] {
    io::NameThisThread("metrics");
    server.listen_after_bind();
  });
  // Until then, stop() would do nothing.
  while (!server.is_running()) std::this_thread::sleep_for(1ms);
  return metrics;
}

MetricsServer::~MetricsServer() {
  server_->stop();
  if (thread_.joinable()) thread_.join();
}

}  // namespace weir::node
