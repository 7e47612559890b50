// The commands that read an interval of keys.

#include <algorithm>
#include <charconv>

#include "client/feed/feed_cursor.h"
#include "client/reads/snapshot_id.h"
#include "protocol/topology/cursor_table.h"
#include "proxy/resp/commands/glob.h"
#include "proxy/resp/commands/handlers.h"
#include "proxy/resp/commands/permissions.h"

namespace weir::resp::handlers {
namespace {

constexpr uint64_t kPageRowCountDefault = 10;
constexpr uint64_t kPageRowCountMax = 10'000;

bool ParseNumber(std::string_view word, uint64_t& number) {
  const auto [end, error] = std::from_chars(word.begin(), word.end(), number);
  return error == std::errc() && end == word.end();
}

// A bound may be one byte longer than a key, which is how a caller says "just after this key".
bool ParseBounds(const Call& call, size_t index, Bounds& bounds) {
  const std::string_view start = call.words[index];
  const std::string_view end = call.words[index + 1];
  if (std::max(start.size(), end.size()) > kKeySizeMax + 1) {
    call.Fail("ERR a key is limited to 4 KiB");
    return false;
  }
  bounds = {std::string(start), std::string(end)};
  return true;
}

// The keys that have the pattern's literal prefix.
bool ParsePattern(const Call& call, std::string_view pattern, Bounds& bounds) {
  if (pattern.size() > kKeySizeMax) {
    call.Fail("ERR a pattern is limited to 4 KiB");
    return false;
  }
  const std::string prefix = GlobPrefix(pattern);
  bounds = {prefix, PrefixEnd(prefix)};
  return true;
}

bool Check(const Call& call, Status status) {
  if (!status.ok()) WriteFailure(call.reply(), status);
  return status.ok();
}

void WriteEmptyPage(const Call& call) {
  call.reply().Array(2);
  call.reply().Bulk("0");
  call.reply().Array(0);
}

void OpenSnapshot(const Call& call) {
  const Words words = call.words;
  ScanPlan open = {.action = ScanPlan::Action::kOpen};
  if (!ParseBounds(call, 2, open.bounds)) return;
  for (size_t i = 4; i < words.size(); i += 2) {
    if (!Is(words[i], "ttl") || i + 1 == words.size()) return FailOption(call, words[i]);
    uint64_t seconds = 0;
    if (!ParseNumber(words[i + 1], seconds) || seconds == 0 ||
        std::cmp_greater(seconds, kSnapshotTtlMax / 1s)) {
      return call.Fail("ERR TTL must be a whole number of seconds, from 1 to 86400");
    }
    open.ttl = std::chrono::seconds(seconds);
  }
  call.request.plan.scan = std::move(open);
}

void CloseSnapshot(const Call& call) {
  client::SnapshotId id;
  if (!Check(call, id.Parse(call.words[2]))) return;
  call.request.plan.scan = {.action = ScanPlan::Action::kClose,
                            .bounds = std::move(id.interval),
                            .snapshot = std::string(call.words[2])};
}

void OpenFeed(const Call& call) {
  const Words words = call.words;
  ScanPlan open = {.action = ScanPlan::Action::kOpenFeed};
  if (!ParseBounds(call, 2, open.bounds)) return;
  for (size_t i = 4; i < words.size(); i += 2) {
    if (!Is(words[i], "at") || i + 1 == words.size() || open.snapshot) {
      return FailOption(call, words[i]);
    }
    open.snapshot = words[i + 1];
  }
  call.request.plan.scan = std::move(open);
}

void ReadFeed(const Call& call) {
  const Words words = call.words;
  ScanPlan read = {.action = ScanPlan::Action::kReadFeed, .limit = FeedRead().limit};
  if (!Check(call, client::FeedCursor::ParseInterval(words[2], read.bounds))) return;
  for (size_t i = 3; i < words.size(); i += Is(words[i], "withtimes") ? 1 : 2) {
    if (Is(words[i], "withtimes")) {
      read.with_times = true;
      continue;
    }
    if (i + 1 == words.size()) return FailOption(call, words[i]);
    if (Is(words[i], "block")) {
      if (!ParseNumber(words[i + 1], read.block_ms)) {
        return call.Fail("ERR BLOCK must be a whole number of milliseconds, 0 or more");
      }
      if (read.block_ms == 0) read.block_ms = UINT64_MAX;
    } else if (Is(words[i], "until") && !read.feed_until) {
      read.feed_until = words[i + 1];
    } else if (!Is(words[i], "limit")) {
      return FailOption(call, words[i]);
    } else if (!ParseNumber(words[i + 1], read.limit) || read.limit == 0) {
      return call.Fail("ERR LIMIT must be an integer, 1 or more");
    }
  }
  if (read.feed_until && read.block_ms > 0) {
    return call.Fail("ERR BLOCK cannot go with UNTIL, as those changes have all happened");
  }
  read.feed_cursor = words[2];
  call.request.plan.scan = std::move(read);
}

void PlanErase(const Call& call, ScanPlan erase) {
  if (erase.bounds == Bounds() && !call.session.options.allow_flush) {
    return call.Fail("ERR deleting all keys is refused unless the node runs with --allow-flush");
  }
  call.request.plan.scan = std::move(erase);
}

}  // namespace

void Range(const Call& call) {
  const Words words = call.words;
  ScanPlan scan;
  client::SnapshotId id;
  if (!ParseBounds(call, 1, scan.bounds)) return;
  for (size_t i = 3; i < words.size(); ++i) {
    if (Is(words[i], "rev")) {
      scan.reverse = true;
    } else if (Is(words[i], "at") && i + 1 < words.size() && !scan.snapshot) {
      if (!Check(call, id.Parse(words[++i])) || !Check(call, id.Covers(scan.bounds))) return;
      scan.snapshot = words[i];
    } else if (!Is(words[i], "limit") || i + 1 == words.size()) {
      return FailOption(call, words[i]);
    } else if (!ParseNumber(words[++i], scan.limit)) {
      return call.Fail("ERR LIMIT must be an integer, 0 or more");
    }
  }
  if (!scan.snapshot && (scan.limit == 0 || scan.bounds.empty())) return call.reply().Array(0);
  // Even with no row to read, it tells whether its snapshot is gone, and so must follow a CLOSE.
  if (scan.bounds.empty()) {
    scan.bounds = std::move(id.interval);
    scan.limit = 0;
  }
  call.request.plan.scan = std::move(scan);
}

void DelRange(const Call& call) {
  ScanPlan erase{.action = ScanPlan::Action::kErase};
  if (!ParseBounds(call, 1, erase.bounds)) return;
  // No key starts with a bound that is longer than any key.
  if (std::string& start = erase.bounds.start; start.size() > kKeySizeMax) {
    start = PrefixEnd(start.substr(0, kKeySizeMax));
    if (start.empty()) return call.reply().Ok();
  }
  if (erase.bounds.empty()) return call.reply().Ok();
  PlanErase(call, std::move(erase));
}

void FlushAll(const Call& call) {
  const std::string_view last = call.words.back();
  if (call.words.size() > 2 ||
      (call.words.size() == 2 && !Is(last, "async") && !Is(last, "sync"))) {
    return FailOption(call, last);
  }
  PlanErase(call, {.action = ScanPlan::Action::kErase});
}

void Snapshot(const Call& call) {
  if (Is(call.words[1], "open") && call.words.size() >= 4) return OpenSnapshot(call);
  if (Is(call.words[1], "close") && call.words.size() == 3) return CloseSnapshot(call);
  FailSubcommand(call);
}

void Feed(const Call& call) {
  if (Is(call.words[1], "open") && call.words.size() >= 4) return OpenFeed(call);
  if (Is(call.words[1], "read") && call.words.size() >= 3) return ReadFeed(call);
  FailSubcommand(call);
}

void Scan(const Call& call) {
  const Words words = call.words;
  uint64_t cursor = 0;
  if (!ParseNumber(words[1], cursor)) return call.Fail("ERR invalid cursor");
  std::string_view pattern = "*";
  uint64_t count = kPageRowCountDefault;
  bool wants_strings = true;
  for (size_t i = 2; i < words.size(); i += 2) {
    if (i + 1 == words.size()) return FailOption(call, words[i]);
    if (Is(words[i], "match")) {
      pattern = words[i + 1];
    } else if (Is(words[i], "type")) {
      wants_strings = Is(words[i + 1], "string");
    } else if (!Is(words[i], "count")) {
      return FailOption(call, words[i]);
    } else if (!ParseNumber(words[i + 1], count) || count == 0) {
      return call.Fail("ERR COUNT must be an integer, 1 or more");
    }
  }
  Bounds bounds;
  if (!ParsePattern(call, pattern, bounds)) return;
  if (!wants_strings) return WriteEmptyPage(call);
  if (call.session.login) {
    // The cursor may be another user's, so nothing may depend on its key yet.
    call.request.plan.scan = {.bounds = bounds};
    if (!CheckPermission(call)) return;
    call.request.plan.Clear();
  }
  if (const std::optional<std::string> next = CursorTable::Shared().Use(cursor)) {
    bounds.start = std::max(bounds.start, *next);
    cursor = 0;
  }
  if (cursor != 0 && call.session.options.cursors == nullptr)
    return call.Fail("ERR invalid cursor");
  if (bounds.empty()) return WriteEmptyPage(call);
  call.request.plan.scan = {.action = ScanPlan::Action::kListPage,
                            .bounds = std::move(bounds),
                            .limit = std::min(count, kPageRowCountMax),
                            .pattern = std::string(pattern),
                            .foreign_cursor = cursor};
}

void Keys(const Call& call) {
  ScanPlan scan = {.action = ScanPlan::Action::kListKeys, .pattern = std::string(call.words[1])};
  if (ParsePattern(call, call.words[1], scan.bounds)) call.request.plan.scan = std::move(scan);
}

void Dbsize(const Call& call) { call.request.plan.scan = {.action = ScanPlan::Action::kListKeys}; }

}  // namespace weir::resp::handlers
