#include "node/metrics.h"

#include <fmt/core.h>

#include "base/check.h"
#include "base/types.h"
#include "node/metrics_page.h"

namespace weir::node {
namespace {

constexpr size_t kVisitCountMax = 256;
constexpr size_t kRequestSizeMax = 16 * kKiB;
constexpr Duration kVisitTime = 5s;

std::string Answer(std::string_view request) {
  const bool found = request.starts_with("GET /metrics ") || request.starts_with("GET /metrics?");
  const std::string body = found ? MetricsPage() : "Try /metrics\n";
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
