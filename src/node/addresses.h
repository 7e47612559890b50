#pragma once

#include "control/membership/membership.h"
#include "node/options.h"

namespace weir::node {

struct HostAndPort {
  std::string host;  // An IPv6 address keeps its brackets.
  uint16_t port = 0;
};
absl::StatusOr<HostAndPort> ParseAddress(const std::string& address);

absl::Status CheckName(const std::string& name);

// Refuses a malformed name or address, and any address beyond loopback without the credentials
// that guard it, and a certificate that peers would reject.
// `resp` is empty for a memory node.
absl::Status CheckExposure(const NodeOptions& options, const std::string& resp);

// Adds the flag to a failure's message.
absl::Status Blame(std::string_view flag, const absl::Status& status);

// Where other machines reach a port that the node has bound for `listen`. The options must have
// passed CheckExposure().
std::string PublicAddress(const NodeOptions& options, const std::string& listen, uint16_t port);

// A memory node's terms for joining; a compute node adds its role and its RESP address.
control::Membership::Options Application(const NodeOptions& options, uint16_t port,
                                         uint16_t metrics_port);

}  // namespace weir::node
