#include "client/router.h"

#include "client/callbacks.h"
#include "client/feed/feed_opening.h"
#include "client/feed/feed_reading.h"
#include "client/reads/lasting_snapshot.h"
#include "client/reads/multi_get.h"
#include "client/reads/scan.h"
#include "client/writes/writes.h"
#include "protocol/wire/operations.h"

namespace weir::client {
namespace {

// Keeps a caller that retries at once from spinning.
constexpr Duration kSheddingDelay = 5ms;
constexpr Status kNoAddress{Status::Code::kInvalid, "the client was given no node's address"};

Status ValidateKey(std::string_view key) {
  return key.size() > kKeySizeMax ? wire::kLongKey : Status{};
}

std::string_view LikelyHomeOf(std::span<const Operation> steps) {
  const auto last = std::find_if(steps.rbegin(), steps.rend() - 1, wire::Writes);
  return last->key;
}

// Further bytes cannot change how a bound compares with any valid key.
Bounds IntervalOf(std::string_view start, std::string_view end) {
  using wire::kBoundSizeMax;
  return {std::string(start.substr(0, kBoundSizeMax)), std::string(end.substr(0, kBoundSizeMax))};
}

Status Validate(const SnapshotQuery& query, const Bounds& interval) {
  if (query.reserved != Reserved{}) return wire::kUnknownField;
  if (interval.empty()) return {Status::Code::kInvalid, "a snapshot's start must be below its end"};
  if (query.ttl <= 0ms || query.ttl > kSnapshotTtlMax) {
    return {Status::Code::kInvalid, "a snapshot's TTL must be above 0, and 24 hours at most"};
  }
  return {};
}

Status Validate(const FeedQuery& query, const Bounds& interval, SnapshotId& id) {
  if (query.reserved != Reserved{}) return wire::kUnknownField;
  if (interval.empty()) return {Status::Code::kInvalid, "a feed's start must be below its end"};
  if (!query.snapshot) return {};
  const Status status = id.Parse(*query.snapshot);
  return status.ok() ? id.Covers(interval) : status;
}

Status Validate(const FeedRead& read, FeedCursor& cursor, std::optional<FeedCursor>& until) {
  if (read.reserved != Reserved{}) return wire::kUnknownField;
  if (read.limit == 0) return {Status::Code::kInvalid, "a feed's limit must be above 0"};
  if (read.wait < 0ms || read.wait > kFeedWaitMax) {
    return {Status::Code::kInvalid, "a read of a feed may wait for an hour at most"};
  }
  if (const Status status = cursor.Parse(read.cursor); !status.ok()) return status;
  if (!read.until && !cursor.has_goal()) return {};
  if (!until.emplace().Parse(read.until ? *read.until : *cursor.goal).ok()) {
    return {Status::Code::kInvalid, "the cursor to read up to is not one that this Weir gives"};
  }
  if (until->interval().Intersect(cursor.interval()) == cursor.interval()) return {};
  return {Status::Code::kInvalid, "the cursor to read up to must cover the feed's interval"};
}

struct LookupEnd {
  void Foresee() const { to.Foresee(tag); }
  void operator()(const rpc::Result<wire::Get::Reply>& result, Link* /*link*/) {
    share.Return();
    if (result.ok()) return to.OnRead(tag, {}, result.reply.value, result.reply.at);
    to.OnRead(tag, ToStatus(result.code, result.detail), {}, {});
  }

  Allowance::Share share;
  Completion& to;
  uint64_t tag;
};

// Checks and admits each operation, and hands it to the part that carries it out.
class LoopRouter final : public Router {
 public:
  LoopRouter(io::Loop& loop, const std::vector<std::string>& addresses, Shedding shedding,
             lease::Origin* origin, std::shared_ptr<Allowance> allowance)
      : has_addresses_(!addresses.empty()),
        allowance_(std::move(allowance)),
        dispatcher_(loop, addresses, shedding),
        writes_(loop, dispatcher_, origin),
        reads_(loop, dispatcher_, writes_.client()),
        answer_timer_(loop, [this] {
          for (Task& answer : std::exchange(answers_, {})) answer();
        }) {}

  void Put(std::string_view key, std::string_view value, WriteCallback done) override {
    const Operation step{.kind = Operation::Kind::kPut, .key = key, .value = value};
    Write({&step, 1}, callbacks_, callbacks_.Add(std::move(done)));
  }

  void Erase(std::string_view key, WriteCallback done) override {
    const Operation step{.kind = Operation::Kind::kErase, .key = key};
    Write({&step, 1}, callbacks_, callbacks_.Add(std::move(done)));
  }

  void Transact(std::span<const Operation> operations, TransactionCallback done) override {
    Write(operations, callbacks_, callbacks_.Add(std::move(done)));
  }

  void Get(std::string_view key, GetCallback done) override {
    Read(key, /*presence_only=*/false, callbacks_, callbacks_.Add(std::move(done)));
  }

  void Write(std::span<const Operation> steps, Completion& to, uint64_t tag) override {
    WriteInOrder(steps, /*is_marked=*/false, to, tag);
  }

  bool keeps_order() const override { return dispatcher_.locator().level() >= wire::kOrderLevel; }

  Ticket WriteInOrder(std::span<const Operation> steps, bool is_marked, Completion& to,
                      uint64_t tag) override {
    const Status validity = wire::Validate(steps);
    const size_t size = validity.ok() ? Writes::SizeOf(steps) : 0;
    const Status* refusal = validity.ok() ? RefusalOfCall(size, LikelyHomeOf(steps)) : &validity;
    if (refusal == nullptr) return writes_.Start(steps, {*allowance_, size}, to, tag, is_marked);
    AnswerLater([&to, tag, status = *refusal] { to.OnWritten(tag, status, {}); });
    return kNoTicket;
  }

  void Read(std::string_view key, bool presence_only, Completion& to, uint64_t tag) override {
    if (RefusesLookup(key, to, tag)) return;
    static_assert(Reads::IsSmall<wire::Get, LookupEnd>());
    reads_.Ask(key, wire::Get{.presence_only = presence_only, .party = reads_.party()},
               LookupEnd{{*allowance_, key.size()}, to, tag});
  }

  void ReadInOrder(std::string_view key, bool presence_only, const ReadOrder& order, Completion& to,
                   uint64_t tag) override {
    if (RefusesLookup(key, to, tag)) return;
    reads_.Ask(key,
               wire::Get{.at = order.mark, .presence_only = presence_only, .party = reads_.party()},
               {writes_.NumberForRead(), PrecedenceOf(order)},
               LookupEnd{{*allowance_, key.size()}, to, tag});
  }

  void MultiGet(std::span<const std::string_view> keys, MultiGetCallback done) override {
    MultiGetInto(keys, nullptr, std::move(done));
  }

  void MultiGetInto(std::span<const std::string_view> keys, ValueSink* sink,
                    MultiGetCallback done) override {
    ReadMany(keys, /*presence_only=*/false, sink, std::move(done));
  }

  void Exists(std::span<const std::string_view> keys, MultiGetCallback done) override {
    ReadMany(keys, /*presence_only=*/true, nullptr, std::move(done));
  }

  void Scan(const ScanQuery& query, ScanCallback done) override {
    StartScan(query, {}, nullptr, std::move(done));
  }

  void ScanInOrder(const ScanQuery& query, const ReadOrder& order, wire::Stamp& read_at,
                   ScanCallback done) override {
    StartScan(query, order, &read_at, std::move(done));
  }

  void StartScan(const ScanQuery& query, const ReadOrder& order, wire::Stamp* read_at,
                 ScanCallback done) {
    Bounds interval = IntervalOf(query.start, query.end);
    SnapshotId id;
    Status status = query.snapshot ? id.Parse(*query.snapshot) : Status{};
    if (status.ok() && query.snapshot) status = id.Covers(interval);
    if (query.reserved != Reserved{}) status = wire::kUnknownField;
    status = Admit(status, SizeOf(interval));
    if (!status.ok() || interval.empty() || query.limit == 0) {
      if (status.ok() && query.snapshot) return CheckOpen(id, std::move(done));
      return AnswerEmpty(std::move(done), status);
    }
    Allowance::Share share(*allowance_, SizeOf(interval));
    reads_
        .Add<client::Scan>(std::move(interval), query, id.number, std::move(share), std::move(done))
        .Start(PrecedenceOf(order), read_at);
  }

  void OpenSnapshot(const SnapshotQuery& query, OpenCallback done) override {
    Bounds interval = IntervalOf(query.start, query.end);
    const Status status = Admit(Validate(query, interval), SizeOf(interval));
    if (!status.ok()) return AnswerEmpty(std::move(done), status);
    reads_.Add<Opening>(std::move(interval), query.ttl, *allowance_, std::move(done)).Start();
  }

  void CloseSnapshot(std::string_view text, CloseCallback done) override {
    SnapshotId id;
    const Status status = Admit(id.Parse(text), text.size());
    if (!status.ok()) return AnswerLater([done = std::move(done), status] { done(status); });
    reads_.Add<Closing>(id, *allowance_, std::move(done)).Start();
  }

  void OpenFeed(const FeedQuery& query, OpenCallback done) override {
    Bounds interval = IntervalOf(query.start, query.end);
    SnapshotId id;
    const Status status = Admit(Validate(query, interval, id), SizeOf(interval));
    if (!status.ok()) return AnswerEmpty(std::move(done), status);
    Allowance::Share share(*allowance_, SizeOf(interval));
    reads_.Add<FeedOpening>(std::move(interval), id.number, std::move(share), std::move(done))
        .Start();
  }

  void ReadFeed(const FeedRead& read, FeedCallback done) override {
    FeedCursor cursor;
    std::optional<FeedCursor> until;
    const Status validity = Validate(read, cursor, until);
    const size_t size = cursor.held_size();
    const Status status = Admit(validity, size);
    if (!status.ok()) return AnswerEmpty(std::move(done), status);
    reads_
        .Add<FeedReading>(std::move(cursor), until, read, Allowance::Share(*allowance_, size),
                          std::move(done))
        .Start();
  }

  void ActFor(uint64_t party) override { dispatcher_.ActFor(party); }
  void AllowShedding(bool allowed) override { dispatcher_.AllowShedding(allowed); }

  bool idle() const override { return allowance_->unused() && answers_.empty(); }
  PatientParties& patient_parties() override { return writes_.patient_parties(); }
  Locator& locator() override { return dispatcher_.locator(); }
  const wire::Stamp& read_at() const override { return callbacks_.read_at(); }

 private:
  bool RefusesLookup(std::string_view key, Completion& to, uint64_t tag) {
    const Status* refusal =
        key.size() > kKeySizeMax ? &wire::kLongKey : RefusalOfCall(key.size(), key);
    if (refusal != nullptr)
      AnswerLater([&to, tag, status = *refusal] { to.OnRead(tag, status, {}, {}); });
    return refusal != nullptr;
  }

  std::unique_ptr<Precedence> PrecedenceOf(const ReadOrder& order) {
    if (!order.at_end && order.after.empty()) return nullptr;
    return std::make_unique<Precedence>(writes_, order.after);
  }

  // For a scan that wants no row, but must still tell whether its snapshot is gone.
  void CheckOpen(const SnapshotId& id, ScanCallback done) {
    const Bounds& all = id.interval;
    reads_
        .Add<client::Scan>(
            all, ScanQuery{.limit = 1}, id.number, Allowance::Share(*allowance_, SizeOf(all)),
            [done = std::move(done)](Status status, auto /*rows*/) { done(status, {}); })
        .Start();
  }

  void ReadMany(std::span<const std::string_view> keys, bool presence_only, ValueSink* sink,
                MultiGetCallback done) {
    if (keys.size() == 1) {
      GetCallback as_list = [done = std::move(done)](Status status, Value value) {
        done(status, {&value, status.ok() ? 1U : 0U});
      };
      return Read(keys.front(), presence_only, callbacks_, callbacks_.Add(std::move(as_list)));
    }
    Status status;
    size_t size = 0;
    for (const std::string_view key : keys) {
      if (status.ok()) status = ValidateKey(key);
      size += sizeof(std::string) + key.size();
    }
    status = Admit(status, size);
    if (!status.ok() || keys.empty()) return AnswerEmpty(std::move(done), status);
    reads_
        .Add<client::MultiGet>(keys, presence_only, sink, Allowance::Share(*allowance_, size),
                               std::move(done))
        .Start();
  }

  Status Admit(Status validity, size_t size) const {
    if (!validity.ok()) return validity;
    const Status* refusal = RefusalOf(size);
    return refusal != nullptr ? *refusal : Status{};
  }

  // Null if there is none. Copying a status that was just made would wait for all earlier stores.
  const Status* RefusalOf(size_t size) const {
    if (!has_addresses_) return &kNoAddress;
    return allowance_->HasRoom(size) ? nullptr : &Allowance::kExhausted;
  }

  // For an operation that is one call to the key's owner.
  const Status* RefusalOfCall(size_t size, std::string_view key) {
    if (const Status* refusal = RefusalOf(size)) return refusal;
    // A lane that is behind would soon take all the room, and so stop the calls to others.
    if (!allowance_->HasSpareRoom(size) && dispatcher_.IsBehind(key)) return &Allowance::kExhausted;
    if (!dispatcher_.Sheds(key, answers_.size())) return nullptr;
    answer_delay_ = kSheddingDelay;
    return &kOverloaded;
  }

  template <class Callback>
  void AnswerEmpty(Callback done, Status status) {
    AnswerLater([done = std::move(done), status] { done(status, {}); });
  }

  // In the next turn, so that a callback that always tries again cannot starve the loop.
  void AnswerLater(Task answer) {
    answer_timer_.Within(std::exchange(answer_delay_, 0ns));
    answers_.push_back(std::move(answer));
  }

  const bool has_addresses_;
  const std::shared_ptr<Allowance> allowance_;
  Callbacks callbacks_;
  Dispatcher dispatcher_;
  Writes writes_;
  Reads reads_;
  std::vector<Task> answers_;  // Soon emptied.
  Duration answer_delay_{};    // For the next of them.
  io::Timer answer_timer_;
};

}  // namespace

std::unique_ptr<Router> MakeRouter(io::Loop& loop, const std::vector<std::string>& addresses,
                                   Shedding shedding, lease::Origin* origin,
                                   std::shared_ptr<Allowance> allowance) {
  return std::make_unique<LoopRouter>(loop, addresses, shedding, origin, std::move(allowance));
}

}  // namespace weir::client
