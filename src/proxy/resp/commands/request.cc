#include "proxy/resp/commands/request.h"

#include <algorithm>

#include "common/base/types.h"
#include "protocol/wire/operations.h"

namespace weir::resp {
namespace {

// So many of the largest values, with their keys, are past the limit of an answer.
constexpr size_t kWholeValueCountMax = kAnswerSizeMax / kValueSizeMax;

void MoveTo(char*& room, std::string_view& bytes) {
  if (!bytes.empty()) std::memcpy(room, bytes.data(), bytes.size());
  bytes = {room, bytes.size()};
  room += bytes.size();
}

}  // namespace

void Request::Describe() {
  if (plan.scan) {
    kind = plan.scan->action == ScanPlan::Action::kErase ? Kind::kEraseRange : Kind::kScan;
    value_count = kind == Kind::kScan ? 1 : 0;
    return;
  }
  size_t presence_count = 0;
  bool reports_value = false;
  const bool writes = plan.writes();
  const Operation& first = plan.steps.front();
  least_key = greatest_key = first.key;
  for (const Operation& step : plan.steps) {
    size += step.key.size() + step.value.size() + step.expected.size();
    value_count += step.kind == Operation::Kind::kRead || step.report == Operation::Report::kValue;
    presence_count += step.report == Operation::Report::kPresence;
    reports_value |= step.report == Operation::Report::kValue;
    if (&step == &first) continue;
    if (step.key < least_key) least_key = step.key;
    if (step.key > greatest_key) greatest_key = step.key;
  }
  if (!writes && presence_count == plan.steps.size()) {
    kind = Kind::kExists;
    value_count = 0;
  } else if (plan.steps.size() > 1) {
    // The owner takes of each value only what a step wants, but its answer has to be logged.
    const bool is_trimmed = plan.steps.size() >= kWholeValueCountMax && !reports_value;
    kind = writes || is_trimmed ? Kind::kTransact : Kind::kMultiGet;
  } else if (!writes) {
    kind = Kind::kGet;
  } else {
    kind = first.kind == Operation::Kind::kPut && wire::IsBlind(first) && !wire::SetsDeadline(first)
               ? Kind::kPut
               : Kind::kTransact;
  }
}

void Request::Detach() {
  if (std::exchange(is_detached, true) || plan.scan) return;
  char* room = bytes.Extend(size);
  const std::string_view least = least_key;
  const std::string_view greatest = greatest_key;
  const auto is = [](std::string_view key, std::string_view other) {
    return key.data() == other.data() && key.size() == other.size();
  };
  for (Operation& step : plan.steps) {
    const std::string_view key = step.key;
    MoveTo(room, step.key);
    MoveTo(room, step.value);
    MoveTo(room, step.expected);
    if (is(key, least)) least_key = step.key;
    if (is(key, greatest)) greatest_key = step.key;
  }
  plan.kept_words.clear();
  plan.kept_size = 0;
}

bool Request::Recycle() {
  plan.Clear();
  reply.Clear();
  bytes.Clear();
  size = value_count = 0;
  is_detached = is_refused = false;
  return held_size() <= kSpareSizeMax;
}

}  // namespace weir::resp
