// The commands that read an interval of keys.

#include <algorithm>
#include <charconv>

#include "resp/cursor_table.h"
#include "resp/glob.h"
#include "resp/handlers.h"

namespace weir::resp::handlers {
namespace {

constexpr uint64_t kPageRowCountDefault = 10;
constexpr uint64_t kPageRowCountMax = 10'000;

bool ParseNumber(std::string_view word, uint64_t& number) {
  const auto [end, error] = std::from_chars(word.begin(), word.end(), number);
  return error == std::errc() && end == word.end();
}

// A bound may be one byte longer than a key, which is how a caller says "just after this key".
bool FitsBound(std::string_view word) { return word.size() <= kKeySizeMax + 1; }

void PlanScan(const Call& call, ScanPlan scan) {
  if (scan.limit == 0 || scan.bounds.empty()) return WriteRows(call.reply(), scan, {}, 0);
  call.request.plan.scan = std::move(scan);
}

}  // namespace

void Range(const Call& call) {
  const Words words = call.words;
  if (!FitsBound(words[1]) || !FitsBound(words[2]))
    return call.Fail("ERR a key is limited to 4 KiB");
  ScanPlan scan = {.bounds = {std::string(words[1]), std::string(words[2])}};
  for (size_t i = 3; i < words.size(); ++i) {
    if (Is(words[i], "rev")) {
      scan.reverse = true;
    } else if (!Is(words[i], "limit") || i + 1 == words.size()) {
      return FailOption(call, words[i]);
    } else if (!ParseNumber(words[++i], scan.limit)) {
      return call.Fail("ERR LIMIT must be an integer, 0 or more");
    }
  }
  PlanScan(call, std::move(scan));
}

void Scan(const Call& call) {
  const Words words = call.words;
  uint64_t cursor = 0;
  if (!ParseNumber(words[1], cursor)) return call.Fail("ERR invalid cursor");
  std::string_view pattern = "*";
  uint64_t count = kPageRowCountDefault;
  for (size_t i = 2; i < words.size(); i += 2) {
    if (i + 1 == words.size()) return FailOption(call, words[i]);
    if (Is(words[i], "match")) {
      pattern = words[i + 1];
    } else if (!Is(words[i], "count")) {
      return FailOption(call, words[i]);
    } else if (!ParseNumber(words[i + 1], count) || count == 0) {
      return call.Fail("ERR COUNT must be an integer, 1 or more");
    }
  }
  if (pattern.size() > kKeySizeMax) return call.Fail("ERR a pattern is limited to 4 KiB");

  const std::string prefix = GlobPrefix(pattern);
  Bounds bounds = {prefix, PrefixEnd(prefix)};
  if (cursor != 0) {
    const std::optional<std::string> next = CursorTable::Shared().Use(cursor);
    if (!next) return call.Fail("ERR invalid cursor: it has expired, or is another node's");
    bounds.start = std::max(prefix, *next);
  }
  PlanScan(call, {.bounds = std::move(bounds),
                  .limit = std::min(count, kPageRowCountMax),
                  .pattern = std::string(pattern)});
}

}  // namespace weir::resp::handlers
