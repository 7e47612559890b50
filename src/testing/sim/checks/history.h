#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "common/base/types.h"
#include "protocol/wire/operations.h"

// What the clients of one run asked and were told.
namespace weir::sim {

// An index into History::keys.
using KeyId = uint32_t;
// No value is written twice. See also tally.h.
using ValueId = uint64_t;
inline constexpr ValueId kNoValue = 0;

// Counts the starts and ends of all calls, so it orders them in real time.
using Tick = uint64_t;
inline constexpr Tick kNever = UINT64_MAX;

// An Operation together with its Outcome. A call whose check failed ends with that step.
struct Step {
  Operation::Kind kind = Operation::Kind::kRead;
  KeyId key = 0;
  ValueId value = kNoValue;
  Operation::Condition condition = Operation::Condition::kAlways;
  ValueId expected = kNoValue;
  Operation::Report report = Operation::Report::kNothing;

  bool applied = false;
  bool was_present = false;
  ValueId old_value = kNoValue;

  uint32_t skip_count = 0;  // For kIf.
  // For kUnchanged: when the call with the watch began, and the id that it got.
  Tick watched = 0;
  uint64_t watch = 0;
  // Of a put. A kIf that has one stands for a kExpire of the value that it expects.
  std::chrono::milliseconds ttl{};
  bool by_range = false;  // The call's steps erase adjacent keys, as one interval.
  int64_t bound = 0;      // For kAtLeast and kAtMost, on a wallet's money.

  static Step Read(KeyId key, ValueId seen) {
    return {.key = key,
            .report = Operation::Report::kValue,
            .was_present = seen != kNoValue,
            .old_value = seen};
  }
  bool writes() const { return wire::Writes({.kind = kind}); }
  bool is_logged() const { return kind != Operation::Kind::kRead; }
};

// Every kind of request is a list of steps that must happen at one instant. A scan reads each key
// of the interval that it covered. Such a read lists its keys in order.
struct Call {
  enum class End : uint8_t { kUnknown, kDone, kRefused };

  uint32_t client = 0;
  Tick began = 0;
  Tick ended = kNever;  // Only for kDone.
  End end = End::kUnknown;
  std::vector<Step> steps;  // Their outcomes count only for kDone.
  // No call that began later precedes it on a key that it writes.
  Tick given_up = kNever;
  Duration end_time = Duration::max();
  uint64_t party = 0;
  bool spans_groups = false;
  // It spans groups, or may wait in its client behind a write that does. It then keeps its order
  // only with the writes of its party.
  bool takes_turns = false;

  // Whether it has changed nothing, because of its last step.
  bool failed() const {
    return end == End::kDone && !steps.empty() && steps.back().kind == Operation::Kind::kCheck &&
           !steps.back().applied;
  }
  bool IsInLineWith(const Call& later) const {
    return client == later.client &&
           (party == later.party || (!takes_turns && !later.spans_groups));
  }
  // Whether its writes can no longer land once a call that began later has taken effect.
  bool MustPrecede(const Call& later) const;
};

struct History {
  std::vector<std::string> keys;  // In byte order.
  std::vector<Call> calls;        // In the order in which they began.
  // The values that may expire, each with the time before which it must not.
  std::map<ValueId, Duration> deadlines;

  // The money that each addition to a wallet brings.
  std::map<ValueId, int64_t> payments;

  int64_t MoneyIn(ValueId wallet) const;
  // For each key, the first key of its linked set: the groups that transactions tie together.
  std::vector<KeyId> LinkedSets() const;
  // One line for people.
  std::string Describe(const Call& call) const;
};

}  // namespace weir::sim
