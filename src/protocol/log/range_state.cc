#include "protocol/log/range_state.h"

#include "common/base/lists.h"

namespace weir::log {
namespace {

constexpr uint8_t kErasedFlag = 1;
constexpr uint8_t kSwappingFlag = 2;
constexpr uint8_t kWitnessesFlag = 4;
constexpr uint8_t kTransactionsFlag = 8;
constexpr uint8_t kSecondaryFlag = 64;

bool ApplyEntries(RangeState& state, const Record& record, RangeState::OnMutation on_mutation) {
  EntryCoder coder(record.kind());
  for (Reader reader(record.body()); !reader.done();) {
    Entry entry;
    if (!coder.Get(reader, entry) || !state.Note(entry)) return false;
    for (uint32_t i = 0; i < entry.write.mutation_count; ++i) {
      Mutation mutation;
      if (!reader(mutation)) return false;
      state.Note(mutation);
      on_mutation(mutation);
    }
  }
  return true;
}

void RemovePin(RangeState& state, uint64_t snapshot) {
  std::erase_if(state.pins, [&](const Pin& pin) { return pin.snapshot == snapshot; });
}

void NarrowPins(RangeState& state) {
  for (Pin& pin : state.pins) pin.bounds = pin.bounds.Intersect(state.range.bounds);
  std::erase_if(state.pins, [](const Pin& pin) { return pin.bounds.empty(); });
}

bool ApplySplit(RangeState& state, std::string_view body, RangeState::OnSplit on_split) {
  Split split;
  Bounds& bounds = state.range.bounds;
  if (!Decode(body, split) || !bounds.Contains(split.key) || split.key == bounds.start ||
      split.child == state.range.id) {
    return false;
  }
  RangeState child = state;
  child.range.id = split.child;
  child.range.bounds.start = split.key;
  const History::Term first{state.history.epoch(), state.position()};
  child.history = {.terms = {first}, .end = state.history.end};
  state.history.splits.push_back(first);
  child.identities.founders = state.identities.latest;
  child.reserved = split.reserved;
  child.erased = false;
  child.secondary.loaded.clear();
  bounds.end = split.key;
  // Keys that are only given up may belong to a range of any age.
  state.end_epoch = split.child != 0 ? first.epoch : 0;
  NarrowPins(state);
  NarrowPins(child);
  state.NarrowTransactions();
  child.NarrowTransactions();
  Position lowest_pin = state.position();
  for (const Pin& pin : child.pins) lowest_pin = std::min(lowest_pin, pin.position);
  child.feed.Branch({split.child, state.position()}, lowest_pin);
  on_split(std::move(child));
  return true;
}

// Nodes that kept the spans only in memory may differ on them, so they begin anew.
void RaiseLevel(RangeState& state, uint32_t level) {
  if (level <= state.level) return;
  state.level = level;
  state.deadlines = {state.deadline_min, state.deadline_max};
}

// One that begins at the end of the log.
FeedState::Stream NewStream(const RangeState& state) {
  return {state.history.end.checksum | 1, state.position()};
}

bool ApplyFeed(RangeState& state, std::string_view body) {
  Feed record;
  if (!Decode(body, record)) return false;
  state.feed.Apply(record, NewStream(state), state.history.epoch());
  return true;
}

bool ApplyJoin(RangeState& state, std::string_view body, RangeState::OnMutation on_mutation,
               RangeState::OnJoin on_join) {
  Join join;
  RetryTable::Image retries;
  Bounds& bounds = state.range.bounds;
  if (!Decode(body, join) || !Decode(join.retries, retries)) return false;
  const bool adds_keys = bounds.EndsBefore(join.end);
  if (!adds_keys && (join.end != bounds.end || !join.rows.empty())) return false;
  state.range.joined = state.history.epoch();
  if (!adds_keys) {
    state.feed = {};  // It follows a recovery, which may have lost what readers have had.
    state.secondary = state.secondary.RecoveredIn(state.history.epoch());
    return true;
  }
  state.feed.Join(join.feed, NewStream(state));
  bounds.end = join.end;
  state.end_epoch = join.end_epoch;
  RaiseLevel(state, join.level);
  state.retries.Merge(retries);
  on_join();
  for (Reader reader(join.rows); !reader.done();) {
    Mutation row{.value = ""};
    if (!GetRow(reader, row.key, *row.value, row.deadline)) return false;
    state.Note(row);
    on_mutation(row);
  }
  return true;
}

bool ApplyTime(RangeState& state, std::string_view body) {
  Time record;
  if (!Decode(body, record) || record.time <= state.time) return false;
  state.time = record.time;
  if (state.time >= state.deadline_max) {
    state.deadline_min = state.deadline_max = 0;
    state.deadlines = {0, 0};
  }
  return true;
}

bool ApplyClear(RangeState& state, std::string_view body) {
  Clear clear;
  if (!Decode(body, clear) || clear.write.mutation_count != 0 || clear.keys.empty() ||
      clear.keys.Intersect(state.range.bounds) != clear.keys) {
    return false;
  }
  state.retries.Add(clear.write);
  state.erased = true;
  return true;
}

bool ApplyIdentity(RangeState& state, std::string_view body) {
  Identity identity;
  if (!Decode(body, identity)) return false;
  const std::vector<std::string>& members = state.range.replicas;
  const bool is_learner = !Has(members, identity.node);
  std::erase_if(state.identities.latest, [&](const Identity& old) {
    return old.node == identity.node || (is_learner && !Has(members, old.node));
  });
  state.identities.latest.push_back(std::move(identity));
  return true;
}

bool ApplyWitnesses(RangeState& state, std::string_view body) {
  Witnesses lists;
  if (!Decode(body, lists)) return false;
  const std::vector<Witness> before = std::exchange(state.witnesses, {});
  for (std::string& node : lists.serving) {
    const auto old = std::ranges::find(before, node, &Witness::node);
    const bool served = old != before.end() && old->serves();
    state.witnesses.push_back({std::move(node), served ? old->since : state.position()});
  }
  for (std::string& node : lists.retired) state.witnesses.push_back({std::move(node)});
  return true;
}

}  // namespace

RangeState RangeState::Found(const Descriptor& range) {
  return {.range = range, .history = {.terms = {History::Term{}}}};
}

void RangeState::RecoverIn(const Phase& phase) {
  if (phase.rank() <= secondary.phase.rank()) return;
  RaiseLevel(*this, kSecondaryLevel);
  secondary = Secondary{phase}.RecoveredIn(range.joined);
}

std::optional<RangeState> RangeState::Parse(std::string_view bytes) {
  Reader reader(bytes);
  uint8_t version = 0;
  RangeState state;
  RetryTable::Image retries;
  bool unused = false;  // What version 3 has in place of the identities.
  uint8_t flags = 0;
  if (!reader(version, state.range, state.history, retries) || version < kVersionMin ||
      version > kVersion || !(version == 3 ? reader(unused) : reader(state.identities)) ||
      !reader(state.pins, state.end_epoch, state.sealed, state.reserved, flags) ||
      (version >= 5 && !reader(state.level, state.time, state.deadline_min, state.deadline_max)) ||
      ((flags & kWitnessesFlag) != 0 &&
       (state.level < kWitnessLevel || !reader(state.witnesses))) ||
      ((flags & kSecondaryFlag) != 0 &&
       (state.level < kSecondaryLevel || !reader(state.secondary) || !state.secondary.valid())) ||
      ((flags & kTransactionsFlag) != 0 &&
       (state.level < kTransactionsLevel || !reader(state.intents, state.deliveries) ||
        !state.has_transactions())) ||
      (version >= 5 && !reader.done() && !reader(state.feed))) {
    return std::nullopt;
  }
  state.deadlines = {state.deadline_min, state.deadline_max};
  if (!reader.done() && (state.level <= kFirstLevel || !reader(state.deadlines) ||
                         !state.deadlines.AreValidUpTo(state.deadline_max) || !reader.done())) {
    return std::nullopt;
  }
  state.erased = (flags & kErasedFlag) != 0;
  state.swapping = (flags & kSwappingFlag) != 0;
  const bool may_swap = version >= 5 && state.range.replicas.size() == Votes::kSwapSize;
  if ((flags & ~kSecondaryFlag) >= 2 * kTransactionsFlag || (state.swapping && !may_swap))
    return std::nullopt;
  state.retries = RetryTable(retries);
  return state;
}

Epoch RangeState::SettledEpoch() const {
  const std::vector<History::Term>& terms = history.terms;
  if (terms.empty()) return 0;
  const size_t opening_size =
      2 * Record::kHeaderSize + Encoded(Start{history.epoch()}, Replicas{range.replicas}).size();
  if (position() > terms.back().start + opening_size) return history.epoch();
  return terms.size() > 1 ? terms[terms.size() - 2].epoch : 0;
}

// One that was answered before some write of this log was sent has its decision or its intent here.
UnixMs RangeState::WholeUntil() const {
  uint64_t number = std::max(retries.HighestUpTo(UINT64_MAX), retries.horizon());
  for (const IntentId id : intents.ids())
    number = std::min<uint64_t>(number, intents.At(id).number);
  return number / (1ms / 1ns);
}

std::string RangeState::Serialize() const {
  const uint8_t flags = (erased ? kErasedFlag : 0) | (swapping ? kSwappingFlag : 0) |
                        (witnesses.empty() ? 0 : kWitnessesFlag) |
                        (secondary.valid() ? kSecondaryFlag : 0) |
                        (has_transactions() ? kTransactionsFlag : 0);
  const bool has_spans = level > kFirstLevel && deadlines.has_gaps();
  return Encoded(kVersion, range, history, retries.ToImage(), identities, pins, end_epoch, sealed,
                 reserved, flags, level, time, deadline_min, deadline_max) +
         (witnesses.empty() ? "" : Encoded(witnesses)) +
         (secondary.valid() ? Encoded(secondary) : "") +
         (has_transactions() ? Encoded(intents, deliveries) : "") +
         (feed.stream() != 0 || has_spans ? Encoded(feed) : "") +
         (has_spans ? Encoded(deadlines) : "");
}

const Pin* RangeState::FindPin(uint64_t snapshot) const {
  const auto found =
      std::ranges::find_if(pins, [&](const Pin& pin) { return pin.snapshot == snapshot; });
  return found == pins.end() ? nullptr : &*found;
}

bool RangeState::NoteLinked(const Entry& entry) {
  if (level < kTransactionsLevel) return false;
  if (entry.kind == Entry::Kind::kClose) return intents.Remove(entry.id);
  if (entry.kind == Entry::Kind::kForget) return deliveries.Remove(entry.id);
  if (entry.kind == Entry::Kind::kOpen) {
    const std::optional<Intent> intent = intents.Add(entry.bodies);
    if (intent) retries.RaiseFloor(intent->client, intent->number - intent->floor_distance);
    return intent.has_value();
  }
  retries.Add(entry.write);
  for (Reader reader(entry.bodies); !reader.done();) {
    std::string_view delivery;
    if (!reader(delivery) || !deliveries.Add(delivery)) return false;
  }
  return true;
}

bool RangeState::Apply(const Record& record, OnMutation on_mutation, OnSplit on_split,
                       OnJoin on_join) {
  if (record.version() < kRecordVersionMin || record.version() > kRecordVersion) return false;
  history.end = record.end();
  switch (record.kind()) {
    case Kind::kStart: {
      Start start;
      if (!Decode(record.body(), start)) return false;
      history.terms.push_back({start.epoch, record.start()});
      return true;
    }
    case Kind::kWrites:
    case Kind::kEntries:
      return ApplyEntries(*this, record, on_mutation);
    case Kind::kSplit:
      return ApplySplit(*this, record.body(), on_split);
    case Kind::kHorizon: {
      Horizon horizon;
      if (!Decode(record.body(), horizon)) return false;
      retries.Forget(horizon.number);
      return true;
    }
    case Kind::kComplete:
      identities.founders.clear();
      history.Trim(record.progress().commit);
      return record.body().empty();
    case Kind::kReplicas:
    case Kind::kSwap: {
      Replicas replicas;
      if (!Decode(record.body(), replicas) || replicas.names.empty()) return false;
      if (record.kind() == Kind::kSwap && replicas.names.size() != Votes::kSwapSize) return false;
      range.replicas = std::move(replicas.names);
      swapping = record.kind() == Kind::kSwap;
      return true;
    }
    case Kind::kIdentity:
      return ApplyIdentity(*this, record.body());
    case Kind::kLevel: {
      uint32_t next = 0;
      if (!Decode(record.body(), next) || next < level) return false;
      RaiseLevel(*this, next);
      return true;
    }
    case Kind::kTime:
      return ApplyTime(*this, record.body());
    case Kind::kClear:
      return ApplyClear(*this, record.body());
    case Kind::kFeed:
      return ApplyFeed(*this, record.body());
    case Kind::kWitnesses:
      return ApplyWitnesses(*this, record.body());
    case Kind::kPhase:
      return level >= kSecondaryLevel && Decode(record.body(), secondary) && secondary.valid();
    case Kind::kSeal:
      sealed = history.epoch();
      return record.body().empty();
    case Kind::kJoin:
      return ApplyJoin(*this, record.body(), on_mutation, on_join);
    case Kind::kPin: {
      Pin pin;
      if (!Decode(record.body(), pin)) return false;
      RemovePin(*this, pin.snapshot);
      pins.push_back(std::move(pin));
      return true;
    }
    case Kind::kUnpin: {
      Unpin unpin;
      if (!Decode(record.body(), unpin)) return false;
      RemovePin(*this, unpin.snapshot);
      return true;
    }
  }
  return false;
}

}  // namespace weir::log
