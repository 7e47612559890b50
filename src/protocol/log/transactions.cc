#include "protocol/log/transactions.h"

#include "common/base/numbers.h"
#include "common/base/zigzag.h"

namespace weir::log {
namespace {

// A bound is stored as its distance from the extreme, which is mostly 0.
constexpr auto kLowest = static_cast<uint64_t>(INT64_MIN);
constexpr auto kHighest = static_cast<uint64_t>(INT64_MAX);
constexpr Lock::Mode kUnreadAddition{3};

absl::string_view View(std::string_view key) { return {key.data(), key.size()}; }

}  // namespace

void Lock::PutTo(Writer& out) const {
  out(key, is_read ? mode : kUnreadAddition);
  if (mode != Mode::kAdd) return;
  out(ZigZag(amount), static_cast<uint64_t>(floor) - kLowest,
      kHighest - static_cast<uint64_t>(ceiling));
  if (is_read) out(ZigZag(value));
}

bool Lock::GetFrom(Reader& in) {
  uint64_t coded_amount = 0;
  uint64_t above_lowest = 0;
  uint64_t below_highest = 0;
  uint64_t coded_value = 0;
  if (!in(key, mode) || mode > kUnreadAddition) return false;
  is_read = mode != kUnreadAddition;
  if (!is_read) mode = Mode::kAdd;
  if (mode == Mode::kAdd &&
      (!in(coded_amount, above_lowest, below_highest) || (is_read && !in(coded_value)))) {
    return false;
  }
  amount = UnZigZag(coded_amount);
  value = UnZigZag(coded_value);
  floor = static_cast<int64_t>(kLowest + above_lowest);
  ceiling = static_cast<int64_t>(kHighest - below_highest);
  return true;
}

void Intent::PutTo(Writer& out) const {
  out(id, home, client, number, floor_distance);
  for (const Lock& lock : locks) out(lock);
}

bool Intent::GetFrom(Reader& in) {
  if (!in(id, home, client, number, floor_distance)) return false;
  locks.clear();
  do {
    if (!in(locks.emplace_back())) return false;
  } while (!in.done());
  return true;
}

std::optional<Intent> Intents::Add(std::string_view bytes) {
  std::optional<Intent> intent = ByIntent::Add(bytes);
  if (!intent) return intent;
  for (const Lock& lock : intent->locks) {
    if (lock.mode != Lock::Mode::kAdd) continue;
    Counter& counter = counters_[View(lock.key)];
    ++counter.lock_count;
    if (lock.is_read && !counter.value) counter.value = lock.value;
  }
  return intent;
}

bool Intents::Remove(IntentId id) {
  if (const std::optional<Intent> intent = counters_.empty() ? std::nullopt : Find(id)) {
    for (const Lock& lock : intent->locks) {
      if (lock.mode != Lock::Mode::kAdd) continue;
      const auto counter = counters_.find(View(lock.key));
      if (--counter->second.lock_count == 0) counters_.erase(counter);
    }
  }
  return ByIntent::Remove(id);
}

void Intents::KeepOnly(const Bounds& keys) {
  for (const IntentId id : ids()) {
    if (!keys.Contains(At(id).key())) Remove(id);
  }
}

// The locks let only sums be written there.
void Intents::Follow(std::string_view key, std::optional<std::string_view> value) {
  if (const auto counter = counters_.find(View(key)); counter != counters_.end())
    counter->second.value = ParseInteger(value.value_or("")).value_or(0);
}

std::optional<int64_t> Intents::ValueOf(std::string_view key, int64_t voted) const {
  const auto counter = counters_.find(View(key));
  return counter != counters_.end() ? std::optional(counter->second.value.value_or(voted))
                                    : std::nullopt;
}

std::vector<std::string> Intents::CounterKeys() const {
  std::vector<std::string> keys;
  keys.reserve(counters_.size());
  for (const auto& [key, counter] : counters_) keys.push_back(key);
  std::ranges::sort(keys);
  return keys;
}

void Intents::PutTo(Writer& out) const {
  ByIntent::PutTo(out);
  for (const std::string& key : CounterKeys()) {
    const std::optional<int64_t> value = counters_.at(key).value;
    out(value ? std::optional(ZigZag(*value)) : std::nullopt);
  }
}

bool Intents::GetFrom(Reader& in) {
  std::vector<std::string_view> all;
  const auto add = [this](std::string_view one) { return Add(one).has_value(); };
  const auto get_value = [&](const std::string& key) {
    std::optional<uint64_t> coded;
    if (!in(coded)) return false;
    counters_.at(key).value = coded ? std::optional(UnZigZag(*coded)) : std::nullopt;
    return true;
  };
  return in(all) && std::ranges::all_of(all, add) && std::ranges::all_of(CounterKeys(), get_value);
}

}  // namespace weir::log
