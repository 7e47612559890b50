#include "compute/owner/refusals.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/counter.h"
#include "protocol/wire/owner_calls.h"

namespace weir::owner {
namespace {

struct Reason {
  Reason(Refusal refusal, std::string_view label, std::string_view text) noexcept
      : why(refusal),
        words(text),
        refused("weir_owner_writes_refused_total", "Write attempts refused as busy",
                {"reason", label}) {}

  Refusal why;
  std::string_view words;
  Counter refused;
};

Reason reasons[] = {
    {Refusal::kBacklog, "backlog", "the range is overloaded"},
    {Refusal::kGrant, "grant", "the range's replicas are slow to grant room"},
    {Refusal::kPace, "pace", "the range's replicas are behind with flushes or merges"},
    {Refusal::kPool, "pool", "the pool of the range's replicas is full"},
    {Refusal::kDisk, "disk", "the disks of the range's replicas are full"},
    {Refusal::kQuorum, "quorum", "the range has no quorum"},
    {Refusal::kEtcd, "etcd", "a copy of the range is away or behind, and etcd does not answer"},
    {Refusal::kQueue, "queue", "too many writes are waiting for the range"},
    {Refusal::kRetries, "retries", "the range remembers too many unacknowledged writes"},
    {Refusal::kUnread, "unread", "the keys could not be read"},
    {Refusal::kClears, "clears",
     "the range has too many range deletes that merges have yet to carry out"},
    {Refusal::kClocks, "clocks",
     "wrong clocks have moved the range's time past that deadline: see weir status"},
    {Refusal::kLife, "life", "the memory nodes' clocks disagree too much to count a time to live"},
    {Refusal::kLane, "lane", "the key's owner is overloaded"},
    {Refusal::kOvertaken, "overtaken", wire::Write::kOvertaken},
    {Refusal::kLocked, "locked", "a transaction across groups has kept it waiting for too long"},
};

Reason& ReasonFor(Refusal why) {
  Reason* reason = std::ranges::find(reasons, why, &Reason::why);
  WEIR_CHECK(reason != std::end(reasons));
  return *reason;
}

}  // namespace

std::string_view WordsOf(Refusal why) { return why == Refusal::kNone ? "" : ReasonFor(why).words; }

void CountRefusal(Refusal why, size_t count) { ReasonFor(why).refused.Add(count); }

}  // namespace weir::owner
