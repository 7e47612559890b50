#include "node/metrics.h"

#include <fmt/core.h>
#include <prometheus/text_serializer.h>
#include <unistd.h>

#include <ctime>
#include <fstream>

#include "base/check.h"
#include "base/counter.h"
#include "base/types.h"

namespace weir::node {
namespace {

using prometheus::MetricFamily;
using prometheus::MetricType;

constexpr size_t kVisitCountMax = 256;
constexpr size_t kRequestSizeMax = 16 * kKiB;
constexpr Duration kVisitTime = 5s;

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
    const auto type = counter->name().ends_with("_total") ? MetricType::Counter : MetricType::Gauge;
    families.push_back(Family(counter->name(), counter->help(), type, counter->value()));
  }
  std::ranges::sort(families, {}, &MetricFamily::name);
  return prometheus::TextSerializer().Serialize(families);
}

std::string Answer(std::string_view request) {
  const bool found = request.starts_with("GET /metrics ") || request.starts_with("GET /metrics?");
  const std::string body = found ? Page() : "Try /metrics\n";
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4\r\nContent-Length: {}\r\n"
      "Connection: close\r\n\r\n{}",
      found ? "200 OK" : "404 Not Found", body.size(), body);
}

}  // namespace

absl::Status MetricsServer::Open(const std::string& address) {
  auto listener = io::Listener::OpenPlain(loop_, address, [this] {
    return io::Listener::Destination{&loop_, [this](auto stream) { Accept(std::move(stream)); }};
  });
  WEIR_TRY(listener.status());
  listener_ = *std::move(listener);
  return absl::OkStatus();
}

void MetricsServer::Accept(std::unique_ptr<io::Stream> stream) {
  if (visits_.size() == kVisitCountMax) return;
  const uint64_t id = visits_.Add(*this, std::move(stream));
  visits_.Find(id)->id = id;
}

MetricsServer::Visit::Visit(MetricsServer& owner, std::unique_ptr<io::Stream> connection)
    : server(owner), stream(std::move(connection)), deadline(owner.loop_, [this] { End(); }) {
  stream->Start(*this);
  deadline.After(kVisitTime);
}

size_t MetricsServer::Visit::OnData(std::string_view bytes) {
  if (answered || bytes.size() > kRequestSizeMax) {
    End();
  } else if (bytes.find("\r\n\r\n") == std::string_view::npos) {
    return 0;
  } else {
    stream->Output().Append(Answer(bytes));
    answered = true;
  }
  return bytes.size();
}

}  // namespace weir::node
