#include "memory/node/memory_budgets.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

#include "common/base/check.h"
#include "common/base/units.h"
#include "node/budgets.h"
#include "protocol/wire/replica_calls.h"

namespace weir::node {
namespace {

constexpr uint64_t kPoolSizeMin = 16 * kMiB;
constexpr uint64_t kMemtableSizeMin = 64 * kKiB;
// A sixteenth of the default --range-size. With a smaller share, merges write more.
constexpr uint64_t kUsualMemtableSize = 256 * kMiB;
constexpr uint64_t kMemtableSizeMax = kGiB;
constexpr uint64_t kJournalSizeMin = 4 * kMiB;
constexpr uint64_t kDiskLimitMin = 4 * kJournalSizeMin;
constexpr Duration kScrubPeriodMin = 100ms;
// Logs get a third of the pool, but of a small pool half, up to this, so that large writes fit.
constexpr uint64_t kSmallLogBudget = 32 * kMiB;

// A memory node's memory beside its pool. docs/space.md says what each part is for.
constexpr uint64_t kNodeMemory = 128 * kMiB;
constexpr uint64_t kJobMemory = 64 * kMiB;  // This and the next two are for each lane.
constexpr uint64_t kReadMemory = 64 * kMiB;
constexpr uint64_t kReadMemoryMin = 32 * kMiB;
// What indexes may take beyond the pool's share for files, as the cache is empty by then.
constexpr uint64_t kIndexOverdraft = 32 * kMiB;

absl::Status AtLeast(std::string_view flag, uint64_t size, uint64_t least) {
  if (size >= least) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{} is {}, but must be at least {}", flag, FormatSize(size), FormatSize(least)));
}

absl::Status AtMostHalf(std::string_view flag, uint64_t size, std::string_view whole_flag,
                        uint64_t whole) {
  if (size <= whole / 2) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("{} is {}, but must be at most half of {}, {}",
                                                flag, FormatSize(size), whole_flag,
                                                FormatSize(whole)));
}

}  // namespace

absl::StatusOr<MemoryBudgets> PlanMemoryBudgets(const MemoryOptions& options) {
  const uint64_t pool = options.pool_size;
  const uint64_t disk = options.disk_limit;
  WEIR_TRY(AtLeast("--pool-size", pool, kPoolSizeMin));
  WEIR_TRY(AtLeast("--disk-limit", disk, kDiskLimitMin));

  if (options.scrub_period < kScrubPeriodMin) {
    return absl::InvalidArgumentError("--scrub-period must be at least 100ms");
  }

  uint64_t log = std::max(pool / 3, std::min(pool / 2, kSmallLogBudget));
  const uint64_t memtable = options.memtable_size != 0
                                ? options.memtable_size
                                : std::min({kUsualMemtableSize, log / 4, disk / 16});
  WEIR_TRY(AtLeast("--memtable-size", memtable, kMemtableSizeMin));
  if (memtable > kMemtableSizeMax) {
    return absl::InvalidArgumentError("--memtable-size must be at most " +
                                      FormatSize(kMemtableSizeMax));
  }
  WEIR_TRY(AtMostHalf("--memtable-size", memtable, "--pool-size", pool));
  // One memtable fills while another is flushed.
  log = std::max(log, std::min(2 * memtable, pool / 4 * 3));

  // Twice the logs' memory, so that memory and not this bound decides when to flush. It needs no
  // fixed cap: within it the journal follows the node's data and the room on its device.
  const uint64_t journal = options.journal_size != 0
                               ? options.journal_size
                               : std::min(std::max(2 * log, 64 * kMiB), disk / 4);
  WEIR_TRY(AtLeast("--journal-size", journal, kJournalSizeMin));
  WEIR_TRY(AtMostHalf("--journal-size", journal, "--disk-limit", disk));

  const uint64_t lanes = options.node.lanes;
  const uint64_t fixed = pool + pool / 8 + kNodeMemory + lanes * kJobMemory;
  const uint64_t usual = fixed + lanes * kReadMemory;
  const uint64_t memory = options.node.memory_budget != 0 ? options.node.memory_budget : usual;
  WEIR_TRY(BudgetAtLeast(memory, fixed + lanes * kReadMemoryMin, "--pool-size and --lanes"));

  return MemoryBudgets{
      memory,
      /*usual_memory=*/pool + (memory - pool) / 4,
      {.budget = pool,
       .log_budget = log,
       .log_overdraft_max = std::bit_ceil(wire::kRecordSizeMax),
       .prefault = true,
       .poison = options.poison},
      {.ack_disk = options.node.ack_disk,
       .memtable_size = memtable,
       .journal_size = journal,
       .disk_limit = disk,
       .compresses = options.compresses,
       .verb_latency = options.verb_latency,
       .job_count_max = lanes + 1,
       .recycling_rate = options.recycling_rate.value_or(replica::Options().recycling_rate),
       .scrub_period = options.scrub_period,
       .read_memory_size = std::min((memory - fixed) / lanes, kReadMemory),
       .index_memory_size = pool - log + kIndexOverdraft + (memory - std::min(memory, usual))}};
}

}  // namespace weir::node
