#pragma once

#include "common/base/slot_table.h"
#include "compute/owner/reads/reads.h"
#include "compute/owner/wait_queue.h"
#include "compute/owner/writes/admission.h"

namespace weir::owner {

// Erases that report whether their key was there, as Redis's DEL does. Such an erase is logged at
// once, with a log::OpenOutcome, and the key's earlier state is read while it commits.
//
// That state must stay readable for as long as the retry table has the open outcome. Mostly the
// client soon lets the table forget it. Otherwise the true outcome is logged in its place. A new
// owner does the same for all the open outcomes that it finds.
class CountedErases {
 public:
  using Answer = absl::AnyInvocable<void(Requester, std::string_view outcomes)>;

  CountedErases(Lane& lane, Replicator& log, Reads<wire::Lookup>& lookups, Admission& admission,
                Answer answer);

  // The key must also have no uncommitted write, and no watcher.
  bool Suits(std::span<const Operation> operations) const;
  // What to log with the erase. It lasts until the next call.
  std::string_view Open(std::string_view key);
  // For each attempt at a write whose outcome is open. Answers it once that is known and committed.
  void Acknowledge(Requester to, const wire::Write& request, const log::OpenOutcome& outcome);

  void OnProgress();
  // Answers all that is waiting. The range's reads must be aborted next.
  void Abort();

 private:
  enum class Finding : uint8_t { kNone, kAwaited, kPresent, kAbsent, kUnreadable };

  struct Erase {
    uint64_t client = 0;
    uint64_t number = 0;
    Position mark = 0;  // All that was logged for it has committed by then.
    Position kept = 0;  // What it keeps readable, if anything.
    Finding finding = Finding::kNone;
    std::optional<Requester> to;  // Until it is answered.
  };

  uint64_t Add(const Erase& erase);
  // Nothing if it has been replaced or forgotten, or has passed to another range.
  std::optional<log::OpenOutcome> OpenOutcomeOf(const Erase& erase) const;
  void Read(uint64_t id, const log::OpenOutcome& outcome);
  void OnRead(uint64_t id, const Reads<wire::Lookup>::Result& result);
  void TryToAnswer(Erase& erase);
  void LeaveInDoubt(Erase& erase);
  void Review(uint64_t id);
  // False once nothing is left to do.
  bool Pursue(uint64_t id, Erase& erase);
  void LogOutcome(Erase& erase);
  std::string_view OutcomesOf(Finding finding);

  Lane& lane_;
  Replicator& log_;
  Reads<wire::Lookup>& lookups_;
  Admission& admission_;
  Answer answer_;
  SlotTable<Erase> erases_;
  Fifo<std::pair<Position, uint64_t>> uncommitted_;
  WaitQueue<uint64_t> reviews_;
  Instant troubled_until_;
  bool awaits_room_ = false;
  bool aborted_ = false;
  Buffer scratch_;
};

}  // namespace weir::owner
