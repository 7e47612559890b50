#include "wire/operations.h"

#include "base/keys.h"

namespace weir::wire {
namespace {

// Charged for each step, so that very many tiny ones also reach a transaction's limit.
constexpr size_t kStepOverhead = 16;

}  // namespace

void EncodeOperation(Buffer& out, const Operation& operation) {
  Encode(out, operation.kind, operation.condition, operation.report, operation.key, operation.value,
         operation.expected);
}

bool DecodeOperations(std::string_view bytes, std::vector<Operation>& operations) {
  operations.clear();
  for (Reader reader(bytes); !reader.done();) {
    if (operations.size() == kTransactionSizeMax / kStepOverhead) return false;
    Operation& step = operations.emplace_back();
    if (!reader(step.kind, step.condition, step.report, step.key, step.value, step.expected) ||
        step.kind > Operation::Kind::kRead || step.condition > Operation::Condition::kEquals ||
        step.report > Operation::Report::kValue) {
      return false;
    }
  }
  return true;
}

Status Validate(std::span<const Operation> operations) {
  if (operations.empty()) return {Status::Code::kInvalid, "a transaction needs at least one step"};
  size_t total = 0;
  for (const Operation& step : operations) {
    if (step.key.size() > kKeySizeMax) return {Status::Code::kInvalid, "a key is limited to 4 KiB"};
    if (step.value.size() > kValueSizeMax || step.expected.size() > kValueSizeMax) {
      return {Status::Code::kInvalid, "a value is limited to 1 MiB"};
    }
    if (&step != operations.data() && GroupOf(step.key) != GroupOf(operations.front().key)) {
      return {Status::Code::kCrossGroup,
              "the keys must be equal up to the end of their first {...}"};
    }
    total += kStepOverhead + step.key.size() + step.value.size() + step.expected.size();
  }
  if (total > kTransactionSizeMax) {
    return {Status::Code::kInvalid, "a transaction is limited to 8 MiB"};
  }
  return {};
}

void EncodeOutcome(Buffer& out, const Outcome& outcome) {
  Encode(out, outcome.applied, outcome.was_present, outcome.old_value);
}

bool DecodeOutcomes(std::string_view bytes, size_t step_count, std::vector<Outcome>& outcomes) {
  outcomes.assign(step_count, {.applied = true});
  if (bytes.empty()) return true;
  Reader reader(bytes);
  for (Outcome& outcome : outcomes) {
    if (!reader(outcome.applied, outcome.was_present, outcome.old_value)) return false;
  }
  return reader.done();
}

bool DecodeRows(std::string_view bytes, std::vector<Row>& rows) {
  for (Reader reader(bytes); !reader.done();) {
    Row& row = rows.emplace_back();
    if (!reader(row.key, row.value)) return false;
  }
  return true;
}

}  // namespace weir::wire
