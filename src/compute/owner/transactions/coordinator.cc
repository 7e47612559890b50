#include "compute/owner/transactions/coordinator.h"

#include "common/base/counter.h"

namespace weir::owner {
namespace {

using rpc::Code;
using Kind = wire::IntentCall::Kind;

// For so long from a vote, a transaction may keep a younger request waiting for that lock. It about
// doubles each time that it has not been enough, so that one which is merely slow still ends.
constexpr Duration kFirstPatience = 20ms;
// Its own steps, a value that one of them rewrites, and the home's key for each part.
constexpr size_t kDeliveriesSizeMax = 3 * kMiB;
constexpr size_t kReservationCountMax = 4 * kGroupCountMax;
constexpr uint64_t kUnusedUsMax = 1h / 1us;

Counter decided("weir_owner_transactions_total", "Transactions across groups that were decided");
Counter aborts("weir_owner_transaction_aborts_total",
               "Locks that a transaction across groups gave up, to take them again");

}  // namespace

Coordinator::Transaction::~Transaction() {
  if (coordinator_ != nullptr) coordinator_->End(*this);
}

Coordinator::Coordinator(Lane& lane, Messenger& messenger, Replicator& log, Wake wake)
    : lane_(lane), messenger_(messenger), log_(log), wake_(std::move(wake)) {
  for (const log::IntentId id : log.state().deliveries.ids())
    undelivered_.Push({log.appended(), id});
}

void Coordinator::Stop() {
  stopped_ = true;
  StopListening();
  lifetime_.Renew();
  undelivered_ = {};
}

void Coordinator::Begin(Transaction& transaction, uint64_t tag, Instant due,
                        Intake::Ticket ticket) {
  WEIR_CHECK(std::exchange(transaction.coordinator_, this) == nullptr);
  transaction.origin_.own_key = transaction.steps().front().key;
  transaction.origin_.rank = messenger_.NewRank();
  transaction.tag_ = tag;
  transaction.began_at_ = lane_.loop.now();
  transaction.due_ = due;
  transaction.ticket_ = std::move(ticket);
  transaction.patience_ = kFirstPatience;
  transaction.parts_.resize(transaction.part_count());
  Advance(transaction);
}

// A pause may have stopped this node's clock, and the parts' last uses would then seem too early.
// So a write with a due time also waits for the witnesses: see KeyUses.
bool Coordinator::Waits(const Transaction& transaction) const {
  if (transaction.failure_ != Code::kOk) return false;
  return transaction.unanswered_count_ > 0 ||
         (transaction.origin_.sender != kNobody &&
          lane_.lease_holder.lease_periods().confirmed() <= transaction.voted_at_);
}

// The parts that were released are asked again only now. So whoever waited for their locks has had
// its turn, and none is taken while another part is out of reach.
void Coordinator::Advance(Transaction& transaction) {
  if (transaction.failure_ != Code::kOk) return wake_(transaction.tag_);
  if (transaction.unanswered_count_ > 0) return;
  for (uint32_t part = 0; part < transaction.parts_.size(); ++part) {
    if (transaction.parts_[part].stage == Stage::kIdle) Prepare(transaction, part);
  }
  if (transaction.unanswered_count_ > 0) {
    // By chance, or two that wait for each other might always give way together.
    if (std::exchange(transaction.was_slow_, false))
      transaction.patience_ +=
          transaction.patience_ / 2 + Duration(lane_.loop.Random() % transaction.patience_.count());
    return;
  }
  Intake::OnVotes(transaction.ticket_);
  if (transaction.origin_.sender == kNobody) return wake_(transaction.tag_);
  transaction.voted_at_ = lane_.loop.ExactNow();
  unwitnessed_.Push({transaction.voted_at_, transaction.tag_});
  AskWitnesses();
}

void Coordinator::AskWitnesses() {
  if (unwitnessed_.empty() || std::exchange(asks_witnesses_, true)) return;
  lease::LeasePeriods& periods = lane_.lease_holder.lease_periods();
  periods.AfterConfirming(unwitnessed_.front().first, lane_.loop, lifetime_.Guard([this, &periods] {
    asks_witnesses_ = false;
    while (!unwitnessed_.empty() && unwitnessed_.front().first < periods.confirmed())
      wake_(unwitnessed_.Pop().second);
    AskWitnesses();
  }));
}

void Coordinator::Prepare(Transaction& transaction, uint32_t part) {
  operations_.Clear();
  transaction.PutPrepare(part, operations_);
  wire::IntentCall call = transaction.origin_;
  call.intent = messenger_.NewId();
  call.operations = operations_.view();
  call.due_in_us = std::max<Duration>(transaction.due_ - lane_.loop.now(), 0ns) / 1us;
  call.overdue_us = std::max<Duration>(lane_.loop.now() - transaction.due_, 0ns) / 1us;
  transaction.parts_[part].intent = call.intent;
  transaction.parts_[part].stage = Stage::kPreparing;
  ++transaction.unanswered_count_;
  running_[call.intent] = {&transaction, part};
  messenger_.Send(call, *this);
}

void Coordinator::Release(Transaction& transaction, uint32_t part) {
  aborts.Add();
  ++lane_.totals.aborts.value;
  transaction.parts_[part].stage = Stage::kReleasing;
  ++transaction.unanswered_count_;
  Abort(transaction.parts_[part].intent, transaction.KeyOf(part));
}

// A Prepare that is still out is aborted when it is answered.
void Coordinator::End(Transaction& transaction) {
  for (uint32_t part = 0; part < transaction.parts_.size(); ++part) {
    const auto& [intent, stage, voted_at, memory] = transaction.parts_[part];
    if (stage != Stage::kIdle) running_.erase(intent);
    if (stage == Stage::kVoted) Abort(intent, transaction.KeyOf(part));
  }
}

void Coordinator::Abort(log::IntentId intent, std::string_view key) {
  WEIR_CHECK(!log_.state().deliveries.Has(intent));
  if (stopped_) return;
  messenger_.Send({.kind = Kind::kFinish, .intent = intent, .operations = NamingOnly(key)}, *this);
}

bool Coordinator::ClocksClash(const Transaction& transaction, const Effect& effect, TimeSpan clocks,
                              TimeSpan now) const {
  const auto age = static_cast<UnixMs>((lane_.loop.now() - transaction.began_at_) / 1ms);
  return transaction.LeadOverParts(now) > age + kSkewMax || transaction.EndsAtOnce(effect, clocks);
}

bool Coordinator::PutDeliveries(const Transaction& transaction, Effect& effect, TimeSpan now,
                                Buffer& out) {
  out.Clear();
  Spread::SortMutations(effect);
  for (uint32_t part = 0; part < transaction.parts_.size(); ++part) {
    operations_.Clear();
    transaction.PutFinish(part, effect, now, operations_);
    delivery_.Clear();
    Encode(delivery_, log::Delivery{transaction.parts_[part].intent, transaction.origin_.own_key,
                                    operations_.view()});
    Encode(out, delivery_.view());
  }
  transaction.DropParts(effect);
  return out.size() <= kDeliveriesSizeMax;
}

void Coordinator::OnDecided(Transaction& transaction) {
  WEIR_CHECK(std::exchange(transaction.coordinator_, nullptr) == this);
  WEIR_CHECK(transaction.failure_ == Code::kOk);
  decided.Add();
  for (const Transaction::Part& part : transaction.parts_) {
    WEIR_CHECK(part.stage == Stage::kVoted);
    running_.erase(part.intent);
    undelivered_.Push({log_.appended(), part.intent});
  }
}

// A split may have taken it away.
void Coordinator::Deliver(log::IntentId intent) {
  if (const std::optional<log::Delivery> delivery = log_.state().deliveries.Find(intent))
    messenger_.Send({.kind = Kind::kFinish, .intent = intent, .operations = delivery->operations},
                    *this);
}

void Coordinator::ReserveParts(const Transaction& transaction) {
  for (uint32_t part = 0; part < transaction.part_count(); ++part) {
    operations_.Clear();
    transaction.PutEnds(part, operations_);
    messenger_.Send({.kind = Kind::kReserve,
                     .operations = operations_.view(),
                     .sender = transaction.origin_.sender},
                    *this);
  }
}

void Coordinator::OnAsked(const wire::IntentCall& ask) {
  if (log_.state().deliveries.Has(ask.intent)) return;
  const auto found = running_.find(ask.intent);
  if (found == running_.end()) {
    // A later owner may have asked for it.
    return log_.AfterRound(
        log_.NextRound(),
        lifetime_.Guard([this, intent = ask.intent, key = std::string(ask.own_key)](bool ours) {
          if (ours) Abort(intent, key);
        }));
  }
  const auto [transaction, part] = found->second;
  if (transaction->parts_[part].stage != Stage::kVoted) return;
  const bool is_slow =
      lane_.loop.now() - transaction->parts_[part].voted_at >= transaction->patience_;
  transaction->was_slow_ = transaction->was_slow_ || is_slow;
  if (is_slow || ask.rank < transaction->rank()) Release(*transaction, part);
}

void Coordinator::OnAnswer(const Messenger::Sent& call, Code code, std::string_view body) {
  if (call.kind == Kind::kReserve) return OnReserved(code, body);
  const auto found = running_.find(call.intent);
  if (found == running_.end()) {
    if (call.kind == Kind::kPrepare) {
      if (code == Code::kOk || code == Code::kLost) Abort(call.intent, call.key);
    } else {
      OnFinished(call.intent, code);
    }
    return;
  }
  const auto [transaction, part] = found->second;
  Stage& stage = transaction->parts_[part].stage;
  WEIR_CHECK(stage == (call.kind == Kind::kPrepare ? Stage::kPreparing : Stage::kReleasing));
  --transaction->unanswered_count_;
  stage = Stage::kIdle;
  if (call.kind == Kind::kPrepare) OnVote(*transaction, part, code, body);
  if (stage == Stage::kIdle) running_.erase(call.intent);
  Advance(*transaction);
}

void Coordinator::OnReserved(Code code, std::string_view body) {
  if (reserved_at_.size() >= kReservationCountMax) reserved_at_.clear();
  if (uint64_t id = 0; code == Code::kOk && Decode(body, id) && id != 0)
    reserved_at_.try_emplace(id, lane_.loop.ExactNow());
}

void Coordinator::OnFinished(log::IntentId intent, Code code) {
  stuck_.erase(intent);
  if (!log_.state().deliveries.Has(intent)) return;
  if (code == Code::kOk)
    return log_.AppendEntry({.kind = log::Entry::Kind::kForget, .id = intent}, {});
  stuck_.insert(intent);
  Deliver(intent);
}

void Coordinator::OnVote(Transaction& transaction, uint32_t part, Code code,
                         std::string_view body) {
  const auto fail = [&](Code why, std::string_view detail) {
    transaction.failure_ = why;
    transaction.detail_ = detail;
  };
  if (code == Code::kLost) return Release(transaction, part);
  if (code != Code::kOk) return fail(code, body);
  Transaction::Part& voter = transaction.parts_[part];
  voter.stage = Stage::kVoted;
  voter.voted_at = lane_.loop.now();
  transaction.votes_size_ += body.size() - voter.memory.size();
  if (transaction.votes_size_ > kVotesSizeMax) return fail(Code::kTooLarge, kVotesTooLarge);
  if (!lane_.reads_memory.HasRoom(body.size()))
    return fail(Code::kBusy, "too many reads are waiting");
  voter.memory = {lane_.reads_memory, body.size()};
  wire::Vote vote;
  if (!Decode(body, vote) || !transaction.TakeVote(part, vote))
    return fail(Code::kBusy, "another owner sent a malformed vote");
  if (transaction.origin_.sender == kNobody) return;
  const auto unused_us = static_cast<int64_t>(std::min(vote.unused_us, kUnusedUsMax));
  // That is late by the vote's commit and its way here, which for a long one may exceed the lease.
  Instant use = lane_.loop.ExactNow() - unused_us * 1us;
  if (const auto reserved = reserved_at_.extract(vote.reservation))
    use = std::min(use, reserved.mapped());
  transaction.last_use_ = std::max(transaction.last_use_, use);
}

}  // namespace weir::owner
