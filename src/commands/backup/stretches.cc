#include "commands/backup/stretches.h"

#include <fmt/core.h>

#include "control/admin/admin.h"

namespace weir::backup {
namespace {

constexpr size_t kJobsPerLane = 2;
constexpr size_t kJobCountMax = 64;
// Less is not worth a range of its own.
constexpr uint64_t kStretchSizeMin = 4 * kMiB;
// For the blocks that all jobs have open.
constexpr uint64_t kMergeSizeMax = 4 * kGiB;

size_t DefaultJobCount(const Target& target, const Contents& contents) {
  const size_t affordable = std::max<size_t>(kMergeSizeMax / (contents.OverlapSize() + 1), 1);
  return std::min({kJobsPerLane * target.lane_count, kJobCountMax, affordable});
}

}  // namespace

std::vector<Bounds> CutIntoStretches(const Contents& contents, const Target& target,
                                     size_t job_count) {
  if (job_count == 0) job_count = DefaultJobCount(target, contents);
  const uint64_t stretch_size = std::max(contents.rows_size() / job_count, kStretchSizeMin);
  std::vector<Bounds> stretches = {contents.keys()};
  uint64_t size = 0;
  for (const Contents::Entry& entry : contents.blocks()) {
    if (size >= stretch_size * stretches.size() && stretches.size() < job_count &&
        entry.keys.start > stretches.back().start) {
      stretches.back().end = entry.keys.start;
      stretches.push_back({entry.keys.start, contents.keys().end});
    }
    size += entry.rows_size;
  }
  return stretches;
}

void SplitForStretches(const Target& target, std::span<const Bounds> stretches) {
  std::vector<std::string> keys;
  for (const Bounds& stretch : stretches) {
    if (!stretch.start.empty()) keys.push_back(stretch.start);
  }
  if (keys.empty()) return;
  if (const auto routes = control::SplitRanges(target.access, keys); !routes.ok()) {
    fmt::print(stderr, "Going on without splitting the key space first: {}\n",
               std::string(routes.status().message()));
  }
}

}  // namespace weir::backup
