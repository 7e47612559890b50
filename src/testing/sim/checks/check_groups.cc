// A depth-first search for a linearization, after Wing and Gong, that remembers where it has been.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "common/base/check.h"
#include "common/base/hash.h"
#include "common/base/keys.h"
#include "testing/sim/checks/checker.h"
#include "testing/sim/scenarios/tally.h"

namespace weir::sim {
namespace {

constexpr size_t kWorkMax = 200'000'000;
// Stands for every value that no call saw or expected, since nothing tells those apart.
constexpr ValueId kAnonymous = UINT32_MAX;

// The values of a group's keys, in order. Then, sorted, the watches that no write has ended.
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

// The part of a call that lies in one group, and a link of the list of those not yet placed.
struct Part {
  const Call* call = nullptr;
  std::span<const Step> steps;
  size_t previous = 0;
  size_t next = 0;

  bool done() const { return call->end == Call::End::kDone; }
};

class Search {
 public:
  Search(KeyId first_key, size_t key_count) : first_key_(first_key), key_count_(key_count) {}

  void Add(const Call& call, std::span<const Step> steps) {
    parts_.push_back({.call = &call, .steps = steps, .previous = parts_.size() - 1});
    parts_[parts_.size() - 2].next = parts_.size() - 1;
    parts_[kHead].previous = parts_.size() - 1;
    Count(parts_.back(), +1);
    fewest_left_ = left_;
    for (const Step& step : steps) {
      named_.insert({step.old_value, step.expected});
      for (const ValueId value : WritesShownBy(step.old_value)) seen_.insert(value);
      if (step.watched != 0 && (step.applied || !parts_.back().done())) {
        used_watches_.insert(WatchOf(step.key, step.watched));
      }
    }
  }

  absl::Status Run(const History& history) {
    deadlines_ = &history.deadlines;
    if (Deepen(/*hasty=*/true, 0) || Deepen(/*hasty=*/true, parts_.size()) ||
        Deepen(/*hasty=*/false, 0)) {
      return absl::OkStatus();
    }
    std::string message =
        fmt::format("{} the calls on {}; the longest order found cannot go on with any of:",
                    work_ > kWorkMax ? "gave up ordering" : "no order explains",
                    GroupOf(history.keys[first_key_]));
    for (const size_t index : stuck_on_) {
      Call call = *parts_[index].call;
      call.steps.assign(parts_[index].steps.begin(), parts_[index].steps.end());
      message += "\n    " + history.Describe(call);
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
      if (Extend(State(key_count_, kNoValue))) return true;
    }
    return false;
  }

  bool Allows(const Step& step, const State& state) const {
    const ValueId value = state[step.key - first_key_];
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
        return std::binary_search(state.begin() + key_count_, state.end(),
                                  WatchOf(step.key, step.watched));
      default:
        return false;
    }
  }

  bool IsUsedWatch(const Part& part, const Step& step) const {
    return step.kind == Operation::Kind::kWatch &&
           used_watches_.contains(WatchOf(step.key, part.call->began));
  }

  bool OnlyReads(const Part& part) const {
    return std::ranges::none_of(
        part.steps, [&](const Step& step) { return step.writes() || IsUsedWatch(part, step); });
  }

  // Runs the steps. False if their outcomes are wrong here, or if `may_write` objects.
  template <class MayWrite>
  bool Execute(const Part& part, State& state, MayWrite may_write) const {
    uint32_t skip_count = 0;
    for (const Step& step : part.steps) {
      if (skip_count > 0) {
        --skip_count;
        if (step.applied) return false;
        continue;
      }
      const ValueId old = state[step.key - first_key_];
      const bool allowed = Allows(step, state);
      if (part.done() ? !Explains(step, old, allowed)
                      : step.kind == Operation::Kind::kCheck && !allowed)
        return false;
      const bool has_stopped = part.done() && step.kind == Operation::Kind::kCheck && !step.applied;
      if (has_stopped && &step != &part.steps.back()) return false;
      if (step.kind == Operation::Kind::kIf && !allowed) skip_count = step.skip_count;
      if (IsUsedWatch(part, step)) {
        state.push_back(WatchOf(step.key, part.call->began));
        std::sort(state.begin() + key_count_, state.end());
      }
      if (!step.writes() || !allowed || (old == kNoValue && step.value == kNoValue)) continue;
      ValueId value =
          named_.contains(step.value) || deadlines_->contains(step.value) ? step.value : kAnonymous;
      if (IsTally(step.value)) value = old | step.value;
      if (!may_write(old, value)) return false;
      Set(state, step.key, value);
    }
    return true;
  }

  void Set(State& state, KeyId key, ValueId value) const {
    state[key - first_key_] = value;
    const auto is_ended = [key](uint64_t watch) { return static_cast<KeyId>(watch) == key; };
    state.erase(std::remove_if(state.begin() + key_count_, state.end(), is_ended), state.end());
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
      return !IsTally(value) || tallies_left_.empty() || (value & ~*tallies_left_.begin()) == 0;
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
    if (Apply(part, state) && Extend(state)) return true;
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
    const auto expires = [this](const Step& step) { return deadlines_->contains(step.value); };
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
    for (KeyId index = 0; index < key_count_; ++index) {
      const auto deadline = deadlines_->find(state[index]);
      if (deadline == deadlines_->end() || deadline->second > time ||
          readers_left_[state[index]] > 0)
        continue;
      State without = state;
      Set(without, first_key_ + index, kNoValue);
      if (Extend(without)) return true;
    }
    return false;
  }

  KeyId first_key_;
  size_t key_count_;
  const std::map<ValueId, Duration>* deadlines_ = nullptr;
  std::vector<Part> parts_{1};
  int left_ = 0;  // Of the parts that are done.
  absl::flat_hash_map<ValueId, int> readers_left_;
  std::set<ValueId> tallies_left_;  // Those of them that are the group's tally.
  absl::flat_hash_set<ValueId> seen_;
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
    if (call.end != Call::End::kRefused) continue;
    for (const Step& step : call.steps) {
      if (step.value != kNoValue) refused[step.value] = &call;
    }
  }
  for (const Call& call : history.calls) {
    for (const Step& step : call.steps) {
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

}  // namespace

absl::Status CheckGroups(const History& history) {
  WEIR_TRY(CheckOrigins(history));
  const std::vector<std::string>& keys = history.keys;
  std::vector<Search> searches;
  std::vector<size_t> search_of;
  for (KeyId first = 0, end = 0; first < keys.size(); first = end) {
    while (end < keys.size() && GroupOf(keys[end]) == GroupOf(keys[first])) ++end;
    search_of.resize(end, searches.size());
    searches.emplace_back(first, end - first);
  }
  for (const Call& call : history.calls) {
    if (call.end == Call::End::kRefused) continue;
    if (call.end == Call::End::kUnknown && std::ranges::none_of(call.steps, &Step::writes))
      continue;
    for (auto first = call.steps.begin(), end = first; first != call.steps.end(); first = end) {
      while (end != call.steps.end() && search_of[end->key] == search_of[first->key]) ++end;
      searches[search_of[first->key]].Add(call, {first, end});
    }
  }
  for (Search& search : searches) WEIR_TRY(search.Run(history));
  return absl::OkStatus();
}

}  // namespace weir::sim
