#include "owner/refusals.h"

#include "base/counter.h"

namespace weir::owner::refusal {
namespace {

struct Reason {
  Reason(std::string_view label, std::string_view words) noexcept
      : refused("weir_owner_writes_refused_total", "Write attempts refused as busy",
                {"reason", label}),
        why(words) {}

  Counter refused;
  std::string_view why;
};

Reason reasons[] = {{"backlog", kBacklog}, {"grant", kGrant},     {"pace", kPace},
                    {"pool", kPool},       {"disk", kDisk},       {"quorum", kQuorum},
                    {"queue", kQueue},     {"retries", kRetries}, {"unread", kUnread}};

}  // namespace

void Count(std::string_view why) {
  for (Reason& reason : reasons) {
    if (reason.why == why) return reason.refused.Add();
  }
}

}  // namespace weir::owner::refusal
