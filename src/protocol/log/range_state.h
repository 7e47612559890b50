#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "protocol/log/deadline_spans.h"
#include "protocol/log/entries.h"
#include "protocol/log/history.h"
#include "protocol/log/identities.h"
#include "protocol/log/retry_table.h"
#include "protocol/log/secondary.h"
#include "protocol/log/witnesses.h"
#include "protocol/topology/route.h"
#include "protocol/topology/votes.h"

namespace weir::log {

// All that a range's log says apart from keys and values. It depends on the log alone, so it is
// the same on every node, and it is what a new owner adopts.
struct RangeState {
  static constexpr uint8_t kVersion = 5;
  static constexpr uint8_t kVersionMin = 3;

  Descriptor range;
  History history;
  RetryTable retries;
  Intents intents;
  ByIntent<Delivery> deliveries;
  Identities identities;
  std::vector<Pin> pins;  // Each inside the range's bounds.
  Epoch end_epoch = 0;    // That of the split that made its end.
  Epoch sealed = 0;       // That of its seal; 0 if it has none.
  // An operator made its start, which stays until keys were erased here and none are left.
  bool reserved = false;
  bool erased = false;    // Or given a deadline: some key, since the split that made the range.
  bool swapping = false;  // Its replica set is in a swap.
  uint32_t level = kFirstLevel;
  UnixMs time = 0;  // Of the last time record.
  // The deadline of every value that is still alive lies between these. Both are 0 if none has one.
  UnixMs deadline_min = 0;
  UnixMs deadline_max = 0;
  FeedState feed;
  // Finer than those bounds. They are stored only above the first level.
  DeadlineSpans deadlines{0, 0};
  std::vector<Witness> witnesses;
  Secondary secondary;

  // Founds a range that no split has made, as a new cluster's first.
  static RangeState Found(const Descriptor& range);

  // For a range that a recovery founds: enters that phase as spoiled, unless it has come as far.
  void RecoverIn(const Phase& phase);

  static std::optional<RangeState> Parse(std::string_view bytes);
  std::string Serialize() const;

  using OnMutation = absl::FunctionRef<void(const Mutation&)>;
  // Keys that are only given up come as a child with id 0.
  using OnSplit = absl::FunctionRef<void(RangeState child)>;
  // Comes before the join's rows.
  using OnJoin = absl::FunctionRef<void()>;

  // Applies the record that follows. False if its version or kind is unknown or its body is
  // malformed; the state may then be half changed.
  [[nodiscard]] bool Apply(
      const Record& record, OnMutation on_mutation = [](const Mutation&) {},
      OnSplit on_split = [](const RangeState&) {}, OnJoin on_join = [] {});

  // What Apply() does for each entry, apart from its mutations. False if it does not fit.
  [[nodiscard]] bool Note(const Entry& entry) {
    if (entry.kind != Entry::Kind::kWrite) return NoteLinked(entry);
    retries.Add(entry.write);
    return true;
  }
  [[nodiscard]] bool NoteLinked(const Entry& entry);
  // And for each mutation.
  void Note(const Mutation& mutation) {
    intents.OnWritten(mutation.key, mutation.value);
    erased = erased || !mutation.value || mutation.deadline != 0;
    if (mutation.deadline <= time) return;
    deadline_min =
        deadline_max == 0 ? mutation.deadline : std::min(deadline_min, mutation.deadline);
    deadline_max = std::max(deadline_max, mutation.deadline);
    deadlines.Add(mutation.deadline, time);
  }

  bool has_transactions() const { return !intents.empty() || !deliveries.empty(); }
  // Of the tables that grow with the writes under way. Every take-over copies them.
  size_t tables_size() const { return retries.bytes() + intents.bytes() + deliveries.bytes(); }
  // Drops the intents and deliveries of keys outside the range.
  void NarrowTransactions() {
    intents.KeepOnly(range.bounds);
    deliveries.KeepOnly(range.bounds);
  }

  Votes votes() const { return {range.replicas, swapping}; }
  Position position() const { return history.end.position; }
  // The last epoch whose bounds are final in this log. A recovery begins with its start and its
  // replicas, and only its third record splits off the keys that it leaves alone.
  Epoch SettledEpoch() const;
  // This log has its whole share of each transaction that was answered by then, if the clients'
  // clocks are right. 0 if it cannot tell.
  UnixMs WholeUntil() const;
  // Null if the snapshot has none here.
  const Pin* FindPin(uint64_t snapshot) const;
};

}  // namespace weir::log
