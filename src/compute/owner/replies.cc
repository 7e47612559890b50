#include "compute/owner/replies.h"

#include <utility>

#include "common/base/check.h"
#include "common/base/fetch_ahead.h"
#include "compute/owner/metrics.h"

namespace weir::owner {
namespace {

using rpc::Code;

constexpr size_t kSpareCountMax = 32;
constexpr size_t kSpareSizeMax = 4 * wire::kBatchSizeWanted;

}  // namespace

Item Replies::Open(rpc::ReplyTo to, wire::OwnerCall type, size_t item_count) {
  WEIR_CHECK(item_count > 0);
  WEIR_CHECK(item_count <= wire::kBatchItemCountMax);
  return {calls_.Add(Call{.to = to,
                          .arrived = loop_.now(),
                          .type = type,
                          .unanswered_count = static_cast<uint32_t>(item_count)})};
}

void Replies::Succeed(Item item, std::string_view body) {
  Call& call = calls_[item.call];
  const Duration wait = loop_.now() - call.arrived;
  if (call.writes()) {
    write_waits.Observe(wait);
    ++totals_.writes;
    totals_.late_writes += wait > wire::LaneTotals::kLateAfter ? 1 : 0;
  } else if (call.type != wire::OwnerCall::kIntentBatch) {
    lookup_waits.Observe(wait);
  }
  Answer(call, item, Code::kOk, body);
}

void Replies::Fail(Item item, Code code, std::string_view detail) {
  WEIR_CHECK(code != Code::kOk);
  Answer(calls_[item.call], item, code, detail);
}

void Replies::Answer(Call& call, Item item, Code code, std::string_view body) {
  WEIR_CHECK(!call.answered[item.index]);
  call.answered[item.index] = true;
  --call.unanswered_count;
  if (!call.is_batch()) {
    AnswerSingle(call, code, body);
    return calls_.Remove(item.call);
  }
  const bool is_first = call.unsent.empty();
  if (is_first && !spares_.empty()) {
    call.unsent = std::move(spares_.back());
    spares_.pop_back();
    PrefetchStart(call.unsent.data());
  }
  const size_t size_before = call.unsent.size();
  Encode(call.unsent, wire::Answer{item.index, code, body});
  call.unsent.PrefetchRoom(call.unsent.size() - size_before);
  if (call.unanswered_count == 0 || call.unsent.size() >= wire::kBatchSizeWanted) {
    Send(item.call);
  } else if (is_first) {
    due_.push_back(item.call);
    turn_end_.Schedule();
  }
}

void Replies::AnswerSingle(const Call& call, Code code, std::string_view body) {
  if (code != Code::kOk) return server_.Fail(call.to, code, body);
  if (call.writes()) return server_.Reply(call.to, wire::Write::Reply{body});
  wire::Get::Reply reply;
  Decode(body, reply) ? server_.Reply(call.to, reply)
                      : server_.Fail(call.to, Code::kRetry, "a replica sent a malformed reply");
}

void Replies::Send(uint32_t index) {
  if (!calls_.Has(index) || calls_[index].unsent.empty()) return;
  Call& call = calls_[index];
  Buffer unsent = std::move(call.unsent);
  const wire::Answers answers{unsent.view()};
  if (call.unanswered_count > 0) {
    call.ended = call.ended || !server_.ReplyInPart(call.to, answers);
  } else {
    if (!call.ended) server_.Reply(call.to, answers);
    calls_.Remove(index);
  }
  unsent.Clear();
  if (spares_.size() < kSpareCountMax && unsent.capacity() <= kSpareSizeMax)
    spares_.push_back(std::move(unsent));
}

}  // namespace weir::owner
