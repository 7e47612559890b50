#pragma once

#include <functional>
#include <map>
#include <optional>

#include "common/base/keys.h"
#include "protocol/wire/owner_calls.h"
#include "testing/sim/checks/loss.h"
#include "testing/sim/world/world.h"
#include "weir/store.h"

namespace weir::sim {

// Makes calls on a Store in terms of key and value ids, and writes their history. What can be
// judged from one answer alone, such as a garbled value or rows out of order, fails the run at
// once.
class Recorder {
 public:
  // Who calls, and what it does after the answer.
  struct Caller {
    Store& store;
    uint32_t client = 0;
    std::function<void()> then;
    // If it has a lease: it gives a write up after so long, whatever has become of it.
    std::optional<Duration> patience;
    uint64_t party = 0;  // For which the store now acts.
  };

  // Keys by their ids. `end` may be the number of keys.
  struct Interval {
    KeyId first = 0;
    KeyId end = 0;
  };

  struct Query {
    Interval keys;
    uint64_t limit = UINT64_MAX;
    bool reverse = false;
  };

  // A lasting snapshot. All that is ever read from it counts as read by the call that opened it.
  struct Snapshot {
    std::string id;
    Interval keys;
    Bounds bounds;
    size_t call = 0;
    Duration end{};        // It must last until then.
    Tick closed = kNever;  // No page that begins later may be read.
  };

  Recorder(World& world, std::vector<std::string> keys);

  // Those that are open now, as an operator may close them.
  void LetSnapshotsEnd() {
    for (Snapshot& snapshot : snapshots_) snapshot.end = {};
  }

  ValueId NewValue(size_t size);
  // kNoValue once the tally has had that many.
  ValueId NewAddition(KeyId tally, int count_max);
  int AdditionCount(KeyId tally) const { return addition_counts_[tally]; }
  // The wallet must have a bit left.
  ValueId NewPayment(KeyId wallet, int64_t money);

  // A Put, an Erase or a Get if `plain`, which needs one step that such a call can express.
  void Run(const Caller& caller, std::vector<Step> steps, bool plain);
  void MultiGet(const Caller& caller, std::span<const KeyId> keys);
  void Scan(const Caller& caller, Query query);

  void Open(const Caller& caller, Interval keys, std::chrono::milliseconds ttl);
  // These two take an index into snapshots().
  void ReadPage(const Caller& caller, size_t snapshot, Query query);
  void Close(const Caller& caller, size_t snapshot);

  // From now on a call that begins must succeed, except that a write may be refused in overload.
  void DemandSuccess(bool has_exile, std::function<bool()> overloaded) {
    has_exile_ = has_exile;
    must_succeed_from_ = tick_ + 1;
    overloaded_ = std::move(overloaded);
  }
  void AllowFailures() { must_succeed_from_ = kNever; }

  // From now on a call may fail because a file that it needs is damaged.
  void AllowDamage() { allows_damage_ = true; }
  // An operator has given up what these keys held, and so the transactions that had any of them.
  // Their snapshots need not last. `read_copies` gives the values that running nodes hold of a key.
  using ReadCopies = std::function<std::vector<std::string>(const std::string& key)>;
  void AcceptLoss(const Bounds& keys, const ReadCopies& read_copies);
  // They are open again. The next calls must read every key.
  void EndLoss();
  bool has_loss() const { return !loss_.keys.empty(); }

  const History& history() const { return history_; }
  // Judges all calls up to a loss as they were then, and afterwards all but what was given up.
  absl::Status Judge() const;
  // All that were ever opened.
  const std::vector<Snapshot>& snapshots() const { return snapshots_; }
  // The value that the key was last seen to have; a good guess for a condition.
  ValueId LastSeen(KeyId key) const { return last_seen_[key]; }
  // A check of the key's last watch, or else of one that never was.
  Step CheckOfLastWatch(KeyId key) const;

 private:
  struct StampedRead {
    Position position = 0;
    ValueId value = 0;
    Tick ended = 0;
  };

  void CheckStamp(KeyId key, ValueId value, const wire::Stamp& at, Tick began);
  using Reply = std::function<void(Call&)>;

  size_t Begin(const Caller& caller, std::vector<Step> steps);
  // `read_reply` adds the outcomes to a call that succeeded.
  void End(size_t index, Status status, const Reply& read_reply);
  void GiveUp(size_t index);
  void Transact(const Caller& caller, size_t index);
  void EraseRange(const Caller& caller, size_t index);
  void ExpressMoney(const Step& step, Operation& operation, std::string& text) const;
  bool SumIsRight(const Step& step, const Outcome& outcome) const;
  void ReadOutcomes(Call& call, std::span<const Outcome> outcomes);
  ValueId IdentifyByStart(std::string_view start, size_t size);
  // Like End(), for a call that may find the snapshot gone.
  void EndUseOf(size_t snapshot, size_t index, Status status, const Reply& read_reply);
  bool IsGivenUp(const Snapshot& snapshot) const;
  ScanQuery Express(const Query& query) const;
  std::vector<Step> ReadRows(const Call& call, const Query& query, std::span<const Row> rows);
  void AddToSnapshot(const Snapshot& snapshot, const Step& read);
  std::string Bytes(ValueId value) const;
  ValueId Identify(KeyId key, Value bytes);

  World& world_;
  History history_;
  std::map<std::pair<KeyId, Epoch>, std::vector<StampedRead>> stamped_reads_;
  History before_loss_;
  Loss loss_;
  std::vector<Bounds> lost_ranges_;  // Even one without any of the keys may have held a pin.
  bool allows_damage_ = false;
  std::map<uint32_t, Tick> refused_for_clocks_;  // When a write last was, by its client.
  std::map<uint32_t, Tick> overtaken_;           // Likewise.
  std::vector<bool> answered_;
  std::vector<size_t> taking_turns_;               // The calls that may still be doing so.
  std::map<size_t, Duration> earliest_due_times_;  // By the call's index.
  std::vector<Snapshot> snapshots_;
  std::vector<size_t> value_sizes_{0};
  std::vector<ValueId> last_seen_;
  std::vector<int> addition_counts_;
  std::vector<std::pair<Tick, uint64_t>> last_watches_;
  Tick tick_ = 0;
  Tick must_succeed_from_ = kNever;
  bool has_exile_ = false;  // A memory node has stayed away since then.
  std::function<bool()> overloaded_;
};

}  // namespace weir::sim
