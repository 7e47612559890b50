#pragma once

#include "proxy/resp/commands/commands.h"

namespace weir::resp {

// For a session with a login. Fails the call unless its user may do all that has been planned.
bool CheckPermission(const Call& call);

}  // namespace weir::resp
