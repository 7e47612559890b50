#include "resp/plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "resp/cursor_table.h"
#include "resp/glob.h"
#include "resp/long_reply.h"

namespace weir::resp {
namespace {

// A page of SCAN ends early rather than hold the loop for more steps of matching than this.
constexpr size_t kMatchStepsMax = 1'000'000;

std::string_view ErrorPrefix(Status::Code code) {
  switch (code) {
    case Status::Code::kBusy:
      return "BUSY";
    case Status::Code::kUnknown:
      return "UNKNOWN";
    case Status::Code::kExpired:
      return "EXPIRED";
    case Status::Code::kCrossGroup:
      return "CROSSSLOT";
    default:
      return "ERR";
  }
}

void WriteValue(Writer& reply, const Outcome& outcome) {
  outcome.was_present ? reply.Bulk(outcome.old_value) : reply.Null();
}

size_t SizeOfValues(std::span<const Outcome> outcomes) {
  size_t size = 0;
  for (const Outcome& outcome : outcomes) size += outcome.old_value.size();
  return size;
}

// The least possible key above this one; empty if there is none.
std::string NextKey(std::string_view key) {
  return key.size() < kKeySizeMax ? std::string(key) + '\0' : PrefixEnd(std::string(key));
}

void WritePage(Writer& reply, const ScanPlan& scan, std::span<const Row> rows, uint64_t random) {
  std::vector<std::string_view> keys;
  size_t seen = 0;
  for (size_t steps = 0; seen < rows.size() && steps < kMatchStepsMax; ++seen) {
    if (GlobMatches(*scan.pattern, rows[seen].key)) keys.push_back(rows[seen].key);
    steps += scan.pattern->size() * rows[seen].key.size();
  }
  const bool is_last = seen == rows.size() && rows.size() < scan.limit;
  std::string next = is_last ? "" : NextKey(rows[seen - 1].key);
  reply.Array(2);
  reply.Bulk(fmt::to_string(next.empty() ? 0 : CursorTable::Shared().Add(std::move(next), random)));
  reply.Array(keys.size());
  for (const std::string_view key : keys) reply.Bulk(key);
}

}  // namespace

std::string PrefixEnd(std::string prefix) {
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (!prefix.empty()) ++prefix.back();
  return prefix;
}

void WriteFailure(Writer reply, Status status) {
  reply.Error(fmt::format("{} {}", ErrorPrefix(status.code), status.message));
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
      return reply.Integer(std::ssize(outcomes[0].old_value));
    default:
      return reply.Ok();
  }
}

void WriteOutcomes(Writer reply, const Plan& plan, std::span<const Outcome> outcomes) {
  if (plan.is_exec) reply.Array(plan.parts.size());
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

void WriteRows(Writer reply, const ScanPlan& scan, std::span<const Row> rows, uint64_t random) {
  if (scan.pattern) return WritePage(reply, scan, rows, random);
  reply.Array(2 * rows.size());
  WriteElements(reply, rows);
}

}  // namespace weir::resp
