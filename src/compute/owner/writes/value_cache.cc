#include "compute/owner/writes/value_cache.h"

namespace weir::owner {
namespace {

// Any sum is shorter, also one of INCRBYFLOAT.
constexpr size_t kBytesSizeMax = 8 * kKiB;

}  // namespace

ValueCache::Order::iterator ValueCache::Find(uint64_t range, const HashedKey& key,
                                             const Values::Entry& wanted) {
  const auto found = by_name_.find(NameOf(range, key.hash));
  if (found == by_name_.end()) return order_.end();
  const Known& known = *found->second;
  const bool serves = known.range == range && known.key == key.key &&
                      (!wanted.needs_bytes() || known.bytes.size() == known.size.value_or(0));
  return serves ? found->second : order_.end();
}

bool ValueCache::Range::Has(const HashedKey& key, const Values::Entry& wanted) const {
  return is_used() && lane_->Find(id_, key, wanted) != lane_->order_.end();
}

void ValueCache::Range::Fill(Values::Entry& entry) {
  if (!is_used()) return;
  Order& order = lane_->order_;
  const auto known = lane_->Find(id_, HashedKey::Of(entry.key()), entry);
  if (known == order.end()) return;
  order.splice(order.end(), order, known);
  known->size&& entry.needs_bytes() ? entry.Set(known->bytes, known->deadline)
                                    : entry.SetSize(known->size, known->deadline);
}

void ValueCache::Range::Keep(const HashedKey& key, const std::optional<Excerpt>& value) {
  const Excerpt kept = value.value_or(Excerpt{});
  if (kept.bytes.size() > kBytesSizeMax) return;
  if (!is_used()) id_ = ++lane_->last_range_;
  Order& order = lane_->order_;
  const auto [place, is_new] = lane_->by_name_.try_emplace(NameOf(id_, key.hash));
  if (is_new) {
    place->second = order.insert(order.end(), {.name = place->first});
  } else {
    order.splice(order.end(), order, place->second);
    lane_->size_ -= order.back().cost();
  }
  Known& known = order.back();
  known.range = id_;
  known.key = key.key;
  known.bytes = kept.bytes;
  known.size = value ? std::optional(kept.size) : std::nullopt;
  known.deadline = kept.deadline;
  for (lane_->size_ += known.cost(); lane_->size_ > lane_->size_max_; order.pop_front()) {
    lane_->size_ -= order.front().cost();
    lane_->by_name_.erase(order.front().name);
  }
}

void ValueCache::Range::OnWrite(uint64_t hash) {
  const auto found = lane_->by_name_.find(NameOf(id_, hash));
  if (found != lane_->by_name_.end()) found->second->range = 0;
}

}  // namespace weir::owner
