#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>

#include "compute/owner/writes/values.h"
#include "protocol/wire/intent_calls.h"

namespace weir::owner {

using wire::Rank;

// What a request needs of a range's keys, in terms of the locks that intents may hold on them.
struct Demand {
  enum class Kind : uint8_t {
    kRead,     // At the commit point.
    kWrite,    // At the end of the log. It keeps no lock.
    kPrepare,  // Likewise, but it keeps them. So it lets older waiters go first.
  };
  using Key = log::Lock;

  Kind kind = Kind::kRead;
  Rank rank = 0;  // Younger holders give way to it.
  // It may count as younger than that when locks are granted: to those whom it would keep waiting,
  // and to those who would keep it waiting.
  Rank yields_to = 0;
  Rank waits_for = 0;
  absl::InlinedVector<Key, 2> keys;  // In order.
  std::optional<Bounds> interval;    // In place of those. A kWrite needs it all to itself.
  // A write lands behind its client's additions below this floor, which may have ended as unknown.
  uint64_t client = 0;
  uint64_t floor = 0;
};

// It neither reads nor writes, and only names a key.
inline bool IsIdle(const Operation& step) {
  return step.kind == Operation::Kind::kRead && step.report == Operation::Report::kNothing &&
         step.condition == Operation::Condition::kAlways && step.expiry != Operation::Expiry::kKeep;
}

// Lists the weakest locks under which the steps end as they do with these values.
//
// A counter that is only added to and compared can be shared, for as long as every comparison comes
// out the same. That is escrow. It is not for a transaction that `may_skip` steps.
//
// If its value is unknown, the steps are taken to pass. Should they not, the value lies outside the
// lock's bounds, which then admit no other addition.
//
// A key with a deadline is locked for writing, so nobody sees it expire while the lock lasts.
void ListKeys(std::span<const Operation> steps, const Values& values, bool may_skip,
              Demand& demand);

}  // namespace weir::owner
