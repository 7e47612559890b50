#include "node/metrics.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "common/base/check.h"
#include "common/base/types.h"
#include "common/io/security/tls_context.h"

namespace weir::node {
namespace {

constexpr size_t kVisitCountMax = 256;
constexpr size_t kRequestSizeMax = 16 * kKiB;
constexpr Duration kVisitTime = 5s;

std::string Reply(std::string_view status, std::string_view body, std::string_view header = "") {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4\r\nContent-Length: {}\r\n"
      "{}Connection: close\r\n\r\n{}",
      status, body.size(), header, body);
}

bool Gets(std::string_view request, std::string_view path) {
  return request.starts_with(fmt::format("GET {} ", path)) ||
         request.starts_with(fmt::format("GET {}?", path));
}

std::string BearerToken(std::string_view request) {
  for (const auto line : absl::StrSplit(std::string(request), "\r\n")) {
    const std::vector<std::string> words =
        absl::StrSplit(line, absl::ByAnyChar(": \t"), absl::SkipEmpty());
    if (words.size() == 3 && absl::EqualsIgnoreCase(words[0], "Authorization") &&
        absl::EqualsIgnoreCase(words[1], "Bearer")) {
      return words[2];
    }
  }
  return "";
}

}  // namespace

absl::Status MetricsServer::Open(const std::string& address) {
  auto listener = io::Listener::OpenPlain(
      loop_, address,
      [this] {
        return io::Listener::Destination{&loop_,
                                         [this](auto stream) { Accept(std::move(stream)); }};
      },
      {credentials_, Reply("400 Bad Request", "This port needs TLS: use https://\n"),
       io::CallerKind::kMonitor});
  WEIR_TRY(listener.status());
  listener_ = *std::move(listener);
  return absl::OkStatus();
}

void MetricsServer::Accept(std::unique_ptr<io::Stream> stream) {
  if (visits_.size() == kVisitCountMax) return;
  const uint64_t id = visits_.Add(*this, std::move(stream));
  visits_.Find(id)->id = id;
}

bool MetricsServer::Admits(std::string_view request) const {
  if (credentials_.secret.empty() && credentials_.password.empty()) return true;
  const std::string token = BearerToken(request);
  const auto matches = [&](const std::string& text) {
    return io::SameSignature(token, io::MetricsToken(text));
  };
  return std::ranges::any_of(credentials_.secret.accepted(), matches) ||
         std::ranges::any_of(credentials_.password.accepted(), matches);
}

std::string MetricsServer::Answer(std::string_view request) const {
  if (io::BeginsTls(request)) return Reply("400 Bad Request", "This port has no TLS\n");
  if (Gets(request, "/healthz")) return Reply("200 OK", "Alive\n");
  if (Gets(request, "/readyz")) {
    const std::string_view obstacle = obstacle_();
    if (obstacle.empty()) return Reply("200 OK", "Ready\n");
    return Reply("503 Service Unavailable", fmt::format("Not ready: {}\n", obstacle));
  }
  if (!Admits(request)) {
    return Reply("401 Unauthorized", "Send the bearer token that `weir metrics-token` prints\n",
                 "WWW-Authenticate: Bearer\r\n");
  }
  if (Gets(request, "/metrics")) return Reply("200 OK", MetricsPage(kind_));
  return Reply("404 Not Found", "Try /metrics\n");
}

MetricsServer::Visit::Visit(MetricsServer& owner, std::unique_ptr<io::Stream> connection)
    : server(owner), stream(std::move(connection)), deadline(owner.loop_, [this] { End(); }) {
  stream->Start(*this);
  deadline.After(kVisitTime);
}

size_t MetricsServer::Visit::OnData(std::string_view bytes) {
  if (bytes.size() > kRequestSizeMax) {
    End();
  } else if (io::BeginsTls(bytes) || bytes.find("\r\n\r\n") != std::string_view::npos) {
    stream->Output().Append(server.Answer(bytes));
    stream->Pause(true);
  } else {
    return 0;
  }
  return bytes.size();
}

}  // namespace weir::node
