#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string>

#include "log/record.h"
#include "weir/types.h"

namespace weir::owner {

// The current values of the keys that some transactions must read. It does not own the keys.
class Values {
 public:
  struct Entry {
    std::string_view key;
    std::optional<std::string> value;  // Nothing if it is absent.
    bool whole = false;                // More than its presence matters.
  };

  Values() = default;
  Values(std::initializer_list<Entry> entries) : entries_(entries) { Sort(); }

  // Adds the keys of the steps that are not blind. Sort() must follow the last call.
  void Want(std::span<const Operation> steps);
  // Leaves one entry for each key.
  void Sort();

  Entry* Find(std::string_view key);
  const Entry* Find(std::string_view key) const { return const_cast<Values*>(this)->Find(key); }
  std::span<Entry> entries() { return {entries_.data(), entries_.size()}; }

 private:
  absl::InlinedVector<Entry, 2> entries_;
};

struct Effect {
  absl::InlinedVector<log::Mutation, 1> mutations;  // They point into the operations.
  Buffer outcomes;
};

// Works out what a transaction does, given the value of every key that it must read. Nothing if
// its outcomes would pass the size limit.
std::optional<Effect> Evaluate(std::span<const Operation> operations, const Values& values);

inline log::Mutation MutationOf(const Operation& step) {
  return {step.key, step.kind == Operation::Kind::kPut ? Value(step.value) : std::nullopt};
}

}  // namespace weir::owner
