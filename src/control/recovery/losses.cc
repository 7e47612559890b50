#include "control/recovery/losses.h"

#include <fmt/format.h>

#include <deque>

#include "common/base/check.h"
#include "common/base/lists.h"
#include "control/admin/console.h"
#include "control/admin/feed_handover.h"
#include "control/etcd/registry.h"
#include "control/membership/membership.h"
#include "control/recovery/lineage_record.h"
#include "control/recovery/reopening.h"
#include "control/view/closure.h"
#include "control/view/lockout.h"
#include "control/view/placement.h"
#include "protocol/topology/isolation.h"

namespace weir::control {
namespace {

const std::string kRecoveryKey = kKeyPrefix + "recovery";
constexpr Duration kGapPatience = 2s;
// Within these, a memory node that runs has replaced a revoked lease, and a dead one's has run out.
constexpr Duration kRegisteringTime = LeaseTime(Role::kMemory) / kRenewalsPerLease + 1s;
constexpr Duration kExpiryTime = LeaseTime(Role::kMemory) + 3s;
// By then a compute node that is cut off has stopped too, even if its clock is a little slow.
constexpr Duration kQuietTime = std::max<Duration>(kRegisteringTime, Isolation::kPatience + 500ms);
constexpr Duration kLookPause = 250ms;
constexpr int kPlanCountMax = 100;
// A survey takes the longer the more ranges there are, so it serves one more reopening for each so
// many of them.
constexpr size_t kRangesPerReopening = 16;
// Well within the lease of the lock, which only surveys renew.
constexpr Duration kBatchTimeMax = 5s;
constexpr uint64_t kBatchBytesMax = 64 * kMiB;

absl::Status RegisteredAgain(const std::string& node) {
  return absl::FailedPreconditionError(node + " has registered again, so it is not lost");
}

bool MayHold(const std::string& node, const RangeView& view,
             const std::optional<Closure>& closure) {
  return view.HasMember(node) || (closure && Has(closure->elsewhere, node));
}

absl::StatusOr<Member> FindSilentMember(const Console& console, const std::string& node) {
  if (console.survey().Answers(node)) {
    return absl::FailedPreconditionError(node + " answers; stop it before declaring it lost");
  }
  // Without a lease, it may be another cluster's node that has been given the address.
  if (const auto lockout = FindLockout(console.state(), console.survey());
      lockout && lockout->refusing.contains(node) && console.state().leases.contains(node)) {
    return absl::FailedPreconditionError(fmt::format(
        "{} runs; stop it before declaring it lost. For now, {}", node, lockout->cause));
  }
  const auto& members = console.state().members;
  if (members.contains(node)) return members.at(node);
  // etcd may have been wiped since the node last ran.
  for (const RangeView& view : console.cluster_view().ranges) {
    if (MayHold(node, view, WhyClosed(view, console.state(), console.survey())) ||
        Has(AwaitedWitnesses(view, console.state(), console.survey()), node)) {
      return Member{.name = node, .role = Role::kMemory};
    }
  }
  return absl::NotFoundError("the cluster has no node named " + Printable(node));
}

// Without its lease, a node that is alive after all registers again, which undoes this. So the mark
// is made only if the node has not registered since before it was found silent.
absl::Status MarkLost(Console& console, const std::string& node) {
  const absl::StatusOr<Etcd::Entry> before = console.etcd().Get(MemberKey(node));
  WEIR_TRY(before.status());
  WEIR_TRY(console.Refresh());
  absl::StatusOr<Member> member = FindSilentMember(console, node);
  WEIR_TRY(member.status());
  member->lost = true;
  // One that was drained has left its zone on purpose, and the zone ends with its last such node.
  const auto holds = [&](const RangeView& view) { return view.HasMember(node); };
  if (console.state().IsDraining(node) &&
      std::ranges::none_of(console.cluster_view().ranges, holds))
    member->zone.clear();
  const Etcd::Entry changes[] = {{MemberKey(node), ToValue(*member)}, {DrainKey(node)}};
  const absl::StatusOr<bool> marked = console.etcd().Commit({&*before, 1}, changes);
  WEIR_TRY(marked.status());
  if (!*marked) return RegisteredAgain(node);
  const auto lease = console.state().leases.find(node);
  // It may just have run out.
  if (lease != console.state().leases.end())
    console.etcd().RevokeLease(lease->second).IgnoreError();
  return absl::OkStatus();
}

// A gap also shows for a moment while a range splits.
absl::StatusOr<std::optional<Bounds>> FindLastingGap(Console& console) {
  const std::vector<Bounds> gaps = Gaps(console.cluster_view());
  const std::optional<ClusterRecord>& record = console.state().record;
  if (gaps.empty() || !record || !record->formed) return std::nullopt;
  console.Pause(kGapPatience);
  WEIR_TRY(console.Refresh());
  for (const Bounds& gap : Gaps(console.cluster_view())) {
    if (Has(gaps, gap)) return gap;
  }
  return std::nullopt;
}

// The ranges that still count on a lost node.
struct Dependents {
  Dependents(const Console& console, const std::string& node) {
    Placement placement(console.state(), console.survey());
    const std::vector<std::string> silent = AwaitedAfterFullStop(console.state(), console.survey());
    for (const RangeView& view : console.cluster_view().ranges) {
      const std::optional<Closure> closure = WhyClosed(view, console.state(), console.survey());
      const bool last_owner = view.served == nullptr && view.route.owner.node == node;
      if (!MayHold(node, view, closure) && !last_owner) continue;
      if (closure) {
        ++(closure->awaits_trust ? unvouched : closed);
      } else if (const auto sought = SearchAwaits(view, console.state(), console.survey());
                 !sought.empty()) {
        awaited = sought;
      } else if (const auto away = AwaitedWitnesses(view, console.state(), console.survey());
                 !away.empty()) {
        witnesses.insert(away.begin(), away.end());
      } else if (!view.HasQuorum() && !silent.empty()) {
        unheard = silent;
      } else if (view.IsHeldUp()) {
        ++held_up;
      } else if (!view.HasQuorum()) {
        ++moving;
      } else if (view.HasMember(node) && view.route.range.replicas.size() == kReplicaCount &&
                 placement.Choose(view, {}).empty()) {
        ++homeless;
      } else {
        ++moving;
        copying = copying || (view.served != nullptr && !view.served->learner.empty());
      }
    }
  }

  size_t closed = 0;
  size_t unvouched = 0;
  size_t held_up = 0;
  size_t homeless = 0;
  size_t moving = 0;
  bool copying = false;
  std::vector<std::string> awaited;
  std::vector<std::string> unheard;  // Since a stop of all memory nodes.
  std::set<std::string> witnesses;
};

void TellWhatIsLeft(const Access& access, const std::string& node, const Dependents& left,
                    const std::optional<Bounds>& gap, Tell tell) {
  if (gap) {
    tell(fmt::format(
        "No range has the keys {}, and {} may hold their last copy. Keep its disks, and see: {}",
        Describe(*gap), node, Command("status", access.local_dir)));
  }
  if (left.homeless > 0) {
    tell(
        fmt::format("No memory node has room to replace it in {}, left with two copies. "
                    "The rest follows by itself after: {}",
                    CountRanges(left.homeless), AddMemoryCommand(access.local_dir)));
  }
  if (left.closed > 0) {
    tell(fmt::format("Too few copies can vote in {}. Bring back the others, or run: {}",
                     CountRanges(left.closed), Command("recover --accept-loss", access.local_dir)));
  }
  if (left.unvouched > 0) {
    tell(fmt::format(
        "Nothing shows that the other disks of {} are not old ones. If none was put back from a "
        "snapshot or backup, run: {}",
        CountRanges(left.unvouched), Command("recover --trust-disks", access.local_dir)));
  }
  if (!left.witnesses.empty()) {
    tell(fmt::format("Some of its ranges reopen once their witnesses are back or declared lost: {}",
                     fmt::join(left.witnesses, ", ")));
  }
  if (left.held_up > 0) {
    tell(fmt::format(
        "A copy from before a split is kept for its upper keys, and holds up {}. See: {}",
        CountRanges(left.held_up), Command("status", access.local_dir)));
  }
  if (!left.awaited.empty()) {
    tell(fmt::format("Its ranges reopen once all but one of {} are back or declared lost.",
                     fmt::join(left.awaited, ", ")));
  }
  if (!left.unheard.empty()) {
    tell(fmt::format("Its ranges reopen once these are back or declared lost too: {}",
                     fmt::join(left.unheard, ", ")));
  }
  if (left.homeless + left.closed + left.unvouched + left.held_up == 0 && left.awaited.empty() &&
      left.unheard.empty() && left.witnesses.empty() && !gap)
    tell(fmt::format("No range needs {} any more.", node));
}

// Aborted while a memory node gives no answer, although it has its lease and refuses no connection.
// A look without it would say that there is no room, no quorum, or nothing to copy.
absl::Status CheckNoneIsUnheard(const Console& console) {
  for (const std::string& node : SilentMemoryNodes(console.state(), console.survey())) {
    if (console.state().leases.contains(node) && !console.survey().inventories.at(node).refused)
      return absl::AbortedError(node + " runs, but does not answer");
  }
  return absl::OkStatus();
}

absl::Status AwaitFeedRepair(const Access& access, Console& console, Tell tell) {
  const std::string advice =
      "before another memory node goes, run: " + Command("status --wait", access.local_dir);
  size_t least = SIZE_MAX;
  bool told = false;
  const auto attempt = [&]() -> absl::StatusOr<Route> {
    WEIR_TRY(CheckNoneIsUnheard(console));
    const size_t count = CountFeedRepairs(console);
    if (count == 0) return Route{};
    if (IsFeedRepairHeldUp(console)) {
      tell("The change feed's log is copied again only once every range has three copies; " +
           advice);
      return Route{};
    }
    if (!std::exchange(told, true)) tell("Copying the change feed's log again.");
    const auto is_copied = [](const RangeView& view) {
      return view.served != nullptr && !view.served->learner.empty();
    };
    if (count < least || std::ranges::any_of(console.cluster_view().ranges, is_copied))
      console.RenewPatience();
    least = std::min(least, count);
    console.Pause(kLookPause);
    return absl::AbortedError("the change feed's log is not copied again yet; " + advice);
  };
  return console.Persist(attempt).status();
}

// The memory nodes to give up, and the silent compute nodes that could serve from them.
std::set<std::string> SilentNodesToShutOut(const Console& console) {
  const Survey& survey = console.survey();
  std::set<std::string> nodes =
      SilentNodesToGiveUp(console.state(), survey, console.cluster_view());
  if (nodes.empty() && Gaps(console.cluster_view()).empty()) return nodes;
  for (const LaneAnswer& lane : survey.lanes) {
    if (!survey.Answers(lane.lane_id.node)) nodes.insert(lane.lane_id.node);
  }
  return nodes;
}

bool NeedsOnlyAnOwner(const Console& console, const wire::Take& take) {
  const RangeView* view = console.cluster_view().Find(take.range.bounds.start);
  return view != nullptr && view->id() == take.range.id && view->HasCopy() &&
         !WhyClosed(*view, console.state(), console.survey());
}

std::string Consequences(const Reopening& reopening) {
  const auto& [bounds, given_up, take, source, damage, bytes, sealed_above, cramped, disputed,
               whole_until] = reopening;
  std::string report;
  if (source == Reopening::Source::kBeforeSplit) {
    report += " Its keys go back to a copy from before it was split off.";
  } else if (source == Reopening::Source::kAcrossJoin) {
    report += " Its keys go back to a copy from the time of a join, or from before.";
  } else if (source == Reopening::Source::kNone) {
    report += " No copy of it was left, so it is empty.";
  }
  if (!damage.empty() && take->sole_copy) report += " Its only copy has a damaged file.";
  if (!disputed.empty())
    report += fmt::format(" Some of the keys {} may have wrong values.", disputed);
  if (!given_up.empty()) {
    report +=
        fmt::format(" It may have lost writes that only {} held.", fmt::join(given_up, " and "));
  }
  if (sealed_above) {
    report +=
        fmt::format(" The keys {} were being joined to it, and may have lost all writes since.",
                    Describe(*sealed_above));
  }
  return report;
}

std::string LackOfRoom(const Reopening& reopening) {
  if (reopening.cramped.empty()) return "";
  return fmt::format(" There may be too little room for it on {}.",
                     fmt::join(reopening.cramped, " and "));
}

absl::Status Failure(const Reopening& reopening, const absl::Status& cause) {
  return absl::UnavailableError(fmt::format(
      "could not reopen the range {}: {}{}{}", Describe(reopening.bounds),
      std::string(cause.message()), reopening.cramped.empty() ? "" : ".", LackOfRoom(reopening)));
}

// One reopening on its way. It ends as Cancelled if a copy has changed since the plan.
class Order {
 public:
  Order(const Recovery& recovery, Console& console, const Reopening& reopening)
      : recovery_(recovery), console_(console), reopening_(reopening), take_(*reopening.take) {}

  bool ended() const { return !absl::IsAborted(outcome_); }
  bool awaits_answer() const { return awaits_answer_; }

  // Acts on the console's last survey. The order must outlive the answer that it may then await.
  void Advance() { outcome_ = Attempt(); }

  // Tells how it has ended, or gives it up.
  absl::Status Conclude() {
    // Unless the damage is news, a new plan with the same nodes would do no better.
    if (absl::IsAborted(outcome_) || (absl::IsCancelled(outcome_) && !reopening_.damage.empty())) {
      const std::string damage = DamageInTheWay(take_, console_.survey());
      if (!damage.empty()) outcome_ = absl::FailedPreconditionError(damage);
    }
    if (absl::IsCancelled(outcome_)) return outcome_;
    if (!outcome_.ok()) return Failure(reopening_, outcome_);
    recovery_.tell("Reopened " + Report());
    return absl::OkStatus();
  }

 private:
  std::string Report() const {
    return fmt::format("the range {}.{}", Describe(reopening_.bounds), Consequences(reopening_));
  }

  absl::Status Attempt() {
    const std::string key = RecoveryOrderKey(take_.range.bounds);
    const ReopeningStage stage =
        StageOf(take_, lane_id_, console_.survey(), console_.cluster_view());
    if (stage.outdated) return absl::CancelledError();
    if (!lane_id_) {
      recovery_.announce("Reopening " + Report() + LackOfRoom(reopening_) +
                         CutTransactions(reopening_, console_.survey(),
                                         Duration(console_.loop().WallTime()) / 1ms));
    }
    if (stage.served != nullptr) {
      WEIR_TRY(WriteRoutes(console_.etcd(), {stage.served, 1}));
      return console_.CommitUnderLock({key});
    }
    // An order also expires by having been carried out, and the range may just be changing hands.
    if (expired_ && !NeedsOnlyAnOwner(console_, take_)) return absl::CancelledError();
    if (stage.lane == nullptr) return absl::UnavailableError("no compute node answers");
    if (!lane_id_) WEIR_TRY(console_.CommitUnderLock({key, RecoveryOrderValue(take_.epoch)}));
    lane_id_ = stage.lane->lane_id;
    if (stage.filling) console_.RenewPatience();
    if (expired_) return absl::AbortedError("it is reopened, but no compute node has taken it");
    awaits_answer_ = true;
    console_.BeginAsk(NodeClient::EndpointOf(*lane_id_), take_,
                      [this](const absl::StatusOr<Route>& answer) { OnAnswer(answer.status()); });
    return absl::AbortedError("the range keeps changing hands");
  }

  void OnAnswer(const absl::Status& answer) {
    awaits_answer_ = false;
    expired_ = absl::IsOutOfRange(answer);
    if (!answer.ok()) outcome_ = expired_ ? absl::AbortedError(answer.message()) : answer;
  }

  const Recovery& recovery_;
  Console& console_;
  const Reopening& reopening_;
  const wire::Take& take_;
  std::optional<LaneId> lane_id_;
  bool awaits_answer_ = false;
  bool expired_ = false;
  absl::Status outcome_;
};

void AwaitAnswers(Console& console, const std::deque<Order>& batch) {
  while (std::ranges::any_of(batch, &Order::awaits_answer)) console.loop().Turn(1s);
}

// How many of these may share their surveys. Any node could hold all their new copies at once.
size_t BatchSize(const Console& console, std::span<const Reopening> reopenings) {
  size_t count_max = 1 + console.cluster_view().ranges.size() / kRangesPerReopening;
  uint64_t bytes_max = kBatchBytesMax;
  for (const auto& [node, inventory] : console.survey().inventories) {
    if (!inventory.reply) continue;
    count_max = std::min(count_max, RoomForReplicas(*inventory.reply));
    bytes_max = std::min(bytes_max, inventory.reply->disk_bytes_for_puts);
  }
  size_t count = 1;
  for (uint64_t bytes = reopenings[0].bytes; count < std::min(count_max, reopenings.size());
       ++count) {
    bytes += reopenings[count].bytes;
    if (bytes > bytes_max) break;
  }
  return count;
}

std::deque<Order> BeginBatch(const Recovery& recovery, Console& console,
                             std::span<const Reopening> reopenings) {
  const Instant end = Now() + kBatchTimeMax;
  std::deque<Order> batch;
  for (const Reopening& reopening : reopenings) {
    batch.emplace_back(recovery, console, reopening).Advance();
    if (batch.back().ended() || Now() > end) break;
  }
  AwaitAnswers(console, batch);
  return batch;
}

absl::Status FinishBatch(Console& console, std::deque<Order>& batch) {
  const auto advance_all = [&]() -> absl::StatusOr<Route> {
    for (Order& order : batch) {
      if (order.ended()) continue;
      order.Advance();
      if (order.ended()) console.RenewPatience();
    }
    AwaitAnswers(console, batch);
    if (std::ranges::all_of(batch, &Order::ended)) return Route();
    return absl::AbortedError("");
  };
  absl::Status outcome = console.Persist(advance_all).status();
  if (absl::IsAborted(outcome)) outcome = absl::OkStatus();  // Each order knows its own obstacle.
  for (Order& order : batch) outcome.Update(order.Conclude());
  return outcome;
}

// The plan must come from the console's last look.
absl::Status CarryOut(const Recovery& recovery, Console& console,
                      const std::vector<Reopening>& reopenings) {
  if (reopenings.empty()) return absl::OkStatus();
  WEIR_TRY(RefusalIn(reopenings));
  WEIR_TRY(RecordInLineage(console, reopenings.front().take->epoch, recovery.access.local_dir));
  for (std::span<const Reopening> rest(reopenings); !rest.empty();) {
    WEIR_TRY(console.Refresh());
    std::deque<Order> batch = BeginBatch(recovery, console, rest.first(BatchSize(console, rest)));
    WEIR_TRY(FinishBatch(console, batch));
    rest = rest.subspan(batch.size());
  }
  recovery.tell(
      "A transaction across groups whose share in those keys was lost stays applied in its other "
      "groups. Check those before you send it again, even with a guard, or it applies there "
      "twice.");
  return absl::OkStatus();
}

// A node that is only cut off from this command may be part of a quorum that goes on serving, until
// its owner finds itself isolated. No such owner has had a lease since `quiet_since`.
absl::Status AwaitEndOfLeases(Console& console, Instant began, Instant& quiet_since, Tell tell) {
  for (bool told = false, owner_had_lease = false;; told = true) {
    const std::set<std::string> silent = SilentNodesToShutOut(console);
    // The lease may have been revoked just before this look.
    if (std::exchange(owner_had_lease, false)) quiet_since = console.surveyed_at();
    std::vector<std::string> leased;
    std::ranges::copy_if(silent, std::back_inserter(leased),
                         [&](const auto& node) { return console.state().leases.contains(node); });
    const auto is_memory = [&](const auto& node) {
      return console.survey().inventories.contains(node);
    };
    owner_had_lease = !std::ranges::stable_partition(leased, is_memory).empty();
    // A gap may have nodes that etcd does not list.
    const bool may_be_served = !silent.empty() || !Gaps(console.cluster_view()).empty();
    if (leased.empty() && (!may_be_served || console.surveyed_at() > quiet_since + kQuietTime))
      return absl::OkStatus();
    if (!leased.empty() && console.surveyed_at() > began + kExpiryTime) {
      return absl::FailedPreconditionError(
          fmt::format("etcd still hears from {}, which this command cannot reach; mend the "
                      "network, or stop each node that is to be given up",
                      fmt::join(leased, " and ")));
    }
    if (!told && !silent.empty())
      tell("Checking that the silent nodes no longer run, which takes some seconds.");
    console.Pause(kLookPause);
    WEIR_TRY(console.Refresh());
  }
}

// An owner that is cut off from etcd is not isolated if it reaches most of the memory nodes that it
// knows, and nothing tells which those are. So only its machine or the operator can rule it out.
absl::Status CheckNoOwnerIsLeft(const Console& console, const std::string& local_dir) {
  const Survey& survey = console.survey();
  std::vector<std::string> copies;
  std::vector<std::string> owners;
  for (const std::string& node : SilentNodesToShutOut(console)) {
    if (const LaneAnswer* lane = survey.FindLane({node})) {
      if (!lane->stopped && !console.state().IsLost(node)) owners.push_back(node);
    } else if (!survey.inventories.contains(node) || !survey.inventories.at(node).stopped) {
      copies.push_back(node);
    }
  }
  if (owners.empty() || copies.size() <= kReplicaCount / 2) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "{} may only be cut off, and would then go on serving the old data from {}. Mend the "
      "network, or make sure that each such compute node is stopped, and then run: {}",
      fmt::join(owners, " and "), fmt::join(copies, " and "),
      Command("node lost " + owners.front(), local_dir)));
}

bool HasKeysToReopen(const Console& console) {
  const auto is_closed = [&](const RangeView& view) {
    return WhyClosed(view, console.state(), console.survey()).has_value();
  };
  return std::ranges::any_of(console.cluster_view().ranges, is_closed) ||
         (console.state().record->formed && !Gaps(console.cluster_view()).empty());
}

// Every refusal that one look can show.
absl::Status FindRefusal(const Recovery& recovery, const Console& console) {
  const std::string& local_dir = recovery.access.local_dir;
  if (const auto left = FindLockout(console.state(), console.survey())) return left->error();
  if (!HasKeysToReopen(console)) return absl::OkStatus();
  WEIR_TRY(CheckAllCanBeReopened(console.state(), console.survey(), console.cluster_view(),
                                 local_dir, recovery.no_unlisted_nodes,
                                 recovery.accept_disputed_keys));
  WEIR_TRY(CheckNoOwnerIsLeft(console, local_dir));
  if (console.survey().EmptiestLane() == nullptr)
    return absl::FailedPreconditionError("no compute node answers; start one, and run this again");
  if (console.state().record->level < kSurvivorsLevel) {
    return absl::FailedPreconditionError(fmt::format(
        "an earlier release could not keep out the nodes that a recovery gives up, so first run "
        "`{}`. That sets level {} although it cannot end while keys are closed",
        Command("upgrade finish", local_dir), kSurvivorsLevel));
  }
  return CheckAllReachEtcd(console);
}

// Leaves the console with a look from which to plan.
absl::Status Prepare(const Recovery& recovery, Console& console) {
  const Instant began = Now();
  Instant quiet_since = began;
  for (std::optional<Instant> refused_at;; console.Pause(kLookPause)) {
    WEIR_TRY(console.Refresh());
    WEIR_TRY(AwaitEndOfLeases(console, began, quiet_since, recovery.tell));
    absl::Status refusal = FindRefusal(recovery, console);
    if (!refused_at) refused_at = Now();
    // A node may be about to register again, and a gap also shows while a range splits.
    const Duration patience = absl::IsAborted(refusal)                ? kRegisteringTime
                              : !Gaps(console.cluster_view()).empty() ? kGapPatience
                                                                      : 0s;
    if (refusal.ok() || Now() >= *refused_at + patience) return refusal;
  }
}

absl::Status CheckNoGapLasts(const Access& access, Console& console) {
  const absl::StatusOr<std::optional<Bounds>> gap = FindLastingGap(console);
  if (!gap.ok() || !*gap) return gap.status();
  return UnknownKeys(Describe(**gap), console.state(), console.survey(), access.local_dir);
}

// It waits a little, as the range below may just be changing hands.
absl::StatusOr<bool> IsAbandoned(Console& console, const Bounds& gap) {
  for (const Instant end = Now() + kGapPatience;; console.Pause(kLookPause)) {
    WEIR_TRY(console.Refresh());
    if (Has(AbandonedGaps(console.state(), console.survey(), console.cluster_view()), gap))
      return true;
    if (Now() > end || !Has(Gaps(console.cluster_view()), gap) ||
        !SilentMemoryNodes(console.state(), console.survey()).empty()) {
      return false;
    }
  }
}

// Returns how many there were.
absl::StatusOr<size_t> RefoundGaps(const Recovery& recovery, Console& console) {
  WEIR_TRY(console.Refresh());
  std::vector<Bounds> gaps;
  for (const Bounds& gap : Gaps(console.cluster_view())) {
    const absl::StatusOr<bool> abandoned = IsAbandoned(console, gap);
    WEIR_TRY(abandoned.status());
    if (*abandoned) gaps.push_back(gap);
  }
  size_t count = 0;
  if (!gaps.empty()) console.Pause(kGapPatience);
  for (const Bounds& gap : gaps) {
    const absl::StatusOr<bool> abandoned = IsAbandoned(console, gap);
    WEIR_TRY(abandoned.status());
    if (!*abandoned) continue;
    const std::string& local_dir = recovery.access.local_dir;
    if (!recovery.no_unlisted_nodes) return UnconfirmedGap(gap, console.survey(), local_dir);
    const std::vector<Reopening> reopenings =
        PlanRefounding(gap, console.state(), console.survey(), console.cluster_view(), local_dir,
                       recovery.accept_disputed_keys);
    WEIR_TRY(CarryOut(recovery, console, reopenings));
    ++count;
  }
  return count;
}

// A range that an interrupted run had begun may have been reopened even so.
absl::Status EndSettledRecoveryOrders(Console& console) {
  for (const Bounds& keys : SettledRecoveryOrders(console.state(), console.cluster_view())) {
    WEIR_TRY(console.CommitUnderLock({RecoveryOrderKey(keys)}));
  }
  return absl::OkStatus();
}

absl::Status ReopenAll(const Recovery& recovery, Console& console) {
  WEIR_TRY(Prepare(recovery, console));
  const std::vector<Reopening> reopenings = PlanReopenings(
      console.state(), console.survey(), console.cluster_view(), recovery.access.local_dir,
      recovery.no_unlisted_nodes, recovery.accept_disputed_keys);
  WEIR_TRY(CarryOut(recovery, console, reopenings));
  const absl::StatusOr<size_t> gap_count = RefoundGaps(recovery, console);
  WEIR_TRY(gap_count.status());
  WEIR_TRY(console.Refresh());
  WEIR_TRY(CheckNoGapLasts(recovery.access, console));
  if (reopenings.empty() && *gap_count == 0) {
    recovery.tell("No range is closed for fear of lost writes.");
  } else {
    recovery.tell("A memory node that took no part can start again only on empty folders.");
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status DeclareLost(const Access& access, const std::string& node, Tell tell) {
  Console console(access);
  WEIR_TRY(MarkLost(console, node));
  tell(node + " is declared lost.");
  const auto& members = console.state().members;
  const bool kept_data = !members.contains(node) || members.at(node).role == Role::kMemory;
  bool told = false;
  WEIR_TRY(Follow(access, console, "Replacing it", tell, [&]() -> absl::StatusOr<Progress> {
    if (!console.state().IsLost(node)) return RegisteredAgain(node);
    const Dependents left(console, node);
    if (left.moving > 0) return Progress{left.moving, left.copying};
    if (absl::Status heard = CheckNoneIsUnheard(console); kept_data && !heard.ok()) {
      if (!std::exchange(told, true)) tell("Waiting: " + std::string(heard.message()));
      return heard;
    }
    absl::StatusOr<std::optional<Bounds>> gap = std::nullopt;
    if (kept_data) gap = FindLastingGap(console);
    WEIR_TRY(gap.status());
    if (!console.state().IsLost(node)) return RegisteredAgain(node);
    TellWhatIsLeft(access, node, left, *gap, tell);
    return Progress{};
  }));
  return kept_data ? AwaitFeedRepair(access, console, tell) : absl::OkStatus();
}

absl::Status AcceptLoss(const Recovery& recovery) {
  Console console(recovery.access);
  WEIR_TRY(console.Refresh());
  const auto lockout = FindLockout(console.state(), console.survey());
  if (lockout && !lockout->refusing.empty()) return lockout->error();
  // Two at once could each give the same keys to other nodes.
  WEIR_TRY(
      console.Lock(kRecoveryKey, [&] { recovery.tell("Waiting for another recovery to end."); }));
  absl::Status outcome = ReopenAll(recovery, console);
  for (int count = 0; absl::IsCancelled(outcome); ++count) {
    if (count == kPlanCountMax) {
      return absl::UnavailableError(
          "the copies keep changing; see that all nodes reach each other, and run this again");
    }
    recovery.tell(
        "A memory node has come or gone or a copy has changed, so the rest is planned anew.");
    outcome = ReopenAll(recovery, console);
  }
  return outcome.ok() ? EndSettledRecoveryOrders(console) : outcome;
}

}  // namespace weir::control
