#include "memory/replica/contents.h"

#include "common/base/counter.h"
#include "common/base/prefetch.h"

namespace weir::replica {
namespace {

Counter cuts("weir_replica_log_cuts_total", "Uncommitted tails cut off for a later owner");

store::Retention RetentionOf(const log::RangeState& state, Position floor,
                             const std::map<Position, Position>& unapplied_pins = {}) {
  store::Retention retention{.floor = floor};
  for (const auto& [start, pinned] : unapplied_pins) {
    if (pinned < floor) retention.pins.push_back(pinned);
  }
  for (const log::Pin& pin : state.pins) {
    if (pin.position < floor) retention.pins.push_back(pin.position);
  }
  std::ranges::sort(retention.pins);
  return retention;
}

// Parsing leaps over the values, so the processor does not see the next write coming. Fetching all
// at once would not do either: it drops the prefetches for which it has no room.
class ReadAhead {
 public:
  // At a record, from which the log goes on for that many bytes, usually in the same block.
  void Enter(const char* record, size_t size) {
    const auto place = reinterpret_cast<uintptr_t>(record);
    if (fetched_ - place > kDistance + kCacheLineSize) fetched_ = place;
    end_ = place + size;
    Reach(record);
  }

  void Reach(const char* parsed) {
    const auto place = reinterpret_cast<uintptr_t>(parsed);
    const uintptr_t goal = std::min(place + kDistance, end_);
    for (fetched_ = std::max(fetched_, place); fetched_ < goal; fetched_ += kCacheLineSize) {
      Prefetch(nullptr, 1, fetched_);
    }
  }

 private:
  static constexpr size_t kDistance = 3 * kKiB;

  uintptr_t fetched_ = 0;
  uintptr_t end_ = 0;
};

// For a record that the range's state has accepted.
void ExtendTimeline(store::Tree& tree, const log::Record& record) {
  const Position version = record.end().position;
  if (record.kind() == log::Kind::kTime) {
    if (log::Time tick; Decode(record.body(), tick)) tree.SetTime(tick.time, version);
  } else if (record.kind() == log::Kind::kClear) {
    if (log::Clear clear; Decode(record.body(), clear)) tree.Clear(clear.keys, version);
  }
}

}  // namespace

void Contents::Walk(Position from,
                    absl::FunctionRef<bool(const log::Record&, const pool::Block&)> visit) const {
  while (from < end()) {
    auto [records, block] = tail_.From(from);
    while (!records.empty()) {
      const std::optional<log::Record> record = log::Record::Peek(records);
      if (!record || record->start() != from || !visit(*record, block)) return;
      records.remove_prefix(record->bytes().size());
      from = record->end().position;
    }
  }
}

std::optional<log::Point> Contents::PointAt(Position position) const {
  if (position == end()) return tail_.end();
  log::Point point = state_.history.end;
  Walk(applied(), [&](const log::Record& record, const pool::Block&) {
    if (record.start() < position) point = record.end();
    return point.position < position;
  });
  return point.position == position ? std::optional(point) : std::nullopt;
}

bool Contents::Add(std::string_view records, const pool::Block& block, bool checked) {
  while (!records.empty()) {
    const std::optional<log::Record> record = log::Record::Peek(records);
    if (!record) return false;
    records.remove_prefix(record->bytes().size());
    if (record->start() < applied()) continue;
    const std::optional<log::Point> previous = PointAt(record->start());
    if (!previous || !(checked || record->Follows(state_.range.id, *previous))) return false;
    if (record->start() < end()) {
      if (tail_.From(record->start()).records.starts_with(record->bytes())) continue;
      if (!CutAt(record->start())) return false;
    }
    tail_.Append(*record, block);
    if (record->kind() == log::Kind::kJoin) last_join_end_ = end();
    if (log::Pin pin; record->kind() == log::Kind::kPin && Decode(record->body(), pin)) {
      unapplied_pins_[record->start()] = pin.position;
    }
    Learn(record->progress());
  }
  return true;
}

bool Contents::CutAt(Position position) {
  if (position == end()) return true;
  const std::optional<log::Point> point = PointAt(position);
  if (!point || position < progress_.commit) return false;
  cuts.Add();
  tail_.CutAt(*point);
  unapplied_pins_.erase(unapplied_pins_.lower_bound(position), unapplied_pins_.end());
  return true;
}

bool Contents::Holds(log::Point point) const {
  const std::optional<log::Point> own = PointAt(point.position);
  return own && own->checksum == point.checksum;
}

void Contents::Learn(log::Progress progress) {
  progress_.commit = std::max(progress_.commit, std::min(progress.commit, end()));
  // The records that it lacks may hold a pin.
  if (progress.commit > end()) return;
  progress_.floor = std::max(progress_.floor, std::min(progress.floor, progress_.commit));
}

bool Contents::Apply(OnSplit on_split, log::RangeState::OnJoin on_join, OnApplied on_applied) {
  bool understood = true;
  ReadAhead read_ahead;
  Walk(applied(), [&](const log::Record& record, const pool::Block& block) {
    const Position version = record.end().position;
    if (version > progress_.commit) return false;
    read_ahead.Enter(record.bytes().data(), end() - record.start());
    understood = state_.Apply(
        record,
        [&](const log::Mutation& change) {
          read_ahead.Reach(std::to_address(change.value.value_or(change.key).end()));
          tree_->Insert(change.key, change.value, version, block, change.deadline != 0);
        },
        [&](log::RangeState child) {
          std::unique_ptr<store::Tree> upper = tree_->Split(child.range.bounds.start);
          Contents contents(std::move(child), std::move(upper));
          contents.DistrustBefore(trusted_from_);
          on_split(std::move(contents));
        },
        [&] {
          tree_->Widen(state_.range.bounds.end, version);
          on_join();
        });
    if (!understood) return false;
    ExtendTimeline(*tree_, record);
    on_applied(record, block);
    return true;
  });
  unapplied_pins_.erase(unapplied_pins_.begin(), unapplied_pins_.lower_bound(applied()));
  tree_->Retain(RetentionOf(state_, progress_.floor, unapplied_pins_));
  return understood;
}

bool Contents::Trusts(Position at) const {
  return at >= std::min(trusted_from_, applied()) ||
         std::ranges::count(state_.pins, at, &log::Pin::position) > 0 ||
         std::ranges::any_of(unapplied_pins_, [at](const auto& pin) { return pin.second == at; });
}

void Contents::DropEndedPins() {
  if (state_.pins.empty()) return;
  const std::optional<log::RangeState> last = StateAtEnd();
  // A split's upper part may still need them.
  if (!last || last->history.splits != state_.history.splits) return;
  tree_->Retain(RetentionOf(*last, progress_.floor));
}

std::optional<log::RangeState> Contents::StateAtEnd() const {
  std::optional<log::RangeState> state = state_;
  Walk(applied(), [&](const log::Record& record, const pool::Block&) {
    if (!state->Apply(record)) state.reset();
    return state.has_value();
  });
  return state;
}

log::RangeState Contents::OutlineAtEnd(std::optional<std::string>* join_end) const {
  log::RangeState outline{.range = state_.range,
                          .history = {.terms = {{state_.history.epoch()}}},
                          .sealed = state_.sealed,
                          .swapping = state_.swapping,
                          .witnesses = state_.witnesses};
  Walk(applied(), [&](const log::Record& record, const pool::Block&) {
    if (!log::HoldsEntries(record.kind()) && !outline.Apply(record)) return false;
    if (join_end != nullptr && record.kind() == log::Kind::kJoin)
      *join_end = outline.range.bounds.end;
    return true;
  });
  outline.history.end = tail_.end();
  return outline;
}

log::Point Contents::StartOfPlainTail(size_t size_max) const {
  log::Point start = state_.history.end;
  Walk(applied(), [&](const log::Record& record, const pool::Block&) {
    if (record.kind() == log::Kind::kSplit || end() - record.start() > size_max)
      start = record.end();
    return true;
  });
  return start;
}

std::string Contents::Copy(Position from, Position to, size_t size_wanted) const {
  std::string records;
  Walk(from, [&](const log::Record& record, const pool::Block&) {
    if (record.end().position > to) return false;
    records += record.bytes();
    return records.size() < size_wanted;
  });
  return records;
}

std::optional<Contents> Contents::Excerpt(Contents saved, const Descriptor& range,
                                          const log::Phase& phase) const {
  const Bounds& wanted = range.bounds;
  if (saved.applied() < tail_.start()) return std::nullopt;
  log::RangeState& last = saved.state_;
  std::unique_ptr<store::Tree> tree = std::move(saved.tree_);
  // The tree's keys. It keeps those that a split takes away, until a join brings them back.
  Bounds held = last.range.bounds;
  // A range that never started has no writes, and must not seem later than its own source.
  const Position until = state_.history.epoch() < state_.range.joined ? applied() : end();
  Walk(last.position(), [&](const log::Record& record, const pool::Block& block) {
    const Position version = record.end().position;
    const std::string end_before = last.range.bounds.end;
    const auto on_mutation = [&](const log::Mutation& change) {
      if (wanted.Contains(change.key))
        tree->Insert(change.key, change.value, version, block, change.deadline != 0);
    };
    const auto on_join = [&] {
      if (Bounds{end_before, last.range.bounds.end}.Intersect(wanted).empty()) return;
      if (held.Contains(end_before)) tree->Split(end_before);
      held.end = last.range.bounds.end;
      tree->Widen(held.end, version);
    };
    if (version > until || !last.Apply(record, on_mutation, [](const auto&) {}, on_join))
      return false;
    ExtendTimeline(*tree, record);
    return true;
  });
  if (last.position() < until || held.Intersect(wanted) != wanted) return std::nullopt;

  log::RangeState state = log::RangeState::Found(range);
  if (held.start != wanted.start) tree = tree->Split(wanted.start);
  if (held.end != wanted.end) tree->Split(wanted.end);
  if (last.range.bounds.start == wanted.start) {
    state.reserved = last.reserved;
    state.erased = last.erased;
  }
  if (last.range.bounds.end == wanted.end) state.end_epoch = last.end_epoch;
  // Its log begins above the versions in the tree.
  state.history = {.terms = {{last.history.epoch(), last.position()}}, .end = last.history.end};
  state.retries = std::move(last.retries);
  state.intents = std::move(last.intents);
  state.deliveries = std::move(last.deliveries);
  state.NarrowTransactions();
  state.level = last.level;
  state.time = last.time;
  state.deadline_min = last.deadline_min;
  state.deadline_max = last.deadline_max;
  state.deadlines = last.deadlines;
  state.RecoverIn(last.secondary.phase);
  state.RecoverIn(phase);
  return Contents(std::move(state), std::move(tree));
}

}  // namespace weir::replica
