#include "memory/replica/reads/lookup_server.h"

#include <algorithm>
#include <functional>

#include "common/base/check.h"
#include "common/base/counter.h"
#include "memory/replica/reads/read_checks.h"

namespace weir::replica {
namespace {

using rpc::Code;
using Line = io::ReadQueue::Line;

// Above the round trip that it takes to ask another replica.
constexpr Duration kDiskDelayTolerated = 4ms;
constexpr size_t kSpareBufferCountMax = 8;
constexpr size_t kSpareBufferSizeMax = 4 * wire::kBatchSizeWanted;

Counter lookups("weir_replica_lookups_total", "Lookups answered by replicas");
Counter threaded_lookups("weir_replica_threaded_lookups_total",
                         "Cold lookups that needed a thread");

Line LineOf(bool for_write) { return for_write ? Line::kForWriters : Line::kForReaders; }

}  // namespace

void LookupServer::Serve(rpc::ReplyTo to, const wire::LookupBatch& request, Replica& replica) {
  const auto call = std::make_shared<Call>(to, request, replica);
  asked_.clear();
  const auto add = [&](const Item& item) {
    asked_.push_back({call.get(), static_cast<uint32_t>(call->unanswered_count++), item});
  };
  if (!wire::ReadItems<Item>(request.items, add)) {
    return server_.Fail(to, Code::kInvalid, "the batch is malformed");
  }
  context_.loop.CountRequest(asked_.size());
  Begin(*call);
}

void LookupServer::Serve(rpc::ReplyTo to, const wire::Lookup& request, Replica& replica) {
  const auto call = std::make_shared<Call>(to, request, replica);
  asked_ = {
      {call.get(), 0, {request.key, request.slack, request.presence_only, request.for_write}}};
  context_.loop.CountRequest();
  Begin(*call);
}

void LookupServer::Begin(Call& call) {
  Hold(call);
  Replica& replica = *call.replica;
  Contents& contents = *replica.contents();
  const Bounds& bounds = contents.state().range.bounds;
  const wire::ReadPoint& point = call.point;
  // Taking in a few records costs several lookups. A key outside may have come with a join.
  const auto needs_commit = [&](const Asked& asked) {
    return point.at != 0 || contents.applied() + asked.item.slack < point.commit ||
           !bounds.Contains(asked.item.key);
  };
  if (contents.applied() < point.commit && std::ranges::any_of(asked_, needs_commit)) {
    replica.Absorb({.commit = point.commit});
  }
  // From here on the contents stay as they are.
  const std::optional<Refusal> refusal = CheckRead(replica, point);
  const std::optional<Refusal> refusal_within_slack =
      CheckRead(replica, {point.ticket, 0, point.at});
  const wire::Stamp stamp{replica.promised(),
                          point.at != 0 ? point.at : std::max(contents.applied(), point.commit)};
  const auto search = [&] {
    contents.tree().Get(batch_, PositionOf(point), std::bind_front(&LookupServer::OnFound, this));
  };
  size_t served_count = 0;
  for (Asked& asked : asked_) {
    const std::string_view key = asked.item.key;
    if (const auto& own = refusal && needs_commit(asked) ? refusal : refusal_within_slack) {
      Fail(asked, own->code, own->detail);
    } else if (!bounds.Contains(key)) {
      Fail(asked, Code::kElsewhere);
    } else if (replica.credence().Disputes(key)) {
      Fail(asked, Code::kDamaged, kDisputed);
    } else {
      if (!asked.has_pass) ++served_count;
      asked.at = stamp;
      asked.item.key = {};
      in_batch_[batch_.Add(key)] = asked;
      if (!batch_.full()) continue;
      search();
      FinishBatch();
    }
  }
  search();
  lookups.Add(served_count);
}

void LookupServer::Hold(Call& call) {
  if (std::exchange(call.is_held, true)) return;
  held_.push_back(call.shared_from_this());
  turn_end_.Schedule();
}

void LookupServer::FinishBatch() { batch_.Finish(std::bind_front(&LookupServer::OnFound, this)); }

void LookupServer::EndTurn() {
  FinishBatch();
  for (const std::shared_ptr<Call>& call : held_) {
    SendAnswers(*call);
    call->is_held = false;
  }
  held_.clear();
}

void LookupServer::OnFound(size_t number, store::Lookup& found) {
  const Asked& asked = in_batch_[number];
  const std::string_view key = batch_.key(number);
  if (found.cold != nullptr) {
    if (asked.call->declinable &&
        (reads_.delay(LineOf(asked.item.for_write)) > kDiskDelayTolerated ||
         DiskIsStuck(context_.node))) {
      return Fail(asked, Declined());
    }
    return Pursue({asked.call->shared_from_this(), asked, std::move(found.cold), key.size()});
  }
  const size_t size = asked.item.presence_only ? 0 : found.value.value_or("").size();
  if (size <= Quota::kSmallSize || asked.has_pass) return Reply(asked, found.value, found.deadline);
  const ReadGate::Read at_gate{asked.call->to, {size, size}, key.size(), asked.item.for_write};
  const ReadGate::Pass pass = gate_.TryPass(at_gate);
  pass ? Reply(asked, found.value, found.deadline) : AwaitPass(asked, key, at_gate);
}

// The value may be gone by then, so it is looked up again.
void LookupServer::AwaitPass(const Asked& asked, std::string_view key,
                             const ReadGate::Read& at_gate) {
  auto again = [this, call = asked.call->shared_from_this(), asked = asked,
                key = std::string(key)](ReadGate::Pass /*pass*/) mutable {
    {
      const std::lock_guard lock(*call->replica);
      if (!call->replica->Honours(call->point.ticket)) {
        return Fail(asked, Code::kRevoked, "the ticket was revoked");
      }
      asked.item.key = key;
      asked.has_pass = true;
      asked_ = {asked};
      Begin(*call);
    }
    FinishBatch();
  };
  gate_.Wait(at_gate, std::move(again), RefusalOf(asked));
}

void LookupServer::Pursue(ColdRead read) {
  const Asked asked = read.asked;
  const store::ColdLookup::Step step = read.lookup->Advance();
  if (step.done) return Reply(asked, step.value, step.deadline);
  if (step.block_size <= Quota::kSmallSize) {
    Quota::Charge charge = gate_.ChargeSmall(read.key_size, asked.item.for_write);
    if (charge.size() == 0) return Fail(asked, Code::kBusy, "too many reads wait for the disk");
    return ReadBlock(std::move(read), step.read, std::move(charge));
  }
  // Even if only its presence matters, the whole block must pass its checksum.
  const ReadGate::Read at_gate{
      asked.call->to, {step.block_size, 2 * step.block_size}, read.key_size, asked.item.for_write};
  if (ReadGate::Pass pass = gate_.TryPass(at_gate)) {
    return ReadBlock(std::move(read), step.read, std::move(pass));
  }
  if (asked.call->declinable && gate_.delay(at_gate) > kDiskDelayTolerated)
    return Fail(asked, Declined());
  // So many are enough to keep the disk busy, so they give way to the journal.
  auto begin = [this, read = std::move(read), request = step.read](ReadGate::Pass pass) mutable {
    context_.gate.Pass(DiskGate::kRead,
                       [this, read = std::move(read), request, pass = std::move(pass)]() mutable {
                         ReadBlock(std::move(read), request, std::move(pass));
                       });
  };
  gate_.Wait(at_gate, std::move(begin), RefusalOf(asked));
}

template <class Memory>
void LookupServer::ReadBlock(ColdRead read, const std::optional<io::ReadRequest>& request,
                             Memory memory) {
  const Line line = LineOf(read.asked.item.for_write);
  auto next = [this, read = std::move(read), memory = std::move(memory)](bool filled) mutable {
    if (filled) return Pursue(std::move(read));
    threaded_lookups.Add();
    context_.offloader.Run(
        context_.node.environment.readers,
        [lookup = std::move(read.lookup)] { return lookup->Run(); },
        [this, call = read.call, asked = read.asked,
         memory = std::move(memory)](const absl::StatusOr<store::ColdLookup::Step>& last) {
          if (last.ok()) return Reply(asked, last->value, last->deadline);
          Fail(asked, CodeOfFailedRead(last.status()), std::string(last.status().message()));
        });
  };
  // Handing a read to a disk that is stuck can block the loop.
  request && !DiskIsStuck(context_.node) ? reads_.Add(line, *request, std::move(next))
                                         : next(false);
}

ReadGate::Refuse LookupServer::RefusalOf(const Asked& asked) {
  return [this, call = asked.call->shared_from_this(), asked](std::string_view detail) {
    Fail(asked, Code::kBusy, detail);
  };
}

void LookupServer::Reply(const Asked& asked, Value value, UnixMs deadline) {
  Call& call = *asked.call;
  const wire::Get::Reply reply =
      value && asked.item.presence_only
          ? wire::Get::Reply{"", static_cast<uint32_t>(value->size()), deadline, asked.at}
          : wire::Get::Reply{value, 0, deadline, asked.at};
  if (!call.is_batch) return gate_.Reply(call.to, reply);
  // Once for each part.
  if (call.answers.empty() && gate_.Refuses(call.to))
    return Fail(asked, Code::kBusy, ReadGate::kRefused);
  Encode(body_, reply);
  AddAnswer(call, {asked.index, Code::kOk, body_.view()});
  body_.Clear();
  if (body_.capacity() > kSpareBufferSizeMax) body_ = {};
}

void LookupServer::Fail(const Asked& asked, Code code, std::string_view detail) {
  asked.call->is_batch ? AddAnswer(*asked.call, {asked.index, code, detail})
                       : server_.Fail(asked.call->to, code, detail);
}

void LookupServer::AddAnswer(Call& call, const wire::Answer& answer) {
  WEIR_CHECK(call.unanswered_count > 0);
  if (call.answers.capacity() == 0 && !spare_buffers_.empty()) {
    call.answers = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
  }
  Encode(call.answers, answer);
  // A large value leaves while it has its pass, so that the gate never loses sight of it.
  const bool is_due = --call.unanswered_count == 0 || call.answers.size() >= Quota::kSmallSize;
  static_assert(Quota::kSmallSize <= wire::kBatchSizeWanted);
  is_due ? SendAnswers(call) : Hold(call);
}

void LookupServer::SendAnswers(Call& call) {
  if (call.answers.empty()) return;
  Buffer answers = std::move(call.answers);
  gate_.Send(call.to, [&] {
    const wire::Answers part{answers.view()};
    // No reply here is metered, so a part fails only with its connection.
    call.unanswered_count == 0 ? server_.Reply(call.to, part)
                               : void(server_.ReplyInPart(call.to, part));
  });
  if (spare_buffers_.size() == kSpareBufferCountMax || answers.capacity() > kSpareBufferSizeMax)
    return;
  answers.Clear();
  spare_buffers_.push_back(std::move(answers));
}

}  // namespace weir::replica
