#pragma once

#include <algorithm>
#include <forward_list>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/base/keys.h"
#include "proxy/resp/commands/watch_list.h"
#include "proxy/resp/syntax/writer.h"
#include "weir/types.h"

namespace weir::io {
class Login;
}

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
    kPart,
    kNumber,
    kNewValue,
    kSecondsLeft,
    kMillisecondsLeft,
    kUnixSeconds,
    kUnixMilliseconds,
    kApplied,  // 1 or 0, by the last step.
    kBadTime,
    kBadNumber,  // These two are errors, unless the key is absent.
    kLiteral,    // No steps: the reply is the next `count` bytes of Plan::literals.
  };

  Shape shape = Shape::kOk;
  size_t count = 1;
};

// A command on an interval of keys, which is ordered as if it named them all.
struct ScanPlan {
  enum class Action : uint8_t {
    kRead,
    kListKeys,
    kListPage,
    kOpen,
    kClose,
    kErase,
    kOpenFeed,
    kReadFeed
  };

  Action action = Action::kRead;
  Bounds bounds;
  uint64_t limit = UINT64_MAX;
  bool reverse = false;
  // Set for KEYS, and for a page of SCAN, whose reply is a cursor and the keys that match.
  std::optional<std::string> pattern;
  uint64_t foreign_cursor = 0;  // The page starts where this one says, which has yet to be found.
  std::optional<std::string> snapshot;  // The id to read at, or to close.
  std::chrono::milliseconds ttl = SnapshotQuery().ttl;
  std::string feed_cursor;
  bool with_times = false;
  std::optional<std::string> feed_until;
  uint64_t block_ms = 0;  // What is left of it.
  // Of a range delete: its writes that are under way, and why the first one failed that did.
  size_t erasing_count = 0;
  std::optional<std::string> failure;

  size_t size() const {
    return bounds.start.size() + bounds.end.size() + (pattern ? pattern->size() : 0) +
           (snapshot ? snapshot->size() : 0) + feed_cursor.size() +
           (feed_until ? feed_until->size() : 0);
  }
};

// What a command asks of the store, which is some steps or a scan, and how it is then answered.
struct Plan {
  std::vector<Operation> steps;
  std::vector<Part> parts;
  bool is_exec = false;    // The parts are the elements of an array.
  bool says_why = false;   // A failed guard is an error that names it, and not nil.
  size_t check_count = 0;  // The first steps of an EXEC, which have no part in its reply.
  std::shared_ptr<WatchList> watches;  // Of a WATCH, or of an EXEC after one.
  uint64_t watch_round = 0;            // Of a WATCH.
  std::string literals;
  std::optional<ScanPlan> scan;
  std::shared_ptr<io::Login> login;  // A command that waits may outlast its permission.
  // What a transaction's steps point into: the words of each command, and the memory of them all.
  std::forward_list<std::string> kept_words;
  size_t kept_size = 0;

  // Returns copies of the words, which last until Clear().
  std::vector<std::string_view> Keep(std::span<const std::string_view> words);
  size_t held_size() const {
    return steps.capacity() * sizeof(Operation) + parts.capacity() * sizeof(Part) +
           literals.capacity() + kept_size + (scan ? scan->size() : 0);
  }

  bool empty() const { return steps.empty() && !scan; }
  bool writes() const {
    if (scan) return scan->action == ScanPlan::Action::kErase;
    // Only a transaction tells when a key expires.
    return std::ranges::any_of(steps, [](auto& step) {
      return step.kind != Operation::Kind::kRead || step.report == Operation::Report::kExpiry;
    });
  }
  // Keeps the capacity.
  void Clear() {
    steps.clear();
    parts.clear();
    is_exec = false;
    says_why = false;
    check_count = 0;
    watches.reset();
    literals.clear();
    kept_words.clear();
    kept_size = 0;
    scan.reset();
    login.reset();
  }
};

void WriteFailure(Writer reply, Status status);
void WriteExecFailure(Writer reply, Status status);
// `step` is the check that failed.
void WriteFailedGuard(Writer reply, const Plan& plan, size_t step);
void WritePart(Writer reply, Part::Shape shape, std::span<const Outcome> outcomes);
void WriteOutcomes(Writer reply, const Plan& plan, std::span<const Outcome> outcomes);
void WriteRows(Writer reply, std::span<const Row> rows);

}  // namespace weir::resp
