#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <variant>
#include <vector>

#include "compute/owner/metrics.h"
#include "compute/owner/reads/lateness.h"
#include "compute/owner/reads/order.h"
#include "compute/owner/replication/replicator.h"
#include "protocol/wire/batches.h"

namespace weir::owner {

// One lane's reads of one kind, wire::Lookup or wire::ReadRows, on their way to the replicas.
//
// They travel in batches: a turn's lookups at one point of one range, or a single scan. Each batch
// goes to one voter that holds the commit point, and to another if that one fails or is late. A
// read that fails by itself leaves its batch, and goes on as a batch of one.
template <class Call>
class Reads {
 public:
  struct Result {
    bool ok() const { return code == rpc::Code::kOk; }
    // Of a lookup that has succeeded.
    wire::LookupBatch::Item asked() const;

    rpc::Code code = rpc::Code::kOk;
    typename Call::Reply reply;
    std::string_view body;  // The reply as it came, or a failure's detail.
    std::string_view item;  // Begins with what was asked.
    bool is_ordered = false;
  };
  // Never runs inside Start(), unless the lane has too many reads already.
  using Done = absl::AnyInvocable<void(const Result&)>;
  // An item gets the replica's bytes, which are not even decoded.
  using Recipient = std::variant<Item, Done>;

  // What a recipient will work on. Its first few lines are fetched ahead of the answer. A little
  // later `foresee` is called, which may fetch what those lead to.
  struct Subject {
    const void* start = nullptr;
    void (*foresee)(const void* start) = nullptr;
  };

  enum class Confirm : bool { kNo, kYes };

  explicit Reads(Lane& lane);

  // With Confirm::kYes, an answer is held back until a round that began after this call has shown
  // that the lane is still the owner. Only `call.point.at` need be set in the point.
  // A read for the call that is being handled names its caller's session, and ends with that.
  void Start(Replicator& log, const Call& call, Confirm confirm, Recipient&& recipient,
             uint64_t session = 0, Subject subject = {},
             LookupOrder::Stamp stamp = LookupOrder::Stamp::kAlways);
  // Fails the reads of a range that is about to go.
  void Abort(const Replicator& log);

 private:
  static constexpr bool kLooksUp = std::is_same_v<Call, wire::Lookup>;

  struct Read {
    enum class Stage : uint8_t { kAsked, kUnconfirmed, kDone };

    Read(Recipient&& to, uint64_t its_session, size_t its_offset, Confirm its_confirm)
        : recipient(std::move(to)),
          session(its_session),
          offset(static_cast<uint32_t>(its_offset)),
          confirm(its_confirm) {}

    Recipient recipient;
    uint64_t session = 0;
    uint32_t offset = 0;  // Of a lookup, in the batch's items.
    Confirm confirm = Confirm::kNo;
    Stage stage = Stage::kAsked;
    LookupOrder::Stamp stamp = LookupOrder::Stamp::kAlways;
  };

  // A batch's arrays, which the next batch takes over.
  struct Contents {
    std::vector<Read> reads;
    std::vector<Subject> subjects;  // Of the reads, up to the last that has any.
    Buffer items;
    Buffer unconfirmed;  // Each a wire::Answer that waits for the round.
  };

  // It asks for all the reads that were unanswered when it was sent.
  struct Attempt {
    const Follower* follower = nullptr;
    Instant sent;
    uint32_t serial = 0;
    bool has_failed = false;
    // Several only for a replica of wire version 13.
    absl::InlinedVector<rpc::Caller::CallId, 1> calls;
    std::vector<uint32_t> indexes;  // Of its reads, unless it has them all.
  };

  struct Batch : Contents {
    Replicator* log = nullptr;
    Call call;  // Of lookups, only the point.
    Quota::Charge memory;
    uint64_t round = 0;
    Position appended = 0;  // The end of the log when it began.
    Instant deadline;
    absl::InlinedVector<Attempt, 1> attempts;
    uint32_t attempt_count = 0;  // Ever.
    uint32_t asked_count = 0;    // Of its reads, those in that stage.
    uint32_t hedged_count = 0;
    uint16_t damaged_count = 0;  // Of the attempts.
    uint16_t look_count = 0;
    bool found_busy = false;
    bool awaits_round = false;
    rpc::Sheddable sheddable = rpc::Sheddable::kNo;
  };
  using Id = uint64_t;

  Id AddBatch(Replicator& log, const Call& call, rpc::Sheddable sheddable);
  Batch& BatchFor(Replicator& log, const Call& call, rpc::Sheddable sheddable);
  void Charge(Batch& batch, size_t size) { batch.memory = {memory_, batch.memory.size() + size}; }
  void Launch();

  const Follower* Choose(const Batch& batch);
  void ReviewShares();
  // Only the first replica that is asked may decline a read.
  bool Send(Id id, Batch& batch, bool first = false);
  void SendTo(const Follower& follower, Id id, Batch& batch, bool first);
  void SendSingle(Id id, Batch& batch, const Call& call, uint32_t index);

  void OnReply(Id id, uint32_t serial, const rpc::Result<wire::Answers>& result);
  static void Foresee(const Batch& batch, size_t index);
  void OnAnswer(Id id, Batch& batch, uint32_t serial, wire::Answer answer, bool is_confirmed);
  static bool MayHavePassedIntent(const Batch& batch, const Read& read, std::string_view body);
  // Has the answer point into `room` if it must lose its stamp.
  static void Unstamp(const Batch& batch, const Read& read, wire::Answer& answer, Buffer& room);
  Id Detach(Batch& batch, uint32_t serial, uint32_t index);
  void OnFailure(Id id, Batch& batch, uint32_t serial, rpc::Code code, std::string_view detail);
  void OnRound(Id id, bool ours);
  bool MayHedge(const Batch& batch) const;
  void Hedge(Id id, Batch& batch);
  void OnLate(Id id);

  void EndAsking(Batch& batch, Read& read, typename Read::Stage next);
  void FailAsked(Batch& batch, rpc::Code code, std::string_view detail = {});
  void Deliver(const Batch& batch, Read& read, std::string_view body);
  void Fail(Recipient& recipient, rpc::Code code, std::string_view detail);
  // Must follow any change of the reads' stages. It may remove the batch.
  void Settle(Id id);

  io::Loop& loop_;
  rpc::Server& server_;
  Replies& replies_;
  Quota& memory_;
  std::map<std::string, Peer>& peers_;
  Instant next_review_;
  uint64_t batch_count_ = 0;
  SlotTable<Batch> batches_;
  std::vector<Contents> spares_;
  // This turn's batches, and those of them that lookups may join.
  std::vector<Id> unsent_;
  absl::flat_hash_map<std::pair<const Replicator*, rpc::Sheddable>, Batch*> open_;
  io::Deferred turn_end_{loop_, [this] { Launch(); }, io::Deferred::Runs::kLast};
  Buffer scratch_;
  // Every batch that was sent is in one of these, until it is found to have been answered.
  WaitQueue<Id> fresh_;
  WaitQueue<Id> watched_;
  WaitQueue<Id> overdue_;
  Lateness lateness_;
  // Earned by reads and spent by hedges, which keeps hedges to a twentieth.
  int64_t hedge_credit_ = 0;
  size_t hedged_count_ = 0;  // Of the unfinished batches.
  size_t reply_size_ = 0;    // A fading maximum.
};

extern template class Reads<wire::Lookup>;
extern template class Reads<wire::ReadRows>;

}  // namespace weir::owner
