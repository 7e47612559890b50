#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <set>
#include <string>

#include "common/base/fifo.h"
#include "compute/owner/replication/replicator.h"
#include "compute/owner/transactions/intake.h"
#include "compute/owner/transactions/messenger.h"
#include "compute/owner/transactions/spread.h"

namespace weir::owner {

// Gets and gives up the intents of the transactions whose home is in one range, and hands out what
// they decide. The write path does the deciding.
//
// Invariants:
//   1. A transaction is decided only while it has a vote for each part, whose intent is still open.
//   2. An intent is finished with changes only by its delivery, once that has committed. The
//      delivery stays in the log until the part says that its close has committed.
//   3. It is finished without a delivery only once it can have none: this owner has given it up, or
//      knows nothing of it and has been confirmed since. No id is used twice.
class Coordinator final : Messenger::Listener {
 public:
  // One attempt at a transaction. Unless it has been decided, it gives up its intents as it ends.
  class Transaction : public Spread {
   public:
    // `origin` has the fields of a Prepare that come from the Write.
    Transaction(std::string_view operations, std::span<const Operation> steps,
                const wire::IntentCall& origin)
        : Spread(operations, steps), origin_(origin) {}
    ~Transaction();

    // If not kOk, a part has refused it.
    rpc::Code failure() const { return failure_; }
    std::string_view detail() const { return detail_; }
    Rank rank() const { return origin_.rank; }
    // No other sender has used a part's keys since then.
    Instant last_use() const { return last_use_; }

   private:
    friend Coordinator;

    enum class Stage : uint8_t { kIdle, kPreparing, kVoted, kReleasing };
    struct Part {
      log::IntentId intent = 0;
      Stage stage = Stage::kIdle;
      Instant voted_at;
      Quota::Charge memory;
    };

    Coordinator* coordinator_ = nullptr;  // From its beginning until it is decided.
    wire::IntentCall origin_;             // What its Prepares have in common.
    uint64_t tag_ = 0;
    Intake::Ticket ticket_;
    absl::InlinedVector<Part, 2> parts_;
    uint32_t unanswered_count_ = 0;
    size_t votes_size_ = 0;
    Instant began_at_;
    Instant due_;
    Instant voted_at_;
    Duration patience_{};
    bool was_slow_ = false;
    Instant last_use_ = Instant::min();
    rpc::Code failure_ = rpc::Code::kOk;
    std::string detail_;
  };

  // Of all values that a transaction reads outside its home.
  static constexpr size_t kVotesSizeMax = kTransactionSizeMax;
  static constexpr std::string_view kVotesTooLarge =
      "a transaction across groups may read 8 MiB of values at most";
  static constexpr std::string_view kDeliveriesTooLarge =
      "a transaction across groups may write 2 MiB of values at most";

  // Gets a transaction's tag whenever that may have stopped waiting.
  using Wake = absl::AnyInvocable<void(uint64_t tag)>;

  Coordinator(Lane& lane, Messenger& messenger, Replicator& log, Wake wake);

  void Begin(Transaction& transaction, uint64_t tag, Instant due, Intake::Ticket ticket);
  // If not, it has failed or may be decided.
  bool Waits(const Transaction& transaction) const;
  // Whether wrong clocks would have a part's key end early, by the time of the home or of the part.
  bool ClocksClash(const Transaction& transaction, const Effect& effect, TimeSpan clocks,
                   TimeSpan now) const;
  // Replaces `out` by its deliveries, for a log::Entry, and leaves the effect only the home's
  // mutations. False if they are too large.
  [[nodiscard]] bool PutDeliveries(const Transaction& transaction, Effect& effect, TimeSpan now,
                                   Buffer& out);
  // Those have just been logged.
  void OnDecided(Transaction& transaction);

  // For one that was overtaken and will come again: see KeyUses::Range::Reserve().
  void ReserveParts(const Transaction& transaction);

  void OnAsked(const wire::IntentCall& ask);
  void OnProgress() {
    while (!undelivered_.empty() && undelivered_.front().first <= log_.commit())
      Deliver(undelivered_.Pop().second);
  }
  // It sends nothing from now on.
  void Stop();
  // The deliveries that have had to be sent anew.
  const std::set<log::IntentId>& stuck() const { return stuck_; }

 private:
  using Stage = Transaction::Stage;

  struct Running {
    Transaction* transaction = nullptr;
    uint32_t part = 0;
  };

  void Advance(Transaction& transaction);
  void Prepare(Transaction& transaction, uint32_t part);
  void Release(Transaction& transaction, uint32_t part);
  void End(Transaction& transaction);
  void Abort(log::IntentId intent, std::string_view key);
  void Deliver(log::IntentId intent);
  void OnAnswer(const Messenger::Sent& call, rpc::Code code, std::string_view body) override;
  void OnReserved(rpc::Code code, std::string_view body);
  void OnFinished(log::IntentId intent, rpc::Code code);
  void OnVote(Transaction& transaction, uint32_t part, rpc::Code code, std::string_view body);
  void AskWitnesses();

  Lane& lane_;
  Messenger& messenger_;
  Replicator& log_;
  Wake wake_;
  absl::flat_hash_map<log::IntentId, Running> running_;
  Fifo<std::pair<Position, log::IntentId>> undelivered_;  // Until they commit.
  Fifo<std::pair<Instant, uint64_t>> unwitnessed_;  // When they had all votes, and their tags.
  std::set<log::IntentId> stuck_;
  // The parts' reservations had been made by these times. It is safe to forget any.
  absl::flat_hash_map<uint64_t, Instant> reserved_at_;
  bool asks_witnesses_ = false;
  bool stopped_ = false;
  Buffer operations_;
  Buffer delivery_;
  Lifetime lifetime_;
};

}  // namespace weir::owner
