#pragma once

#include <absl/container/inlined_vector.h>

#include <variant>

#include "common/base/kept_bytes.h"
#include "compute/owner/metrics.h"
#include "compute/owner/reads/lateness.h"
#include "compute/owner/replication/replicator.h"

namespace weir::owner {

// One lane's reads of one kind, wire::Lookup or wire::ReadRows, on their way to the replicas.
// Each goes to one voter that holds the commit point, and to another if that one fails or is late.
template <class Call>
class Reads {
 public:
  using Result = rpc::Result<typename Call::Reply>;
  // Never runs inside Start(), unless the lane has too many reads already.
  using Done = absl::AnyInvocable<void(const Result&)>;
  // A client gets a lookup's result as it is. A closure that did so would cost an allocation.
  using Recipient = std::variant<Requester, Done>;

  enum class Confirm : bool { kNo, kYes };

  explicit Reads(Lane& lane);

  // With Confirm::kYes, an answer is held back until a round that began after this call has shown
  // that the lane is still the owner. Only `call.point.at` need be set in the point.
  // A read for the call that is being handled names its `caller`, and ends if that one leaves.
  void Start(Replicator& log, Call call, Confirm confirm, Recipient recipient,
             rpc::ReplyTo caller = {});
  // Fails the reads of a range that is about to go.
  void Abort(const Replicator& log);

 private:
  struct Attempt {
    const Follower* follower;
    rpc::Caller::CallId call;
    Instant sent;
  };

  struct Read {
    Replicator* log = nullptr;
    Call call;
    absl::InlinedVector<char, 48> key;  // What `call` points into.
    Quota::Charge memory;
    uint64_t round = 0;
    Recipient recipient;
    uint64_t session = 0;  // Of its caller, if it has one.
    Instant deadline;
    absl::InlinedVector<Attempt, 2> attempts;
    uint16_t failures = 0;
    uint16_t damaged = 0;
    uint16_t look_count = 0;
    uint16_t hedge_count = 0;
    bool found_busy = false;
    rpc::Sheddable sheddable = rpc::Sheddable::kNo;
  };

  // An answer that waits for its round.
  struct Unconfirmed {
    Unconfirmed(Recipient&& to, Quota::Charge&& charge)
        : recipient(std::move(to)), memory(std::move(charge)) {}

    Recipient recipient;
    Quota::Charge memory;
    std::string_view reply;
    KeptBytes<384> bytes;
  };

  void Deliver(Recipient& recipient, const Result& result);
  const Follower* Choose(const Read& read);
  void ReviewShares();
  // Only the first replica that is asked may decline the read.
  bool Send(uint64_t id, Read& read, bool first = false);
  void SendTo(const Follower& follower, uint64_t id, Read& read, bool first);
  void OnAnswer(uint64_t id, const Result& result);
  bool MayHedge(const Read& read) const;
  void Hedge(uint64_t id, Read& read);
  void OnLate(uint64_t id);
  void Finish(uint64_t id, const Result& result);

  io::Loop& loop_;
  rpc::Server& server_;
  Quota& memory_;
  std::map<std::string, Peer>& peers_;
  Instant next_review_;
  uint64_t read_count_ = 0;
  SlotTable<Read> reads_;
  Slab<Unconfirmed> unconfirmed_;
  Buffer scratch_;
  // Every read is in one of these, until it is found to have finished.
  WaitQueue<uint64_t> fresh_;
  WaitQueue<uint64_t> watched_;
  WaitQueue<uint64_t> overdue_;
  Lateness lateness_;
  // Earned by reads and spent by hedges, which keeps hedges to a twentieth.
  int64_t hedge_credit_ = 0;
  size_t hedge_count_ = 0;  // Of the unfinished reads.
  size_t reply_size_ = 0;   // A running mean.
};

extern template class Reads<wire::Lookup>;
extern template class Reads<wire::ReadRows>;

}  // namespace weir::owner
