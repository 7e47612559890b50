#include "control/etcd/etcd_maintenance.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "common/base/check.h"
#include "common/base/counter.h"
#include "common/base/units.h"
#include "control/etcd/records.h"

namespace weir::control {
namespace {

constexpr int64_t kCompactionsStartAtShare = 16;  // Of the quota.
// A journal's mark takes about 180 bytes. Larger revisions leave less room, so fewer are kept.
constexpr int64_t kRoomPerKeptRevision = 16 * kKiB;
constexpr int64_t kNearlyFullPercent = 80;
// Defragmenting stops a member while it copies what is in use. This much takes it a moment.
constexpr int64_t kQuickCopySize = 64 * kMiB;

// All nodes together look about four times a second, however many they are.
constexpr Duration kPausePerNode = 250ms;
constexpr Duration kPauseMin = 1s;

Gauge trouble_gauge("weir_etcd_trouble",
                    "1 for the reason that etcd fails this node's calls, or is about to.",
                    "reason");
Gauge used_gauge("weir_etcd_used_bytes", "What etcd's keys and their history take.");
Gauge quota_gauge("weir_etcd_quota_bytes", "The size at which etcd refuses writes.");
Counter compaction_count("weir_etcd_compactions_total",
                         "Times that this node had etcd drop old history.");

bool IsNearlyFull(int64_t bytes, const Etcd::Usage& usage) {
  return bytes > usage.quota_bytes / 100 * kNearlyFullPercent;
}

}  // namespace

int64_t CompactionTarget(const Etcd::Usage& usage) {
  if (usage.used_bytes < usage.quota_bytes / kCompactionsStartAtShare) return 0;
  // No more revisions come, so whatever was kept would stay for ever.
  if (usage.no_space) return usage.revision;
  const int64_t kept =
      std::max<int64_t>(usage.quota_bytes - usage.used_bytes, 0) / kRoomPerKeptRevision;
  // Rounded, so that of the nodes that look at about one time only the first sets etcd to work.
  const auto step = static_cast<int64_t>(std::bit_ceil<uint64_t>(kept / 8));
  return std::max<int64_t>(usage.revision - kept, 0) / step * step;
}

absl::Status CheckUsage(const Etcd::Usage& usage, std::span<const std::string> endpoints) {
  if (usage.corrupt) {
    return EtcdError(EtcdTrouble::kCorrupt,
                     "etcd refuses requests, because its CORRUPT alarm is raised", endpoints);
  }
  if (!usage.no_space && !IsNearlyFull(usage.used_bytes, usage)) return absl::OkStatus();
  return EtcdError(
      usage.no_space ? EtcdTrouble::kFull : EtcdTrouble::kNearlyFull,
      fmt::format("etcd is {}: it uses {} of its quota of {}",
                  usage.no_space ? "full, so no node can start (alarm NOSPACE)" : "nearly full",
                  FormatSize(usage.used_bytes), FormatSize(usage.quota_bytes)),
      endpoints);
}

EtcdMaintenance::EtcdMaintenance(const EtcdEndpoints& endpoints)
    : etcd_(endpoints),
      trouble_(trouble_gauge),
      used_bytes_(used_gauge),
      quota_bytes_(quota_gauge) {
  for (const std::string& url : endpoints.urls) {
    members_.push_back({std::make_unique<Etcd>(EtcdEndpoints{{url}, endpoints.tls})});
  }
  Report(absl::OkStatus());
  thread_ = std::thread(&EtcdMaintenance::Run, this);
}

EtcdMaintenance::~EtcdMaintenance() {
  stop_.Open();
  do {
    etcd_.Interrupt();
    for (const EtcdMember& member : members_) member.etcd->Interrupt();
  } while (!stopped_.WaitFor(10ms));
  thread_.join();
}

void EtcdMaintenance::Run() {
  do {
    const absl::Status status = Look();
    if (!stop_.WaitFor(0s)) Report(status);
  } while (!stop_.WaitFor(std::max(kPauseMin, node_count_ * kPausePerNode)));
  stopped_.Open();
}

absl::Status EtcdMaintenance::Look() {
  // Unlike the usage, this needs a leader and permission.
  const auto node_count = etcd_.Count(LiveKey(""));
  WEIR_TRY(node_count.status());
  node_count_ = *node_count;
  const auto usage = etcd_.ReadUsage();
  WEIR_TRY(usage.status());
  used_bytes_.Set(usage->used_bytes);
  quota_bytes_.Set(usage->quota_bytes);
  const absl::Status status = CheckUsage(*usage, etcd_.endpoints());
  Report(status);
  Compact(*usage);
  if (usage->no_space) MakeRoom();
  return status;
}

void EtcdMaintenance::Compact(const Etcd::Usage& usage) {
  const int64_t target = CompactionTarget(usage);
  if (target == 0 || !etcd_.Compact(target).ok()) return;
  compaction_count.Add();
  spdlog::info("compacted etcd, which used {}, keeping its last {} revisions",
               FormatSize(usage.used_bytes), usage.revision - target);
}

// The quota counts each member's file, which compaction does not shrink. A member that is passed
// over here and is still full only raises the alarm again.
void EtcdMaintenance::MakeRoom() {
  bool answered = false;
  bool roomy = true;
  for (EtcdMember& member : members_) {
    const auto usage = member.etcd->ReadUsage();
    if (!usage.ok()) continue;
    answered = true;
    const Contents contents{usage->revision, usage->used_bytes};
    const bool changing = std::exchange(member.seen, contents) != contents;
    if (!IsNearlyFull(usage->file_bytes, *usage)) continue;
    roomy = false;
    if (changing) {
      ++progress_;  // It may still be compacting.
    } else if (member.defragmented != contents &&
               // Older releases of etcd can corrupt a member that is taking in a snapshot. One
               // that answers a linearizable read has caught up.
               member.etcd->Count(LiveKey("")).ok() &&
               // The last pages that a compaction frees count as used until the next write.
               usage->used_bytes < std::max(usage->quota_bytes / 2, kQuickCopySize)) {
      spdlog::info("defragmenting etcd at {}", member.etcd->endpoints().front());
      if (!member.etcd->Defragment().ok()) return;  // It may be at it still. One at a time.
      member.defragmented = contents;
      ++progress_;
    }
  }
  if (answered && roomy && etcd_.DisarmSpaceAlarms().ok()) {
    spdlog::info("disarmed etcd's NOSPACE alarm, as it has room again");
  }
}

void EtcdMaintenance::Report(const absl::Status& status) {
  const std::optional<EtcdTrouble> trouble = TroubleOf(status);
  Gauge::Levels levels;
  for (size_t i = 0; i < kEtcdTroubleNames.size(); ++i) {
    levels[kEtcdTroubleNames[i]] = trouble == static_cast<EtcdTrouble>(i) ? 1 : 0;
  }
  trouble_.SetAll(std::move(levels));
  // A member that is away fails the renewal of the node's lease too, which is logged.
  if (trouble == EtcdTrouble::kUnreachable || trouble == EtcdTrouble::kNoLeader) return;
  if (std::exchange(reported_, trouble) == trouble) return;
  if (trouble) {
    spdlog::warn("{}", std::string(status.message()));
  } else {
    spdlog::info("etcd is in order again");
  }
}

}  // namespace weir::control
