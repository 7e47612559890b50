#pragma once

#include <forward_list>

#include "compute/owner/expiry/time_span.h"
#include "compute/owner/writes/values.h"
#include "compute/owner/writes/watches.h"
#include "protocol/log/record.h"
#include "protocol/wire/operations.h"

namespace weir::owner {

// What a transaction does. However a value was worked out, the log gets it as a plain put.
struct Effect {
  // The last state of each key that it wrote. They point into the operations and `made_values`.
  absl::InlinedVector<log::Mutation, 1> mutations;
  std::forward_list<std::string> made_values;
  Buffer outcomes;
  wire::Failure failure = wire::Failure::kNone;
  // The latest deadline that it took for passed. The log must reach that first.
  UnixMs passed = 0;
  UnixMs pending = UINT64_MAX;    // The earliest that it took for not passed.
  std::optional<Bounds> cleared;  // In place of mutations.
  // It sets a time to live that may last far too long, so it must not be logged.
  bool lengthens_life = false;

  bool HoldsAt(UnixMs logged_time, TimeSpan now) const {
    return passed <= now.earliest && logged_time < pending;
  }
};

// Works out the effect, given the value of every key that must be read. If a check or any other
// step fails, or a limit is passed, it has no mutations, and its outcomes say why. They use the
// room of `spare`. The keys of other groups are in `foreign`.
Effect Evaluate(std::span<const Operation> operations, const Values& values, Watches& watches,
                TimeSpan now = {}, Buffer spare = {}, const Values* foreign = nullptr);
// For a kEraseRange in a range with these bounds.
Effect EvaluateClear(const Operation& step, const Bounds& range);

// Of the key after the step, given the one that it had.
inline UnixMs DeadlineAfter(const Operation& step, UnixMs old, TimeSpan now) {
  using enum Operation::Expiry;
  if (!wire::SetsDeadline(step)) {
    return step.expiry == kKeep || (step.expiry == kUsual && step.kind != Operation::Kind::kPut)
               ? old
               : 0;
  }
  if (step.expiry_ms <= 0) return 1;
  return std::min<UnixMs>((step.expiry == kAfter ? now.latest : 0) + step.expiry_ms, INT64_MAX);
}

// Requires a blind step.
inline log::Mutation MutationOf(const Operation& step, TimeSpan now) {
  if (step.kind != Operation::Kind::kPut) return {step.key};
  return {step.key, step.value, DeadlineAfter(step, 0, now)};
}

}  // namespace weir::owner
