#include "compute/owner/reads/reads.h"

#include <algorithm>
#include <climits>

#include "common/base/check.h"
#include "common/base/counter.h"
#include "common/base/fetch_ahead.h"
#include "compute/owner/replication/absentees.h"

namespace weir::owner {
namespace {

using rpc::Code;

// A read's keys come on top, here and in each attempt that is unsent.
constexpr size_t kBatchSize = 512;
constexpr size_t kReadSize = 256;
// Of the likely replies to one batch, which is hedged as a whole.
constexpr size_t kBatchReplySizeMax = 256 * kKiB;
constexpr size_t kForeseenCount = 6;
constexpr size_t kSubjectSize = 4 * kCacheLineSize;
constexpr size_t kSpareCountMax = 64;
constexpr size_t kSpareSizeMax = 64 * kKiB;
constexpr Duration kLookPeriod = 5ms;
constexpr size_t kPromptLookCount = 8;
// After so many looks, a read whose node is quiet is hedged whatever that costs.
constexpr size_t kThriftyLookCount = 3;
constexpr Duration kOverduePeriod = 100ms;
constexpr int64_t kHedgeCost = 20;
constexpr int64_t kHedgeCreditMax = 1000 * kHedgeCost;
// For the reads that a node had when it went quiet. One that is overloaded goes quiet all the time.
constexpr int64_t kHedgeDebtMax = 2000 * kHedgeCost;
// Of their likely replies. Large reads are late for their size, and hedges would only treble that.
constexpr size_t kHedgedSizeMax = 4 * kMiB;

Counter hedges("weir_owner_read_hedges_total", "Reads sent to a second replica for being late");
Counter refused("weir_owner_reads_refused_total",
                "Reads that found too many waiting, or no replica");

size_t SizeOfKeys(const wire::Lookup& call) { return call.key.size(); }
size_t SizeOfKeys(const wire::ReadRows& call) {
  return call.interval.start.size() + call.interval.end.size();
}

// A call whose reply is left as it came.
template <class Call>
struct Undecoded : Call {
  struct Reply {
    bool GetFrom(Reader& reader) {
      bytes = std::exchange(reader, Reader()).rest();
      return true;
    }

    std::string_view bytes;
  };
};

template <class Visit>
bool ReadAnswers(std::string_view bytes, Visit visit) {
  ReadAhead ahead(bytes);
  for (Reader reader(bytes); !reader.done();) {
    wire::Answer answer;
    if (!reader(answer)) return false;
    ahead.Leave(reader.rest());
    visit(answer);
  }
  return true;
}

// The one at the start of the bytes. Returns its size.
size_t ReadItem(std::string_view bytes, wire::LookupBatch::Item& item) {
  wire::LookupBatch::Item::Context none;
  Reader reader(bytes);
  WEIR_CHECK(item.Get(reader, none));
  return bytes.size() - reader.rest().size();
}

std::string_view BytesOfItem(const Buffer& items, size_t offset) {
  wire::LookupBatch::Item item;
  const std::string_view rest = items.view().substr(offset);
  return rest.substr(0, ReadItem(rest, item));
}

}  // namespace

template <class Call>
wire::LookupBatch::Item Reads<Call>::Result::asked() const {
  wire::LookupBatch::Item asked;
  ReadItem(item, asked);
  return asked;
}

template <class Call>
Reads<Call>::Reads(Lane& lane)
    : loop_(lane.loop),
      server_(lane.server),
      replies_(lane.replies),
      memory_(lane.reads_memory),
      peers_(lane.peers),
      fresh_(loop_, kLookPeriod, [this](Id id) { OnLate(id); }),
      watched_(loop_, kLookPeriod, [this](Id id) { OnLate(id); }),
      overdue_(loop_, kOverduePeriod, [this](Id id) { OnLate(id); }) {}

template <class Call>
void Reads<Call>::Start(Replicator& log, const Call& call, Confirm confirm, Recipient&& recipient,
                        uint64_t session, Subject subject, LookupOrder::Stamp stamp) {
  const size_t size = kReadSize + 3 * SizeOfKeys(call);
  if (!memory_.HasRoom(kBatchSize + size))
    return Fail(recipient, Code::kBusy, "too many reads are waiting");
  Batch& batch = BatchFor(log, call, session != 0 ? server_.sheddable() : rpc::Sheddable::kNo);
  Charge(batch, size);
  PrefetchAhead(
      &batch.reads.emplace_back(std::move(recipient), session, batch.items.size(), confirm));
  batch.reads.back().stamp = stamp;
  if (subject.start != nullptr) {
    batch.subjects.resize(batch.reads.size());
    batch.subjects.back() = subject;
    PrefetchAhead(&batch.subjects.back());
  }
  ++batch.asked_count;
  if constexpr (kLooksUp) {
    wire::LookupBatch::Item::Context none;
    wire::LookupBatch::Item{call.key, call.slack, call.presence_only, call.for_write}.Put(
        batch.items, none);
    PrefetchAhead(batch.items.data() + batch.items.size());
  }
  if (confirm == Confirm::kYes) batch.round = log.NextRound();
  lateness_.CountRead();
}

template <class Call>
auto Reads<Call>::AddBatch(Replicator& log, const Call& call, rpc::Sheddable sheddable) -> Id {
  const Id id = batches_.Add();
  Batch& batch = batches_[id];
  if (!spares_.empty()) {
    static_cast<Contents&>(batch) = std::move(spares_.back());
    spares_.pop_back();
    PrefetchStart(batch.reads.data());
    PrefetchStart(batch.items.data());
  }
  batch.log = &log;
  if constexpr (kLooksUp) {
    batch.call.point = call.point;
  } else {
    batch.call = call;
  }
  batch.memory = {memory_, kBatchSize};
  batch.sheddable = sheddable;
  return id;
}

// A lookup's slack counts from the commit point at which it began.
template <class Call>
auto Reads<Call>::BatchFor(Replicator& log, const Call& call, rpc::Sheddable sheddable) -> Batch& {
  Batch*& open = open_[{&log, sheddable}];
  if (kLooksUp && open != nullptr && open->call.point.commit == log.commit() &&
      open->call.point.at == call.point.at && open->asked_count < wire::kBatchItemCountMax &&
      open->items.size() < wire::kBatchSizeWanted &&
      open->asked_count * reply_size_ < kBatchReplySizeMax) {
    return *open;
  }
  unsent_.push_back(AddBatch(log, call, sheddable));
  turn_end_.Schedule();
  open = &batches_[unsent_.back()];
  open->call.point.commit = log.commit();
  open->appended = log.appended();
  open->deadline = loop_.now() + Replicator::kPatience;
  return *open;
}

template <class Call>
void Reads<Call>::Launch() {
  open_.clear();
  if (kLooksUp && loop_.now() >= next_review_) ReviewShares();
  fresh_.set_patience(lateness_.threshold());
  for (const Id id : unsent_) {
    Batch* batch = batches_.Find(id);
    if (batch == nullptr) continue;
    hedge_credit_ = std::min(hedge_credit_ + batch->asked_count, kHedgeCreditMax);
    ++batch_count_;
    Send(id, *batch, /*first=*/true);
    fresh_.Add(0, id);
  }
  unsent_.clear();
}

template <class Call>
void Reads<Call>::ReviewShares() {
  next_review_ = loop_.now() + ReadShare::kReviewPeriod;
  std::vector<ReadShare*> shares;
  shares.reserve(peers_.size());
  for (auto& [name, peer] : peers_) shares.push_back(&peer.read_share());
  ReadShare::Review(loop_.now(), shares);
}

// A range's reads favour one replica, so that only that one's memory need hold its hot data. Those
// beyond its share go to the next. A read that it declines needs a disk wherever it goes.
template <class Call>
const Follower* Reads<Call>::Choose(const Batch& batch) {
  const std::deque<Follower>& followers = batch.log->followers();
  const RangeId range = batch.log->range().id;
  const size_t count = followers.size();
  const Follower* best = nullptr;
  int best_size = INT_MIN;
  for (size_t i = 0; i < count; ++i) {
    const Follower& follower = followers[(range + i) % count];
    if (!follower.votes() || !follower.streaming() ||
        follower.written() < batch.call.point.commit ||
        std::ranges::count(batch.attempts, &follower, &Attempt::follower) > 0) {
      continue;
    }
    ReadShare& share = follower.peer().read_share();
    int size = -1;
    if (!follower.peer().quiet()) {
      if (kLooksUp && share.TakeProbe(loop_.now())) return &follower;
      const uint64_t range_hash = (range + i) * 0x9e3779b97f4a7c15 >> 32;
      size = share.Takes(ReadShare::RankOf(range_hash, batch_count_)) ? INT_MAX : share.size();
      if (size == INT_MAX && best_size < size && !share.may_be_slow()) return &follower;
    }
    if (size > best_size) std::tie(best, best_size) = std::pair(&follower, size);
  }
  return best;
}

template <class Call>
bool Reads<Call>::Send(Id id, Batch& batch, bool first) {
  const Follower* follower = Choose(batch);
  if (follower != nullptr) SendTo(*follower, id, batch, first);
  return follower != nullptr;
}

template <class Call>
void Reads<Call>::SendTo(const Follower& follower, Id id, Batch& batch, bool first) {
  batch.call.point.ticket = follower.ticket();
  batch.call.declinable = first;
  follower.peer().ExpectAnswer();
  batch.attempts.push_back({&follower, loop_.now(), ++batch.attempt_count});
  if constexpr (kLooksUp) {
    Attempt& attempt = batch.attempts.back();
    rpc::Caller& caller = follower.peer().calls();
    const bool takes_batches =
        caller.connected() && caller.wire_version() >= wire::kFirstVersionWithBatches;
    const bool is_whole = takes_batches && batch.asked_count == batch.reads.size();
    scratch_.Clear();
    for (uint32_t index = 0; !is_whole && index < batch.reads.size(); ++index) {
      const Read& read = batch.reads[index];
      if (read.stage != Read::Stage::kAsked) continue;
      if (takes_batches) {
        attempt.indexes.push_back(index);
        scratch_.Append(BytesOfItem(batch.items, read.offset));
        continue;
      }
      wire::LookupBatch::Item item;
      ReadItem(batch.items.view().substr(read.offset), item);
      SendSingle(
          id, batch,
          {batch.call.point, item.key, item.presence_only, item.slack, first, item.for_write},
          index);
    }
    if (!takes_batches) return;
    attempt.calls.push_back(caller.Call(
        wire::LookupBatch{batch.call.point, first, (is_whole ? batch.items : scratch_).view()},
        [this, id, serial = attempt.serial](const auto& result) { OnReply(id, serial, result); },
        &batch, batch.sheddable));
  } else {
    SendSingle(id, batch, batch.call, /*index=*/0);
  }
}

template <class Call>
void Reads<Call>::SendSingle(Id id, Batch& batch, const Call& call, uint32_t index) {
  Attempt& attempt = batch.attempts.back();
  const auto on_reply = [this, id, serial = attempt.serial, index](const auto& result) {
    Batch& asking = *batches_.Find(id);
    OnAnswer(id, asking, serial,
             {index, result.code, result.ok() ? result.reply.bytes : result.detail},
             asking.log->confirmed(asking.round));
    Settle(id);
  };
  attempt.calls.push_back(attempt.follower->peer().calls().Call(Undecoded<Call>{call}, on_reply,
                                                                &batch, batch.sheddable));
}

template <class Call>
void Reads<Call>::OnReply(Id id, uint32_t serial, const rpc::Result<wire::Answers>& result) {
  Batch& batch = *batches_.Find(id);
  const auto attempt = std::ranges::find(batch.attempts, serial, &Attempt::serial);
  WEIR_CHECK(attempt != batch.attempts.end());
  // An answer may add or end attempts.
  const std::vector<uint32_t> indexes = attempt->indexes;
  const size_t count = indexes.empty() ? batch.reads.size() : indexes.size();
  PrefetchObjects(std::span(batch.reads));
  PrefetchObjects(std::span(batch.subjects));
  const bool is_confirmed = batch.log->confirmed(batch.round);
  size_t foreseen_count = 0;
  const bool is_sound = ReadAnswers(result.reply.items, [&](wire::Answer& answer) {
    if (answer.index >= count) return;
    if (!indexes.empty()) answer.index = indexes[answer.index];
    // Most answers come in order.
    foreseen_count = std::max<size_t>(foreseen_count, answer.index);
    for (; foreseen_count <= answer.index + kForeseenCount; ++foreseen_count)
      Foresee(batch, foreseen_count);
    OnAnswer(id, batch, serial, answer, is_confirmed);
  });
  if (batch.asked_count > 0 && (!result.is_part || !is_sound))
    OnFailure(id, batch, serial, result.ok() ? Code::kLost : result.code, result.detail);
  Settle(id);
}

template <class Call>
void Reads<Call>::Foresee(const Batch& batch, size_t index) {
  if (index < batch.reads.size()) PrefetchAhead(&batch.reads[index]);
  const auto is_awaited = [&](size_t one) {
    return one < batch.subjects.size() && batch.subjects[one].start != nullptr &&
           batch.reads[one].stage == Read::Stage::kAsked;
  };
  if (is_awaited(index)) Prefetch(batch.subjects[index].start, kSubjectSize);
  if (const size_t near = index - kForeseenCount / 2; is_awaited(near))
    batch.subjects[near].foresee(batch.subjects[near].start);
}

template <class Call>
void Reads<Call>::OnAnswer(Id id, Batch& batch, uint32_t serial, wire::Answer answer,
                           bool is_confirmed) {
  Read& read = batch.reads[answer.index];
  if (read.stage != Read::Stage::kAsked) return;
  if (answer.code != Code::kOk) {
    if (batch.reads.size() == 1) return OnFailure(id, batch, serial, answer.code, answer.body);
    const Id own = Detach(batch, serial, answer.index);
    OnFailure(own, batches_[own], serial, answer.code, answer.body);
    return Settle(own);
  }
  reply_size_ = std::max(reply_size_ / 8 * 7, answer.body.size());
  Buffer unstamped;
  if (kLooksUp && read.stamp != LookupOrder::Stamp::kAlways)
    Unstamp(batch, read, answer, unstamped);
  if (batch.log->opened_at() >= batch.appended && MayHavePassedIntent(batch, read, answer.body)) {
    EndAsking(batch, read, Read::Stage::kDone);
    Fail(read.recipient, Code::kRetry, "the key may have been locked meanwhile");
  } else if (read.confirm == Confirm::kNo || is_confirmed) {
    EndAsking(batch, read, Read::Stage::kDone);
    Deliver(batch, read, answer.body);
  } else if (memory_.HasRoom(answer.body.size())) {
    EndAsking(batch, read, Read::Stage::kUnconfirmed);
    Charge(batch, answer.body.size());
    Encode(batch.unconfirmed, answer);
  } else {
    EndAsking(batch, read, Read::Stage::kDone);
    Fail(read.recipient, Code::kBusy, "too many reads await their quorum");
  }
}

// A replica answers a lookup from its newest state. If the lookup was long on its way, that may
// have an addition to a counter, and lack an earlier one whose intent was opened after the lookup
// began.
template <class Call>
bool Reads<Call>::MayHavePassedIntent(const Batch& batch, const Read& read, std::string_view body) {
  wire::Lookup::Reply reply;
  return kLooksUp && read.confirm == Confirm::kYes && Decode(body, reply) &&
         reply.at.position > batch.appended;
}

// A marked write begins a record, so one that was logged after the lookup began lies beyond.
template <class Call>
void Reads<Call>::Unstamp(const Batch& batch, const Read& read, wire::Answer& answer,
                          Buffer& room) {
  const bool is_passed = read.stamp == LookupOrder::Stamp::kNever;
  if (!is_passed) {
    if (batch.call.point.at != 0 || batch.log->last_mark() < batch.appended) return;
    wire::LookupBatch::Item asked;
    ReadItem(batch.items.view().substr(read.offset), asked);
    if (batch.log->last_mark(Hash(asked.key)) < batch.appended) return;
  }
  wire::Lookup::Reply reply;
  if (!Decode(answer.body, reply) || (!is_passed && reply.at.position <= batch.appended)) return;
  reply.at = {};
  batch.log->KeepMarks();
  Encode(room, reply);
  answer.body = room.view();
}

// The new batch knows of the attempts that have failed, and of the one that is about to.
template <class Call>
auto Reads<Call>::Detach(Batch& batch, uint32_t serial, uint32_t index) -> Id {
  const Id id = AddBatch(*batch.log, batch.call, batch.sheddable);
  Batch& own = batches_[id];
  Read& read = batch.reads[index];
  own.items.Append(BytesOfItem(batch.items, read.offset));
  Charge(own, kReadSize + 3 * own.items.size());
  own.reads.emplace_back(std::move(read.recipient), read.session, 0, read.confirm);
  own.reads.back().stamp = read.stamp;
  own.asked_count = 1;
  read.stage = Read::Stage::kDone;
  --batch.asked_count;
  for (const Attempt& attempt : batch.attempts) {
    if (attempt.has_failed || attempt.serial == serial)
      own.attempts.push_back({attempt.follower, attempt.sent, attempt.serial, attempt.has_failed});
  }
  own.round = batch.round;
  own.appended = batch.appended;
  own.deadline = batch.deadline;
  own.attempt_count = batch.attempt_count;
  own.damaged_count = batch.damaged_count;
  own.look_count = batch.look_count;
  own.found_busy = batch.found_busy;
  (own.look_count == 0 ? fresh_ : watched_).Add(0, id);
  return id;
}

// Of all the reads that are still asked for.
template <class Call>
void Reads<Call>::OnFailure(Id id, Batch& batch, uint32_t serial, Code code,
                            std::string_view detail) {
  const auto attempt = std::ranges::find(batch.attempts, serial, &Attempt::serial);
  if (attempt == batch.attempts.end() || std::exchange(attempt->has_failed, true)) return;
  for (const rpc::Caller::CallId call : attempt->calls)
    attempt->follower->peer().calls().Abandon(call);
  if (code == Code::kInvalid) return FailAsked(batch, code, detail);
  if (code == Code::kOverloaded)
    return FailAsked(batch, Code::kBusy, "the key's replica is overloaded");
  if (code == Code::kElsewhere) return FailAsked(batch, Code::kRetry);
  batch.damaged_count += code == Code::kDamaged ? 1 : 0;
  if (Send(id, batch) || !std::ranges::all_of(batch.attempts, &Attempt::has_failed)) return;
  // An intact copy that is away gets half the time to return. The client would not wait for all.
  const size_t member_count = batch.log->range().replicas.size();
  const bool waited = loop_.now() >= batch.deadline - Replicator::kPatience / 2;
  const bool all_damaged =
      code == Code::kDamaged && (batch.damaged_count + batch.log->CountLost() >= member_count ||
                                 (waited && batch.damaged_count > member_count / 2));
  // A first kBusy may only have declined. Asking full queues for longer would add to the overload.
  if (code == Code::kExpired || all_damaged ||
      (code == Code::kBusy && std::exchange(batch.found_busy, true))) {
    return FailAsked(batch, code, detail);
  }
  // All who could be asked have failed. OnLate() starts over.
  batch.attempts.clear();
  batch.damaged_count = 0;
}

template <class Call>
void Reads<Call>::OnRound(Id id, bool ours) {
  Batch* batch = batches_.Find(id);
  if (batch == nullptr) return;
  const std::string why = ours ? "" : NamingAbsentees("the range has no quorum", *batch->log);
  WEIR_CHECK(ReadAnswers(batch->unconfirmed.view(), [&](const wire::Answer& answer) {
    Read& read = batch->reads[answer.index];
    WEIR_CHECK(std::exchange(read.stage, Read::Stage::kDone) == Read::Stage::kUnconfirmed);
    ours ? Deliver(*batch, read, answer.body) : Fail(read.recipient, Code::kRetry, why);
  }));
  batch->unconfirmed.Clear();
  batch->awaits_round = false;
  Settle(id);
}

template <class Call>
bool Reads<Call>::MayHedge(const Batch& batch) const {
  if (hedged_count_ * reply_size_ >= kHedgedSizeMax) return false;
  const int64_t cost = kHedgeCost * batch.asked_count;
  if (hedge_credit_ >= cost) return true;
  return batch.attempts.back().follower->peer().quiet() &&
         (hedge_credit_ - cost >= -kHedgeDebtMax || batch.look_count >= kThriftyLookCount);
}

// While all replicas are late, a hedge would only make them later.
template <class Call>
void Reads<Call>::Hedge(Id id, Batch& batch) {
  const Follower* other = Choose(batch);
  if (other == nullptr) return;
  const Attempt& last = batch.attempts.back();
  const bool may_be_sooner =
      other->peer().quiet() ? batch.look_count >= kPromptLookCount
                            : last.follower->peer().quiet() ||
                                  2 * other->peer().read_share().delay() < loop_.now() - last.sent;
  if (!may_be_sooner) return;
  SendTo(*other, id, batch, /*first=*/false);
  hedges.Add(batch.asked_count);
  batch.hedged_count += batch.asked_count;
  hedged_count_ += batch.asked_count;
  hedge_credit_ = std::max(hedge_credit_ - kHedgeCost * batch.asked_count, -kHedgeDebtMax);
}

template <class Call>
void Reads<Call>::OnLate(Id id) {
  Batch* batch = batches_.Find(id);
  if (batch == nullptr || batch->asked_count == 0) return;
  if (kLooksUp && batch->log->last_mark() >= batch->appended)
    batch->log->floor().KeepBriefly(batch->call.point.commit, loop_.now());
  for (Read& read : batch->reads) {
    if (read.stage != Read::Stage::kAsked) continue;
    if (read.session != 0 && !server_.IsOpen({.session = read.session})) {
      EndAsking(*batch, read, Read::Stage::kDone);
      Fail(read.recipient, Code::kRetry, {});
    } else if (batch->look_count == 0) {
      lateness_.CountLate();
    }
  }
  if (loop_.now() >= batch->deadline)
    FailAsked(*batch, Code::kBusy, NamingAbsentees("no replica of the range answers", *batch->log));
  if (batch->asked_count == 0) return Settle(id);
  if (batch->attempts.empty()) {
    Send(id, *batch);
  } else if (MayHedge(*batch)) {
    Hedge(id, *batch);
  }
  // Looking often at all the reads of an overloaded lane would add to the overload.
  (++batch->look_count < kPromptLookCount ? watched_ : overdue_).Add(0, id);
}

template <class Call>
void Reads<Call>::EndAsking(Batch& batch, Read& read, typename Read::Stage next) {
  WEIR_CHECK(std::exchange(read.stage, next) == Read::Stage::kAsked);
  --batch.asked_count;
  if (!kLooksUp) return;
  for (const Attempt& attempt : batch.attempts)
    attempt.follower->peer().read_share().OnLookup(loop_.now() - attempt.sent);
}

template <class Call>
void Reads<Call>::FailAsked(Batch& batch, Code code, std::string_view detail) {
  for (Read& read : batch.reads) {
    if (read.stage != Read::Stage::kAsked) continue;
    EndAsking(batch, read, Read::Stage::kDone);
    Fail(read.recipient, code, detail);
  }
}

template <class Call>
void Reads<Call>::Deliver(const Batch& batch, Read& read, std::string_view body) {
  if (const Item* item = std::get_if<Item>(&read.recipient)) return replies_.Succeed(*item, body);
  Result result{.body = body, .is_ordered = read.stamp != LookupOrder::Stamp::kAlways};
  if (!Decode(body, result.reply))
    return Fail(read.recipient, Code::kRetry, "a replica sent a malformed reply");
  result.item = batch.items.view().substr(read.offset);
  std::get<Done>(read.recipient)(result);
}

template <class Call>
void Reads<Call>::Fail(Recipient& recipient, Code code, std::string_view detail) {
  if (code == Code::kBusy) refused.Add();
  if (const Item* item = std::get_if<Item>(&recipient)) return replies_.Fail(*item, code, detail);
  std::get<Done>(recipient)({.code = code, .body = detail});
}

template <class Call>
void Reads<Call>::Settle(Id id) {
  Batch& batch = *batches_.Find(id);
  if (batch.asked_count == 0) {
    for (const Attempt& attempt : batch.attempts) {
      for (const rpc::Caller::CallId call : attempt.calls)
        attempt.follower->peer().calls().Abandon(call);
    }
    batch.attempts.clear();
    hedged_count_ -= std::exchange(batch.hedged_count, 0);
  }
  if (!batch.unconfirmed.empty()) {
    if (std::exchange(batch.awaits_round, true)) return;
    return batch.log->AfterRound(batch.round, [this, id](bool ours) { OnRound(id, ours); });
  }
  if (batch.asked_count > 0) return;
  if (spares_.size() < kSpareCountMax && batch.items.capacity() <= kSpareSizeMax &&
      batch.unconfirmed.capacity() <= kSpareSizeMax) {
    batch.reads.clear();
    batch.subjects.clear();
    batch.items.Clear();
    spares_.push_back(std::move(batch));
  }
  batches_.Remove(id);
}

template <class Call>
void Reads<Call>::Abort(const Replicator& log) {
  open_.clear();
  for (const Id id : batches_.Ids()) {
    Batch* batch = batches_.Find(id);
    if (batch == nullptr || batch->log != &log) continue;
    FailAsked(*batch, Code::kRetry);
    OnRound(id, /*ours=*/false);
  }
}

template class Reads<wire::Lookup>;
template class Reads<wire::ReadRows>;

}  // namespace weir::owner
