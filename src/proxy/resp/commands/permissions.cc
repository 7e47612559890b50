#include "proxy/resp/commands/permissions.h"

#include <chrono>

#include "protocol/wire/permissions.h"

namespace weir::resp {
namespace {

std::optional<std::string> ErrorOf(const wire::Denial& denial) {
  return denial ? std::optional("NOPERM " + *denial) : std::nullopt;
}

wire::Denial Deny(const io::User& user, const Plan& plan) {
  if (!plan.scan) {
    const auto now = std::chrono::system_clock::now().time_since_epoch();
    return wire::DenyTransaction(user, plan.steps, now / 1ms);
  }
  return plan.writes() ? wire::DenyWrite(user, plan.scan->bounds)
                       : wire::DenyRead(user, plan.scan->bounds);
}

}  // namespace

bool CheckPermission(const Call& call) {
  Plan& plan = call.request.plan;
  plan.login = call.session.login;
  const std::optional<std::string> error =
      call.session.transaction ? ErrorOf(wire::DenySteps(plan.login->user(), plan.steps))
                               : PermissionError(plan);
  if (!error) return true;
  call.request.OnEnded(Status::Code::kDenied);
  call.Fail(*error);
  return false;
}

std::optional<std::string> PermissionError(const Plan& plan) {
  return plan.login ? ErrorOf(Deny(plan.login->user(), plan)) : std::nullopt;
}

void LogIfRangeDelete(const Call& call) {
  const Plan& plan = call.request.plan;
  if (!plan.scan || !plan.writes()) return;
  const ClientRecord& client = call.session.record;
  const Bounds& keys = plan.scan->bounds;
  wire::LogRangeDelete(client.names().user, client.address, keys.start, keys.end);
}

}  // namespace weir::resp
