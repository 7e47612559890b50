#include "proxy/resp/commands/request.h"

#include <algorithm>

#include "common/base/hash.h"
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

void Request::Prepare() {
  if (plan.scan) {
    kind = plan.scan->action == ScanPlan::Action::kErase ? Kind::kEraseRange : Kind::kScan;
    value_count = kind == Kind::kScan ? 1 : 0;
    return;
  }
  size_t size = 0;
  size_t presence_count = 0;
  bool reports_value = false;
  const bool writes = plan.writes();
  // Each pass over very many steps takes milliseconds, so there are only two.
  const bool lists_keys = !is_long();
  if (lists_keys) key_hashes.reserve(plan.steps.size());
  for (const Operation& step : plan.steps) {
    size += step.key.size() + step.value.size() + step.expected.size();
    value_count += step.kind == Operation::Kind::kRead || step.report == Operation::Report::kValue;
    presence_count += step.report == Operation::Report::kPresence;
    reports_value |= step.report == Operation::Report::kValue;
    if (lists_keys) key_hashes.push_back(Hash(step.key));
  }
  char* room = bytes.Extend(size);
  const Operation& first = plan.steps.front();
  for (Operation& step : plan.steps) {
    MoveTo(room, step.key);
    MoveTo(room, step.value);
    MoveTo(room, step.expected);
    if (&step == &first || step.key < least_key) least_key = step.key;
    if (&step == &first || step.key > greatest_key) greatest_key = step.key;
  }
  plan.kept_words.clear();
  plan.kept_size = 0;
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

bool Request::Recycle() {
  plan.Clear();
  reply.Clear();
  bytes.Clear();
  key_hashes.clear();
  value_count = 0;
  return held_size() <= kSpareSizeMax;
}

}  // namespace weir::resp
