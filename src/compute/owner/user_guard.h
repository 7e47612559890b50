#pragma once

#include "common/io/security/users.h"
#include "common/rpc/server.h"

namespace weir::owner {

// Holds a connection to its user's keys. It denies any call for which it has no rule.
rpc::Guard GuardFor(io::Login login);

}  // namespace weir::owner
