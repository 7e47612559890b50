#include "proxy/resp/connection/pending_reply.h"

namespace weir::resp {

void PendingReply::Fill(Request& from) {
  const Plan& plan = from.plan;
  planned = !plan.empty();
  simple = plan.steps.size() == 1 && !plan.is_exec && !plan.watches &&
           plan.steps.front().report != Operation::Report::kPart;
  watches = plan.watches && !plan.is_exec;
  failed = ridden = overtaken = sent_early = must_wait = false;
  read_at = {};
  usual = Usual::kNone;
  key_count = plan.steps.size();
  if (plan.empty()) {
    std::swap(reply, from.reply);
    kind = Request::Kind::kGet;
    own_size = value_count = 0;
    return;
  }
  state = State::kWaiting;
  kind = from.kind;
  protocol = from.protocol;
  command = from.command;
  own_size = from.bytes.size() + plan.literals.size() + plan.steps.size() * sizeof(Operation) +
             (plan.scan ? plan.scan->size() : 0);
  value_count = from.value_count;
  if (!simple) return;
  shape = plan.parts.front().shape;
  // Not assign(), which goes byte by byte.
  key.resize(from.least_key.size());
  std::copy(from.least_key.begin(), from.least_key.end(), key.data());
}

size_t PendingReply::held_size() const {
  // A key's place in the window's table, which is seldom half full.
  constexpr size_t kIndexedKeySize = 40;
  return sizeof(PendingReply) + key.capacity() + key_count * kIndexedKeySize +
         predecessors.capacity() * sizeof(Number) +
         std::min(reply.capacity() - reply.size(), kSpareSizeMax) +
         (request ? sizeof(Request) + request->held_size() : 0);
}

bool PendingReply::Recycle() {
  reply.Clear();
  return reply.capacity() <= kSpareSizeMax;
}

}  // namespace weir::resp
