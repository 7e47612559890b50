#pragma once

#include <forward_list>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/keys.h"
#include "resp/writer.h"
#include "weir/types.h"

namespace weir::resp {

// How the outcomes of one command's steps become its reply.
struct Part {
  enum class Shape : uint8_t {
    kOk,
    kOkIfApplied,
    kValue,
    kValues,
    kPresentCount,
    kType,
    kLength,
    kLiteral,  // No steps: the reply is the next `count` bytes of Plan::literals.
  };

  Shape shape = Shape::kOk;
  size_t count = 1;
};

// A command on an interval of keys, which is ordered as if it named them all.
struct ScanPlan {
  enum class Action : uint8_t { kRead, kListKeys, kOpen, kClose };

  Action action = Action::kRead;
  Bounds bounds;
  uint64_t limit = UINT64_MAX;
  bool reverse = false;
  // Set for KEYS, and for a page of SCAN, whose reply is a cursor and the keys that match.
  std::optional<std::string> pattern;
  std::optional<std::string> snapshot;  // The id to read at, or to close.
  std::chrono::milliseconds ttl = SnapshotQuery().ttl;
};

// What a command asks of the store, which is some steps or a scan, and how it is then answered.
struct Plan {
  std::vector<Operation> steps;
  std::vector<Part> parts;
  bool is_exec = false;  // The parts are the elements of an array.
  std::string literals;
  std::forward_list<std::string> kept_words;  // What a transaction's steps point into.
  std::optional<ScanPlan> scan;

  bool empty() const { return steps.empty() && !scan; }
  // Keeps the capacity.
  void Clear() {
    steps.clear();
    parts.clear();
    is_exec = false;
    literals.clear();
    kept_words.clear();
    scan.reset();
  }
};

// The least key above all those with the prefix; empty if there is none.
std::string PrefixEnd(std::string prefix);

void WriteFailure(Writer reply, Status status);
void WritePart(Writer reply, Part::Shape shape, std::span<const Outcome> outcomes);
void WriteOutcomes(Writer reply, const Plan& plan, std::span<const Outcome> outcomes);
// `random` goes into a new cursor.
void WriteRows(Writer reply, const ScanPlan& scan, std::span<const Row> rows, uint64_t random);

}  // namespace weir::resp
