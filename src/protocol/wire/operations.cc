#include "protocol/wire/operations.h"

#include <absl/container/flat_hash_set.h>

#include "common/base/keys.h"
#include "common/base/numbers.h"
#include "common/base/zigzag.h"
#include "protocol/log/transactions.h"
#include "protocol/wire/ordered_calls.h"

namespace weir::wire {
namespace {

// The first byte of an outcome, or of what stands in for them all.
constexpr uint8_t kApplied = 1;
constexpr uint8_t kFailed = 3;
constexpr uint8_t kHasNumbers = 4;
constexpr uint8_t kHasExpiry = 8;

constexpr uint32_t kFloorsLevel = 3;

template <class Signed>
bool ReadSigned(Reader& reader, Signed& number) {
  std::make_unsigned_t<Signed> bits = 0;
  if (!reader(bits)) return false;
  number = static_cast<Signed>(UnZigZag(bits));
  return true;
}

bool IsKnown(const Operation& step) {
  return step.kind <= Operation::Kind::kAdd && step.condition <= Operation::Condition::kAtMost &&
         step.report <= Operation::Report::kExpiry && step.expiry <= Operation::Expiry::kAt;
}

std::optional<Status> StatusOf(Failure failure) {
  const auto invalid = [](std::string_view why) { return Status{Status::Code::kInvalid, why}; };
  const auto failed = [](std::string_view why) { return Status{Status::Code::kStepFailed, why}; };
  switch (failure) {
    case Failure::kCheck:
      return Status{Status::Code::kCheckFailed, "a condition of the transaction did not hold"};
    case Failure::kNotAnInteger:
      return failed(kNotAnInteger);
    case Failure::kOverflow:
      return failed("increment or decrement would overflow");
    case Failure::kNotAFloat:
      return failed("value is not a valid float");
    case Failure::kNotFinite:
      return failed("increment would produce NaN or Infinity");
    case Failure::kValueSize:
      return failed("string exceeds maximum allowed size (1 MiB)");
    case Failure::kTransactionSize:
      return invalid("a transaction is limited to 8 MiB");
    case Failure::kAnswerSize:
      return invalid("a transaction's answer is limited to 8 MiB");
    case Failure::kNone:
      break;
  }
  return std::nullopt;
}

bool ReadFailure(Reader& reader, Failure& failure, size_t& step_index) {
  uint8_t flags = 0;
  return reader(flags, failure, step_index);
}

bool ReadOutcome(Reader& reader, Outcome& outcome) {
  uint8_t flags = 0;
  if (!reader(flags, outcome.was_present, outcome.old_value) ||
      (flags & ~(kApplied | kHasNumbers | kHasExpiry)) != 0) {
    return false;
  }
  outcome.applied = flags & kApplied;
  if ((flags & kHasExpiry) &&
      !(ReadSigned(reader, outcome.expires_at_ms) && ReadSigned(reader, outcome.expires_in_ms))) {
    return false;
  }
  return !(flags & kHasNumbers) || (ReadSigned(reader, outcome.number) &&
                                    reader(outcome.old_size, outcome.new_value, outcome.watch));
}

[[gnu::always_inline]] inline bool ReadOperation(Reader& reader, Operation& step) {
  uint8_t form = 0;  // Its expiry, and in the lowest bit whether numbers follow.
  if (!reader(step.kind, step.condition, step.report, step.key, step.value, step.expected, form))
    return false;
  step.expiry = static_cast<Operation::Expiry>(form >> 1);
  if (!IsKnown(step) || (SetsDeadline(step) && !ReadSigned(reader, step.expiry_ms))) return false;
  const bool has_numbers = form & 1;
  return !has_numbers || (ReadSigned(reader, step.first) && ReadSigned(reader, step.last) &&
                          ReadSigned(reader, step.amount) && reader(step.watch));
}

size_t SizeOf(const Operation& step) {
  return kStepOverhead + step.key.size() + step.value.size() + step.expected.size();
}

Status ValidateAcrossGroups(std::span<const Operation> steps, size_t size, uint32_t level) {
  const auto refusal = [](std::string_view why) { return Status{Status::Code::kCrossGroup, why}; };
  if (level < log::kTransactionsLevel) return kNeedsUpgrade;
  // The client adds a step that only names the home.
  const Operation& first = steps.front();
  const size_t lead_count = first.kind == Operation::Kind::kRead && !ReadsKey(first) ? 1 : 0;
  if (size - lead_count * SizeOf(first) > kSpreadSizeMax)
    return refusal("a transaction across groups is limited to 1 MiB");
  if (steps.size() - lead_count > kSpreadStepCountMax)
    return refusal("a transaction across groups is limited to 8,192 steps");
  if (steps.size() <= kGroupCountMax) return {};
  absl::flat_hash_set<std::string_view> groups;
  for (const Operation& step : steps) {
    groups.insert(GroupOf(step.key));
    if (groups.size() > kGroupCountMax) return refusal("a transaction is limited to 256 groups");
  }
  return {};
}

}  // namespace

bool SpansGroups(std::span<const Operation> steps) {
  if (steps.size() < 2) return false;
  const std::string_view group = GroupOf(steps.front().key);
  return std::ranges::any_of(steps.subspan(1),
                             [&](const Operation& step) { return GroupOf(step.key) != group; });
}

char* PutOperation(char* out, const Operation& step) {
  for (const auto tag : {static_cast<uint8_t>(step.kind), static_cast<uint8_t>(step.condition),
                         static_cast<uint8_t>(step.report)}) {
    out = PutVarint(out, tag);
  }
  const auto put_bytes = [&](std::string_view bytes) {
    out = std::copy(bytes.begin(), bytes.end(), PutVarint(out, bytes.size()));
  };
  put_bytes(step.key);
  put_bytes(step.value);
  put_bytes(step.expected);
  const bool has_numbers = HasNumbers(step);
  out = PutVarint(
      out, static_cast<uint8_t>(static_cast<uint8_t>(step.expiry) << 1 | uint8_t{has_numbers}));
  if (SetsDeadline(step)) out = PutVarint(out, ZigZag(step.expiry_ms));
  if (!has_numbers) return out;
  for (const int64_t number : {int64_t{step.first}, int64_t{step.last}, step.amount})
    out = PutVarint(out, ZigZag(number));
  return PutVarint(out, step.watch);
}

void EncodeOperation(Buffer& out, const Operation& step) {
  char* room = out.Reserve(EncodedSizeMax(step));
  out.Commit(PutOperation(room, step) - room);
}

bool DecodeOperations(std::string_view bytes, std::vector<Operation>& operations,
                      size_t count_max) {
  operations.clear();
  for (Reader reader(bytes); !reader.done();) {
    if (operations.size() == std::min(count_max, kTransactionSizeMax / kStepOverhead)) return false;
    if (!ReadOperation(reader, operations.emplace_back())) return false;
  }
  return true;
}

bool AllOperations(std::string_view bytes, absl::FunctionRef<bool(const Operation&)> passes) {
  for (Reader reader(bytes); !reader.done();) {
    if (Operation step; !ReadOperation(reader, step) || !passes(step)) return false;
  }
  return true;
}

Status Validate(std::span<const Operation> operations, uint32_t level) {
  if (operations.empty()) return {Status::Code::kInvalid, "a transaction needs at least one step"};
  size_t total = 0;
  for (const Operation& step : operations) {
    if (step.key.size() > kKeySizeMax) return kLongKey;
    if (step.value.size() > kValueSizeMax || step.expected.size() > kValueSizeMax) {
      return {Status::Code::kInvalid, "a value is limited to 1 MiB"};
    }
    if ((step.reserved[0] | step.reserved[1]) != 0) return kUnknownField;
    if (!IsKnown(step)) {
      return {Status::Code::kInvalid, "a step has an unknown kind, condition, report or expiry"};
    }
    const bool has_bound = ComparesIntegers(step.condition);
    if (has_bound && !ParseInteger(step.expected)) return {Status::Code::kInvalid, kNotAnInteger};
    if (level < kFloorsLevel && (has_bound || step.kind == Operation::Kind::kAdd)) {
      return kNeedsUpgrade;
    }
    if (step.expiry_ms != 0 && !SetsDeadline(step)) {
      return {Status::Code::kInvalid, "expiry_ms needs Expiry::kAfter or Expiry::kAt"};
    }
    if (step.kind == Operation::Kind::kEraseRange) {
      if (step.value.size() > kBoundSizeMax) return kLongKey;
      if (operations.size() > 1 || step.condition != Operation::Condition::kAlways ||
          step.report != Operation::Report::kNothing) {
        return {Status::Code::kInvalid,
                "an interval is erased alone, and without a condition or report"};
      }
    }
    if (step.kind == Operation::Kind::kOverwrite && step.first < 0) {
      return {Status::Code::kInvalid, "offset is out of range"};
    }
    if (step.kind == Operation::Kind::kIf &&
        (step.amount < 0 || step.amount > &operations.back() - &step)) {
      return {Status::Code::kInvalid, "a step can skip only steps that follow it"};
    }
    total += SizeOf(step);
  }
  if (SpansGroups(operations)) return ValidateAcrossGroups(operations, total, level);
  return total > kTransactionSizeMax ? *StatusOf(Failure::kTransactionSize) : Status{};
}

Extent PartOf(int64_t first, int64_t last, size_t size) {
  const auto place = [size](int64_t from) {
    return static_cast<size_t>(from < 0 ? std::max<int64_t>(0, from + static_cast<int64_t>(size))
                                        : from);
  };
  const size_t begin = place(first);
  const size_t end = std::min(place(last) + 1, size);
  const bool is_reversed = last < first && first < 0;
  return begin < end && !is_reversed ? Extent{begin, end - begin} : Extent{};
}

void EncodeOutcome(Buffer& out, const Outcome& outcome) {
  const bool has_numbers = outcome.old_size != 0 || outcome.number != 0 ||
                           !outcome.new_value.empty() || outcome.watch != 0;
  const uint8_t flags = (outcome.applied ? kApplied : 0) | (has_numbers ? kHasNumbers : 0) |
                        (outcome.expires_at_ms != 0 ? kHasExpiry : 0);
  Encode(out, flags, outcome.was_present, outcome.old_value);
  if (flags & kHasExpiry) Encode(out, ZigZag(outcome.expires_at_ms), ZigZag(outcome.expires_in_ms));
  if (!has_numbers) return;
  Encode(out, ZigZag(outcome.number), outcome.old_size, outcome.new_value, outcome.watch);
}

void EncodeFailure(Buffer& out, Failure failure, size_t step_index) {
  Encode(out, kFailed, failure, step_index);
}

std::optional<Status> DecodeOutcomes(std::string_view bytes, size_t step_count,
                                     std::vector<Outcome>& outcomes) {
  outcomes.assign(step_count, {.applied = true});
  if (bytes.empty()) return Status{};
  Reader reader(bytes);
  std::optional<Status> status = Status{};
  if (bytes.front() == kFailed) {
    Failure failure{};
    size_t index = 0;
    if (!ReadFailure(reader, failure, index) || index >= step_count) return std::nullopt;
    outcomes.assign(failure == Failure::kCheck ? index + 1 : 0, {});
    status = StatusOf(failure);
    if (reader.done()) return status;
  }
  for (Outcome& outcome : outcomes) {
    if (!ReadOutcome(reader, outcome)) return std::nullopt;
  }
  return reader.done() ? status : std::nullopt;
}

// A refusal and an open outcome begin with flags that no outcome has.
bool OutcomesHoldValue(std::string_view bytes) {
  Mark::Take(bytes);
  Reader reader(bytes);
  Failure failure{};
  size_t index = 0;
  if (bytes.starts_with(kFailed) && !ReadFailure(reader, failure, index)) return false;
  for (Outcome outcome; ReadOutcome(reader, outcome);) {
    if (!outcome.old_value.empty() || !outcome.new_value.empty() || outcome.number != 0)
      return true;
  }
  return false;
}

bool DecodeRows(std::string_view bytes, std::vector<Row>& rows) {
  for (Reader reader(bytes); !reader.done();) {
    Row& row = rows.emplace_back();
    if (UnixMs deadline = 0; !GetRow(reader, row.key, row.value, deadline)) return false;
  }
  return true;
}

bool DecodeRows(std::string_view bytes, std::vector<StoredRow>& rows) {
  for (Reader reader(bytes); !reader.done();) {
    StoredRow& row = rows.emplace_back();
    if (!GetRow(reader, row.key, row.value, row.deadline)) return false;
  }
  return true;
}

}  // namespace weir::wire
