#include "control/membership/lineage_keeper.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "common/base/check.h"
#include "common/base/keys.h"
#include "control/etcd/registry.h"

namespace weir::control {
namespace {

constexpr Duration kWatchTime = 5s;
constexpr Duration kRetryPause = 500ms;
constexpr size_t kNamedCountMax = 8;

constexpr const char* kWaysOut =
    "To add the node again, move its folders aside and start it on empty ones. No data is changed, "
    "and they may hold the only copy of some keys. To dump those, start copies of them beside an "
    "etcd of their own, after `weir init --clone --from`";

}  // namespace

absl::Status CheckHistory(const Lineage& clusters, const Lineage& own, const Participant& node,
                          Role role) {
  if (clusters.LacksCloningOf(own)) {
    return absl::FailedPreconditionError(
        "this node has run in a clone of the cluster, and this is not that clone's etcd. If that "
        "has "
        "lost its data, empty it, and run `weir init --from` with this node's --data-dir");
  }
  if (clusters.IsRivalOf(own)) {
    return absl::FailedPreconditionError(fmt::format(
        "this node and etcd have rival histories: each has been through a recovery that the other "
        "knows nothing of. If etcd was restored from a backup, empty it, and run `weir init "
        "--from` with the --data-dir of a node whose history is to be served. {}",
        kWaysOut));
  }
  if (!clusters.Retires(node, own.latest())) return absl::OkStatus();
  if (role == Role::kCompute) {
    return absl::PermissionDeniedError(
        "this process took no part in a recovery, so it ends; start the node again");
  }
  std::vector<std::string> survivors;
  for (const Participant& one : clusters.survivors) {
    if (survivors.size() < kNamedCountMax) survivors.push_back(Printable(one.name));
  }
  return absl::PermissionDeniedError(fmt::format(
      "this node is retired: it took no part in a recovery or the end of an upgrade, as {}{} did. "
      "If that was not in this cluster but in a copy of it, stop those nodes, empty etcd, and run "
      "`weir init --from` with this node's --data-dir. Otherwise its folders never join again. {}",
      fmt::join(survivors, ", "), survivors.size() < clusters.survivors.size() ? " and others" : "",
      kWaysOut));
}

LineageKeeper::LineageKeeper(const EtcdEndpoints& etcd_endpoints, Participant self, Role role,
                             std::function<void()> on_retired)
    : etcd_(etcd_endpoints),
      known_(etcd_endpoints.lineage),
      self_(std::move(self)),
      role_(role),
      on_retired_(std::move(on_retired)),
      thread_([this] {
        Run();
        stopped_.Open();
      }) {}

LineageKeeper::~LineageKeeper() {
  Stop();
  etcd_.InterruptUntil(stopped_);
  thread_.join();
}

absl::Status LineageKeeper::SaveBy(Save save) {
  {
    const std::lock_guard lock(saving_);
    save_ = std::move(save);
  }
  return SaveIfDue().status();
}

void LineageKeeper::TellSetbacksTo(std::function<void(uint64_t)> heed) {
  const std::lock_guard lock(saving_);
  heed_ = std::move(heed);
  if (heed_) heed_(setbacks_);
}

void LineageKeeper::Run() {
  RecoveryId reported;
  for (bool changed = true; !stop_.WaitFor(std::exchange(changed, false) ? 0s : kRetryPause);) {
    const absl::StatusOr<Etcd::Listing> listing = etcd_.List(kClusterKey);
    if (!listing.ok()) continue;
    const absl::Status reconciled = Reconcile();
    if (absl::IsPermissionDenied(reconciled)) {
      spdlog::error("{}", std::string(reconciled.message()));
      return on_retired_();
    }
    if (!reconciled.ok()) continue;
    if (const absl::StatusOr<RecoveryId> latest = SaveIfDue(); !latest.ok()) {
      spdlog::warn("cannot save the list of recoveries: {}",
                   std::string(latest.status().message()));
    } else if (*latest != reported) {
      const Etcd::Entry report{LineageKey(self_.name), ToValue(*latest)};
      if (!etcd_.Commit({}, {&report, 1}).ok()) continue;
      reported = *latest;
    }
    etcd_.Watch(kClusterKey, listing->revision, kWatchTime, [&](const auto& /*changes*/) {
      changed = true;
      return false;
    });
  }
}

// A missing or foreign record is the membership's business.
absl::Status LineageKeeper::Reconcile() {
  absl::Status verdict;
  const auto record = ChangeRecord(etcd_, [&](std::optional<ClusterRecord>& stored) {
    if (!stored || stored->id != etcd_.cluster_id())
      return absl::NotFoundError("etcd does not hold this node's cluster");
    const Lineage own = known_->get();
    verdict = CheckHistory(stored->lineage, own, self_, role_);
    if (verdict.ok()) stored->Extend(own);
    return verdict;
  });
  WEIR_TRY(verdict);
  if (!record.ok()) return absl::UnavailableError(record.status().message());
  known_->Learn(record->lineage);
  const std::lock_guard lock(saving_);
  setbacks_ = record->setbacks;
  if (heed_) heed_(setbacks_);
  return absl::OkStatus();
}

absl::StatusOr<RecoveryId> LineageKeeper::SaveIfDue() {
  if (role_ == Role::kCompute) return known_->get().latest();  // It keeps nothing on disk.
  const std::lock_guard lock(saving_);
  if (Lineage lineage = known_->get(); save_ && lineage != saved_) {
    WEIR_TRY(save_(lineage));
    saved_ = std::move(lineage);
  }
  return saved_.latest();
}

}  // namespace weir::control
