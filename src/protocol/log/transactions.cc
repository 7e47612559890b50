#include "protocol/log/transactions.h"

#include "common/base/zigzag.h"

namespace weir::log {
namespace {

// A bound is stored as its distance from the extreme, which is mostly 0.
constexpr auto kLowest = static_cast<uint64_t>(INT64_MIN);
constexpr auto kHighest = static_cast<uint64_t>(INT64_MAX);

}  // namespace

void Lock::PutTo(Writer& out) const {
  out(key, mode);
  if (mode != Mode::kAdd) return;
  out(ZigZag(amount), static_cast<uint64_t>(floor) - kLowest,
      kHighest - static_cast<uint64_t>(ceiling));
}

bool Lock::GetFrom(Reader& in) {
  uint64_t coded_amount = 0;
  uint64_t above_lowest = 0;
  uint64_t below_highest = 0;
  if (!in(key, mode) || mode > Mode::kWrite ||
      (mode == Mode::kAdd && !in(coded_amount, above_lowest, below_highest))) {
    return false;
  }
  amount = UnZigZag(coded_amount);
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

}  // namespace weir::log
