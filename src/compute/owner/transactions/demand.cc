#include "compute/owner/transactions/demand.h"

#include <absl/numeric/int128.h>

#include <algorithm>

#include "common/base/numbers.h"
#include "protocol/wire/operations.h"

namespace weir::owner {
namespace {

using Condition = Operation::Condition;
using Mode = log::Lock::Mode;
using Steps = std::span<const Operation* const>;
using Wide = absl::int128;

bool Commutes(const Operation* step) {
  const bool adds = step->kind == Operation::Kind::kAdd && step->condition == Condition::kAlways;
  const bool compares =
      step->kind == Operation::Kind::kCheck && wire::ComparesIntegers(step->condition);
  return (adds || compares) && step->report == Operation::Report::kNothing &&
         step->expiry == Operation::Expiry::kUsual;
}

bool Fits(Wide number) { return INT64_MIN <= number && number <= INT64_MAX; }

// Finds the values with which the steps would end as they do with the key's. False on an overflow,
// or if there are none.
bool Share(Steps steps, Demand::Key& key) {
  Wide lowest = INT64_MIN;
  Wide highest = INT64_MAX;
  Wide added = 0;
  for (const Operation* step : steps) {
    if (step->kind == Operation::Kind::kAdd) {
      added += step->amount;
      if (!Fits(added) || !Fits(key.value + added)) return false;
      lowest = std::max(lowest, INT64_MIN - added);
      highest = std::min(highest, INT64_MAX - added);
      continue;
    }
    // The comparison tells the values from `edge` on from those below.
    const bool wants_more = step->condition == Condition::kAtLeast;
    const Wide edge = ParseInteger(step->expected).value_or(0) - added + (wants_more ? 0 : 1);
    const bool has_more = key.is_read ? key.value >= edge : wants_more;
    has_more ? lowest = std::max(lowest, edge) : highest = std::min(highest, edge - 1);
    if (has_more == wants_more) continue;
    added = 0;  // The transaction fails here, if not before.
    break;
  }
  key.amount = static_cast<int64_t>(added);
  key.floor = static_cast<int64_t>(lowest + std::min<Wide>(added, 0));
  key.ceiling = static_cast<int64_t>(highest + std::max<Wide>(added, 0));
  return lowest <= highest;
}

Demand::Key KeyFor(Steps steps, const Values& values, bool may_skip) {
  Demand::Key key{.key = steps.front()->key, .mode = Mode::kWrite};
  const Values::Entry* entry = values.Find(key.key);
  const std::optional<Excerpt> value = entry != nullptr ? entry->Get() : std::nullopt;
  if (value && value->deadline != 0) return key;
  if (!may_skip && std::ranges::all_of(steps, Commutes)) {
    const std::optional<int64_t> number = value ? ParseInteger(value->bytes) : 0;
    key.value = number.value_or(0);
    key.is_read = entry == nullptr || entry->known();
    if (!number || !Share(steps, key)) return {.key = key.key, .mode = Mode::kWrite};
    key.mode = Mode::kAdd;
  } else if (std::ranges::none_of(steps, [](auto* step) { return wire::Writes(*step); })) {
    key.mode = Mode::kRead;
  }
  return key;
}

}  // namespace

void ListKeys(std::span<const Operation> steps, const Values& values, bool may_skip,
              Demand& demand) {
  absl::InlinedVector<const Operation*, 8> sorted;
  for (const Operation& step : steps) {
    if (!IsIdle(step)) sorted.push_back(&step);
  }
  std::ranges::sort(sorted, {}, [](const Operation* step) { return std::pair(step->key, step); });
  for (Steps rest(sorted.data(), sorted.size()); !rest.empty();) {
    const auto is_other = [&](const Operation* step) { return step->key != rest.front()->key; };
    const size_t count = std::ranges::find_if(rest, is_other) - rest.begin();
    demand.keys.push_back(KeyFor(rest.first(count), values, may_skip));
    rest = rest.subspan(count);
  }
}

}  // namespace weir::owner
