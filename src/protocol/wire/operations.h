#pragma once

// A transaction's steps, its outcomes and a scan's rows, each encoded one after another.

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <span>
#include <vector>

#include "common/base/codec.h"
#include "common/base/level.h"
#include "common/base/rows.h"
#include "weir/types.h"

namespace weir::wire {

void EncodeOperation(Buffer& out, const Operation& step);
// The same, where there is room for EncodedSizeMax(). Returns the end.
char* PutOperation(char* out, const Operation& step);
// Where the step's key begins in those bytes.
inline size_t KeyOffsetOf(const Operation& step) {
  static_assert(kKeySizeMax < 1 << 14);
  return step.key.size() < 1 << 7 ? 4 : 5;
}
// It fails with `count_max` operations if there are more.
[[nodiscard]] bool DecodeOperations(std::string_view bytes, std::vector<Operation>& operations,
                                    size_t count_max = SIZE_MAX);

// Decodes one at a time, and so needs no memory for them. False if one is malformed too.
bool AllOperations(std::string_view bytes, absl::FunctionRef<bool(const Operation&)> passes);

// Has steps that were decoded from some bytes point into a copy of those.
inline void Repoint(std::span<Operation> steps, std::string_view bytes, std::string_view copy) {
  for (Operation& step : steps) {
    for (std::string_view* field : {&step.key, &step.value, &step.expected})
      *field = copy.substr(field->empty() ? 0 : field->data() - bytes.data(), field->size());
  }
}

// The key of the first operation. It is empty if that is malformed.
inline std::string_view FirstKeyOf(std::string_view bytes) {
  Operation::Kind kind{};
  Operation::Condition condition{};
  Operation::Report report{};
  std::string_view key;
  return Reader(bytes)(kind, condition, report, key) ? key : std::string_view();
}

// For the bounds of an interval. A scan resumes just after a key, which takes one byte more.
inline constexpr size_t kBoundSizeMax = kKeySizeMax + 1;

// Charged for each step, so that very many tiny ones also reach a transaction's limit.
inline constexpr size_t kStepOverhead = 16;

inline constexpr Status kLongKey{Status::Code::kInvalid, "a key is limited to 4 KiB"};
inline constexpr Status kUnknownField{
    Status::Code::kInvalid, "a reserved field is not zero: the program needs a newer library"};

inline constexpr Status kNeedsUpgrade{
    Status::Code::kInvalid,
    "features that are new in this release need `weir upgrade finish` to be run first"};

// If they do, the group of the first is the transaction's home.
bool SpansGroups(std::span<const Operation> steps);

// The limits. The message is a constant. A step must also be known to every owner at the cluster's
// level, since any of them may get a retry.
Status Validate(std::span<const Operation> operations, uint32_t level = kKnownLevel);

// True for a put or an erase that needs no decision.
inline bool IsBlind(const Operation& step) {
  return step.kind <= Operation::Kind::kErase && step.condition == Operation::Condition::kAlways &&
         step.report == Operation::Report::kNothing && step.expiry != Operation::Expiry::kKeep;
}

inline bool AddsInteger(const Operation& step) {
  return step.kind == Operation::Kind::kIncrement || step.kind == Operation::Kind::kAdd;
}
// True if the step works out a new value from the old one.
inline bool Modifies(const Operation& step) {
  return AddsInteger(step) ||
         (step.kind >= Operation::Kind::kIncrementFloat && step.kind <= Operation::Kind::kExpire);
}
inline bool ComparesIntegers(Operation::Condition condition) {
  return condition == Operation::Condition::kAtLeast || condition == Operation::Condition::kAtMost;
}
// True if the condition compares the key's value with Operation::expected.
inline bool Compares(Operation::Condition condition) {
  return condition == Operation::Condition::kEquals ||
         condition == Operation::Condition::kNotEquals || ComparesIntegers(condition);
}
inline bool SetsDeadline(const Operation& step) { return step.expiry >= Operation::Expiry::kAfter; }
inline bool HasNumbers(const Operation& step) {
  return (step.first | step.last | step.amount) != 0 || step.watch != 0;
}
inline size_t EncodedSizeMax(const Operation& step) {
  constexpr size_t kTagsAndLengths = 4 * 2 + 3 * 5;
  return kTagsAndLengths + step.key.size() + step.value.size() + step.expected.size() +
         kVarintSizeMax * ((SetsDeadline(step) ? 1 : 0) + (HasNumbers(step) ? 4 : 0));
}
inline bool Puts(const Operation& step) {
  return step.kind == Operation::Kind::kPut || Modifies(step);
}
inline bool Writes(const Operation& step) {
  return step.kind == Operation::Kind::kErase || step.kind == Operation::Kind::kEraseRange ||
         Puts(step);
}
inline bool HasPut(std::span<const Operation> steps) { return std::ranges::any_of(steps, Puts); }

inline bool ReadsKey(const Operation& step) {
  return Modifies(step) || step.report != Operation::Report::kNothing ||
         step.expiry == Operation::Expiry::kKeep ||
         (step.condition != Operation::Condition::kAlways &&
          step.condition != Operation::Condition::kUnchanged);
}

inline bool UsesWatch(const Operation& step) {
  return step.kind == Operation::Kind::kWatch || step.condition == Operation::Condition::kUnchanged;
}

inline bool ReportsBytes(const Operation& step) {
  return step.report == Operation::Report::kValue || step.report == Operation::Report::kPart;
}

inline bool ReportsNumber(const Operation& step) {
  return Modifies(step) || step.kind == Operation::Kind::kWatch ||
         step.report == Operation::Report::kSize || step.report == Operation::Report::kExpiry;
}

struct Extent {
  size_t offset = 0;
  size_t size = 0;
};

// What Report::kPart takes of a value of that size.
Extent PartOf(int64_t first, int64_t last, size_t size);

// In place of outcomes: the write was refused, and so is every other attempt at it.
inline constexpr std::string_view kRefusedOutcomes = "\x02";

// Why a transaction changed nothing. Logs hold these numbers.
enum class Failure : uint8_t {
  kNone = 0,
  kCheck = 1,
  kNotAnInteger = 2,
  kOverflow = 3,
  kNotAFloat = 4,
  kNotFinite = 5,
  kValueSize = 6,
  kTransactionSize = 7,
  kAnswerSize = 8,
};

// A transaction of blind steps alone has no encoded outcomes: all were applied.
void EncodeOutcome(Buffer& out, const Outcome& outcome);
// In place of all outcomes.
void EncodeFailure(Buffer& out, Failure failure, size_t step_index);
// The transaction's status, whose message is a constant. Nothing if the bytes are malformed.
[[nodiscard]] std::optional<Status> DecodeOutcomes(std::string_view bytes, size_t step_count,
                                                   std::vector<Outcome>& outcomes);
// Whether they tell a key's value or a part of it, as those of an increment do.
bool OutcomesHoldValue(std::string_view bytes);

// For dumps, which keep the deadlines that a scan's caller is not shown.
struct StoredRow {
  std::string_view key;
  std::string_view value;
  UnixMs deadline = 0;
};

inline void EncodeRow(Buffer& out, const StoredRow& row) {
  PutRow(out, row.key, row.value, row.deadline);
}
// Adds to `rows`.
[[nodiscard]] bool DecodeRows(std::string_view bytes, std::vector<Row>& rows);
[[nodiscard]] bool DecodeRows(std::string_view bytes, std::vector<StoredRow>& rows);

}  // namespace weir::wire
