#include "control/admin/feed_handover.h"

#include <fmt/core.h>

#include "common/base/hash.h"
#include "control/admin/console.h"
#include "control/view/closure.h"
#include "protocol/wire/log_coverage.h"

namespace weir::control {
namespace {

using wire::LogExtent;

// A little more than it takes on a disk.
uint64_t RoomFor(const LogExtent& file) { return (file.end - file.start) * 65 / 64 + 8 * kKiB; }

// A node that stays.
struct Keeper {
  wire::LogCoverage coverage;
  uint64_t size = 0;  // Of its files.
  uint64_t room = UINT64_MAX;
};
using Keepers = std::map<std::string, Keeper>;

Keepers KeepersOf(const FeedLogs& logs) {
  Keepers keepers;
  for (const auto& [node, files] : logs.staying) {
    Keeper& keeper = keepers[node];
    for (const LogExtent& file : files) {
      keeper.coverage.Add(file);
      keeper.size += file.end - file.start;
    }
    if (const auto excused = logs.excused.find(node); excused != logs.excused.end()) {
      for (const LogExtent& extent : excused->second) keeper.coverage.Add(extent);
    }
    if (logs.room.contains(node)) keeper.room = logs.room.at(node);
  }
  return keepers;
}

bool IsShort(const LogExtent& file, const Keepers& keepers) {
  const auto covers = [&](const auto& one) { return one.second.coverage.Missing(file) == 0; };
  return std::cmp_less(std::ranges::count_if(keepers, covers), wire::kReplicaCount);
}

Keepers::iterator ChooseKeeper(const LogExtent& file, Keepers& keepers) {
  auto best = keepers.end();
  std::pair<uint64_t, uint64_t> best_rank;
  for (auto it = keepers.begin(); it != keepers.end(); ++it) {
    const Keeper& keeper = it->second;
    const std::pair rank(keeper.coverage.Missing(file), UINT64_MAX - keeper.size);
    if (rank.first > 0 && keeper.room >= RoomFor(file) && rank > best_rank)
      std::tie(best, best_rank) = std::pair(it, rank);
  }
  return best;
}

LogExtents FindBeyondRepair(const FeedLogs& logs) {
  LogExtents files = logs.damaged;
  if (files.empty()) return files;
  wire::LogCoverage sound;
  for (const LogExtents* group : {&logs.staying, &logs.draining, &logs.excused}) {
    for (const auto& [node, extents] : *group) {
      for (const LogExtent& extent : extents) sound.Add(extent);
    }
  }
  for (auto& [node, extents] : files)
    std::erase_if(extents, [&](const LogExtent& file) { return sound.Missing(file) == 0; });
  std::erase_if(files, [](const auto& entry) { return entry.second.empty(); });
  return files;
}

struct Listing {
  NodeClient& nodes;
  absl::AnyInvocable<void(FeedLogs)> done;
  bool heeds_excuses = false;
  bool merged = false;
  FeedLogs logs;
  size_t unanswered_count = 1;

  void CountDown() {
    if (--unanswered_count == 0) done(std::move(logs));
  }
};

void ListPages(const std::shared_ptr<Listing>& listing, const io::Endpoint& endpoint,
               LogExtents& group, uint64_t after) {
  listing->nodes.Call(
      endpoint, wire::ListLogFiles{after, {listing->merged}}, [=, &group](const auto& result) {
        const wire::ListLogFiles::Reply& page = result.reply;
        if (!result.ok()) {
          group.erase(endpoint.node);
          listing->logs.silent.insert(endpoint.node);
          return listing->CountDown();
        }
        if (page.has_unstored) listing->logs.storing.insert(endpoint.node);
        FeedLogs& logs = listing->logs;
        for (const LogExtent& file : page.damaged.value)
          logs.damaged[endpoint.node].push_back(file);
        if (listing->heeds_excuses)
          std::ranges::copy(page.excused.value, std::back_inserter(logs.excused[endpoint.node]));
        if (page.room.value) logs.room[endpoint.node] = *page.room.value;
        std::ranges::copy(page.extents, std::back_inserter(group[endpoint.node]));
        page.extents.empty() ? listing->CountDown()
                             : ListPages(listing, endpoint, group, page.last);
      });
}

}  // namespace

FeedDisks FindFeedDisks(const ClusterState& state, const Survey& survey) {
  FeedDisks disks;
  for (const auto& [node, answer] : survey.inventories) {
    if (!state.IsLost(node) && answer.reply && answer.reply->disk_trouble.empty())
      disks[node] = answer.reply->continuity.disk_id;
  }
  return disks;
}

std::string DigestOf(const FeedDisks& disks) {
  uint64_t digest = 0;
  for (const auto& [node, id] : disks) digest = Hash(node, digest ^ id);
  return fmt::format("{:016x}", digest);
}

bool FeedLogs::NarrowTo(const FeedDisks& disks) {
  if (std::ranges::any_of(silent, [&](const auto& node) { return disks.contains(node); }))
    return false;
  std::erase_if(staying, [&](const auto& entry) { return !disks.contains(entry.first); });
  return true;
}

bool FeedLogs::HasShortPositions() const {
  struct Step {
    int files = 0;
    int keepers = 0;
  };
  std::map<std::pair<log::StreamId, Position>, Step> steps;
  const auto add = [&](const LogExtent& extent, int Step::* count) {
    ++(steps[{extent.stream, extent.start}].*count);
    --(steps[{extent.stream, extent.end}].*count);
  };
  for (const auto& [node, files] : AllFiles()) {
    for (const LogExtent& file : files) add(file, &Step::files);
  }
  for (const auto& [node, keeper] : KeepersOf(*this)) {
    for (const LogExtent& extent : keeper.coverage.Extents()) add(extent, &Step::keepers);
  }
  Step sum;
  return std::ranges::any_of(steps, [&](const auto& step) {
    sum = {sum.files + step.second.files, sum.keepers + step.second.keepers};
    return sum.files > 0 && std::cmp_less(sum.keepers, wire::kReplicaCount);
  });
}

size_t FeedLogs::CountOwed(const std::string& node) const {
  const auto files = draining.find(node);
  if (files == draining.end()) return 1;
  const Keepers keepers = KeepersOf(*this);
  return storing.count(node) + FindBeyondRepair(*this)[node].size() +
         std::ranges::count_if(files->second,
                               [&](const LogExtent& file) { return IsShort(file, keepers); });
}

LogExtents FeedLogs::AllFiles() const {
  LogExtents files = draining;
  files.insert(staying.begin(), staying.end());
  return files;
}

void ListFeedLogs(NodeClient& nodes, const ClusterState& state, const Survey& survey,
                  FeedListing kind, absl::AnyInvocable<void(FeedLogs)> done) {
  const auto listing = std::make_shared<Listing>(
      Listing{nodes, std::move(done), RepairsAlways(state), kind == FeedListing::kMerged});
  FeedLogs& logs = listing->logs;
  for (const auto& [name, member] : state.members) {
    if (member.role != Role::kMemory || member.lost) continue;
    if (survey.inventories.contains(name) && !survey.Answers(name)) {
      logs.silent.insert(name);
      continue;
    }
    ++listing->unanswered_count;
    ListPages(listing, NodeClient::EndpointOf(member),
              state.IsDraining(name) ? logs.draining : logs.staying, /*after=*/0);
  }
  listing->CountDown();
}

FeedLogs ListFeedLogs(Console& console, FeedListing kind) {
  std::optional<FeedLogs> logs;
  console.loop().RefreshClock();
  ListFeedLogs(console.node_client(), console.state(), console.survey(), kind,
               [&](FeedLogs listed) { logs = std::move(listed); });
  while (!logs) console.loop().Turn(1s);
  return *std::move(logs);
}

size_t FeedPlan::copy_count() const {
  size_t count = 0;
  for (const auto& [node, its_copies] : copies) count += its_copies.size();
  return count;
}

FeedPlan PlanFeedCopies(const LogExtents& sources, const FeedLogs& logs) {
  Keepers keepers = KeepersOf(logs);
  FeedPlan plan{.beyond_repair = FindBeyondRepair(logs)};
  for (const auto& [source, files] : sources) {
    // Nearly all files lie in long runs that three nodes have whole.
    wire::LogCoverage runs;
    if (const auto own = keepers.find(source); own == keepers.end()) {
      for (const LogExtent& file : files) runs.Add(file);
    } else {
      runs = own->second.coverage;
    }
    wire::LogCoverage doubtful;
    for (const LogExtent& run : runs.Extents()) {
      if (IsShort(run, keepers)) doubtful.Add(run);
    }
    if (doubtful.stream_count() == 0) continue;
    for (const LogExtent& file : files) {
      if (doubtful.Missing(file) > 0) continue;
      while (IsShort(file, keepers)) {
        const auto chosen = ChooseKeeper(file, keepers);
        if (chosen == keepers.end()) {
          plan.without_room[source].push_back(file);
          break;
        }
        auto& [node, keeper] = *chosen;
        keeper.coverage.Add(file);
        keeper.size += file.end - file.start;
        keeper.room -= RoomFor(file);
        plan.copies[node].push_back({source, file});
      }
    }
  }
  return plan;
}

std::optional<FeedPlan> FindFeedRepairs(Console& console) {
  const FeedDisks disks = FindFeedDisks(console.state(), console.survey());
  if (!RepairsAlways(console.state()) && console.state().feed_disks == DigestOf(disks))
    return FeedPlan{};
  FeedLogs logs = ListFeedLogs(console, FeedListing::kMerged);
  if (!logs.NarrowTo(disks)) return std::nullopt;
  if (!logs.HasShortPositions()) return PlanFeedCopies({}, logs);
  logs = ListFeedLogs(console);
  if (!logs.NarrowTo(disks)) return std::nullopt;
  return PlanFeedCopies(logs.AllFiles(), logs);
}

bool IsFeedRepairHeldUp(const Console& console) {
  const FeedDisks disks = FindFeedDisks(console.state(), console.survey());
  const auto has_disk = [&](const std::string& node) { return disks.contains(node); };
  return std::ranges::any_of(console.cluster_view().ranges, [&](const RangeView& view) {
    const size_t count = std::ranges::count_if(view.route.range.replicas, has_disk);
    return count < kReplicaCount || view.IsHeldUp() ||
           WhyClosed(view, console.state(), console.survey());
  });
}

size_t CountFeedRepairs(Console& console) {
  const std::optional<FeedPlan> plan = FindFeedRepairs(console);
  return plan ? plan->copy_count() : SIZE_MAX;
}

}  // namespace weir::control
