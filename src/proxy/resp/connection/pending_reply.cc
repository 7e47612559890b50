#include "proxy/resp/connection/pending_reply.h"

namespace weir::resp {

void PendingReply::Fill(Request& from) {
  const Plan& plan = from.plan;
  planned = !plan.empty();
  simple = plan.steps.size() == 1 && !plan.is_exec && !plan.watches &&
           plan.steps.front().report != Operation::Report::kPart;
  watches = plan.watches && !plan.is_exec;
  failed = ridden = overtaken = false;
  if (plan.empty()) {
    std::swap(reply, from.reply);
    kind = Request::Kind::kGet;
    own_size = value_count = 0;
    return;
  }
  state = State::kWaiting;
  kind = from.kind;
  protocol = from.protocol;
  own_size = from.bytes.size() + plan.literals.size() + plan.steps.size() * sizeof(Operation);
  value_count = from.value_count;
  if (!simple) return;
  shape = plan.parts.front().shape;
  key.assign(from.least_key.begin(), from.least_key.end());
}

bool PendingReply::Recycle() {
  reply.Clear();
  return reply.capacity() <= kSpareSizeMax;
}

}  // namespace weir::resp
