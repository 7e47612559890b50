#pragma once

#include "proxy/resp/commands/commands.h"

namespace weir::resp {

// For a session with a login. Fails the call unless its user may do all that has been planned.
bool CheckPermission(const Call& call);
// The error for a plan that has passed that check, if its user has since lost a right that it
// needs.
std::optional<std::string> PermissionError(const Plan& plan);
// For a call that has been planned and permitted, whoever its user is.
void LogIfRangeDelete(const Call& call);

}  // namespace weir::resp
