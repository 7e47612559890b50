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
  const wire::Denial denial = Deny(call.session.login->user(), call.request.plan);
  if (denial) call.Fail("NOPERM " + *denial);
  return !denial;
}

}  // namespace weir::resp
