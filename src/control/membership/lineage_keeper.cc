#include "control/membership/lineage_keeper.h"

#include <spdlog/spdlog.h>

#include "control/etcd/registry.h"

namespace weir::control {
namespace {

constexpr Duration kWatchTime = 5s;
constexpr Duration kRetryPause = 500ms;

// Whose recoveries have the higher epochs, of those that the other lacks.
const char* WinnerOfMerge(const Lineage& own, const Lineage& other) {
  std::vector<RecoveryId> unshared;
  std::ranges::set_symmetric_difference(own, other, std::back_inserter(unshared));
  const auto is_own = [&](const RecoveryId& recovery) { return own.contains(recovery); };
  const auto share_a_leap = [](const RecoveryId& a, const RecoveryId& b) {
    return !RecoveredBetween(a.epoch, b.epoch);
  };
  if (std::ranges::adjacent_find(unshared, share_a_leap) != unshared.end()) return "one";
  if (std::ranges::is_partitioned(unshared, is_own)) return "the cluster's";
  return std::ranges::is_partitioned(unshared, std::not_fn(is_own)) ? "this node's" : "one";
}

// A recovery without a record keeps no other node out, and its merge is not recorded either.
absl::Status RivalryError(const char* winner_of_merge, bool has_record) {
  return absl::FailedPreconditionError(fmt::format(
      "this node and the cluster have rival histories: each has been through a recovery that "
      "the other knows nothing of. No data is changed, and this node may hold the only copy of "
      "some keys. If etcd was restored from a backup, or to keep or dump this node's history, stop "
      "all nodes, empty etcd, and {}. To keep the cluster's, once that is "
      "healthy, move this node's folders aside and start it on empty folders. To merge them, dump "
      "both and create the file {} in {}; keys that only one has reopened then lose "
      "the other's version, even if that is later, and of keys that both have reopened, only {} "
      "version stays",
      has_record ? "start this one first"
                 : "start no memory node but the refused ones: their recovery left no record, so "
                   "the others would be merged with them unasked. To change back, do the same "
                   "with only the others",
      kMergeFile, has_record ? "its data folder" : "the data folder of each refused node",
      winner_of_merge));
}

}  // namespace

LineageKeeper::LineageKeeper(const EtcdEndpoints& etcd_endpoints, std::string node_name,
                             Lineage lineage)
    : etcd_(etcd_endpoints), node_name_(std::move(node_name)), lineage_(std::move(lineage)) {}

LineageKeeper::~LineageKeeper() {
  if (!thread_.joinable()) return;
  Stop();
  etcd_.InterruptUntil(stopped_);
  thread_.join();
}

absl::Status LineageKeeper::AddTo(ClusterRecord& record, bool may_merge) const {
  const std::lock_guard lock(mutex_);
  if (AreRivals(lineage_, record.lineage) && !may_merge) {
    return RivalryError(WinnerOfMerge(lineage_, record.lineage), /*has_record=*/true);
  }
  record.lineage.insert(lineage_.begin(), lineage_.end());
  if (!lineage_.empty()) record.level = std::max(record.level, kLineageLevel);
  return absl::OkStatus();
}

absl::Status LineageKeeper::CheckFolders(const Lineage& stored, Epoch highest_promise) const {
  const std::lock_guard lock(mutex_);
  bool would_undo = false;
  bool may_be_undone = false;
  for (const RecoveryId& recovery : lineage_) {
    const bool is_below = RecoveredBetween(recovery.epoch, highest_promise);
    const bool is_above = RecoveredBetween(highest_promise, recovery.epoch);
    if (!is_below && !is_above) return absl::OkStatus();  // The promise has a record.
    if (stored.contains(recovery)) continue;
    would_undo |= is_below;
    may_be_undone |= is_above;
  }
  if (!would_undo) return absl::OkStatus();
  return RivalryError(may_be_undone ? "one" : "this node's", /*has_record=*/false);
}

void LineageKeeper::Learn(const ClusterRecord& record) {
  const std::lock_guard lock(mutex_);
  if (cluster_id_.empty()) cluster_id_ = record.id;
  if (std::ranges::includes(record.lineage, lineage_)) lineage_ = record.lineage;
}

void LineageKeeper::Start(std::function<void()> on_rival) {
  thread_ = std::thread([this, on_rival = std::move(on_rival)] {
    Run(on_rival);
    stopped_.Open();
  });
}

void LineageKeeper::SaveBy(Save save) {
  {
    const std::lock_guard lock(saving_);
    save_ = std::move(save);
  }
  SaveIfDue();
}

void LineageKeeper::Run(const std::function<void()>& on_rival) {
  std::optional<RecoveryId> reported;
  for (bool changed = true; !stop_.WaitFor(std::exchange(changed, false) ? 0s : kRetryPause);) {
    const absl::StatusOr<Etcd::Listing> listing = etcd_.List(kClusterKey);
    if (!listing.ok()) continue;
    absl::Status rivalry;
    const bool reconciled = Reconcile(rivalry);
    if (!rivalry.ok()) {
      spdlog::error("{}", std::string(rivalry.message()));
      return on_rival();
    }
    if (!reconciled) continue;
    if (const std::optional<RecoveryId> latest = SaveIfDue(); latest && latest != reported) {
      const Etcd::Entry report{LineageKey(node_name_), ToValue(*latest)};
      if (!etcd_.Commit({}, {&report, 1}).ok()) continue;
      reported = latest;
    }
    etcd_.Watch(kClusterKey, listing->revision, kWatchTime, [&](const auto& /*changes*/) {
      changed = true;
      return false;
    });
  }
}

// A missing or foreign record is the membership's business.
bool LineageKeeper::Reconcile(absl::Status& rivalry) {
  const auto record = ChangeRecord(etcd_, [&](std::optional<ClusterRecord>& stored) {
    if (const std::lock_guard lock(mutex_); !stored || stored->id != cluster_id_)
      return absl::NotFoundError("etcd does not hold this node's cluster");
    rivalry = AddTo(*stored);
    return rivalry;
  });
  if (record.ok()) Learn(*record);
  return record.ok();
}

std::optional<RecoveryId> LineageKeeper::SaveIfDue() {
  const std::lock_guard saving(saving_);
  const Lineage lineage = [this] {
    const std::lock_guard lock(mutex_);
    return lineage_;
  }();
  if (save_ && lineage != saved_) {
    const absl::Status status = save_(lineage);
    if (status.ok()) {
      saved_ = lineage;
    } else {
      spdlog::warn("cannot save the list of recoveries: {}", std::string(status.message()));
    }
  }
  return saved_.empty() ? std::nullopt : std::optional(*saved_.rbegin());
}

}  // namespace weir::control
