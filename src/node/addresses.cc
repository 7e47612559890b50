#include "node/addresses.h"

#include <unistd.h>

#include <csignal>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "common/base/check.h"
#include "common/io/net/listener.h"
#include "common/io/net/socket.h"
#include "common/io/security/handshake.h"
#include "common/io/security/tls_context.h"

namespace weir::node {
namespace {

constexpr size_t kNameSizeMax = 64;

bool IsWildcard(const std::string& address) {
  const std::string host = ParseAddress(address)->host;
  return host == "0.0.0.0" || host == "[::]";
}

const std::string& Advertised(const NodeOptions& options) {
  return options.advertise.empty() ? options.listen : options.advertise;
}

absl::Status CheckTls(const NodeOptions& options) {
  const io::Credentials& credentials = options.access.credentials;
  if (!credentials.tls) {
    if (!credentials.all_callers_certified) return absl::OkStatus();
    return absl::InvalidArgumentError(
        "--tls-require-client-cert needs --tls-ca-file, --tls-cert-file and --tls-key-file");
  }
  WEIR_TRY(credentials.tls->RequireNodeAt(io::HostOf(Advertised(options))));
  if (!credentials.secret.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "a node with TLS needs --secret-file too, or any client could act as a node");
}

absl::Status CheckCredentials(const io::Credentials& credentials, bool is_compute) {
  if (credentials.secret.empty() && !credentials.password.empty()) {
    return absl::FailedPreconditionError(
        "a node with a password needs --secret-file too, or anyone could act as a node");
  }
  if (is_compute && !credentials.secret.empty() && credentials.password.empty()) {
    return absl::FailedPreconditionError(
        "a compute node with a secret needs --password-file too, or any Redis client could read "
        "and write");
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<HostAndPort> ParseAddress(const std::string& address) {
  if (address.find_first_of("/@") != std::string::npos) {
    // Not quoted, as it may hold a password.
    return absl::InvalidArgumentError("write an address like HOST:PORT, not a URL");
  }
  const size_t colon = address.rfind(':');
  uint32_t port = 0;
  if (colon == 0 || colon == std::string::npos ||
      !absl::SimpleAtoi(address.substr(colon + 1), &port) || port > UINT16_MAX) {
    const bool only_port =
        absl::SimpleAtoi(address.substr(colon == 0 ? 1 : 0), &port) && port <= UINT16_MAX;
    return absl::InvalidArgumentError(
        fmt::format("{} is not an address like HOST:PORT{}", Printable(address),
                    only_port ? fmt::format("; did you mean 127.0.0.1:{}?", port) : ""));
  }
  return HostAndPort{address.substr(0, colon), static_cast<uint16_t>(port)};
}

absl::Status CheckName(const std::string& name) {
  const bool plain = std::ranges::all_of(
      name, [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '_' || c == '.'; });
  if (plain && !name.empty() && name.size() <= kNameSizeMax) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("--name {} is not 1 to {} letters, digits, dots, dashes and underscores",
                  Printable(name), kNameSizeMax));
}

absl::Status CheckExposure(const NodeOptions& options, const std::string& resp) {
  WEIR_TRY(CheckName(options.name));
  const io::Credentials& credentials = options.access.credentials;
  const bool is_compute = !resp.empty();
  std::vector<std::string> addresses = {options.listen, options.metrics};
  if (is_compute) addresses.push_back(resp);
  for (const std::string& address : addresses) {
    WEIR_TRY(ParseAddress(address).status());
    const auto loopback = io::IsLoopback(address);
    WEIR_TRY(loopback.status());
    if (!*loopback &&
        (credentials.secret.empty() || (is_compute && credentials.password.empty()))) {
      return absl::FailedPreconditionError(
          fmt::format("{} is not a loopback address, so the node needs --secret-file{}", address,
                      is_compute ? " and --password-file" : ""));
    }
  }
  WEIR_TRY(ParseAddress(Advertised(options)).status());
  if (IsWildcard(Advertised(options))) {
    return absl::InvalidArgumentError(fmt::format(
        "other nodes cannot connect to {}: give their way to this node with --advertise HOST:PORT",
        Advertised(options)));
  }
  WEIR_TRY(CheckTls(options));
  return CheckCredentials(credentials, is_compute);
}

absl::Status Blame(std::string_view flag, const absl::Status& status) {
  if (status.ok()) return status;
  return {status.code(),
          fmt::format("{}; give {} another address", std::string(status.message()), flag)};
}

std::string PublicAddress(const NodeOptions& options, const std::string& listen, uint16_t port) {
  const std::string& own = Advertised(options);
  return fmt::format("{}:{}", ParseAddress(IsWildcard(listen) ? own : listen)->host, port);
}

control::Membership::Options Application(const NodeOptions& options, uint16_t port,
                                         uint16_t metrics_port) {
  const HostAndPort own = *ParseAddress(Advertised(options));
  // An ordinary stop, so that no supervisor starts it again.
  const auto stop = [] { kill(getpid(), SIGTERM); };
  return {.etcd_endpoints = options.access.etcd_endpoints,
          .member = {.name = options.name,
                     .role = control::Role::kMemory,
                     .address = fmt::format("{}:{}", own.host, own.port == 0 ? port : own.port),
                     .metrics = PublicAddress(options, options.metrics, metrics_port),
                     .lanes = options.lanes,
                     .zone = options.zone,
                     .release = WEIR_VERSION,
                     .wire_version = io::kWireVersion,
                     .known_level = kKnownLevel},
          .ack_disk = options.ack_disk,
          .patience = options.etcd_timeout,
          .on_replaced = stop,
          .on_retired = stop};
}

}  // namespace weir::node
