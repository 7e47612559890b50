#include "compute/owner/reads/reads.h"

#include <climits>

#include "common/base/counter.h"

namespace weir::owner {
namespace {

using rpc::Code;

// With its attempts. Its keys come on top, here and in each attempt that is unsent.
constexpr size_t kReadSize = 768;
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

size_t SizeOf(const wire::Lookup::Reply& reply) { return reply.value ? reply.value->size() : 0; }
size_t SizeOf(const wire::ReadRows::Reply& reply) { return reply.rows.size(); }

size_t SizeOfKeys(const wire::Lookup& call) { return call.key.size(); }
size_t SizeOfKeys(const wire::ReadRows& call) {
  return call.interval.start.size() + call.interval.end.size();
}

}  // namespace

template <class Call>
Reads<Call>::Reads(Lane& lane)
    : loop_(lane.loop),
      server_(lane.server),
      memory_(lane.reads_memory),
      peers_(lane.peers),
      fresh_(loop_, kLookPeriod, [this](uint64_t id) { OnLate(id); }),
      watched_(loop_, kLookPeriod, [this](uint64_t id) { OnLate(id); }),
      overdue_(loop_, kOverduePeriod, [this](uint64_t id) { OnLate(id); }) {}

template <class Call>
void Reads<Call>::Start(Replicator& log, Call call, Confirm confirm, Recipient recipient,
                        rpc::ReplyTo caller) {
  const size_t size = kReadSize + 3 * SizeOfKeys(call);
  if (!memory_.HasRoom(size)) {
    return Deliver(recipient, {.code = Code::kBusy, .detail = "too many reads are waiting"});
  }
  const uint64_t id = reads_.Add();
  Read& read = *reads_.Find(id);
  read.log = &log;
  read.memory = {memory_, size};
  read.call = std::move(call);
  read.call.point.commit = log.commit();
  if constexpr (requires { call.key; }) {
    read.key.assign(read.call.key.begin(), read.call.key.end());
    read.call.key = {read.key.data(), read.key.size()};
  }
  read.round = confirm == Confirm::kYes ? log.NextRound() : 0;
  read.session = caller.session;
  if (caller.session != 0) read.sheddable = server_.sheddable();
  read.recipient = std::move(recipient);
  read.deadline = loop_.now() + Replicator::kPatience;
  hedge_credit_ = std::min(hedge_credit_ + 1, kHedgeCreditMax);
  ++read_count_;
  if (std::is_same_v<Call, wire::Lookup> && loop_.now() >= next_review_) ReviewShares();
  Send(id, read, /*first=*/true);
  lateness_.CountRead();
  fresh_.set_patience(lateness_.threshold());
  fresh_.Add(0, id);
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
const Follower* Reads<Call>::Choose(const Read& read) {
  const std::deque<Follower>& followers = read.log->followers();
  const RangeId range = read.log->range().id;
  const size_t count = followers.size();
  const Follower* best = nullptr;
  int best_size = INT_MIN;
  for (size_t i = 0; i < count; ++i) {
    const Follower& follower = followers[(range + i) % count];
    if (!follower.votes() || !follower.streaming() || follower.written() < read.call.point.commit ||
        std::ranges::count(read.attempts, &follower, &Attempt::follower) > 0) {
      continue;
    }
    ReadShare& share = follower.peer().read_share();
    int size = -1;
    if (!follower.peer().quiet()) {
      if (std::is_same_v<Call, wire::Lookup> && share.TakeProbe(loop_.now())) return &follower;
      const uint64_t range_hash = (range + i) * 0x9e3779b97f4a7c15 >> 32;
      size = share.Takes(ReadShare::RankOf(range_hash, read_count_)) ? INT_MAX : share.size();
      if (size == INT_MAX && best_size < size && !share.may_be_slow()) return &follower;
    }
    if (size > best_size) std::tie(best, best_size) = std::pair(&follower, size);
  }
  return best;
}

template <class Call>
bool Reads<Call>::Send(uint64_t id, Read& read, bool first) {
  const Follower* follower = Choose(read);
  if (follower != nullptr) SendTo(*follower, id, read, first);
  return follower != nullptr;
}

template <class Call>
void Reads<Call>::SendTo(const Follower& follower, uint64_t id, Read& read, bool first) {
  read.call.point.ticket = follower.ticket();
  read.call.declinable = first;
  follower.peer().ExpectAnswer();
  const auto call = follower.peer().calls().Call(
      read.call, [this, id](const Result& result) { OnAnswer(id, result); }, &read, read.sheddable);
  read.attempts.emplace_back(&follower, call, loop_.now());
}

template <class Call>
void Reads<Call>::OnAnswer(uint64_t id, const Result& result) {
  Read& read = *reads_.Find(id);
  if (result.ok()) reply_size_ = std::max(reply_size_ / 8 * 7, SizeOf(result.reply));
  if (result.ok() || result.code == Code::kInvalid) return Finish(id, result);
  if (result.code == Code::kOverloaded) {
    return Finish(id, {.code = Code::kBusy, .detail = "the key's replica is overloaded"});
  }
  if (result.code == Code::kElsewhere) return Finish(id, {.code = Code::kRetry});
  ++read.failures;
  read.damaged += result.code == Code::kDamaged ? 1 : 0;
  if (Send(id, read) || read.failures < read.attempts.size()) return;
  // An intact copy that is away gets half the time to return. The client would not wait for all.
  const size_t member_count = read.log->range().replicas.size();
  const bool waited = loop_.now() >= read.deadline - Replicator::kPatience / 2;
  const bool all_damaged =
      result.code == Code::kDamaged && (read.damaged + read.log->CountLost() >= member_count ||
                                        (waited && read.damaged > member_count / 2));
  // A first kBusy may only have declined. Asking full queues for longer would add to the overload.
  if (result.code == Code::kExpired || all_damaged ||
      (result.code == Code::kBusy && std::exchange(read.found_busy, true))) {
    return Finish(id, result);
  }
  // All who could be asked have failed. OnLate() starts over.
  read.attempts.clear();
  read.failures = read.damaged = 0;
}

template <class Call>
bool Reads<Call>::MayHedge(const Read& read) const {
  if (hedge_count_ * reply_size_ >= kHedgedSizeMax) return false;
  if (hedge_credit_ >= kHedgeCost) return true;
  return read.attempts.back().follower->peer().quiet() &&
         (hedge_credit_ - kHedgeCost >= -kHedgeDebtMax || read.look_count >= kThriftyLookCount);
}

// While all replicas are late, a hedge would only make them later.
template <class Call>
void Reads<Call>::Hedge(uint64_t id, Read& read) {
  const Follower* other = Choose(read);
  if (other == nullptr) return;
  const Attempt& last = read.attempts.back();
  const bool may_be_sooner =
      other->peer().quiet() ? read.look_count >= kPromptLookCount
                            : last.follower->peer().quiet() ||
                                  2 * other->peer().read_share().delay() < loop_.now() - last.sent;
  if (!may_be_sooner) return;
  SendTo(*other, id, read, /*first=*/false);
  hedges.Add();
  ++read.hedge_count;
  ++hedge_count_;
  hedge_credit_ = std::max(hedge_credit_ - kHedgeCost, -kHedgeDebtMax);
}

template <class Call>
void Reads<Call>::OnLate(uint64_t id) {
  Read* read = reads_.Find(id);
  if (read == nullptr) return;
  if (read->session != 0 && !server_.IsOpen({.session = read->session})) {
    return Finish(id, {.code = Code::kRetry});
  }
  if (loop_.now() >= read->deadline) {
    return Finish(id, {.code = Code::kBusy, .detail = "no replica of the range answers"});
  }
  if (read->look_count == 0) lateness_.CountLate();
  if (read->attempts.empty()) {
    Send(id, *read);
  } else if (MayHedge(*read)) {
    Hedge(id, *read);
  }
  // Looking often at all the reads of an overloaded lane would add to the overload.
  (++read->look_count < kPromptLookCount ? watched_ : overdue_).Add(0, id);
}

template <class Call>
void Reads<Call>::Finish(uint64_t id, const Result& result) {
  Read& read = *reads_.Find(id);
  for (const Attempt& attempt : read.attempts) {
    Peer& peer = attempt.follower->peer();
    peer.calls().Abandon(attempt.call);
    if (std::is_same_v<Call, wire::Lookup>) peer.read_share().OnLookup(loop_.now() - attempt.sent);
  }
  hedge_count_ -= read.hedge_count;
  Replicator& log = *read.log;
  const uint64_t round = read.round;
  Recipient recipient = std::move(read.recipient);
  reads_.Remove(id);
  if (!result.ok() || log.confirmed(round)) return Deliver(recipient, result);
  const size_t size = kReadSize + SizeOf(result.reply);
  if (!memory_.HasRoom(SizeOf(result.reply))) {
    return Deliver(recipient, {.code = Code::kBusy, .detail = "too many reads await their quorum"});
  }
  const auto place = unconfirmed_.Add(std::move(recipient), Quota::Charge(memory_, size));
  scratch_.Reserve(size);
  Encode(scratch_, result.reply);
  unconfirmed_[place].reply = unconfirmed_[place].bytes.Take(scratch_);
  log.AfterRound(round, [this, place](bool ours) {
    Result held{.code = ours ? Code::kOk : Code::kRetry};
    WEIR_CHECK(Decode(unconfirmed_[place].reply, held.reply));
    Deliver(unconfirmed_[place].recipient, held);
    unconfirmed_.Remove(place);
  });
}

template <class Call>
void Reads<Call>::Deliver(Recipient& recipient, const Result& result) {
  if (result.code == Code::kBusy) refused.Add();
  if (Done* done = std::get_if<Done>(&recipient)) return (*done)(result);
  const Requester to = std::get<Requester>(recipient);
  if (result.ok()) lookup_waits.Observe(loop_.now() - to.arrived);
  result.ok() ? server_.Reply(to, result.reply) : server_.Fail(to, result.code, result.detail);
}

template <class Call>
void Reads<Call>::Abort(const Replicator& log) {
  for (const uint64_t id : reads_.Ids()) {
    const Read* read = reads_.Find(id);
    if (read != nullptr && read->log == &log) Finish(id, {.code = Code::kRetry});
  }
}

template class Reads<wire::Lookup>;
template class Reads<wire::ReadRows>;

}  // namespace weir::owner
