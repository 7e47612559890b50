#include "proxy/resp/commands/permissions.h"

#include "protocol/wire/permissions.h"

namespace weir::resp {
namespace {

wire::Denial Deny(const io::User& user, const Plan& plan) {
  if (!plan.scan) return wire::DenySteps(user, plan.steps);
  return plan.writes() ? wire::DenyWrite(user, plan.scan->bounds)
                       : wire::DenyRead(user, plan.scan->bounds);
}

}  // namespace

bool CheckPermission(const Call& call) {
  call.request.plan.login = call.session.login;
  const std::optional<std::string> error = PermissionError(call.request.plan);
  if (!error) return true;
  call.request.OnEnded(Status::Code::kDenied);
  call.Fail(*error);
  return false;
}

std::optional<std::string> PermissionError(const Plan& plan) {
  const wire::Denial denial = plan.login ? Deny(plan.login->user(), plan) : std::nullopt;
  return denial ? std::optional("NOPERM " + *denial) : std::nullopt;
}

}  // namespace weir::resp
