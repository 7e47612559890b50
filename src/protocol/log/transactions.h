#pragma once

// What a range's log keeps of the transactions across groups that are under way.

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/keys.h"

namespace weir::log {

inline constexpr uint32_t kTransactionsLevel = 4;

// Chosen by the transaction's home, which never asks for one twice.
using IntentId = uint64_t;

struct Lock {
  // Reads share a key, and so do additions.
  enum class Mode : uint8_t { kRead, kAdd, kWrite };

  std::string_view key;
  Mode mode = Mode::kRead;
  // Only for kAdd. The key's value stays between the bounds, whichever of its additions are made.
  int64_t amount = 0;
  int64_t floor = INT64_MIN;
  int64_t ceiling = INT64_MAX;
  int64_t value = 0;    // When the lock is taken, without the additions that are open.
  bool is_read = true;  // Otherwise it was taken before that value was known.

  void PutTo(Writer& out) const;
  [[nodiscard]] bool GetFrom(Reader& in);
};

// The locks that a transaction holds in one group other than its home.
struct Intent {
  Fixed64 id;
  std::string_view home;  // A key.
  // Those of the transaction's Write.
  Fixed64 client;
  Fixed64 number;
  uint64_t floor_distance = 0;
  absl::InlinedVector<Lock, 2> locks;  // At least one, and each of another key.

  std::string_view key() const { return locks.front().key; }

  void PutTo(Writer& out) const;
  [[nodiscard]] bool GetFrom(Reader& in);
};

// What a transaction that has been decided owes to one of its intents. Its home keeps this until
// that intent's close has committed.
struct Delivery {
  Fixed64 id;  // The intent's.
  std::string_view home;
  std::string_view operations;  // Of the wire::IntentCall that finishes it.
  WEIR_FIELDS(id, home, operations)

  std::string_view key() const { return home; }
};

// A range's intents or its deliveries.
template <class T>
class ByIntent {
 public:
  // Takes the encoded value. Nothing if that is malformed, or its id is in use.
  std::optional<T> Add(std::string_view bytes) {
    T value;
    if (!Decode(bytes, value) || !values_.try_emplace(value.id, bytes).second) return std::nullopt;
    bytes_ += bytes.size();
    return value;
  }
  // False if there is none.
  bool Remove(IntentId id) {
    const auto found = values_.find(id);
    if (found == values_.end()) return false;
    bytes_ -= found->second.size();
    values_.erase(found);
    return true;
  }
  void KeepOnly(const Bounds& keys) {
    for (const IntentId id : ids()) {
      if (!keys.Contains(At(id).key())) Remove(id);
    }
  }

  bool Has(IntentId id) const { return values_.contains(id); }
  // These point into the table until the next change.
  std::string_view BytesAt(IntentId id) const { return values_.at(id); }
  T At(IntentId id) const { return Find(id).value(); }
  std::optional<T> Find(IntentId id) const {
    std::optional<T> value;
    if (const auto found = values_.find(id); found != values_.end())
      WEIR_CHECK(Decode(found->second, value.emplace()));
    return value;
  }
  // In order.
  std::vector<IntentId> ids() const {
    std::vector<IntentId> all;
    all.reserve(values_.size());
    for (const auto& [id, bytes] : values_) all.push_back(id);
    std::ranges::sort(all);
    return all;
  }
  bool empty() const { return values_.empty(); }
  size_t size() const { return values_.size(); }
  size_t bytes() const { return bytes_; }

  void PutTo(Writer& out) const {
    out(size());
    for (const IntentId id : ids()) out(values_.at(id));
  }
  [[nodiscard]] bool GetFrom(Reader& in) {
    std::vector<std::string_view> all;
    return in(all) &&
           std::ranges::all_of(all, [this](std::string_view one) { return Add(one).has_value(); });
  }

 private:
  absl::flat_hash_map<IntentId, std::string> values_;
  size_t bytes_ = 0;
};

// A range's intents, and the present value of each counter that one of them adds to. So a close
// reads no key, and no damage to the stored values can keep it from being logged.
class Intents : ByIntent<Intent> {
 public:
  using ByIntent::At, ByIntent::BytesAt, ByIntent::Find, ByIntent::Has;
  using ByIntent::bytes, ByIntent::empty, ByIntent::ids, ByIntent::size;

  std::optional<Intent> Add(std::string_view bytes);
  bool Remove(IntentId id);
  void KeepOnly(const Bounds& keys);
  // For each mutation in the log.
  void OnWritten(std::string_view key, std::optional<std::string_view> value) {
    if (!counters_.empty()) Follow(key, value);
  }
  // Nothing if no intent adds to the key. If that one had not read it, and the log has not shown
  // the value since, it is still the one that was `voted`.
  std::optional<int64_t> ValueOf(std::string_view key, int64_t voted) const;

  void PutTo(Writer& out) const;
  [[nodiscard]] bool GetFrom(Reader& in);

 private:
  struct Counter {
    std::optional<int64_t> value;
    uint32_t lock_count = 0;
  };

  void Follow(std::string_view key, std::optional<std::string_view> value);
  std::vector<std::string> CounterKeys() const;  // In order.

  absl::flat_hash_map<std::string, Counter> counters_;
};

}  // namespace weir::log
