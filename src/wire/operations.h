#pragma once

// A transaction's steps, its outcomes and a scan's rows, each encoded one after another.

#include <algorithm>
#include <span>
#include <vector>

#include "base/codec.h"
#include "weir/types.h"

namespace weir::wire {

void EncodeOperation(Buffer& out, const Operation& operation);
[[nodiscard]] bool DecodeOperations(std::string_view bytes, std::vector<Operation>& operations);

// For the bounds of an interval. A scan resumes just after a key, which takes one byte more.
inline constexpr size_t kBoundSizeMax = kKeySizeMax + 1;

// The limits and the one-group rule. The message is a constant.
Status Validate(std::span<const Operation> operations);

// True if the step can be applied without reading its key.
inline bool IsBlind(const Operation& operation) {
  return operation.kind != Operation::Kind::kRead &&
         operation.condition == Operation::Condition::kAlways &&
         operation.report == Operation::Report::kNothing;
}

inline bool HasPut(std::span<const Operation> operations) {
  return std::ranges::count(operations, Operation::Kind::kPut, &Operation::kind) > 0;
}

// In place of outcomes: the write was refused, and so is every other attempt at it.
inline constexpr std::string_view kRefusedOutcomes = "\x02";

// A transaction of blind steps alone has no encoded outcomes: all were applied.
void EncodeOutcome(Buffer& out, const Outcome& outcome);
[[nodiscard]] bool DecodeOutcomes(std::string_view bytes, size_t step_count,
                                  std::vector<Outcome>& outcomes);

inline void EncodeRow(Buffer& out, const Row& row) { Encode(out, row.key, row.value); }
// Adds to `rows`.
[[nodiscard]] bool DecodeRows(std::string_view bytes, std::vector<Row>& rows);

}  // namespace weir::wire
