#include "proxy/resp/commands/plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/base/numbers.h"
#include "protocol/wire/owner_calls.h"
#include "protocol/wire/secondary_calls.h"
#include "proxy/resp/syntax/long_reply.h"

namespace weir::resp {
namespace {

std::string_view ErrorPrefix(Status status) {
  switch (status.code) {
    case Status::Code::kBusy:
      return "BUSY";
    case Status::Code::kUnknown:
      return "UNKNOWN";
    case Status::Code::kExpired:
      return "EXPIRED";
    case Status::Code::kDenied:
      return status.message == wire::kReadOnly ? "READONLY" : "NOPERM";
    case Status::Code::kCrossGroup:
      return "CROSSSLOT";
    default:
      return "ERR";
  }
}

void WriteValue(Writer& reply, const Outcome& outcome) {
  outcome.was_present ? reply.Bulk(outcome.old_value) : reply.Null();
}

void WriteTime(Writer& reply, const Outcome& outcome, int64_t time_ms, int64_t unit_ms) {
  if (outcome.expires_at_ms == 0) return reply.Integer(outcome.was_present ? -1 : -2);
  reply.Integer(time_ms / unit_ms + (2 * (time_ms % unit_ms) >= unit_ms ? 1 : 0));
}

std::string_view GuardName(Operation::Condition condition) {
  switch (condition) {
    case Operation::Condition::kAbsent:
      return "NX";
    case Operation::Condition::kPresent:
      return "XX";
    case Operation::Condition::kEquals:
      return "IFEQ";
    case Operation::Condition::kNotEquals:
      return "IFNE";
    case Operation::Condition::kAtLeast:
      return "IFGE";
    case Operation::Condition::kAtMost:
      return "IFLE";
    default:
      return "WATCH";
  }
}

// Counts from 1, among the queued commands.
size_t CommandOfStep(const Plan& plan, size_t step) {
  size_t count = 0;
  for (size_t end = plan.check_count; end <= step; ++count) {
    const Part& part = plan.parts[count];
    if (part.shape != Part::Shape::kLiteral) end += part.count;
  }
  return count;
}

size_t SizeOfValues(std::span<const Outcome> outcomes) {
  size_t size = 0;
  for (const Outcome& outcome : outcomes) size += outcome.old_value.size();
  return size;
}

}  // namespace

std::vector<std::string_view> Plan::Keep(std::span<const std::string_view> words) {
  // A list's node, and what the allocator rounds up.
  constexpr size_t kOverhead = 64;
  std::string_view rest = kept_words.emplace_front(fmt::to_string(fmt::join(words, "")));
  kept_size += kOverhead + rest.size();
  std::vector<std::string_view> copies;
  for (const std::string_view word : words) {
    copies.push_back(rest.substr(0, word.size()));
    rest.remove_prefix(word.size());
  }
  return copies;
}

void WriteFailure(Writer reply, Status status) {
  // The owner cannot add that itself, as ports know its refusal by its exact words.
  const std::string_view advice =
      status.message == wire::Write::kOvertaken
          ? "; a bulk load that never gives a write up may send CLIENT BULK ON first"
          : "";
  reply.Error(fmt::format("{} {}{}", ErrorPrefix(status), status.message, advice));
}

void WriteExecFailure(Writer reply, Status status) {
  if (status.code != Status::Code::kStepFailed) return WriteFailure(reply, status);
  reply.Error(fmt::format("EXECABORT Transaction discarded because of: {}", status.message));
}

void WriteFailedGuard(Writer reply, const Plan& plan, size_t step) {
  if (!plan.says_why) return plan.is_exec ? reply.NullArray() : reply.Null();
  const Operation& guard = plan.steps[step];
  const bool is_floor = step >= plan.check_count;
  const size_t number =
      is_floor ? CommandOfStep(plan, step)
               : std::ranges::count_if(std::span(plan.steps).first(step + 1), [](auto& check) {
                   return check.condition != Operation::Condition::kUnchanged;
                 });
  reply.Error(fmt::format("GUARD {} {} {}", number, is_floor ? "MIN" : GuardName(guard.condition),
                          Printable(guard.key)));
}

void WritePart(Writer reply, Part::Shape shape, std::span<const Outcome> outcomes) {
  switch (shape) {
    case Part::Shape::kOkIfApplied:
      return outcomes[0].applied ? reply.Ok() : reply.Null();
    case Part::Shape::kValue:
      return WriteValue(reply, outcomes[0]);
    case Part::Shape::kValues:
      reply.Array(outcomes.size());
      reply.Reserve(outcomes.size(), SizeOfValues(outcomes));
      for (const Outcome& outcome : outcomes) WriteValue(reply, outcome);
      return;
    case Part::Shape::kPresentCount:
      return reply.Integer(std::ranges::count(outcomes, true, &Outcome::was_present));
    case Part::Shape::kType:
      return reply.Simple(outcomes[0].was_present ? "string" : "none");
    case Part::Shape::kLength:
      return reply.Integer(static_cast<int64_t>(outcomes[0].old_size));
    case Part::Shape::kPart:
      return reply.Bulk(outcomes[0].old_value);
    case Part::Shape::kNumber:
      return reply.Integer(outcomes[0].number);
    case Part::Shape::kNewValue:
      return reply.Bulk(outcomes[0].new_value);
    case Part::Shape::kSecondsLeft:
      return WriteTime(reply, outcomes[0], outcomes[0].expires_in_ms, 1000);
    case Part::Shape::kMillisecondsLeft:
      return WriteTime(reply, outcomes[0], outcomes[0].expires_in_ms, 1);
    case Part::Shape::kUnixSeconds:
      return WriteTime(reply, outcomes[0], outcomes[0].expires_at_ms, 1000);
    case Part::Shape::kUnixMilliseconds:
      return WriteTime(reply, outcomes[0], outcomes[0].expires_at_ms, 1);
    case Part::Shape::kApplied:
      return reply.Integer(outcomes.back().applied ? 1 : 0);
    case Part::Shape::kBadTime:
      return outcomes[0].was_present ? reply.Error("ERR invalid expire time in 'getex' command")
                                     : reply.Null();
    case Part::Shape::kBadNumber:
      return outcomes[0].was_present ? reply.Error(fmt::format("ERR {}", kNotAnInteger))
                                     : reply.Null();
    default:
      return reply.Ok();
  }
}

void WriteOutcomes(Writer reply, const Plan& plan, std::span<const Outcome> outcomes) {
  if (plan.is_exec) reply.Array(plan.parts.size());
  outcomes = outcomes.subspan(plan.check_count);
  std::string_view literals = plan.literals;
  for (const Part& part : plan.parts) {
    if (part.shape == Part::Shape::kLiteral) {
      reply.Raw(literals.substr(0, part.count));
      literals.remove_prefix(part.count);
    } else {
      WritePart(reply, part.shape, outcomes.first(part.count));
      outcomes = outcomes.subspan(part.count);
    }
  }
}

void WriteRows(Writer reply, std::span<const Row> rows) {
  reply.Array(2 * rows.size());
  WriteElements(reply, rows);
}

}  // namespace weir::resp
