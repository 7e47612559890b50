#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "log/record.h"
#include "weir/types.h"

namespace weir::owner {

// Current values; nothing for a key that is absent.
using Values = std::map<std::string, std::optional<std::string>, std::less<>>;

struct Effect {
  std::vector<log::Mutation> mutations;  // They point into the operations.
  Buffer outcomes;
};

// Works out what a transaction does, given the value of every key that it must read. Nothing if
// its outcomes would pass the size limit.
std::optional<Effect> Evaluate(std::span<const Operation> operations, const Values& values);

inline log::Mutation MutationOf(const Operation& step) {
  return {step.key, step.kind == Operation::Kind::kPut ? Value(step.value) : std::nullopt};
}

}  // namespace weir::owner
