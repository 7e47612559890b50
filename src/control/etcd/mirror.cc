#include "control/etcd/mirror.h"

#include "common/base/clock.h"
#include "control/etcd/journal_mark.h"
#include "control/etcd/registry.h"

namespace weir::control {
namespace {

// etcd's watches can lose changes, which leaves a gap in the revisions. So do another program's
// keys, so a gap has the keys listed again only when this time is over.
constexpr Duration kWatchTime = 30s;

bool IsMark(const Etcd::Entry& entry) { return entry.key.starts_with(JournalKey("")); }

}  // namespace

Mirror::Mirror(const EtcdEndpoints& etcd_endpoints, Listener listener, MarkListener mark_listener)
    : etcd_(etcd_endpoints),
      listener_(std::move(listener)),
      mark_listener_(std::move(mark_listener)) {}

Mirror::~Mirror() {
  stop_.Open();
  etcd_.InterruptUntil(stopped_);
  thread_.join();
}

std::shared_ptr<const ClusterState> Mirror::state() {
  const std::lock_guard lock(mutex_);
  if (!copy_) copy_ = std::make_shared<const ClusterState>(state_);
  return copy_;
}

std::string Mirror::planner() {
  const std::lock_guard lock(mutex_);
  return state_.planner;
}

std::set<std::string> Mirror::MemberNames() {
  const std::lock_guard lock(mutex_);
  std::set<std::string> names;
  for (const auto& [name, member] : state_.members) names.insert(name);
  return names;
}

std::optional<std::vector<Member>> Mirror::MemoryNodes() {
  const std::lock_guard lock(mutex_);
  if (!state_.record) return std::nullopt;
  std::vector<Member> nodes;
  for (const auto& [name, member] : state_.members) {
    if (member.role == Role::kMemory && !member.lost) nodes.push_back(member);
  }
  return nodes;
}

std::set<std::string> Mirror::DrainingNodes() {
  const std::lock_guard lock(mutex_);
  std::set<std::string> names;
  for (const auto& [name, value] : state_.drains) names.insert(name);
  return names;
}

std::vector<RunningNode> Mirror::Roster() {
  const std::lock_guard lock(mutex_);
  std::vector<RunningNode> nodes;
  for (const auto& [name, lease] : state_.leases) {
    const auto member = state_.members.find(name);
    if (member == state_.members.end() || member->second.role != Role::kCompute) continue;
    nodes.push_back({member->second.address, static_cast<uint16_t>(member->second.lanes),
                     static_cast<uint64_t>(lease), name, member->second.zone,
                     state_.IsDraining(name)});
  }
  return nodes;
}

void Mirror::Expect(int64_t revision) {
  const int64_t reached = watched_to_;
  // Listing everything would only add to the load that makes a watch trail.
  const bool stuck = std::exchange(watched_to_when_expected_, reached) == reached;
  if (reached != 0 && reached < revision && stuck) ReadAfresh();
}

void Mirror::ReadAfresh() {
  told_to_ = 0;
  etcd_.Interrupt();
}

void Mirror::Run() {
  while (!stop_.WaitFor(Follow() ? 100ms : 500ms)) {
  }
  stopped_.Open();
}

bool Mirror::Follow() {
  const auto listing = etcd_.List(kKeyPrefix);
  if (!listing.ok() || !Absorb(listing->entries, /*replace=*/true)) return false;
  PassOnMarks(listing->entries);
  told_to_ = watched_to_ = listing->revision;
  while (Watch()) {
  }
  told_to_ = watched_to_ = 0;
  return true;
}

bool Mirror::Watch() {
  const Instant end = Now() + kWatchTime;
  bool whole = true;
  bool ours = true;
  etcd_.Watch(kKeyPrefix, watched_to_, kWatchTime, [&](const auto& changes) {
    for (const Etcd::Entry& change : changes) {
      whole = change.revision <= watched_to_.exchange(change.revision) + 1 && whole;
    }
    PassOnMarks(changes);
    ours = Absorb(changes, /*replace=*/false);
    if (ours) told_to_ = watched_to_.load();
    return ours && Now() < end;
  });
  if (!whole || !ours || Now() < end) return false;
  // Silence may also mean that etcd was replaced.
  const auto record = etcd_.List(kClusterKey);
  return record.ok() && record->revision >= watched_to_ && !record->entries.empty() &&
         Absorb(record->entries, /*replace=*/false);
}

// A malformed one is its own node's trouble.
void Mirror::PassOnMarks(const std::vector<Etcd::Entry>& entries) {
  if (!mark_listener_) return;
  for (const Etcd::Entry& entry : entries) {
    if (!IsMark(entry) || !entry.value) continue;
    const absl::StatusOr<JournalMark> mark = JournalMark::Parse(entry.key, *entry.value);
    if (!mark.ok() || mark->cluster_id != cluster_id_) continue;
    mark_listener_(entry.key.substr(JournalKey("").size()),
                   {mark->pair_id, mark->start, mark->boot_id, mark->began_at}, mark->durable_end);
  }
}

bool Mirror::Absorb(const std::vector<Etcd::Entry>& entries, bool replace) {
  // While a memory node is away, marks come with every write.
  if (!replace && std::ranges::all_of(entries, IsMark)) return true;
  ClusterState news;
  ApplyAll(entries, news);
  if (replace || news.record) {
    const std::string id = news.record ? news.record->id : "";
    if (cluster_id_.empty()) cluster_id_ = id;
    if (id != cluster_id_) return false;
  }
  {
    const std::lock_guard lock(mutex_);
    copy_.reset();
    if (replace) {
      state_ = news;
    } else {
      ApplyAll(entries, state_);
    }
  }
  listener_(news);
  return true;
}

}  // namespace weir::control
