#include "compute/owner/service.h"

#include <fmt/core.h>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <list>
#include <set>

#include "common/base/counter.h"
#include "common/io/security/refused_file.h"
#include "compute/owner/arrivals.h"
#include "compute/owner/feed/lane_poll.h"
#include "compute/owner/gauges.h"
#include "compute/owner/missed_copies.h"
#include "compute/owner/reads/lane_holds.h"
#include "compute/owner/short_lists.h"
#include "compute/owner/standby/choice.h"
#include "compute/owner/standby/owner_watch.h"
#include "compute/owner/standby/standbys.h"
#include "compute/owner/takeover/claim.h"
#include "compute/owner/takeover/cleanup.h"
#include "compute/owner/vouchers.h"
#include "compute/owner/writes/number_limit.h"
#include "protocol/topology/cursor_table.h"
#include "protocol/topology/key_ranks.h"
#include "protocol/wire/home_step.h"
#include "protocol/wire/mark_calls.h"
#include "protocol/wire/operations.h"

namespace weir::owner {
namespace {

using rpc::Code;
using wire::kBoundSizeMax;

Counter alarms("weir_standby_takeovers_total",
               "Take-overs begun as the standby of a stalled owner");

// The key that a request is routed by, or with `below`, the key just before it.
struct Target {
  std::string_view key;
  bool below = false;

  bool IsIn(const Bounds& bounds) const {
    if (!below) return bounds.Contains(key);
    return key.empty() ? bounds.end.empty()
                       : key > bounds.start && (bounds.end.empty() || key <= bounds.end);
  }
};

// An item on its way to its range.
struct ItemRequester : Item {
  Instant noted = Instant::min();  // As in Requester.
};

wire::ReadingParty PartyOf(const auto& read) { return read.party; }
wire::ReadingParty PartyOf(const wire::OrderedGet& read) { return read.get.party; }

size_t CountWrites(wire::OwnerCall type, std::string_view fields) {
  size_t count = type == wire::Write::kType ? 1 : 0;
  if (WithShortLists<wire::WriteBatch> call;
      type == wire::WriteBatch::kType && Decode(fields, call))
    std::ignore =
        wire::ReadItems<wire::WriteBatch::Item>(call.request.items, [&](auto&) { ++count; });
  return count;
}

// Finds the range that a request is for.
class LaneService final : public Service, Claim::Host, lease::LeaseHolder::Lane {
 public:
  LaneService(io::Loop& loop, Directory& directory, lease::LeaseHolder& lease_holder,
              Options options)
      : lane_{loop, directory, lease_holder, std::move(options)}, queues_(lane_) {
    lease_holder.AddLane(loop, *this);
    lane_.key_uses.set_probe([this](RangeId id) {
      const auto claim = claims_.find(id);
      if (claim == claims_.end()) return false;
      if (ServedRange* range = claim->second.serving()) range->log().NextRound();
      return true;
    });
    lane_.on_large_outcomes = [this](RangeId id, size_t size) {
      standbys_.NoteRetryBytes(id, size);
    };
    Offer<WithShortLists<wire::Write>, wire::Get, wire::Scan, wire::Hold, wire::Release, wire::Pin,
          wire::Unpin, wire::Renew, wire::Ping, wire::Roster, wire::Extend>(rpc::Audience::kAll);
    Offer<WithShortLists<wire::WriteBatch>, wire::GetBatch>(rpc::Audience::kAll);
    Offer<wire::Cursor, wire::Vouch, wire::OrderedGet>(rpc::Audience::kAll);
    Offer<wire::PreparePurge, wire::RecallCommit, wire::RecallUses>(rpc::Audience::kTrusted);
    Offer<wire::EnterPhase, wire::LoadRows>(rpc::Audience::kTrusted);
    Offer<wire::Take, wire::Split, wire::Report, wire::Reconfigure, wire::Evict, wire::Join,
          wire::Confirm>(rpc::Audience::kTrusted);
    Offer<wire::AwaitMoves>(rpc::Audience::kAll);
    Offer<wire::Cover, wire::HotKeys, wire::IntentBatch>(rpc::Audience::kTrusted);
    Offer<wire::OpenFeed, wire::PollFeed, wire::ReadFeed>(rpc::Audience::kAll);
    lane_.server.Bound<wire::Get, wire::OrderedGet, wire::GetBatch, wire::Scan, wire::PollFeed,
                       wire::ReadFeed>(loop, lane_.options.shares.connections);
    lane_.server.ShedUnderOverload(loop, [this](uint8_t type, std::string_view fields) {
      const size_t count = CountWrites(wire::OwnerCall{type}, fields);
      CountRefusal(Refusal::kLane, count);
      lane_.totals.refused_writes += count;
    });
    Offer<wire::HoldLane, wire::ReleaseLane>(rpc::Audience::kAll);
    // Many routes may come at once, and one review does for all.
    const auto review = lifetime_.Guard([this] { review_timer_.Within(0s); });
    directory.Listen(this, [&loop, review] { loop.Post(review); });
  }
  ~LaneService() override { lane_.directory.StopListening(this); }

  void Accept(std::unique_ptr<io::Stream> stream, bool trusted, rpc::Guard guard) override {
    lane_.server.Accept(std::move(stream), trusted, std::move(guard));
  }

  void Stop(Task on_answered, Task on_closed) override {
    lane_.loop.Hurry(kStopHurryLength);
    standbys_.Dismiss();
    owner_watch_.Stop();
    move_feed_.AnswerAll();
    lane_.load_watch.Stop();
    lane_.server.Stop(std::move(on_answered), std::move(on_closed));
  }

  void VisitLogs(const std::function<void(const Replicator&)>& visit) override {
    for (auto& [id, claim] : claims_) {
      if (const Replicator* log = claim.log()) visit(*log);
    }
  }

 private:
  template <class... Requests>
  void Offer(rpc::Audience audience) {
    (lane_.server.Handle<Requests>(
         [this](rpc::ReplyTo to, const Requests& request) {
           Handle({to, lane_.loop.now()}, request);
         },
         audience),
     ...);
  }

  // Null if no range that is served here has it.
  ServedRange* FindServed(const Target& target) {
    if (!target.below) {
      ServedRange* nearest = NearestUpTo(target.key);
      if (nearest == nullptr) return nullptr;
      const std::string& end = nearest->log().range().bounds.end;
      return end.empty() || target.key < end ? nearest : nullptr;
    }
    Claim* nearest = NearestBelow(target.key);
    return nearest != nullptr && target.IsIn(nearest->bounds()) ? nearest->serving() : nullptr;
  }

  Claim* NearestBelow(std::string_view key) {
    const auto next = key.empty() ? serving_.end() : serving_.lower_bound(key);
    return next == serving_.begin() ? nullptr : std::prev(next)->second;
  }

  ServedRange* NearestUpTo(std::string_view key) {
    if (!ranks_) {
      std::vector<std::string_view> starts;
      ranked_ = {nullptr};
      for (const auto& [start, claim] : serving_) {
        if (starts.empty() || starts.back() != start) starts.push_back(start);
        ranked_.resize(starts.size());
        ranked_.push_back(claim->serving());
      }
      ranks_.emplace(std::move(starts));
    }
    return ranked_[ranks_->Rank(key)];
  }

  // Its task handles the request anew.
  template <class To, class Request>
  KeyUses::Held Keep(To to, const Request& request) {
    std::string bytes = Encoded(request);
    const size_t size = bytes.size() + sizeof(Request);
    return {to, size, [this, to, bytes = std::move(bytes)] {
              if (!lane_.replies.IsOpen(to)) return lane_.replies.Fail(to, Code::kRetry);
              Request parked;
              WEIR_CHECK(Decode(bytes, parked));
              Handle(to, parked);
            }};
  }

  // For the requests that are about to look for their ranges. The lane may have been frozen since
  // its turn began.
  void BeginLocating(size_t request_count, bool for_clients = true) {
    lane_.loop.CountRequest(request_count);
    if (for_clients) standbys_.NoteRequest();
    located_at_ = lane_.loop.ExactNow();
    is_isolated_ = lane_.directory.isolation().HoldsAt(located_at_);
  }

  // Null if the request was parked, refused or redirected instead. Items have begun together.
  template <class To, class Request>
  ServedRange* Locate(To to, const Request& request, const Target& target) {
    // The cluster's own upkeep is no reason to beat to the standbys.
    constexpr bool kIsUpkeep =
        std::same_as<Request, wire::Confirm> || std::same_as<Request, wire::Split>;
    if constexpr (!std::same_as<To, ItemRequester>) BeginLocating(1, !kIsUpkeep);
    ServedRange* range = FindServed(target);
    if (range == nullptr) range = LocateUnserved(to, request, target);
    if (range == nullptr || !is_isolated_) return range;
    lane_.replies.Fail(to, Code::kRetry, "the node hears neither etcd nor most memory nodes");
    return nullptr;
  }

  template <class To, class Request>
  ServedRange* LocateUnserved(To to, const Request& request, const Target& target) {
    for (const RangeId id : unsettled_) {
      Claim& claim = claims_.at(id);
      if (!target.IsIn(claim.bounds()) || claim.holds_back()) continue;
      constexpr bool kIsWrite = std::same_as<Request, wire::Write>;
      if (ServedRange* starting = kIsWrite ? claim.StartingForWrites() : nullptr) return starting;
      // It will arrive anew, as nothing keeps others from passing it meanwhile.
      to.noted = Instant::min();
      KeyUses::Held kept = Keep(to, request);
      claim.Park(to, kept.size, kIsWrite, std::move(kept.resume));
      return nullptr;
    }
    if (owner_watch_.TakeOffered([&](const Bounds& bounds) { return target.IsIn(bounds); }))
      return LocateUnserved(to, request, target);
    const Directory& directory = lane_.directory;
    const std::optional<Route> hint =
        target.below ? directory.FindBelow(target.key) : directory.Find(target.key);
    if (hint) Doubt(*hint);
    lane_.replies.Fail(to, Code::kElsewhere, Encoded(hint));
    return nullptr;
  }

  // Of a read at the commit points of ranges that Locate() has just found. False if it must wait,
  // or was refused.
  template <class To, class Request>
  bool Passes(To& to, const Request& request, std::span<ServedRange* const> ranges,
              const KeyUses::Keys& keys) {
    if (PartyOf(request).value == wire::kBystander) return true;
    const Sender sender = KeyUses::SenderOf(PartyOf(request));
    if (std::ranges::any_of(
            ranges, [&](ServedRange* range) { return !range->uses().HasNotedRead(to.noted); })) {
      if (RefuseIfReserved(to, ranges, keys, sender)) return false;
      to.noted = located_at_;
      RangeId met_in = 0;
      for (ServedRange* range : ranges) {
        if (range->uses().Note(keys, sender, to.noted, /*place=*/nullptr))
          met_in = range->log().range().id;
      }
      if (met_in != 0) {
        lane_.key_uses.AwaitWitnesses(Keep(to, request), met_in);
        return false;
      }
    }
    const auto behind = std::ranges::find_if(ranges, [&](ServedRange* range) {
      return range->uses().MissesOverdueWrite(keys, to.noted);
    });
    if (behind != ranges.end()) (*behind)->uses().AwaitCommit(Keep(to, request));
    return behind == ranges.end();
  }

  // Of a read that names those writes. False if it must wait, or was refused.
  template <class To, class Request>
  bool Follows(To to, const Request& request, ServedRange& range, uint64_t client,
               std::string_view numbers) {
    if (numbers.size() > wire::kFollowedCountMax * sizeof(Fixed64)) {
      lane_.replies.Fail(to, Code::kInvalid, "the read follows too many writes");
      return false;
    }
    if (HasBlindWrites(range.log(), client, numbers)) return true;
    FollowsHeldWrite(lane_.key_uses, client, numbers)
        ? lane_.key_uses.HoldRead(Keep(to, request), range.log().range().id)
        : lane_.replies.Fail(to, Code::kOutOfOrder);
    return false;
  }

  template <class To>
  bool RefuseIfReserved(const To& to, std::span<ServedRange* const> ranges,
                        const KeyUses::Keys& keys, Sender sender) {
    const bool is_reserved = std::ranges::any_of(ranges, [&](ServedRange* range) {
      return range->uses().IsReserved(keys, sender, located_at_);
    });
    if (is_reserved) lane_.replies.Fail(to, Code::kRetry, "the keys wait for a long write");
    return is_reserved;
  }

  // It is not prepared again, or the writes behind it would pass.
  KeyUses::Held KeepLong(ItemRequester to, const std::shared_ptr<LongWrite>& write) {
    return {
        to, write->bytes.size() + write->operations.size() * sizeof(Operation), [this, to, write] {
          lane_.replies.IsOpen(to) ? SubmitLong(to, write) : lane_.replies.Fail(to, Code::kRetry);
        }};
  }

  // The client may have come because the owner is silent, and an idle owner beats rarely.
  void Doubt(const Route& route) {
    Instant& next = next_doubts_[route.range.id];
    if (lane_.loop.now() < next || route.owner.node == lane_.options.lane_id.node) return;
    next = lane_.loop.now() + kDoubtPeriod;
    lane_.lease_holder.Doubt(route);
  }

  // Hands `take` each of the batch's items, with what it asks and the hash of its first key.
  template <class Batch, class Take>
  void Open(Requester to, const Batch& batch, Arrivals<Batch>& arrivals, Take take) {
    if (!arrivals.Read(batch))
      return lane_.server.Fail(to, Code::kInvalid, "the batch is malformed");
    BeginLocating(arrivals.size());
    Item item = lane_.replies.Open(to, Batch::kType, arrivals.size());
    arrivals.ForEach(lane_.key_uses, [&](const auto& asked, uint64_t hash) {
      take(item, asked, hash);
      ++item.index;
    });
  }

  // A guard judges each item as the single call that it stands for.
  template <class Request>
  bool RefuseIfDenied(Item to, rpc::Guard* guard, const Request& request) {
    if (guard == nullptr) return false;
    single_call_.Clear();
    Encode(single_call_, request);
    const auto denial = (*guard)(static_cast<uint8_t>(Request::kType), single_call_.view());
    if (denial) lane_.replies.Fail(to, Code::kDenied, *denial);
    return denial.has_value();
  }

  void Handle(Requester to, const WithShortLists<wire::WriteBatch>& call) {
    rpc::Guard* const guard = lane_.server.GuardOf(to);
    wire::Write request = call.request.Common();
    Open(to, call.request, arrived_writes_, [&](Item item, const auto& write, uint64_t hash) {
      write.CopyTo(request);
      if (!RefuseIfDenied(item, guard, request)) Take({item}, request, hash);
    });
  }

  void Handle(Requester to, const wire::GetBatch& batch) {
    rpc::Guard* const guard = lane_.server.GuardOf(to);
    Open(to, batch, arrived_gets_, [&](Item item, const auto& get, uint64_t hash) {
      const wire::OrderedGet request{
          {get.key, get.at, get.unchanged, get.presence_only, {get.party}},
          get.at == wire::kLatest ? batch.issue.value : wire::Issue()};
      if (!RefuseIfDenied(item, guard, request.get)) Take({item}, request, hash);
    });
  }

  void Handle(Requester to, const wire::IntentBatch& batch) {
    using Call = wire::IntentBatch::Item;
    size_t count = 0;
    if (!wire::ReadItems<Call>(batch.items, [&](const Call& /*call*/) { ++count; }))
      return lane_.server.Fail(to, Code::kInvalid, "the batch is malformed");
    BeginLocating(count);
    Item item = lane_.replies.Open(to, wire::IntentBatch::kType, count);
    std::ignore = wire::ReadItems<Call>(batch.items, [&](const Call& call) {
      Take({item}, call);
      ++item.index;
    });
  }

  // A single call is a batch of one, and so is an item that has waited.
  void Handle(Requester to, const WithShortLists<wire::Write>& call) {
    Handle(ItemRequester{lane_.replies.Open(to, wire::Write::kType, 1)}, call.request);
  }
  void Handle(Requester to, const wire::Get& request) { Handle(to, wire::OrderedGet{request}); }
  void Handle(Requester to, const wire::OrderedGet& request) {
    Handle(ItemRequester{lane_.replies.Open(to, wire::Get::kType, 1)}, request);
  }
  void Handle(ItemRequester to, const wire::Write& request) {
    BeginLocating(1);
    Take(to, request, Hash(wire::FirstKeyOf(request.operations)));
  }
  void Handle(ItemRequester to, const wire::OrderedGet& request) {
    BeginLocating(1);
    Take(to, request, Hash(request.get.key));
  }

  void Handle(ItemRequester to, const wire::IntentBatch::Item& request) {
    BeginLocating(1);
    Take(to, request);
  }

  void Take(ItemRequester to, const wire::IntentBatch::Item& request) {
    using Kind = wire::IntentCall::Kind;
    wire::IntentCall call;
    if (!Decode(request.call, call) || !wire::DecodeOperations(call.operations, operations_) ||
        !IsValid(call, operations_)) {
      return lane_.replies.Fail(to, Code::kInvalid, "the call is malformed");
    }
    const HashedKey first = HashedKey::Of(operations_.front().key);
    ServedRange* range = Locate(to, request, {first.key});
    if (range == nullptr) return;
    if (call.kind == Kind::kAsk) {
      range->Serve(call);
      return lane_.replies.Succeed(to, {});
    }
    if (call.kind == Kind::kReserve) {
      const KeySpan keys = KeyUses::Keys::Of(operations_, first).span;
      return lane_.replies.Succeed(to, Encoded(range->uses().Reserve(keys, call.sender)));
    }
    if (call.kind == Kind::kPrepare && !range->uses().HasNotedWrite(to.noted)) {
      if (const auto due = range->uses().NeedsRecall(call))
        return RetryAfterRecall(to, *range, *due);
      const KeyUses::Keys keys = KeyUses::Keys::Of(operations_, first);
      if (RefuseIfReserved(to, {&range, 1}, keys, call.sender)) return;
      to.noted = located_at_;
      if (range->uses().Note(keys, call.sender, to.noted, /*place=*/nullptr))
        return lane_.key_uses.AwaitWitnesses(Keep(to, request), range->log().range().id);
    }
    Attempt write = Attempt::Of(to, call, request.call, operations_, first.hash);
    range->Serve(write);
  }

  void Take(ItemRequester to, const wire::OrderedGet& request, uint64_t hash) {
    const wire::Get& get = request.get;
    if (RefuseIfLong(to, get.key, kBoundSizeMax)) return;
    ServedRange* range = Locate(to, request, {get.key});
    if (range == nullptr) return;
    if ((get.at == wire::kLatest || get.unchanged) &&
        !Passes(to, request, {&range, 1}, KeyUses::Keys::Of(HashedKey{get.key, hash})))
      return;
    if (!request.after.empty() &&
        !Follows(to, request, *range, request.issue.client, request.after))
      return;
    range->Serve(to, get, hash, {request.issue, request.at_end});
  }

  void Take(ItemRequester to, const wire::Write& request, uint64_t hash) {
    // The first test spares the usual write a look at the clock.
    if (request.number > WriteNumberMax(0) &&
        request.number > WriteNumberMax(lane_.loop.WallTime())) {
      return lane_.replies.Fail(to, Code::kBusy, "the write's number is too far ahead");
    }
    if (request.operations.size() > rpc::Caller::kBulkSize) standbys_.NoteLargeWrite();
    const size_t count_max = lane_.options.inline_step_count_max;
    const bool is_numbered =
        std::max(request.floor_distance, request.after_distance) <= request.number;
    if (!is_numbered || !wire::DecodeOperations(request.operations, operations_, count_max)) {
      if (is_numbered && operations_.size() == count_max) return TakeLong(to, request);
      return lane_.replies.Fail(to, Code::kInvalid, "the write is malformed");
    }
    if (const Status status = wire::Validate(operations_, lane_.directory.level()); !status.ok()) {
      return RefuseInvalid(to, request, status);
    }
    Attempt write = Attempt::Of(to, request, operations_, hash);
    if (wire::SpansGroups(operations_)) write.SpreadOut(KeyUses::SenderOf(request));
    Submit(to, request, write, KeyUses::Keys::Of(write.steps, write.first_key()));
  }

  // An earlier attempt may have met an owner that already knew of a higher level.
  void RefuseInvalid(Item to, const wire::Write& request, Status why) {
    const bool may_pass = request.in_doubt && why.message == wire::kNeedsUpgrade.message;
    lane_.replies.Fail(to, may_pass ? Code::kRetry : Code::kInvalid, why.message);
  }

  void TakeLong(ItemRequester to, const wire::Write& request) {
    if (lane_.waiting_bytes >= lane_.options.shares.waiting_writes) {
      CountRefusal(Refusal::kQueue);
      ++lane_.totals.refused_writes;
      return lane_.replies.Fail(to, Code::kBusy, WordsOf(Refusal::kQueue));
    }
    lane_.waiting_bytes += request.operations.size();
    LongWrite::Prepare(lane_, request, lifetime_.Guard([this, to](const auto& write) {
      lane_.waiting_bytes -= write->bytes.size();
      if (!write->validity.ok()) return RefuseInvalid(to, write->request, write->validity);
      SubmitLong(to, write);
    }));
  }

  void SubmitLong(ItemRequester to, const std::shared_ptr<LongWrite>& long_write) {
    BeginLocating(1);
    const std::span<const Operation> steps = long_write->operations;
    Attempt write = Attempt::Of(to, long_write->request, steps, Hash(steps.front().key));
    if (long_write->spans_groups) {
      write.SpreadOut(KeyUses::SenderOf(long_write->request));
      return Submit(to, long_write->request, write,
                    KeyUses::Keys::Of(write.steps, write.first_key()));
    }
    write.long_write = long_write;
    Submit(to, long_write->request, write, *long_write->keys);
  }

  void Submit(ItemRequester to, const wire::Write& request, Attempt& write,
              const KeyUses::Keys& keys) {
    ServedRange* range = Locate(to, request, {write.steps.front().key});
    if (range == nullptr || (write.across && RefuseIfRecovered(to, write, range->log()))) return;
    // One that is starting was found by the bounds of its claim.
    write.is_in_bounds = unsettled_.empty();
    if (write.withdrawn) return range->Serve(write);
    KeyUses::Range& uses = range->uses();
    const Sender sender = KeyUses::SenderOf(request);
    if (sender != kNobody && write.writes()) {
      const std::optional<wire::Write> old =
          request.unreached.empty()
              ? std::nullopt
              : DatedBySilence(request, range->log(), lane_, write.across != nullptr);
      write.place = uses.Enter(old ? *old : request, keys);
      if (const auto due = uses.NeedsRecall(write.place)) return RetryAfterRecall(to, *range, *due);
      if (old && uses.Judge(write.place) == KeyUses::Range::Verdict::kOvertaken)
        return RefuseOld(to, request, *range, write);
    }
    // One that will be refused is no use of its keys. Late writes would else refuse each other.
    const bool is_new = !uses.HasNotedWrite(to.noted) &&
                        uses.JudgeArrival(write.place) == KeyUses::Range::Verdict::kMayBeLogged;
    if (is_new) {
      if (RefuseIfReserved(to, {&range, 1}, keys, sender)) return;
      to.noted = located_at_;
    }
    // Its coordinator waits for the witnesses in any case, once it has its votes.
    const bool waits_later = write.across && sender != kNobody;
    const bool meets = is_new && uses.Note(keys, sender, to.noted, write.place) && !waits_later;
    if (!meets && !lane_.key_uses.FollowsHeldWrite(request)) return range->Serve(write);
    lane_.key_uses.HoldWrite(write.long_write ? KeepLong(to, write.long_write) : Keep(to, request),
                             range->log().range().id, request, std::move(write.place), meets);
  }

  // Not even a refusal may be logged, as that would say that nothing was changed.
  bool RefuseIfRecovered(Item to, const Attempt& write, const Replicator& log) {
    const uint64_t recovery = wire::RecoveryOf(log.epoch());
    if (wire::RecoveryNamedBy(write.all_steps().front()) == recovery ||
        log.retries().Find(write.client, write.number)) {
      return false;
    }
    lane_.replies.Fail(to, Code::kRetry, fmt::format("{}{}", wire::kHomeIsRecovered, recovery));
    return true;
  }

  void RetryAfterRecall(Item to, ServedRange& range, Instant since) {
    claims_.at(range.log().range().id).RecallUses(since);
    lane_.replies.Fail(to, Code::kRetry, "the owner is learning who has used the keys");
  }

  void RefuseOld(Item to, const wire::Write& request, ServedRange& range, Attempt& write) {
    write.place = nullptr;
    write.withdrawn = true;
    if (request.in_doubt) return range.Serve(write);
    lane_.replies.Fail(to, Code::kBusy, wire::Write::kOutOfTouch);
  }

  void Handle(Requester to, const wire::Extend& /*request*/) {
    lane_.server.Reply(to, wire::Extend::Reply{lane_.key_uses.clock().Read()});
  }
  void Handle(Requester to, const wire::Vouch& request) { vouchers_.Serve(to, request); }

  template <class To>
  bool RefuseIfLong(const To& to, std::string_view key, size_t size_max = kKeySizeMax) {
    if (key.size() <= size_max) return false;
    lane_.replies.Fail(to, Code::kInvalid, "a key is limited to 4 KiB");
    return true;
  }

  template <class Request>
    requires std::same_as<Request, wire::Hold> || std::same_as<Request, wire::Unpin> ||
             std::same_as<Request, wire::Renew>
  void Handle(Requester to, const Request& request) {
    if (RefuseIfLong(to, request.key, kBoundSizeMax)) return;
    ServedRange* range = Locate(to, request, {request.key});
    if (range == nullptr) return;
    if constexpr (std::same_as<Request, wire::Hold>) {
      // A watch shows nothing but through the lookups that follow it.
      if (!request.route_only && (request.freeze || !request.watch) &&
          !Passes(to, request, {&range, 1}, KeyUses::Keys::Of(request)))
        return;
    }
    range->Serve(to, request);
  }

  bool RefuseIfLong(Requester to, const Bounds& interval) {
    return RefuseIfLong(to, interval.start, kBoundSizeMax) ||
           RefuseIfLong(to, interval.end, kBoundSizeMax);
  }

  void Handle(Requester to, const wire::HoldLane& request, bool has_waited = false) {
    const Bounds& interval = request.interval;
    if (interval.empty()) return lane_.server.Fail(to, Code::kInvalid, "the hold asks for nothing");
    if (RefuseIfLong(to, request.key, kBoundSizeMax) || RefuseIfLong(to, interval)) return;
    ServedRange* of_key = Locate(to, request, {request.key});
    if (of_key == nullptr) return;
    const std::vector<ServedRange*> ranges = ServedIn(interval);
    if (request.freeze && !Passes(to, request, ranges, KeyUses::Keys::Of(interval))) return;
    if (!has_waited && (request.freeze || request.stop.time != 0)) {
      std::vector<ServedRange*> behind = ranges;
      std::erase_if(behind, [&](ServedRange* range) {
        return !range->NeedsTimeToHold(request.freeze, request.stop);
      });
      if (!behind.empty()) return HoldOnceTimesCommit(to, request, behind);
    }
    lane_holds_.Serve(to, request, *of_key, ranges);
  }

  std::vector<ServedRange*> ServedIn(const Bounds& interval) {
    std::vector<ServedRange*> ranges;
    if (ServedRange* first = FindServed({interval.start})) ranges.push_back(first);
    for (auto it = serving_.upper_bound(interval.start);
         it != serving_.end() && interval.Contains(it->first); ++it) {
      ranges.push_back(it->second->serving());
    }
    return ranges;
  }

  // Like Locate(), for a call of the change feed.
  template <class Request>
  ServedRange* LocateFeed(Requester to, const Request& request, std::string_view key) {
    if (!request.valid()) {
      lane_.server.Fail(to, Code::kInvalid, "the call of the feed is malformed");
      return nullptr;
    }
    if (RefuseIfLong(to, request.interval) || RefuseIfLong(to, key, kBoundSizeMax)) return nullptr;
    ServedRange* range = Locate(to, request, {key});
    if (range == nullptr || !range->log().state().secondary.follows()) return range;
    lane_.server.Fail(to, Code::kInvalid, "a secondary has no change feed until it is promoted");
    return nullptr;
  }

  void Handle(Requester to, const wire::EnterPhase& request) {
    if (RefuseIfLong(to, request.key) || RefuseIfLong(to, request.loaded.value_or(Bounds{})))
      return;
    if (ServedRange* range = Locate(to, request, {request.key}))
      range->secondary().Serve(to, request);
  }

  void Handle(Requester to, const wire::LoadRows& request) {
    if (request.interval.empty() || request.rows.size() > wire::LoadRows::kRowsSizeMax)
      return lane_.server.Fail(to, Code::kInvalid, "the load is empty or too large");
    if (RefuseIfLong(to, request.interval)) return;
    if (ServedRange* range = Locate(to, request, {request.interval.start}))
      range->secondary().Serve(to, request);
  }

  void Handle(Requester to, const wire::OpenFeed& request) {
    if (ServedRange* range = LocateFeed(to, request, request.interval.start))
      range->Serve(to, request);
  }

  void Handle(Requester to, const wire::ReadFeed& request) {
    if (ServedRange* range = LocateFeed(to, request, request.interval.start))
      range->feed().Serve(to, request);
  }

  void Handle(Requester to, const wire::PollFeed& request) {
    if (LocateFeed(to, request, request.key) == nullptr) return;
    std::vector<RangeFeed*> feeds;
    for (ServedRange* range : ServedIn(request.interval)) feeds.push_back(&range->feed());
    PollLane(lane_, to, request, feeds);
  }

  void HoldOnceTimesCommit(Requester to, const wire::HoldLane& request,
                           const std::vector<ServedRange*>& ranges) {
    struct Wait {
      std::string key;
      wire::HoldLane request;
      size_t left = 0;
      bool failed = false;
    };
    const auto wait =
        std::make_shared<Wait>(Wait{std::string(request.key), request, ranges.size()});
    wait->request.key = wait->key;
    const auto count_down = [this, to, wait](bool committed) {
      wait->failed = wait->failed || !committed;
      if (--wait->left > 0) return;
      if (wait->failed) {
        return lane_.server.Fail(to, Code::kRetry, "a range's time could not be moved on");
      }
      lane_.loop.Defer(
          lifetime_.Guard([this, to, wait] { Handle(to, wait->request, /*has_waited=*/true); }));
    };
    for (ServedRange* range : ranges) {
      range->AwaitTimeToHold(request.freeze, request.stop, lifetime_.Guard(count_down));
    }
  }

  void Handle(Requester to, const wire::ReleaseLane& request) { lane_holds_.Serve(to, request); }

  void Handle(Requester to, const wire::Pin& request) {
    if (request.interval.empty() || request.snapshot == 0 || request.at.position == 0 ||
        std::cmp_greater(request.ttl_ms, wire::Pin::kTtlMax / 1ms)) {
      return lane_.server.Fail(to, Code::kInvalid, "the pin is malformed");
    }
    if (RefuseIfLong(to, request.interval)) return;
    if (ServedRange* served_range = Locate(to, request, {request.interval.start}))
      served_range->Serve(to, request);
  }

  void Handle(Requester to, const wire::Scan& request) {
    const Bounds& interval = request.interval;
    if (interval.empty() || request.limit == 0) {
      return lane_.server.Fail(to, Code::kInvalid, "the scan asks for nothing");
    }
    if (RefuseIfLong(to, interval)) return;
    const Target target{request.reverse ? interval.end : interval.start, request.reverse};
    ServedRange* range = Locate(to, request, target);
    if (range == nullptr) return;
    const bool latest = request.at == wire::kLatest && request.snapshot == 0;
    if (latest && !Passes(to, request, {&range, 1}, KeyUses::Keys::Of(interval))) return;
    const auto& order = request.order.value;
    if (order && !Follows(to, request, *range, order->client, order->after)) return;
    range->Serve(to, request);
  }

  template <class Request>
    requires std::same_as<decltype(Request::range), RangeId>
  void Handle(Requester to, const Request& request) {
    const auto claim = claims_.find(request.range);
    if (claim == claims_.end() || claim->second.serving() == nullptr) {
      return lane_.server.Fail(to, Code::kRetry, "the range has moved");
    }
    if constexpr (std::same_as<Request, wire::Join>) {
      claim->second.Join(to);
    } else {
      claim->second.serving()->Serve(to, request);
    }
  }

  void Handle(Requester to, const wire::Take& request) {
    const std::vector<std::string>& replicas = request.range.replicas;
    if (request.range.id == 0 || replicas.empty() ||
        std::set(replicas.begin(), replicas.end()).size() != replicas.size()) {
      return lane_.server.Fail(to, Code::kInvalid, "a range needs an id and distinct replicas");
    }
    if (request.absent.size() > (request.accept_loss ? (replicas.size() - 1) / 2 : 0)) {
      return lane_.server.Fail(to, Code::kInvalid, "too many replicas are absent");
    }
    if (!request.surveyed.empty() && !request.others_retired.value) {
      return lane_.server.Fail(to, Code::kInvalid,
                               "a recovery needs the `weir` program of release 0.5 or later");
    }
    if (request.optional && lane_.lease_holder.reluctant()) {
      return lane_.server.Fail(to, Code::kRetry, "the node is draining or stopping");
    }
    if (request.optional && !lane_.lease_holder.InTouch(replicas)) {
      return lane_.server.Fail(to, Code::kRetry, "the node is not yet in touch with its replicas");
    }
    Claim& claim = ClaimFor(request);
    standbys_.SettleIn(claim.id());
    // Once its fences have left, a stall of this lane holds the range up.
    if (request.optional && claim.log() == nullptr) {
      standbys_.Cover({request.range, request.epoch + 1, lane_.options.lane_id});
    }
    claim.Take(to, request);
  }

  void Handle(Requester to, const wire::Cover& request) { owner_watch_.Serve(to, request); }
  void Handle(Requester to, const wire::AwaitMoves& request) {
    // That client is in use, and may write here at any time.
    standbys_.NoteRequest();
    move_feed_.Serve(to, request);
  }

  // Clients are called in the same round trip as the fences, and their requests are parked.
  void StandIn(const wire::CoveredRange& covered, OwnerWatch::Cause cause, OwnerWatch::Step step) {
    // Where many machines are slow, the few quick ones would get more than they can carry.
    if (cause == OwnerWatch::Cause::kStuck && !standbys_.HasRoom()) return;
    const auto& [range, epoch, owner] = covered.route;
    const std::optional<Route> known = lane_.directory.Find(range.bounds.start);
    if (known && known->epoch > epoch) return;
    // A claim here may be one that the silent owner has just deposed.
    if (const auto claim = claims_.find(range.id); claim != claims_.end()) {
      const Replicator* log = claim->second.log();
      if (log == nullptr || log->epoch() >= epoch) return;
    }
    move_feed_.Publish({{range, epoch + 1, lane_.options.lane_id}, /*tentative=*/true});
    if (step == OwnerWatch::Step::kOffer) return;
    alarms.Add();
    standbys_.StandIn(range.id, covered.home);
    OnVacancy(range, epoch);
  }

  void Handle(Requester to, const wire::Split& request, bool can_commit = false) {
    if (RefuseIfLong(to, request.key)) return;
    const std::string_view key = GroupOf(request.key);
    ServedRange* parent = Locate(to, request, {key});
    if (parent == nullptr) return;
    if (key == parent->log().range().bounds.start) return lane_.server.Reply(to, parent->route());
    // The upper keys cannot even be read from now until the split record commits.
    if (!parent->log().quorum_keeps_up()) {
      return lane_.server.Fail(to, Code::kBusy, "the range's replicas are full or away");
    }
    if (!can_commit) return SplitIfAbleToCommit(to, key, request.reserved, parent->log().range());
    const wire::Take child{parent->Split(key, request.reserved), parent->log().epoch()};
    ClaimFor(child).AwaitSplit(to, parent->log().floor().Inherited(lane_.loop.now()),
                               parent->uses().past());
    parent->log().AfterCommit([this, id = child.range.id](bool committed) {
      const auto claim = claims_.find(id);
      if (claim != claims_.end()) claim->second.Proceed(committed);
    });
  }

  void SplitIfAbleToCommit(Requester to, std::string_view key, bool reserved,
                           const Descriptor& range) {
    const auto place = split_checks_.emplace(split_checks_.end());
    auto done = [this, to, place, reserved, key = std::string(key)](bool passed) {
      split_checks_.erase(place);
      if (passed) return Handle(to, wire::Split{key, reserved}, /*can_commit=*/true);
      lane_.server.Fail(to, Code::kBusy,
                        "the range cannot be split: " + std::string(CommitCheck::kObstacle));
    };
    place->emplace(lane_, range, CommitCheck::Step::kSplit, std::move(done));
  }

  void Handle(Requester to, const wire::Confirm& request) {
    if (RefuseIfLong(to, request.key)) return;
    ServedRange* served_range = Locate(to, request, {request.key});
    if (served_range == nullptr) return;
    Replicator& log = served_range->log();
    log.AfterRound(log.NextRound(), [this, to, route = served_range->route()](bool ours) {
      ours ? lane_.server.Reply(to, route) : lane_.server.Fail(to, Code::kRetry, "no quorum");
    });
  }

  void Handle(Requester to, const wire::Cursor& request) {
    if (RefuseIfLong(to, request.key, kBoundSizeMax)) return;
    if (RefuseIfLong(to, request.interval)) return;
    std::string key = request.key.empty() ? cursors_.Use(request.cursor).value_or("") : "";
    if (const auto& [start, end] = request.interval;
        !key.empty() && !request.interval.Contains(key))
      key = key < start ? start : end;
    if (!request.key.empty()) cursors_.Keep(request.cursor, std::string(request.key));
    lane_.server.Reply(to, wire::Cursor::Reply{key});
  }

  void Handle(Requester to, const wire::RecallCommit& request) {
    log::Rank commit = lane_.directory.past_commits().Of(request.range);
    const auto claim = claims_.find(request.range);
    const Replicator* log = claim == claims_.end() ? nullptr : claim->second.log();
    if (log != nullptr && log->serving()) commit = std::max(commit, {log->epoch(), log->commit()});
    lane_.server.Reply(to, wire::RecallCommit::Reply{commit.first, commit.second});
  }

  void Handle(Requester to, const wire::RecallUses& request) {
    const auto claim = claims_.find(request.range);
    ServedRange* range = claim == claims_.end() ? nullptr : claim->second.serving();
    const bool is_served = range != nullptr && range->log().epoch() == request.epoch;
    const auto reply = lane_.key_uses.Answer(request, is_served ? &range->uses().past() : nullptr);
    reply ? lane_.server.Reply(to, *reply) : lane_.server.Fail(to, Code::kExpired);
  }

  void Handle(Requester to, const wire::Ping& /*request*/) { lane_.server.Reply(to, rpc::Done{}); }

  void Handle(Requester to, const wire::Roster& /*request*/) {
    wire::Roster::Reply reply{lane_.directory.Roster(),
                              {std::min(lane_.directory.level(), lane_.options.known_level)}};
    // Proxies take the first few for their witnesses.
    InterleaveZones(reply.nodes);
    lane_.server.Reply(to, reply);
  }

  void Handle(Requester to, const wire::Report& /*request*/) {
    wire::Report::Reply reply{
        .totals = lane_.totals,
        .cut_off = lane_.directory.isolation().HoldsAt(lane_.loop.ExactNow()) ||
                   lane_.lease_holder.lease_periods().HasLongLapsed(lane_.loop.now())};
    for (auto& [id, claim] : claims_) reply.ranges.push_back(claim.Report());
    standbys_.Annotate(reply);
    reply.refused_files = io::RefusedFile::All();
    reply.round_trip_us = MedianRoundTrip(lane_) / 1us;
    reply.busy_percent = static_cast<uint32_t>(100 * lane_.loop.busy_share());
    reply.behind_for_us = lane_.loop.behind_for() / 1us;
    lane_.server.Reply(to, reply);
  }

  Claim& ClaimFor(const wire::Take& take) {
    Claim::Host& host = *this;
    const auto [claim, is_new] = claims_.try_emplace(take.range.id, lane_, queues_, host, take);
    if (is_new) unsettled_.insert(take.range.id);
    lane_.claimed.insert(take.range.id);
    review_timer_.Within(kReviewPeriod);
    return claim->second;
  }

  void ReviewClaims() {
    for (auto& [id, claim] : claims_) claim.HeedRecovery();
    for (const auto& [start, claim] : serving_) {
      // Its replicas may have changed.
      standbys_.Cover(claim->serving()->route());
      standbys_.NoteRequestCount(claim->id(), claim->serving()->request_count());
    }
    for (const auto& [start, claim] : serving_) RaiseLevel(*claim);
    gauges_.Update(claims_, Duration(lane_.loop.WallTime()) / 1ms);
    if (!claims_.empty()) review_timer_.After(kReviewPeriod);
  }

  void RaiseLevel(Claim& claim) const {
    claim.serving()->log().RaiseLevel(std::min(lane_.directory.level(), lane_.options.known_level));
  }

  void OnVacancy(const Descriptor& range, Epoch promised) override {
    const wire::Take take{.range = range, .epoch = promised, .yields = true};
    ClaimFor(take).TakeVacant(take);
  }

  void OnRival(const Route& route) override {
    const auto claim = claims_.find(route.range.id);
    if (claim != claims_.end()) claim->second.HearOfRival(route.epoch);
  }

  void OnReachable(const std::string& node, std::optional<Instant> silent_since) override {
    lane_.PeerNamed(node).Reconnect(silent_since);
  }

  void OnServing(Claim& claim) override {
    unsettled_.erase(claim.id());
    claim.serving()->uses().OnServing();
    // Any that start inside were joined away. They would hide it until they found that out.
    for (auto it = serving_.lower_bound(claim.bounds().start);
         it != serving_.end() && claim.bounds().Contains(it->first); ++it) {
      it->second->serving()->log().NextRound();
    }
    serving_.emplace(claim.bounds().start, &claim);
    ranks_.reset();
    RaiseLevel(claim);
    for (const RangeId id : sealed_) claims_.at(id).OnOtherServing();
    move_feed_.Publish({claim.serving()->route()});
    standbys_.Cover(claim.serving()->route());
    standbys_.NoteRetryBytes(claim.id(), claim.serving()->log().state().tables_size());
    // It may have been split off that one.
    if (ServedRange* lower = FindServed({claim.bounds().start, /*below=*/true})) {
      standbys_.Cover(lower->route());
    }
  }

  void OnArriving(const Route& route) override { move_feed_.Publish({route, /*tentative=*/true}); }

  void OnSealed(Claim& claim) override { sealed_.insert(claim.id()); }

  void OnStoppedServing(Claim& claim) override {
    auto entry = serving_.lower_bound(claim.bounds().start);
    while (entry->second != &claim) ++entry;
    serving_.erase(entry);
    standbys_.Uncover(claim.id());
    ranks_.reset();
    unsettled_.insert(claim.id());
  }

  void OnEnded(Claim& claim) override {
    const RangeId id = claim.id();
    unsettled_.erase(id);
    sealed_.erase(id);
    claims_.erase(id);
    standbys_.Forget(id);
    lane_.claimed.erase(id);
    if (lane_.cleanups.contains(id)) lane_.cleanups.at(id)->RenewLease();
  }

  const Replicator* ServedBelow(std::string_view key) override {
    ServedRange* lower = FindServed({key, /*below=*/true});
    return lower == nullptr ? nullptr : &lower->log();
  }

  const JoinPayload* JoinPayloadFor(const log::RangeState& lower) override {
    for (const RangeId id : sealed_) {
      if (const JoinPayload* join_payload = claims_.at(id).JoinPayloadFor(lower))
        return join_payload;
    }
    return nullptr;
  }

  void TakeBelow(const JoinPayload& join_payload) override {
    ServedRange* served = FindServed({join_payload.start, /*below=*/true});
    const std::optional<Route> lower =
        served != nullptr ? served->route() : lane_.directory.FindBelow(join_payload.start);
    if (!lower) return;
    const wire::Take take{lower->range, std::max(lower->epoch, join_payload.sealed)};
    Claim& claim = ClaimFor(take);
    // If it is served here without those keys, the hint is from before a split.
    if (claim.serving() == served) claim.Inherit(take);
  }

  static constexpr Duration kDoubtPeriod = 10ms;
  // Nobody serves the lane's ranges until its last writes have committed.
  static constexpr Duration kStopHurryLength = 20ms;
  static constexpr Duration kReviewPeriod = 1s;

  owner::Lane lane_;
  LaneQueues queues_;
  Vouchers vouchers_{lane_};
  MoveFeed move_feed_{lane_.loop, lane_.server};
  Standbys standbys_{lane_, move_feed_};
  OwnerWatch owner_watch_{lane_, [this](const auto&... alarm) { StandIn(alarm...); }};
  std::map<RangeId, Claim> claims_;
  // Each claim is in one of these two. A range's first key never changes.
  absl::btree_multimap<std::string, Claim*, KeyLess> serving_;
  std::set<RangeId> unsettled_;
  std::set<RangeId> sealed_;  // The claims that have ever been.
  // A quicker form of `serving_`, made when it is needed.
  std::optional<KeyRanks> ranks_;
  std::vector<ServedRange*> ranked_;
  absl::flat_hash_map<RangeId, Instant> next_doubts_;
  std::vector<Operation> operations_;
  Arrivals<wire::WriteBatch> arrived_writes_;
  Arrivals<wire::GetBatch> arrived_gets_;
  Buffer single_call_;
  // See BeginLocating().
  Instant located_at_;
  bool is_isolated_ = false;
  std::list<std::optional<CommitCheck>> split_checks_;
  LaneHolds lane_holds_{lane_, [this](RangeId id) {
                          const auto claim = claims_.find(id);
                          return claim == claims_.end() ? nullptr : claim->second.serving();
                        }};
  CursorTable cursors_;
  Gauges gauges_;
  io::Timer review_timer_{lane_.loop, [this] { ReviewClaims(); }};
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Service> Service::Create(io::Loop& loop, Directory& directory,
                                         lease::LeaseHolder& lease_holder, Options options) {
  return std::make_unique<LaneService>(loop, directory, lease_holder, std::move(options));
}

}  // namespace weir::owner
