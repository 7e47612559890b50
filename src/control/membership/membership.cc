#include "control/membership/membership.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "common/base/check.h"
#include "common/base/clock.h"
#include "common/base/keys.h"
#include "common/base/units.h"
#include "control/etcd/registry.h"
#include "control/membership/init.h"

namespace weir::control {
namespace {

// A compute node's lease decides when a frozen owner or a dead planner is replaced. Nothing urgent
// hangs on a memory node's, and there are more of those, so they trouble etcd less often.
// Longer than a planner that reaches nobody stays, so that two such do not take turns.
constexpr Duration kAbstentionTime = 30s;
// While a lease lasts, its renewal gives each of several members this long, and is tried again
// soon. So there is time to pass over a frozen member, and to find the leader that replaces it.
constexpr Duration kHurriedTimeout = 400ms;
constexpr Duration kHurriedPause = 100ms;
// Up to this many calls to etcd lie between a lease's grant and its renewal, or between two
// renewals. A compute node's lease is longer by the time that they take.
constexpr int kCallsPerRenewalMax = 6;
constexpr Duration kStretchedLeaseTime = 1min;
constexpr Duration kWaitingNotePause = 1s;

// Above the last, and by the clock if that is higher, so that the order outlasts a wiped etcd.
uint64_t NextStart(uint64_t last) {
  return std::max<uint64_t>(last + 1, std::chrono::system_clock::now().time_since_epoch() / 1ms);
}

// A starting node holds its stop signals back, but has nothing to save before it has joined.
absl::Status SleepUnlessStopped() {
  const timespec pause{.tv_nsec = 100ms / 1ns};
  sigset_t stops;
  sigemptyset(&stops);
  sigaddset(&stops, SIGTERM);
  sigaddset(&stops, SIGINT);
  return sigtimedwait(&stops, nullptr, &pause) > 0
             ? absl::CancelledError("stopped before it had joined the cluster")
             : absl::OkStatus();
}

}  // namespace

Membership::Membership(Options options)
    : options_(std::move(options)), etcd_(options_.etcd_endpoints) {}

absl::StatusOr<std::unique_ptr<Membership>> Membership::Join(Options options) {
  Instant deadline = Now() + options.patience;
  std::unique_ptr<Membership> membership(new Membership(std::move(options)));
  std::optional<EtcdMaintenance>& maintenance = membership->maintenance_;
  const auto attempt = [&] {
    membership->renewal_began_ = Now();
    absl::Status status = membership->Register();
    // Not sooner, as a node that is turned away has no business with this etcd.
    if (!maintenance && (status.ok() || TroubleOf(status) == EtcdTrouble::kFull)) {
      maintenance.emplace(membership->options_.etcd_endpoints);
    }
    return status;
  };
  uint64_t progress = 0;
  absl::Status status = attempt();
  const auto may_try_again = [&] {
    return absl::IsNotFound(status) || (absl::IsUnavailable(status) && Now() < deadline);
  };
  for (bool told = false; may_try_again();) {
    if (absl::IsNotFound(status)) {
      // The next attempt meets whatever etcd has against it.
      membership->AwaitInit().IgnoreError();
      deadline = Now() + membership->options_.patience;
    } else if (!std::exchange(told, true)) {
      spdlog::warn("{}; trying for {}{}", std::string(status.message()),
                   FormatDuration(membership->options_.patience),
                   TroubleOf(status) == EtcdTrouble::kFull ? ", and while etcd gets emptier" : "");
    }
    WEIR_TRY(SleepUnlessStopped());
    const uint64_t latest = maintenance ? maintenance->progress() : 0;
    if (std::exchange(progress, latest) != latest) {
      deadline = Now() + membership->options_.patience;
    }
    status = attempt();
  }
  WEIR_TRY(status);
  // Before it answers, since a recovery may follow at once. The next renewal tries again.
  if (membership->phase_.number != 0) membership->KeepLevelAndPhase().IgnoreError();
  const Options& joined = membership->options_;
  membership->lineage_keeper_.emplace(joined.etcd_endpoints, membership->participant(),
                                      joined.member.role, joined.on_retired);
  membership->thread_ = std::thread(&Membership::Run, membership.get());
  return membership;
}

Membership::~Membership() {
  stop_.Open();
  if (lineage_keeper_) lineage_keeper_->Stop();
  if (thread_.joinable()) thread_.join();
  if (lease_ != 0) Leave().IgnoreError();
}

absl::Status Membership::Leave() {
  const Member& self = options_.member;
  if (self.role == Role::kCompute) {
    const auto live = etcd_.Get(LiveKey(self.name));
    WEIR_TRY(live.status());
    const Etcd::Entry undrain{DrainKey(self.name)};
    // Another process may have the name by now.
    if (live->lease == lease_) WEIR_TRY(etcd_.Commit({&*live, 1}, {&undrain, 1}).status());
  }
  return etcd_.RevokeLease(lease_);
}

Participant Membership::participant() const {
  const Member& self = options_.member;
  return {self.name, self.role == Role::kMemory ? options_.pair_id : self.start};
}

absl::Status Membership::Register() {
  WEIR_TRY(Refill());
  WEIR_TRY(ClaimName());
  return options_.member.role == Role::kCompute ? Campaign() : absl::OkStatus();
}

// A starting node adds its recoveries too, or those that they retired would be served meanwhile.
absl::Status Membership::Refill() {
  const auto refill = [this](std::optional<ClusterRecord>& record) {
    if (lease_ != 0 && (!record || record->id.empty())) {
      if (!record && ack_differs_) {
        return absl::UnavailableError("etcd is empty, and this node's --ack is not the cluster's");
      }
      if (!record) record = ClusterRecord{.ack_disk = options_.ack_disk};
      record->id = options_.cluster_id;
      record->formed = true;  // It may hold data, so no first range must be made again.
    }
    WEIR_TRY(Admit(record));
    record->Extend(OwnLineage(*record));
    record->level = std::max({record->level, level(), options_.stored_level()});
    return absl::OkStatus();
  };
  return ChangeRecord(etcd_, refill).status();
}

Lineage Membership::OwnLineage(const ClusterRecord& record) const {
  return lease_ != 0 ? etcd_.known_lineage().get() : options_.lineage.value_or(record.lineage);
}

// NotFound if the node has to wait.
absl::Status Membership::Admit(const std::optional<ClusterRecord>& record) const {
  if (!record || record->id.empty()) return absl::NotFoundError("etcd holds no cluster");
  const std::string& own_id = options_.cluster_id;
  if (!own_id.empty() && record->id != own_id) {
    return absl::FailedPreconditionError(fmt::format(
        "the folder that --data-dir names belongs to another cluster: it is of cluster {}, but "
        "etcd holds {}. If that was founded by mistake, stop its nodes, empty etcd, and run `weir "
        "init --from` with this folder",
        Printable(own_id), Printable(record->id)));
  }
  // Owners heed the memory nodes' --ack. One that is kept out would serve on, but unseen.
  const bool left_running = options_.member.role == Role::kCompute && lease_ != 0;
  if (record->ack_disk != options_.ack_disk && !left_running) {
    return absl::FailedPreconditionError(
        fmt::format("the cluster runs with --ack {}, but this node was given --ack {}",
                    AckName(record->ack_disk), AckName(options_.ack_disk)));
  }
  WEIR_TRY(CheckHistory(record->lineage, OwnLineage(*record), participant(), options_.member.role));
  return CheckLevel(std::max(record->level, options_.stored_level()));
}

absl::Status Membership::AwaitInit() {
  if (noted_waiting_at_ && Now() < *noted_waiting_at_ + kWaitingNotePause) return absl::OkStatus();
  const bool is_used = !options_.cluster_id.empty();
  if (!std::exchange(noted_waiting_at_, Now())) {
    const std::string command = fmt::format("weir init --etcd-endpoints {}{}",
                                            ShellWord(absl::StrJoin(etcd_.endpoints(), ",")),
                                            options_.ack_disk ? "" : " --ack memory");
    spdlog::warn("etcd holds no cluster, so this node waits. {}{}: {}{}",
                 is_used ? "If no other node runs, run"
                         : "If etcd has lost one, start a memory node that has its data. To found "
                           "a new one, run",
                 options_.etcd_endpoints.tls ? ", with this node's files for etcd" : "", command,
                 is_used ? " --from " + ShellWord(options_.data_dir) : "");
  }
  if (!is_used) return absl::OkStatus();
  return NoteWaiting(etcd_, options_.member.name,
                     {.id = options_.cluster_id, .lineage = options_.lineage.value_or(Lineage())});
}

absl::Status Membership::CheckLevel(uint32_t level) const {
  if (level <= options_.member.known_level) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the cluster's upgrade to level {} is finished, and this Weir knows only up to "
                  "{}: use a newer release",
                  level, options_.member.known_level));
}

// A restored etcd may still have this node's lease, and even the revision that it saw last.
absl::Status Membership::KeepLevelAndPhase() {
  const auto raise = [&](std::optional<ClusterRecord>& record) {
    if (!record || record->id != options_.cluster_id) return absl::NotFoundError("");
    level_ = std::max({level(), record->level, options_.stored_level()});
    if (record->level == level()) return absl::CancelledError();
    record->level = level();
    return absl::OkStatus();
  };
  const absl::Status raised = ChangeRecord(etcd_, raise).status();
  if (absl::IsNotFound(raised)) return absl::OkStatus();
  if (!absl::IsCancelled(raised)) WEIR_TRY(raised);
  if (level() < log::kSecondaryLevel) return absl::OkStatus();

  const absl::StatusOr<log::Phase> hint = RaisePhase(etcd_, phase_);
  WEIR_TRY(hint.status());
  phase_ = *hint;
  if (phase_ != options_.stored_phase && options_.store_phase(phase_))
    options_.stored_phase = phase_;
  return absl::OkStatus();
}

// A new node at a member's address is most likely that member under a wrong name. Nodes with data
// may have exchanged their addresses, and the handshake tells them apart.
absl::Status Membership::CheckAddress() {
  const Member& self = options_.member;
  const auto state = ReadState(etcd_, MemberKey(""));
  WEIR_TRY(state.status());
  for (const auto& [name, other] : state->members) {
    if (name == self.name || other.role != self.role || other.address != self.address) continue;
    if (other.lost) continue;
    const absl::StatusOr<Etcd::Entry> live = etcd_.Get(LiveKey(name));
    WEIR_TRY(live.status());
    if (!live->value && !options_.cluster_id.empty()) continue;
    return absl::AlreadyExistsError(fmt::format(
        "the address {0} belongs to {1}; if that node is gone for good, run: weir node lost {1}",
        self.address, name));
  }
  return absl::OkStatus();
}

absl::StatusOr<int64_t> Membership::GrantLease() {
  const Role role = options_.member.role;
  const Instant asked_at = Now();
  absl::StatusOr<int64_t> lease = etcd_.GrantLease(LeaseTime(role));
  if (!lease.ok() || role != Role::kCompute) return lease;
  const auto extra =
      std::chrono::floor<std::chrono::seconds>(kCallsPerRenewalMax * (Now() - asked_at));
  stretched_until_.reset();
  if (extra == 0s) return lease;
  spdlog::warn("etcd is slow, so this node takes a lease of {}",
               FormatDuration(LeaseTime(role) + extra));
  stretched_until_ = Now() + kStretchedLeaseTime;
  return etcd_.GrantLease(LeaseTime(role) + extra);
}

absl::Status Membership::ClaimName() {
  Member& self = options_.member;
  ClusterState state;
  std::vector<Etcd::Entry> seen;
  for (const std::string& key : {kClusterKey, MemberKey(self.name), LiveKey(self.name)}) {
    const auto entry = etcd_.Get(key);
    WEIR_TRY(entry.status());
    seen.push_back(*entry);
  }
  ApplyAll(seen, state);
  WEIR_TRY(state.Apply(kClusterKey, seen.front().value, 0));
  // The claim holds only under this record. So either a recovery or `weir upgrade finish` sees this
  // node, or this node sees what they have written.
  WEIR_TRY(Admit(state.record));
  if (self.role == Role::kMemory) WEIR_TRY(CheckAddress());
  const int64_t old_lease = seen.back().lease;
  const auto it = state.members.find(self.name);
  if (lease_ == 0) self.start = NextStart(it == state.members.end() ? 0 : it->second.start);
  if (it != state.members.end()) {
    const Member& earlier = it->second;
    if (earlier.start > self.start) {
      replaced_ = true;
      return absl::AlreadyExistsError(
          fmt::format("a process that started later, at {}, has taken this node's place as {}",
                      Printable(earlier.address), self.name));
    }
    if (earlier.role != self.role) {
      return absl::AlreadyExistsError(
          fmt::format("the name {} belongs to a {} node", self.name, NameOf(earlier.role)));
    }
    // A process that this one has replaced may have reached a wiped etcd first.
    const bool succeeds = lease_ != 0 && earlier.start < self.start;
    if (old_lease != 0 && earlier.address != self.address && !succeeds) {
      return absl::AlreadyExistsError(fmt::format(
          "the name {} is in use by the node at {}; if that node has died, the name is free "
          "again within {} s",
          self.name, Printable(earlier.address), LeaseTime(self.role).count()));
    }
  }

  const auto lease = GrantLease();
  WEIR_TRY(lease.status());
  const int64_t term = etcd_.term();
  std::vector<Etcd::Entry> changes = {{MemberKey(self.name), ToValue(self)},
                                      {LiveKey(self.name), NodeValue(self.name), *lease}};
  if (self.role == Role::kCompute) {
    if (lease_ == 0) changes.push_back({DrainKey(self.name)});
    const auto office = etcd_.Get(kPlannerKey);
    WEIR_TRY(office.status());
    if (old_lease != 0 && office->lease == old_lease) {
      seen.push_back(*office);
      changes.push_back({kPlannerKey, NodeValue(self.name), *lease});
    }
  }
  const auto claimed = etcd_.Commit(seen, changes);
  if (absl::IsNotFound(claimed.status()))
    return absl::UnavailableError("etcd is so slow that a lease ran out before its first use");
  WEIR_TRY(claimed.status());
  if (!*claimed) {
    const auto record = etcd_.Get(kClusterKey);
    if (record.ok() && record->revision != seen.front().revision) return ClaimName();
    return absl::UnavailableError("another node is registering as " + self.name);
  }
  Learn(*state.record);
  lease_ = *lease;
  lease_term_ = term;
  if (old_lease != 0) etcd_.RevokeLease(old_lease).IgnoreError();
  return absl::OkStatus();
}

void Membership::Learn(const ClusterRecord& record) {
  if (lease_ == 0) {
    options_.cluster_id = record.id;
    record_was_lost_ = record.formed && !record.first_range;
    etcd_.known_lineage().SetSelf(participant());
    if (options_.lineage) etcd_.known_lineage().Learn(*options_.lineage);
  }
  level_ = std::max({level(), record.level, options_.stored_level()});
  etcd_.known_lineage().Learn(record.lineage);
  const bool differs = record.ack_disk != options_.ack_disk;
  if (!std::exchange(ack_differs_, differs) && differs) {
    spdlog::warn("the cluster now runs with --ack {}; give this node that before it starts again",
                 AckName(record.ack_disk));
  }
}

absl::Status Membership::Vacate() {
  abstains_until_ = Now() + kAbstentionTime;
  const auto office = etcd_.Get(kPlannerKey);
  if (!office.ok() || office->lease != lease_) return office.status();
  const Etcd::Entry vacancy{kPlannerKey};
  return etcd_.Commit({&*office, 1}, {&vacancy, 1}).status();
}

absl::Status Membership::Campaign() {
  if (Now() < abstains_until_) return absl::OkStatus();
  const auto office = etcd_.Get(kPlannerKey);
  if (!office.ok() || office->value) return office.status();
  const Etcd::Entry claim{kPlannerKey, NodeValue(options_.member.name), lease_};
  return etcd_.Commit({&*office, 1}, {&claim, 1}).status();
}

absl::Status Membership::Renew(Duration timeout) {
  const Instant began = Now();
  const auto renewal = etcd_.RenewLease(lease_, timeout);
  WEIR_TRY(renewal.status());
  if (!renewal->alive) {
    WEIR_TRY(Register());
    spdlog::info("registered again: etcd had dropped this node's lease");
  } else if (etcd_.term() != lease_term_ || (stretched_until_ && Now() >= *stretched_until_)) {
    // A leader of etcd before 3.4.31 that wakes from a freeze revokes the leases that ran out by
    // its own count, although its successor has renewed them. It does not know of a new one.
    WEIR_TRY(ClaimName());
  } else if (resigning_.exchange(false)) {
    WEIR_TRY(Vacate());
  } else if (Now() >= abstains_until_ && renewal->revision != campaigned_at_revision_) {
    // The lease outlasts the keys if etcd was emptied by deleting them.
    const auto live = etcd_.Get(LiveKey(options_.member.name));
    WEIR_TRY(live.status());
    if (!live->value) {
      WEIR_TRY(Register());
    } else if (options_.member.role == Role::kCompute) {
      WEIR_TRY(Campaign());
    }
    campaigned_at_revision_ = renewal->revision;
  }
  WEIR_TRY(KeepLevelAndPhase());
  revision_ = renewal->revision;
  renewal_began_ = began;
  return absl::OkStatus();
}

void Membership::Run() {
  const Duration lease_time = LeaseTime(options_.member.role);
  Instant renewed_at = Now();
  // Afterwards the members may all be slow, rather than one of them frozen.
  const auto hurried = [&] {
    return etcd_.endpoints().size() > 1 && !stretched_until_ && Now() < renewed_at + 2 * lease_time;
  };
  absl::Status last;
  while (!stop_.WaitFor(last.ok()   ? lease_time / kRenewalsPerLease
                        : hurried() ? kHurriedPause
                                    : 1s)) {
    const absl::Status status = Renew(hurried() ? kHurriedTimeout : Etcd::kAnswerTimeout);
    if (replaced_) {
      spdlog::error("{}", std::string(status.message()));
      revision_ = 0;
      return options_.on_replaced();
    }
    if (status.ok()) {
      renewed_at = Now();
    } else {
      revision_ = 0;
    }
    if (status.code() == last.code() && TroubleOf(status) == TroubleOf(last)) continue;
    if (status.ok()) {
      spdlog::info("in touch with etcd again");
    } else {
      spdlog::warn("requests go on while all memory nodes answer, but: {}",
                   std::string(status.message()));
    }
    last = status;
  }
}

}  // namespace weir::control
