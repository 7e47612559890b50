#include "testing/sim/checks/auditor.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/base/lists.h"

namespace weir::sim {
namespace {

using wire::Standing;

template <class Nodes>
size_t IndexIn(const Nodes& nodes, const std::string& name) {
  return std::ranges::find(nodes, name, &Node::name) - nodes.begin();
}

// Stated apart from Votes: in a swap, a majority of both the old set and the new.
template <class Test>
bool IsQuorum(const std::vector<std::string>& set, bool swapping, Test test) {
  const auto most_of = [&](const std::vector<std::string>& nodes) {
    return 2 * std::ranges::count_if(nodes, test) > std::ssize(nodes);
  };
  if (!swapping) return most_of(set);
  return most_of({set[0], set[1], set[2]}) && most_of({set[0], set[1], set[3]});
}

}  // namespace

Auditor::Auditor(World& world, Cluster& cluster, bool losses_are_noticed,
                 std::function<void(const Moment&)> on_moment)
    : world_(world),
      cluster_(cluster),
      losses_are_noticed_(losses_are_noticed),
      on_moment_(std::move(on_moment)) {
  for (size_t compute = 0; compute < cluster.computes.size(); ++compute) {
    cluster.computes[compute]->set_watch(
        [this, compute](uint32_t lane, const auto& log) { WatchOwner(compute, lane, log); });
  }
  for (size_t memory = 0; memory < cluster.memories.size(); ++memory) {
    NodeAt(memory).set_watch([this, memory] {
      for (auto& [id, range] : ranges_) {
        CreditRegularMarks(range);
        const bool has_freed_note = HasFreedNote(range, memory);
        if (Refresh(range, memory) || has_freed_note) Audit(range);
      }
    });
    NodeAt(memory).set_mark_watch(
        [this, memory](RangeId id, bool covers_run) { return WatchMark(memory, id, covers_run); });
  }
}

// A mark covers what the replica held when it was asked. By the time that etcd has taken it, the
// replica may hold more, or be out of service.
Task Auditor::WatchMark(size_t memory, RangeId id, bool covers_run) {
  log::Rank covered = Holding::Of(*NodeAt(memory).service()->Find(id)).history.rank();
  if (covers_run) covered.first = UINT64_MAX;
  return [this, memory, id, covered] {
    if (!ranges_.contains(id)) return;
    Copy& copy = ranges_.at(id).copies[memory];
    copy.marked = std::max(copy.marked, covered);
  };
}

// Nobody asks for a mark of a buried copy, but a later mark of its node covers what it held
// durably.
void Auditor::CreditRegularMarks(Range& range) {
  for (size_t memory = 0; range.joined_away && memory < range.copies.size(); ++memory) {
    Copy& copy = range.copies[memory];
    if (!copy.unmarked_burial) continue;
    const auto [journal_end, rank] = *copy.unmarked_burial;
    if (NodeAt(memory).mark().journal_durable_end < journal_end) continue;
    copy.marked = std::max(copy.marked, rank);
    copy.unmarked_burial.reset();
  }
}

bool Auditor::HasFreedNote(Range& range, size_t memory) {
  const replica::Service* service = NodeAt(memory).service();
  if (service == nullptr) return false;
  const log::Rank noted = service->NoteOf(range.id).rank();
  return std::exchange(range.copies[memory].noted, noted) > noted;
}

// Also the ranges within its keys of which nobody knows any more.
void Auditor::AcceptLoss(const Descriptor& range, Epoch epoch) {
  given_up_below_[range.id] = epoch;
  for (const auto& [id, other] : ranges_) {
    if (range.bounds.Contains(other.first.bounds.start)) given_up_below_[id] = epoch;
  }
  std::erase_if(ranges_, [&](const auto& entry) {
    return IsGivenUp(entry.first, entry.second.reigns.rbegin()->first);
  });
}

bool Auditor::IsGivenUp(RangeId range, Epoch epoch) const {
  const auto below = given_up_below_.find(range);
  return below != given_up_below_.end() && epoch < below->second;
}

void Auditor::WatchOwner(size_t compute, uint32_t lane, const owner::Replicator& log) {
  if (IsGivenUp(log.range().id, log.epoch())) return;
  Range& range = ranges_[log.range().id];
  if (range.copies.empty()) {
    range.id = log.range().id;
    range.first = log.range();
    range.copies.resize(cluster_.memories.size());
  }
  // Whatever the owners of a sealed range still do, its keys are elsewhere.
  if (range.joined_away && log.state().sealed != 0) return;
  Reign& reign = ReignOf(range, compute, lane, log);
  if (reign.witnesses != log.state().witnesses) reign.witnesses = log.state().witnesses;
  if (log.commit() > reign.commit) {
    if (reign.commit < reign.reshaped_at && reign.reshaped_at <= log.commit()) {
      if (reign.reshaped_at > range.committed_set_at) {
        range.committed_set = reign.set;
        range.committed_set_at = reign.reshaped_at;
      }
      Phase phase = reign.commit < log.first_commit() ? Phase::kStarted : Phase::kReshaped;
      if (phase == Phase::kStarted && log.range().joined == log.epoch()) phase = Phase::kJoined;
      Announce(reign.sealed ? Phase::kSealed : phase, range, compute, std::nullopt);
    }
    reign.commit = log.commit();
    Commit(range, log);
    Audit(range);
  }
  if (!range.joined_away) CheckBeliefs(range, log);
  CheckPins(range, reign, log, cluster_.computes[compute]->host().Ticks(world_.now()));
  if (log.urgent() > reign.reshaped_at) {
    reign.reshaped_at = log.urgent();
    reign.set = log.range().replicas;
    if (log.state().sealed == 0) Announce(Phase::kReshaping, range, compute, std::nullopt);
  }
  if (log.state().sealed != 0 && !std::exchange(reign.sealed, true)) {
    Announce(Phase::kSealing, range, compute, std::nullopt);
  }
  const size_t intent_count = std::exchange(reign.intent_count, log.state().intents.size());
  if (intent_count != reign.intent_count) {
    const Phase phase = intent_count < reign.intent_count ? Phase::kPreparing : Phase::kClosing;
    Announce(phase, range, compute, std::nullopt);
  }
  const size_t delivery_count = std::exchange(reign.delivery_count, log.state().deliveries.size());
  if (delivery_count < reign.delivery_count)
    Announce(Phase::kDeciding, range, compute, std::nullopt);
  WatchKeys(range, reign, log);
}

// No two ranges' latest owners serve one key, and each owner of a key has a higher epoch than those
// before. Keys are gained only with a start record, so that is the time to look.
void Auditor::WatchKeys(Range& range, Reign& reign, const owner::Replicator& log) {
  if (!log.serving()) return;
  if (reign.keys != log.range().bounds) reign.keys = log.range().bounds;
  if (reign.sealed || std::exchange(reign.has_served, true)) return;
  const Bounds& keys = reign.first_keys;
  const auto overlaps = [&](const Bounds& other) { return !other.Intersect(keys).empty(); };
  const bool is_latest = &reign == &range.reigns.rbegin()->second;
  for (auto& [id, other] : ranges_) {
    if (id == range.id) continue;
    if (keys.Contains(other.first.bounds.start) && log.range().joined > other.first.joined) {
      other.joined_away = true;
    }
    if (!is_latest) continue;
    const Reign& latest = other.reigns.rbegin()->second;
    if (latest.has_served && !latest.sealed && overlaps(latest.keys)) {
      Fail(range, fmt::format("it serves keys that range {:016x} serves too", id));
    }
    for (auto later = other.reigns.lower_bound(log.epoch()); later != other.reigns.end(); ++later) {
      if (!later->second.has_served || !overlaps(later->second.first_keys)) continue;
      Fail(range, fmt::format("epoch {} serves keys after epoch {}", log.epoch(), later->first));
    }
  }
}

Auditor::Reign& Auditor::ReignOf(Range& range, size_t compute, uint32_t lane,
                                 const owner::Replicator& log) {
  const auto [entry, is_new] = range.reigns.try_emplace(log.epoch());
  Reign& reign = entry->second;
  if (is_new) {
    if (range.joined_away && log.epoch() > range.committed.epoch())
      Fail(range, "it was adopted unsealed after its join");
    reign = {.compute = compute,
             .lane = lane,
             .adopted = log.history(),
             .adopted_set = log.range().replicas,
             .adopted_swap = log.state().swapping,
             .reshaped_at = log.urgent(),
             .set = log.range().replicas,
             .first_keys = log.range().bounds};
    Announce(log.range().joined == log.epoch() ? Phase::kJoining : Phase::kAdopted, range, compute,
             std::nullopt);
    Audit(range);
  } else if (reign.compute != compute || reign.lane != lane ||
             reign.adopted.terms.back() != log.history().terms.back()) {
    Fail(range, fmt::format("epoch {} was won twice", log.epoch()));
  }
  return reign;
}

void Auditor::Commit(Range& range, const owner::Replicator& log) {
  log::History& committed = range.committed;
  if (range.HeldIn(log.history()) < std::min(log.commit(), committed.end.position)) {
    return Fail(range, fmt::format("epoch {} commits other records than were", log.epoch()));
  }
  for (const log::History::Term& term : log.history().terms) {
    if (committed.terms.empty() || (term.epoch > committed.epoch() && term.start < log.commit())) {
      committed.terms.push_back(term);
    }
  }
  committed.end.position = std::max(committed.end.position, log.commit());
  for (const owner::Follower& follower : log.followers()) {
    if (!follower.counts() || !follower.streaming()) continue;
    const size_t memory = IndexOf(follower.peer().name());
    Copy& copy = range.copies[memory];
    // A completion may be older than a loss.
    if (TicketWorks(follower) || (NodeAt(memory).loss_count() == 0 && !copy.freed)) {
      copy.counted = std::max(copy.counted, std::min(follower.held(), log.commit()));
    }
  }
}

bool Auditor::Refresh(Range& range, size_t memory) {
  Copy& copy = range.copies[memory];
  const MemoryNode& node = NodeAt(memory);
  replica::Replica* replica = node.service() ? node.service()->Find(range.id) : nullptr;
  if (node.service() == nullptr || (replica != nullptr && !replica->failure().empty())) {
    copy.holding.reset();
    return false;
  }
  const bool restarted = std::exchange(copy.boot_id, node.boot_id()) != node.boot_id();
  const uint64_t fingerprint = replica != nullptr ? Holding::Fingerprint(*replica) : 0;
  if (std::exchange(copy.fingerprint, fingerprint) == fingerprint && !restarted) return false;
  const std::optional<Holding> before =
      std::exchange(copy.holding, replica != nullptr ? Holding::Of(*replica) : Holding());
  if (!copy.holding->empty() && IsGivenUp(range.id, copy.holding->history.epoch())) {
    copy.holding.reset();
    copy.owed_to_rejoin = 0;
  } else if (restarted) {
    OnStart(range, memory);
  } else if (before && replica != nullptr) {
    OnChange(range, memory, *before, replica->holder());
  }
  return true;
}

void Auditor::OnStart(Range& range, size_t memory) {
  Copy& copy = range.copies[memory];
  const MemoryNode& node = NodeAt(memory);
  const Position committed = range.committed.end.position;
  if (std::exchange(copy.loss_count, node.loss_count()) != node.loss_count()) {
    copy.counted = 0;
    copy.suspect = true;
  }
  const bool quarantined = !copy.holding->empty() && !copy.holding->votes();
  if (quarantined || !node.took_token()) copy.owed = committed;
  copy.owed_to_rejoin.reset();
  if (copy.holding->votes() || copy.holding->fenced) copy.owed_to_rejoin = 0;
  if (quarantined) {
    Announce(Phase::kQuarantined, range, range.reigns.rbegin()->second.compute, memory);
  }
}

void Auditor::OnChange(Range& range, size_t memory, const Holding& before, const LaneId& holder) {
  Copy& copy = range.copies[memory];
  const Holding& now = *copy.holding;
  const std::string& name = NodeAt(memory).name();
  const size_t compute = holder.node.empty() ? range.reigns.rbegin()->second.compute
                                             : IndexIn(cluster_.computes, holder.node);
  if (now.fenced && !copy.owed_to_rejoin) {
    // The parent's log may have named a node that has not crashed since the split.
    const bool inherited = !range.first.bounds.start.empty() && copy.owed == 0;
    copy.owed_to_rejoin = inherited ? 0 : range.committed.end.position;
  }
  if (now.votes()) {
    if (!before.empty()) copy.owed = std::max(copy.owed, copy.owed_to_rejoin.value_or(0));
    copy.owed_to_rejoin = 0;
  }
  if (now.promised > before.promised && now.fenced) {
    if (now.promised > range.promised) Announce(Phase::kFenced, range, compute, memory);
    range.promised = std::max(range.promised, now.promised);
  }
  if (before.empty()) {
    if (!now.empty() && !now.votes()) Announce(Phase::kQuarantined, range, compute, memory);
    return;
  }
  if (now.votes() && !before.votes()) Announce(Phase::kRejoined, range, compute, memory);
  CheckSplits(range, memory, before);
  if (!now.empty()) return;
  // A recovery may reopen a sealed range whose join has been given up.
  const bool join_given_up = before.sealed && given_up_below_.contains(range.id);
  range.joined_away =
      range.joined_away || (now.buried && (join_given_up || JoinIsOnMajority(range)));
  if (now.buried && !range.joined_away) Fail(range, name + " has buried it before its join");
  if (!range.joined_away && Has(range.committed_set, name)) {
    Fail(range, name + " was freed, but is a member");
  }
  copy.freed = true;
  if (range.joined_away) {
    copy.unmarked_burial = {NodeAt(memory).service()->journal_durable_end(),
                            range.committed.RankAt(copy.counted)};
  }
  copy.owed = std::max(copy.owed, std::exchange(copy.counted, 0));
  now.buried ? Announce(Phase::kBuried, range, compute, memory)
             : Announce(Phase::kFreed, range, compute, std::nullopt);
}

// An owner may serve and be deposed within one turn, unseen. Its replicas show what it committed.
// One that is still there has been seen, and its own commit point decides.
bool Auditor::JoinIsOnMajority(const Range& upper) const {
  for (const auto& [id, lower] : ranges_) {
    for (const auto& [epoch, reign] : lower.reigns) {
      if (id == upper.id || epoch <= upper.reigns.begin()->first ||
          !reign.first_keys.Contains(upper.first.bounds.start) ||
          cluster_.computes[reign.compute]->HasLog(reign.lane, id, epoch)) {
        continue;
      }
      const log::History& adopted = reign.adopted;
      const auto holds = [&](const std::string& name) {
        const std::optional<Holding>& holding = lower.copies[IndexOf(name)].holding;
        return holding && log::CommonPrefix(adopted, holding->history) == adopted.end.position;
      };
      if (IsQuorum(reign.adopted_set, reign.adopted_swap, holds)) return true;
    }
  }
  return false;
}

void Auditor::Audit(Range& range) {
  for (size_t memory = 0; memory < range.copies.size(); ++memory) Refresh(range, memory);
  if (!range.joined_away) CheckLatestReign(range);
  for (size_t memory = 0; memory < range.copies.size(); ++memory) {
    if (!range.copies[memory].holding) continue;
    if (!range.joined_away) CheckCopy(range, memory);
    if (!range.joined_away || !range.copies[memory].holding->sealed) CheckAdoptable(range, memory);
  }
}

// While its ticket works, a replica holds as much of the owner's log as the owner believes.
void Auditor::CheckBeliefs(Range& range, const owner::Replicator& log) {
  for (const owner::Follower& follower : log.followers()) {
    const size_t memory = IndexOf(follower.peer().name());
    const std::optional<Holding>& holding = range.copies[memory].holding;
    const auto is_wrong = [&] {
      if (!holding) return false;
      // The owner may have dropped the last term that they share.
      const Position shared =
          std::max(log::CommonPrefix(log.history(), holding->history),
                   std::min(range.HeldIn(log.history()), range.HeldIn(holding->history)));
      return shared < std::max(follower.written(), follower.held());
    };
    if (!is_wrong() || !TicketWorks(follower)) continue;
    Audit(range);  // For what has arrived since the last look.
    if (is_wrong()) Fail(range, NodeAt(memory).name() + " holds less than its owner believes");
  }
}

// A pin ends on time, however often the range moves. With wrong clocks, it still ends once one
// owner has had it for its whole time, at the slowest pace.
void Auditor::CheckPins(const Range& range, Reign& reign, const owner::Replicator& log,
                        Duration ticks) {
  for (const log::Pin& pin : log.state().pins) {
    const Duration ttl = pin.ttl_ms * 1ms;
    const Duration made_at =
        pins_made_at_.try_emplace({pin.snapshot, pin.deadline}, world_.now()).first->second;
    const Duration due =
        world_.clocks_are_right() ? std::max(made_at + ttl, ticks) : ticks + 2 * ttl;
    const auto known = reign.pins_due.try_emplace({pin.snapshot, pin.deadline}, due).first;
    if (ticks > known->second + 1ms) Fail(range, "a pin has outlived its time");
  }
}

// Once an epoch is won, no earlier one commits more, or finds a majority that would let it.
void Auditor::CheckLatestReign(const Range& range) {
  const auto& [epoch, reign] = *range.reigns.rbegin();
  if (range.committed.epoch() < epoch && !range.AllIn(reign.adopted)) {
    Fail(range, fmt::format("the log that epoch {} adopted lacks committed records", epoch));
  }
  const auto unfenced = [&](const std::string& name) {
    const Copy& copy = range.copies[IndexOf(name)];
    return copy.holding && copy.holding->promised < epoch &&
           (copy.Votes() || (!copy.holding->empty() && NodeAt(IndexOf(name)).loss_count() == 0));
  };
  if (IsQuorum(reign.adopted_set, reign.adopted_swap, unfenced)) {
    Fail(range, fmt::format("epoch {} was won, but a majority has not promised it", epoch));
  }
}

void Auditor::CheckCopy(const Range& range, size_t memory) {
  const Copy& copy = range.copies[memory];
  const Holding& holding = *copy.holding;
  const MemoryNode& node = NodeAt(memory);
  const Position held = range.HeldIn(holding.history);
  if (held < std::min(holding.applied, range.committed.end.position)) {
    Fail(range, node.name() + " has applied records that did not commit");
  }
  // A former member may start again from an older checkpoint, if it owns up to that.
  const bool excused =
      holding.standing == Standing::kForgetful && !Has(range.committed_set, node.name());
  if (held < copy.counted && !excused) {
    Fail(range, node.name() + " lacks records for which it was counted");
  }
  if (held < copy.owed && holding.votes()) {
    Fail(range, node.name() + " votes before it has caught up");
  }
}

// A log that lacks committed records must not be the best of any basis that a take-over may use,
// now or after one node has gone back to an old disk or is declared lost.
void Auditor::CheckAdoptable(const Range& range, size_t memory) {
  const Holding& stale = *range.copies[memory].holding;
  const std::string& holder = NodeAt(memory).name();
  if (!Has(stale.set, holder) || range.AllIn(stale.history)) return;
  CheckRefuted(range, stale);
  size_t outranked = 0;
  std::vector<std::string> voters;
  size_t suspects = 0;
  size_t faultless = 0;
  for (const std::string& name : stale.set) {
    const Copy& copy = range.copies[IndexOf(name)];
    const std::optional<Holding>& other = copy.holding;
    if (!other || other->buried ||
        std::max(other->history.rank(), other->removal_mark) > stale.history.rank())
      continue;
    const bool forgetful =
        other->standing == Standing::kForgetful || other->standing == Standing::kUnvouched;
    const bool suspect = forgetful || (other->empty() && !copy.NeverHadIt());
    const bool lost_nothing = NodeAt(IndexOf(name)).loss_count() == 0;
    ++outranked;
    if (copy.Votes()) voters.push_back(name);
    suspects += suspect ? 1 : 0;
    faultless += (!forgetful && lost_nothing) || (!suspect && losses_are_noticed_) ? 1 : 0;
  }
  const size_t size = stale.set.size();
  const bool by_all =
      outranked == size && (suspects == 0 || (suspects == 1 && !ShowsSuccessorRange(range, stale)));
  const auto votes = [&](const std::string& name) { return Has(voters, name); };
  if ((stale.votes() && IsQuorum(stale.set, stale.swapping, votes)) || by_all) {
    Fail(range, fmt::format("the log on {} could be adopted, but lacks committed records", holder));
  } else if (faultless >= size - 1) {
    Fail(range, fmt::format("one old disk would let the stale log on {} be adopted", holder));
  }
}

// Nor after two nodes have gone back: three of those that it names know better, or two have marks.
void Auditor::CheckRefuted(const Range& range, const Holding& stale) {
  if (stale.set.size() < wire::kReplicaCount) return;
  const log::Rank rank = stale.history.rank();
  size_t refuting = 0;
  size_t marked = 0;
  for (size_t memory = 0; memory < range.copies.size(); ++memory) {
    const MemoryNode& node = NodeAt(memory);
    const std::optional<Holding>& other = range.copies[memory].holding;
    const bool is_member = Has(stale.set, node.name());
    const bool is_witness =
        Has(stale.witnesses.serving, node.name()) || Has(stale.witnesses.retired, node.name());
    if (!is_member && !is_witness) continue;
    const bool may_have_lost = node.service() == nullptr || node.loss_count() > 0;
    const bool by_copy = is_member && (!other || other->buried ||
                                       std::max(other->history.rank(), other->removal_mark) > rank);
    if (may_have_lost || by_copy ||
        (is_witness && node.service()->NoteOf(range.id).rank() > rank)) {
      ++refuting;
    }
    if (is_member && range.copies[memory].marked > rank) ++marked;
  }
  if (refuting < wire::kReplicaCount && marked < 2) {
    Fail(range, fmt::format("two old disks would let the stale log to {} be adopted", rank.second));
  }
}

// A take-over with a suspect in its basis hears what else those very nodes hold. Others may be
// silent.
bool Auditor::ShowsSuccessorRange(const Range& range, const Holding& stale) const {
  bool found = false;
  for (const std::string& name : stale.set) {
    replica::Service* service = NodeAt(IndexOf(name)).service();
    if (service == nullptr) continue;
    service->VisitReplicas(std::nullopt, [&](const Descriptor& other, Epoch, const LaneId&) {
      found = found || (other.id != range.id && other.bounds.Contains(range.first.bounds.start) &&
                        other.joined > stale.history.epoch());
    });
  }
  return found;
}

// A replica that was counted for a split record is one of the copies that the upper keys have.
void Auditor::CheckSplits(const Range& range, size_t memory, const Holding& before) {
  const Copy& copy = range.copies[memory];
  const MemoryNode& node = NodeAt(memory);
  for (const auto& [end, child] : before.unapplied_splits) {
    if (end > std::min(copy.counted, range.HeldIn(before.history)) ||
        std::ranges::count(copy.holding->unapplied_splits, child, &Holding::Split::child) > 0) {
      continue;
    }
    // A cleanup may not know that the split committed. By then the upper part has no use for it.
    const auto made = ranges_.find(child);
    if (copy.holding->buried && (made == ranges_.end() || made->second.joined_away ||
                                 !Has(made->second.committed_set, node.name()))) {
      continue;
    }
    replica::Replica* upper = node.service()->Find(child);
    if (upper == nullptr || (upper->contents() == nullptr && upper->removal_mark().empty())) {
      Fail(range, fmt::format("{} has dropped the split that makes {:016x}", node.name(), child));
    }
  }
}

void Auditor::Announce(Phase phase, const Range& range, size_t compute,
                       std::optional<size_t> memory) {
  Moment moment{phase, range.id, compute, memory};
  for (const std::string& name : range.reigns.rbegin()->second.set) {
    moment.members.push_back(IndexOf(name));
  }
  for (const log::Witness& witness : range.reigns.rbegin()->second.witnesses) {
    moment.witnesses.push_back(IndexOf(witness.node));
  }
  on_moment_(moment);
}

void Auditor::Fail(const Range& range, std::string_view what) {
  if (world_.failed()) return;
  world_.Note("committed: to {} in epoch {}", range.committed.end.position,
              range.committed.epoch());
  for (size_t memory = 0; memory < range.copies.size(); ++memory) {
    const Copy& copy = range.copies[memory];
    if (!copy.holding) continue;
    const Holding& holding = *copy.holding;
    world_.Note(
        "{}: standing {}, promised {}, applied {}, ends at {} in epoch {} on {}; holds {} "
        "of the committed log, was counted for {}, owes {}",
        NodeAt(memory).name(), static_cast<int>(holding.standing), holding.promised,
        holding.applied, holding.history.end.position, holding.history.epoch(),
        fmt::join(holding.set, " "), range.HeldIn(holding.history), copy.counted, copy.owed);
  }
  world_.Fail(fmt::format("audit: range {:016x}: {}", range.id, what));
}

bool Auditor::TicketWorks(const owner::Follower& follower) const {
  replica::Service* service = NodeAt(IndexOf(follower.peer().name())).service();
  const replica::Replica* replica = service ? service->Find(follower.ticket().range) : nullptr;
  return replica != nullptr && replica->Honours(follower.ticket());
}

size_t Auditor::IndexOf(const std::string& memory) const {
  return IndexIn(cluster_.memories, memory);
}

}  // namespace weir::sim
