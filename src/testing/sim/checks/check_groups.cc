// A depth-first search for a linearization, after Wing and Gong, that remembers where it has been.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <map>
#include <ranges>
#include <set>

#include "common/base/check.h"
#include "common/base/hash.h"
#include "common/base/keys.h"
#include "common/base/lists.h"
#include "testing/sim/checks/checker.h"
#include "testing/sim/scenarios/tally.h"

namespace weir::sim {
namespace {

constexpr size_t kWorkMax = 200'000'000;
// Stands for every value that no call saw or expected, since nothing tells those apart.
constexpr ValueId kAnonymous = UINT32_MAX;

// The values of a linked set's keys, in order. Then, sorted, the watches that no write has ended.
using State = absl::InlinedVector<ValueId, 6>;

uint64_t WatchOf(KeyId key, Tick began) { return began << 32 | key; }

// The owner may forget a watch at any time.
bool Explains(const Step& step, ValueId value, bool allowed) {
  const bool may_fail = step.condition == Operation::Condition::kUnchanged;
  if (step.is_logged() && step.applied != allowed && (step.applied || !may_fail)) return false;
  if (step.report == Operation::Report::kNothing) return true;
  if (step.was_present != (value != kNoValue)) return false;
  return step.report != Operation::Report::kValue || step.old_value == value;
}

// The part of a call that lies in one set, and a link of the list of those not yet placed.
struct Part {
  const Call* call = nullptr;
  std::vector<Step> steps;
  size_t previous = 0;
  size_t next = 0;

  bool done() const { return call->end == Call::End::kDone; }
};

class Search {
 public:
  // `places` has each key's index among those of its set.
  Search(const History& history, const std::vector<size_t>& places)
      : history_(history), places_(places) {}

  // Returns its place.
  size_t AddKey(KeyId key) {
    keys_.push_back(key);
    return keys_.size() - 1;
  }

  void Add(const Call& call, const Step& step) {
    if (parts_.back().call != &call) {
      parts_.back().next = parts_[kHead].previous = parts_.size();
      parts_.push_back({.call = &call, .previous = parts_.size() - 1});
    }
    parts_.back().steps.push_back(step);
    named_.insert({step.old_value, step.expected});
    if (shown_.insert(step.old_value).second) {
      for (const ValueId value : WritesShownBy(step.old_value)) seen_.insert(value);
    }
    if (step.watched != 0 && (step.applied || !parts_.back().done())) {
      used_watches_.insert(WatchOf(step.key, step.watched));
    }
  }

  absl::Status Run() {
    for (const Part& part : parts_ | std::views::drop(1)) Count(part, +1);
    fewest_left_ = left_;
    if (Deepen(/*hasty=*/true, 0) || Deepen(/*hasty=*/true, parts_.size()) ||
        Deepen(/*hasty=*/false, 0)) {
      return absl::OkStatus();
    }
    std::string message =
        fmt::format("{} the calls on {}; the longest order found cannot go on with any of:",
                    work_ > kWorkMax ? "gave up ordering" : "no order explains",
                    GroupOf(history_.keys[keys_.front()]));
    for (const size_t index : stuck_on_) {
      Call call = *parts_[index].call;
      call.steps = parts_[index].steps;
      message += "\n    " + history_.Describe(call);
    }
    return absl::InternalError(message);
  }

 private:
  using Indexes = absl::InlinedVector<size_t, 8>;
  static constexpr size_t kHead = 0;

  // Few unknown writes land unseen, and trying all subsets of them first would take for ever.
  // A hasty search guesses only what a waiting call needs at once, so it may miss an order.
  bool Deepen(bool hasty, size_t guess_count_min) {
    hasty_ = hasty;
    work_ = 0;
    wants_more_guesses_ = true;
    for (guesses_left_ = guess_count_min;
         std::exchange(wants_more_guesses_, false) && work_ <= kWorkMax; ++guesses_left_) {
      visits_.clear();
      if (Extend(State(keys_.size(), kNoValue))) return true;
    }
    return false;
  }

  bool Allows(const Step& step, ValueId value, const State& state) const {
    switch (step.condition) {
      case Operation::Condition::kAlways:
        return true;
      case Operation::Condition::kAbsent:
        return value == kNoValue;
      case Operation::Condition::kPresent:
        return value != kNoValue;
      case Operation::Condition::kEquals:
        return value == step.expected;
      case Operation::Condition::kNotEquals:
        return value != step.expected;
      case Operation::Condition::kUnchanged:
        return std::binary_search(state.begin() + keys_.size(), state.end(),
                                  WatchOf(step.key, step.watched));
      case Operation::Condition::kAtLeast:
        return history_.MoneyIn(value) >= step.bound;
      case Operation::Condition::kAtMost:
        return history_.MoneyIn(value) <= step.bound;
      default:
        return false;
    }
  }

  bool IsUsedWatch(const Part& part, const Step& step) const {
    return step.kind == Operation::Kind::kWatch &&
           used_watches_.contains(WatchOf(step.key, part.call->began));
  }

  bool OnlyReads(const Part& part) const {
    return part.call->failed() || std::ranges::none_of(part.steps, [&](const Step& step) {
             return step.writes() || IsUsedWatch(part, step);
           });
  }

  // Runs the steps. False if their outcomes are wrong here, or if `may_write` objects.
  template <class MayWrite>
  bool Execute(const Part& part, State& lasting, MayWrite may_write) const {
    const bool failed = part.call->failed();
    State discarded = failed ? lasting : State();
    State& state = failed ? discarded : lasting;
    uint32_t skip_count = 0;
    for (const Step& step : part.steps) {
      if (skip_count > 0) {
        --skip_count;
        if (step.applied) return false;
        continue;
      }
      const ValueId old = state[places_[step.key]];
      const bool allowed = Allows(step, old, state);
      const bool checks = step.kind == Operation::Kind::kCheck;
      const bool has_outcome = part.done() && (checks || !failed);
      if (has_outcome ? !Explains(step, old, allowed) : checks && !allowed) return false;
      const bool has_stopped = has_outcome && checks && !step.applied;
      if (has_stopped && &step != &part.steps.back()) return false;
      if (step.kind == Operation::Kind::kIf && !allowed) skip_count = step.skip_count;
      if (IsUsedWatch(part, step)) {
        state.push_back(WatchOf(step.key, part.call->began));
        std::sort(state.begin() + keys_.size(), state.end());
      }
      if (!step.writes() || !allowed || (old == kNoValue && step.value == kNoValue)) continue;
      ValueId value = named_.contains(step.value) || history_.deadlines.contains(step.value)
                          ? step.value
                          : kAnonymous;
      if (IsTally(step.value)) value = old | step.value;
      if (!failed && !may_write(old, value)) return false;
      Set(state, step.key, value);
    }
    return true;
  }

  void Set(State& state, KeyId key, ValueId value) const {
    state[places_[key]] = value;
    const auto is_ended = [key](uint64_t watch) { return static_cast<KeyId>(watch) == key; };
    state.erase(std::remove_if(state.begin() + keys_.size(), state.end(), is_ended), state.end());
  }

  bool Fits(const Part& part, State& state) const {
    return Execute(part, state, [](ValueId /*old*/, ValueId /*value*/) { return true; });
  }

  bool Helps(const Part& guess, const State& state) const {
    return std::ranges::any_of(Candidates(), [&](size_t index) {
      State without = state;
      State with = state;
      const Part& part = parts_[index];
      return part.done() && Fits(guess, with) && !Fits(part, without) && Fits(part, with);
    });
  }

  void Count(const Part& part, int change) {
    if (!part.done()) return;
    left_ += change;
    for (const Step& step : part.steps) {
      if (step.old_value == kNoValue) continue;
      const int count = readers_left_[step.old_value] += change;
      if (!IsTally(step.old_value)) continue;
      count > 0 ? void(tallies_left_.insert(step.old_value))
                : void(tallies_left_.erase(step.old_value));
    }
  }

  static uint64_t Fingerprint(size_t index) { return Hash({}, index); }

  void Unlink(size_t index) {
    const Part& part = parts_[index];
    parts_[part.previous].next = part.next;
    parts_[part.next].previous = part.previous;
    Count(part, -1);
    if (part.done()) {
      placed_ ^= Fingerprint(index);
    } else {
      spent_.insert(std::ranges::lower_bound(spent_, index), index);
    }
  }

  // In the reverse order of Unlink().
  void Relink(size_t index) {
    const Part& part = parts_[index];
    parts_[part.previous].next = parts_[part.next].previous = index;
    Count(part, +1);
    if (part.done()) {
      placed_ ^= Fingerprint(index);
    } else {
      spent_.erase(std::ranges::lower_bound(spent_, index));
    }
  }

  // The parts that began before any part that is left had ended.
  Indexes Candidates() const {
    Indexes candidates;
    Tick first_end = kNever;
    for (size_t i = parts_[kHead].next; i != kHead && parts_[i].call->began < first_end;
         i = parts_[i].next) {
      candidates.push_back(i);
      first_end = std::min(first_end, parts_[i].call->ended);
    }
    return candidates;
  }

  // The part must be unlinked. False if its outcomes are wrong here, or if it would overwrite a
  // value that a part still to come has seen, or add what such a part saw missing.
  bool Apply(const Part& part, State& state) const {
    return Execute(part, state, [this](ValueId old, ValueId value) {
      const auto readers = readers_left_.find(old);
      if (readers != readers_left_.end() && readers->second > 0) return false;
      if (!IsTally(value)) return true;
      const auto least = tallies_left_.lower_bound(TallyValue(KeyOf(value), 0));
      return least == tallies_left_.end() || KeyOf(*least) != KeyOf(value) ||
             (value & ~*least) == 0;
    });
  }

  // Whether the step's outcome says that its condition held or failed by the key's value alone.
  static bool TellsByCondition(const Part& part, const Step& step) {
    using enum Operation::Condition;
    const auto may_skip = [](const Step& one) { return one.kind == Operation::Kind::kIf; };
    return Has(std::array{kAbsent, kPresent, kEquals, kNotEquals}, step.condition) &&
           step.is_logged() && !part.call->failed() &&
           std::none_of(part.steps.data(), &step, may_skip);
  }

  // Whether what the step tells can no longer come about. Otherwise a wrong guess about one key
  // would show only after all orders of the calls on the others had been tried.
  bool IsDoomed(const Part& reader, const Step& read, const State& state) const {
    const bool is_told = TellsByCondition(reader, read);
    if (!is_told && read.report == Operation::Report::kNothing) return false;
    const auto fits = [&](ValueId value) {
      return Explains(read, value, is_told ? Allows(read, value, state) : read.applied);
    };
    const auto may_fit = [&](ValueId value) {
      return fits(value) || (fits(kNoValue) && history_.deadlines.contains(value));
    };
    bool is_lost = !may_fit(state[places_[read.key]]);
    for (size_t i = parts_[kHead].next; i != kHead && parts_[i].call->began < reader.call->ended;
         i = parts_[i].next) {
      for (const Step& step : parts_[i].steps) {
        if (step.key != read.key || !step.writes() || &parts_[i] == &reader) continue;
        if (may_fit(step.value)) return false;
        is_lost = is_lost || (step.applied && parts_[i].call->ended < reader.call->began);
      }
    }
    return is_lost;
  }

  // Of the part that has just been placed.
  bool DoomsARead(const Part& placed, const State& state) const {
    constexpr size_t kLookAheadCount = 64;
    return std::ranges::any_of(placed.steps, [&](const Step& write) {
      if (!write.writes() || IsTally(write.value)) return false;
      size_t count = 0;
      for (size_t i = parts_[kHead].next; i != kHead && ++count <= kLookAheadCount;
           i = parts_[i].next) {
        const Part& part = parts_[i];
        const auto read = std::ranges::find(part.steps, write.key, &Step::key);
        if (part.done() && read != part.steps.end() && IsDoomed(part, *read, state)) return true;
      }
      return false;
    });
  }

  bool ShutsOut(size_t index) const {
    for (size_t i = parts_[kHead].next; i != index; i = parts_[i].next) {
      if (parts_[i].call->MustPrecede(*parts_[index].call)) return true;
    }
    return false;
  }

  // Places the part next, and gives up the unknown writes that could only have come before it.
  bool Place(size_t index, State state) {
    const Part& part = parts_[index];
    Indexes removed;
    for (size_t i = parts_[kHead].next; i != index; i = parts_[i].next) {
      if (!parts_[i].call->MustPrecede(*part.call)) continue;
      if (parts_[i].done()) return false;
      removed.push_back(i);
    }
    removed.push_back(index);
    for (const size_t i : removed) Unlink(i);
    if (Apply(part, state) && !DoomsARead(part, state) && Extend(state)) return true;
    std::for_each(removed.rbegin(), removed.rend(), [this](size_t i) { Relink(i); });
    return false;
  }

  bool Try(size_t index, const State& state) {
    const auto seen = [this](const Step& step) {
      return step.value != kNoValue && seen_.contains(step.value);
    };
    if (parts_[index].done() || std::ranges::any_of(parts_[index].steps, seen)) {
      return Place(index, state);
    }
    const auto expires = [this](const Step& step) {
      return history_.deadlines.contains(step.value);
    };
    if (hasty_ && !Helps(parts_[index], state) &&
        std::ranges::none_of(parts_[index].steps, expires))
      return false;
    if (guesses_left_ == 0) {
      wants_more_guesses_ = true;
      return false;
    }
    --guesses_left_;
    const bool found = Place(index, state);
    ++guesses_left_;
    return found;
  }

  // False if the search has been here before, with no unknown write spent that is not spent now.
  bool Visit(const State& state) {
    const std::string_view bytes(reinterpret_cast<const char*>(state.data()),
                                 state.size() * sizeof(ValueId));
    std::vector<Indexes>& visits = visits_[Hash(bytes, placed_)];
    const auto covers = [this](const Indexes& spent) {
      return std::ranges::includes(spent_, spent);
    };
    work_ += 50 + visits.size();
    if (work_ > kWorkMax || std::ranges::any_of(visits, covers)) return false;
    visits.push_back(spent_);
    return true;
  }

  bool Extend(const State& state) {
    if (left_ == 0) return true;
    if (!Visit(state)) return false;
    Indexes candidates = Candidates();
    if (left_ <= fewest_left_) {
      fewest_left_ = left_;
      stuck_on_ = candidates;
    }
    // A read that fits now, and shuts no write out, can do no harm now. So
    // there is nothing else to try.
    for (const size_t index : candidates) {
      State same = state;
      if (OnlyReads(parts_[index]) && Apply(parts_[index], same) && !ShutsOut(index))
        return Place(index, state);
    }
    std::ranges::sort(candidates, {},
                      [this](size_t i) { return std::pair(parts_[i].call->ended, i); });
    const auto unknown =
        std::ranges::find_if(candidates, [this](size_t i) { return !parts_[i].done(); });
    const auto works = [&](size_t index) { return Try(index, state); };
    return std::any_of(candidates.begin(), unknown, works) ||
           TryExpiry(state, parts_[candidates.front()].call->end_time) ||
           std::any_of(unknown, candidates.end(), works);
  }

  // Has a value expire next, which is no later than that time.
  bool TryExpiry(const State& state, Duration time) {
    for (size_t index = 0; index < keys_.size(); ++index) {
      const auto deadline = history_.deadlines.find(state[index]);
      if (deadline == history_.deadlines.end() || deadline->second > time ||
          readers_left_[state[index]] > 0)
        continue;
      State without = state;
      Set(without, keys_[index], kNoValue);
      if (Extend(without)) return true;
    }
    return false;
  }

  const History& history_;
  const std::vector<size_t>& places_;
  std::vector<KeyId> keys_;
  std::vector<Part> parts_{1};
  int left_ = 0;  // Of the parts that are done.
  absl::flat_hash_map<ValueId, int> readers_left_;
  std::set<ValueId> tallies_left_;  // Those of them that are tallies.
  absl::flat_hash_set<ValueId> shown_;
  absl::flat_hash_set<ValueId> seen_;  // The writes that those values show.
  absl::flat_hash_set<uint64_t> used_watches_;
  uint64_t placed_ = 0;  // The fingerprints of the parts that are done and placed.
  Indexes spent_;        // The unknown parts that were placed or given up, ascending.
  absl::flat_hash_map<uint64_t, std::vector<Indexes>> visits_;
  size_t work_ = 0;
  absl::flat_hash_set<ValueId> named_ = {kNoValue};
  // A guess is an unknown write that is placed although no call saw its values.
  size_t guesses_left_ = 0;
  bool wants_more_guesses_ = false;
  bool hasty_ = false;
  int fewest_left_ = 0;
  Indexes stuck_on_;
};

// Says in plain words what the search would also find, less clearly.
absl::Status CheckOrigins(const History& history) {
  absl::flat_hash_map<ValueId, const Call*> refused;
  for (const Call& call : history.calls) {
    if (call.end != Call::End::kRefused && !call.failed()) continue;
    for (const Step& step : call.steps) {
      if (step.value != kNoValue) refused[step.value] = &call;
    }
  }
  absl::flat_hash_set<ValueId> shown;
  for (const Call& call : history.calls) {
    for (const Step& step : call.steps) {
      if (!shown.insert(step.old_value).second) continue;
      for (const ValueId value : WritesShownBy(step.old_value)) {
        const auto write = refused.find(value);
        if (write == refused.end()) continue;
        return absl::InternalError(fmt::format("a refused write landed:\n    {}\n    {}",
                                               history.Describe(*write->second),
                                               history.Describe(call)));
      }
    }
  }
  return absl::OkStatus();
}

// Likewise. It is slow, so it only explains a search that has failed.
absl::Status CheckWholeness(const History& history) {
  for (const Call& read : history.calls) {
    absl::flat_hash_map<KeyId, ValueId> seen;
    for (const Step& step : read.steps) {
      if (read.end == Call::End::kDone && step.report == Operation::Report::kValue)
        seen.emplace(step.key, step.old_value);
    }
    for (const Call& write : history.calls) {
      std::set<bool> shows;
      for (const Step& step : write.steps) {
        if (IsTally(step.value) && seen.contains(step.key))
          shows.insert(BitsOf(seen[step.key] & step.value) != 0);
      }
      if (shows.size() < 2 || &write == &read) continue;
      return absl::InternalError(fmt::format("a read saw half of a transaction:\n    {}\n    {}",
                                             history.Describe(write), history.Describe(read)));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckGroups(const History& history) {
  WEIR_TRY(CheckOrigins(history));
  const std::vector<KeyId> sets = history.LinkedSets();
  std::vector<size_t> places;
  places.reserve(sets.size());
  std::map<KeyId, Search> searches;
  for (KeyId key = 0; key < sets.size(); ++key) {
    places.push_back(searches.try_emplace(sets[key], history, places).first->second.AddKey(key));
  }
  for (const Call& call : history.calls) {
    if (call.end == Call::End::kRefused) continue;
    if (call.end == Call::End::kUnknown && std::ranges::none_of(call.steps, &Step::writes))
      continue;
    for (const Step& step : call.steps) searches.at(sets[step.key]).Add(call, step);
  }
  for (auto& [first_key, search] : searches) {
    absl::Status found = search.Run();
    if (found.ok()) continue;
    WEIR_TRY(CheckWholeness(history));
    return found;
  }
  return absl::OkStatus();
}

}  // namespace weir::sim
