#include "compute/owner/writes/key_states.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/numbers.h"
#include "protocol/wire/operations.h"

namespace weir::owner {
namespace {

bool HasKeyIn(std::span<const Values::Entry> sorted, const Bounds& keys) {
  const auto first =
      std::ranges::lower_bound(sorted, std::string_view(keys.start), {}, &Values::Entry::key);
  return first != sorted.end() && keys.Contains(first->key());
}

}  // namespace

void KeyStates::Reading::Begin(KeyStates& states, Values& values, bool lent) {
  End();
  spoiled_ = false;
  if (values.entries().empty()) return;
  states_ = &states;
  values_ = &values;
  lent_ = lent;
  place_ = static_cast<uint32_t>(states.readings_.size());
  states.readings_.push_back(this);
  if (lent) return;
  for (Values::Entry& entry : values.entries()) states.cache_.Fill(entry);
}

void KeyStates::Reading::End() {
  if (states_ == nullptr) return;
  std::vector<Reading*>& readings = std::exchange(states_, nullptr)->readings_;
  WEIR_CHECK(readings[place_] == this);
  readings[place_] = readings.back();
  readings[place_]->place_ = place_;
  readings.pop_back();
}

KeyStates::KeyStates(Lane& lane, ValueCache& cache, RangeId range, Position start)
    : lane_(lane),
      recent_keys_(lane.key_slots),
      watches_(lane.watches, lane.loop.Random(), range, start),
      lane_cache_(cache) {}

void KeyStates::OnLogged(std::span<const log::Mutation> mutations, const HashedKey& first,
                         Position mark, Reading* own) {
  const bool is_long = mutations.size() > lane_.options.inline_step_count_max;
  if (is_long) recent_keys_.AddAll(mark);
  Values* const values = own != nullptr && own->states_ == this ? own->values_ : nullptr;
  if (values != nullptr) WEIR_CHECK(!own->lent_);
  for (const log::Mutation& mutation : mutations) {
    if (!is_long) recent_keys_.Add(first.HashOf(mutation.key), mark);
    watches_.OnWrite(mutation.key);
    if (cache_.is_used()) cache_.OnWrite(first.HashOf(mutation.key));
    if (Values::Entry* known = values != nullptr ? values->Find(mutation.key) : nullptr)
      known->Set(mutation.value, mutation.deadline);
  }
}

// Keys are known here by their hashes, so all count as written. The readings have their values, or
// will get them, from before the clear.
void KeyStates::OnCleared(const Bounds& keys, Position mark) {
  cleared_at_ = mark;
  recent_keys_.AddAll(mark);
  watches_.ForgetAll(lane_.loop.Random());
  cache_ = ValueCache::Range(lane_cache_);
  for (Reading* reading : readings_) {
    if (reading->lent_) {
      reading->spoiled_ = reading->spoiled_ || HasKeyIn(reading->values_->entries(), keys);
      continue;
    }
    for (Values::Entry& entry : reading->values_->entries()) {
      if (keys.Contains(entry.key())) entry.Set(std::nullopt);
    }
  }
}

void KeyStates::OnPhase(Position mark) {
  OnCleared({"-", "-"}, mark);
  for (Reading* reading : readings_) reading->spoiled_ = true;
}

void KeyStates::KeepSums(std::span<const Operation> steps, const Reading& own) {
  for (const Operation& step : steps) {
    if (!wire::AddsInteger(step) && step.kind != Operation::Kind::kIncrementFloat) continue;
    WEIR_CHECK(own.states_ == this);
    if (const Values::Entry& entry = *own.values_->Find(step.key); entry.known())
      cache_.Keep(HashedKey::Of(step.key), entry.Get());
  }
}

void KeyStates::KeepSums(std::span<const log::Mutation> mutations) {
  for (const auto& [key, value, deadline] : mutations) {
    if (value && ParseInteger(*value))
      cache_.Keep(HashedKey::Of(key),
                  Excerpt{.size = value->size(), .bytes = *value, .deadline = deadline});
  }
}

bool KeyStates::WantsAhead(const HashedKey& key, const Values::Entry& wanted, Position commit) {
  if (cache_.Has(key, wanted) || recent_keys_.MayHaveChanged(key.hash, commit)) return false;
  recent_keys_.Watch();
  return true;
}

void KeyStates::KeepAhead(const HashedKey& key, const std::optional<Excerpt>& value,
                          Position commit) {
  if (!recent_keys_.MayHaveChanged(key.hash, commit)) cache_.Keep(key, value);
}

}  // namespace weir::owner
