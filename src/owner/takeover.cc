#include "owner/takeover.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/lists.h"

namespace weir::owner {
namespace {

using log::Tombstone;
using wire::Standing;

constexpr Duration kBackoffMax = 500ms;
// How many back-offs an attempt that has met trouble still waits for its other replies.
constexpr int kStragglerPatience = 10;
// The second round trip may take this much, and so many times what the first one did. A replica
// that falls silent between the two is then left out of the next attempt.
constexpr Duration kRecheckPatienceMin = 20ms;
constexpr int kRecheckPatience = 4;
// Until the back-off has grown to this, replicas that lack a new range are given time to apply the
// split. Copying the range instead leaves them suspect, and one real loss would then close it.
constexpr Duration kSplitBackoff = 256ms;

bool IsSuspect(const wire::Fence::Reply& reply) {
  return reply.standing == Standing::kEmpty || reply.standing == Standing::kForgetful;
}

}  // namespace

Takeover::Takeover(Lane& lane, wire::Take take, log::Rank own_commit, Done done)
    : lane_(lane),
      take_(std::move(take)),
      own_commit_(own_commit),
      done_(std::move(done)),
      nodes_(take_.range.replicas),
      committed_(own_commit),
      retry_(lane.loop, [this] {
        if (take_.yields && met_rival_) return std::exchange(done_, nullptr)(std::nullopt);
        backoff_ = std::min(2 * backoff_, kBackoffMax);
        Attempt();
      }) {
  std::erase_if(nodes_, [&](const auto& node) { return Has(take_.absent, node); });
  Attempt();
}

void Takeover::Attempt() {
  phase_.Renew();
  retry_.Cancel();
  if (const Fenced* best = BestOf(nodes_)) replicas_ = best->set;
  epoch_ = ++take_.epoch;
  began_ = lane_.loop.now();
  fenced_.clear();
  unanswered_ = 0;
  Ask(std::exchange(nodes_, {}));
  lost_writes_ = false;
}

void Takeover::Ask(const Names& nodes) {
  for (const std::string& node : nodes) {
    if (Has(nodes_, node)) continue;
    nodes_.push_back(node);
    ++unanswered_;
    wire::Fence fence{take_.range.id, epoch_, lane_.options.seat, /*take_over=*/true};
    if (take_.found && Has(take_.range.replicas, node)) fence.found = take_.range;
    fence.lost_writes = lost_writes_;
    lane_.PeerNamed(node).calls().Call(
        fence, phase_.Guard([this, node](const auto& result) { OnFenced(node, result); }));
  }
}

void Takeover::OnFenced(const std::string& node, const rpc::Result<wire::Fence::Reply>& result) {
  --unanswered_;
  if (!result.ok()) {
    obstacle_ = fmt::format("{} cannot be fenced: {}", node, result.detail);
  } else if (!result.reply.granted) {
    obstacle_ = fmt::format("{} has promised a later epoch", node);
    take_.epoch = std::max(take_.epoch, result.reply.promised);
    const Seat& holder = result.reply.holder;
    met_rival_ = met_rival_ || (!holder.node.empty() && holder != lane_.options.seat);
  } else if (const auto tombstone = Tombstone::Parse(result.reply.tombstone);
             tombstone && tombstone->final()) {
    return Bury(*tombstone);
  } else {
    Hear(node, result.reply);
  }
  // A new attempt may do better: an empty replica, say, may just not have applied a split yet.
  if (BestOf({node}) == nullptr) retry_.Within(kStragglerPatience * backoff_);
  Decide();
}

void Takeover::Hear(const std::string& node, const wire::Fence::Reply& reply) {
  std::optional<Descriptor> range = Descriptor{};
  if (reply.standing != Standing::kEmpty) range = log::RangeState::ParseRange(reply.state);
  const std::optional<Tombstone> tombstone =
      reply.tombstone.empty() ? Tombstone{} : Tombstone::Parse(reply.tombstone);
  if (!range || !tombstone) {
    obstacle_ = fmt::format("{} holds it in an unknown format", node);
    return;
  }
  fenced_[node] = {reply, range->replicas};
  if (take_.accept_loss) return;
  committed_ = std::max({committed_, tombstone->rank(), reply.history.RankAt(reply.applied)});
  Ask(range->replicas);
  Ask(tombstone->replicas);
}

// The copy that led here may be left over on a node that no log names.
void Takeover::Bury(const Tombstone& tombstone) {
  std::set<std::string> nodes = lane_.directory.MemoryNodes();
  nodes.insert(nodes_.begin(), nodes_.end());
  for (const std::string& node : nodes) {
    lane_.PeerNamed(node).calls().Call(wire::Bury{take_.range.id, tombstone}, [](const auto&) {});
  }
  std::exchange(done_, nullptr)(std::nullopt);
}

Epoch Takeover::SealOf(const Fenced* best) {
  if (best == nullptr) return 0;
  const std::optional<log::RangeState> state = log::RangeState::Parse(best->reply.state);
  return state ? state->sealed : 0;
}

// A range never gives up its first key, so it is over if another has that key by a later join.
bool Takeover::IsHeir(const Descriptor& other, const Fenced& best) const {
  if (other.id == take_.range.id || !other.bounds.Contains(take_.range.bounds.start)) return false;
  const log::History& history = best.reply.history;
  // Epoch 0 is that of a range that an operator is founding anew.
  if (history.epoch() == 0) return false;
  // A sealed range may have been taken again, in epochs beyond that of its join.
  const Epoch sealed = SealOf(&best);
  return other.joined > (sealed != 0 ? sealed : history.epoch());
}

// Every final tombstone may have gone with its disk.
bool Takeover::BuryIfJoinedAway(const Fenced* best) {
  const std::optional<Route> heir = lane_.directory.Find(take_.range.bounds.start);
  if (best == nullptr || !heir || !IsHeir(heir->range, *best)) return false;
  const log::History& history = best->reply.history;
  Bury({.epoch = history.epoch(), .commit = best->reply.applied, .history = history});
  return true;
}

void Takeover::Decide() {
  if (take_.accept_loss) {
    if (AllFenced(nodes_) && BestOf(nodes_) != nullptr) return Recheck(nodes_);
  } else {
    for (const auto& [node, fenced] : fenced_) {
      const Names& set = fenced.set;
      const Names voters = VotersOf(set);
      if (voters.size() > set.size() / 2 && Supports(voters, set)) return Recheck(voters);
      // Also if the voters are a majority: only a restarted replica may have the newest set.
      if (AllFenced(set) && !TooManySuspects(set) && Supports(set, set))
        return SearchIfSuspect(set);
    }
  }
  if (unanswered_ == 0) GiveUpAttempt();
}

Takeover::Names Takeover::VotersOf(Names nodes) const {
  std::erase_if(nodes, [&](const std::string& node) {
    return !fenced_.contains(node) || fenced_.at(node).reply.standing != Standing::kVoter;
  });
  return nodes;
}

bool Takeover::Supports(const Names& basis, const Names& set) const {
  const Fenced* best = BestOf(basis);
  return best != nullptr && best->set == set && best->reply.history.rank() >= committed_;
}

bool Takeover::AllFenced(const Names& nodes) const {
  return std::ranges::all_of(nodes, [&](const auto& node) { return fenced_.contains(node); });
}

// One may have lost writes, also of four: the next set, of three, may have committed on two. Of a
// new range, the others may never have had any: they missed the split, or have only copied the
// range since. So that may be true of all, unless some copy shows that the range has been served.
bool Takeover::TooManySuspects(const Names& set) const {
  size_t suspect_count = 0;
  bool complete = false;
  bool served = false;
  for (const std::string& node : set) {
    const wire::Fence::Reply& reply = fenced_.at(node).reply;
    suspect_count += IsSuspect(reply);
    complete = complete || reply.complete;
    const std::vector<log::History::Term>& terms = reply.history.terms;
    served = served || (!terms.empty() && reply.applied > terms.front().start);
  }
  if (served && suspect_count == set.size()) return true;
  return suspect_count > 1 && (complete || backoff_ < kSplitBackoff);
}

const Takeover::Fenced* Takeover::BestOf(const Names& nodes) const {
  const Fenced* best = nullptr;
  for (const std::string& node : nodes) {
    const auto it = fenced_.find(node);
    if (it == fenced_.end() || it->second.set.empty()) continue;
    if (best == nullptr || it->second.reply.history.rank() > best->reply.history.rank()) {
      best = &it->second;
    }
  }
  return best;
}

// One replica may merely have lagged, so it is not marked until the rest have been heard.
bool Takeover::LossIsUnrecorded() const {
  size_t fenced_count = 0;
  size_t suspect_count = 0;
  for (const auto& [node, fenced] : fenced_) {
    if (!Has(take_.range.replicas, node)) continue;
    ++fenced_count;
    suspect_count += IsSuspect(fenced.reply);
  }
  return fenced_count > take_.range.replicas.size() / 2 && suspect_count < 2;
}

void Takeover::GiveUpAttempt() {
  const Fenced* best = BestOf(nodes_);
  const bool falls_short = best != nullptr && best->reply.history.rank() < own_commit_ &&
                           committed_ == own_commit_ && !take_.accept_loss;
  sole_witness_ = falls_short && LossIsUnrecorded();
  const bool all_heard = AllFenced(best == nullptr || take_.accept_loss ? nodes_ : best->set);
  // An unsealed log may not know that its last split committed, and a node that is away may.
  if ((all_heard || SealOf(best) != 0) && BuryIfJoinedAway(best)) return;
  if (!all_heard) return RetrySoon(obstacle_);
  if (take_.accept_loss) {
    take_.found = true;
    return RetrySoon("no replica holds it");
  }
  // The replicas must remember this, or the next lane to try would serve what is left.
  lost_writes_ = falls_short && AllFenced(take_.range.replicas);
  RetrySoon("most of its replicas may have lost writes; `weir recover --accept-loss` reopens it");
}

// What it finds only bars the log: a copy on a node that was given up must not bury a live range.
void Takeover::SearchIfSuspect(const Names& basis) {
  const auto suspect = [&](const std::string& node) { return IsSuspect(fenced_.at(node).reply); };
  if (std::ranges::none_of(basis, suspect)) return Recheck(basis);
  const Fenced* best = BestOf(basis);
  if (BuryIfJoinedAway(best)) return;
  phase_.Renew();
  retry_.Cancel();
  heir_on_.clear();
  const auto visit = [this, best](const std::string& node, const wire::ReplicaSummary& copy) {
    const auto [epoch, end] = best->reply.history.rank();
    if (IsHeir(copy.route.range, *best)) heir_on_ = node;
    if (copy.route.range.id == take_.range.id && copy.route.epoch >= epoch && copy.applied > end) {
      committed_ = std::max(committed_, {epoch, copy.applied});
      if (!Has(nodes_, node)) nodes_.push_back(node);
    }
  };
  search_.emplace(lane_, basis, visit, [this, basis](const std::set<std::string>& missing) {
    if (!missing.empty()) {
      return RetrySoon(fmt::format("a replica has lost data, and no answer comes from {}",
                                   fmt::join(missing, ", ")));
    }
    if (!heir_on_.empty()) return RetrySoon(heir_on_ + " holds the range that it was joined to");
    if (!Supports(basis, basis)) return RetrySoon("another node holds a later log");
    Recheck(basis);
  });
}

void Takeover::Recheck(const Names& basis) {
  phase_.Renew();
  retry_.After(std::max({kRecheckPatienceMin, kStragglerPatience * backoff_,
                         kRecheckPatience * (lane_.loop.now() - began_)}));
  unanswered_ = basis.size();
  for (const std::string& node : basis) {
    const auto on_checked = [this, basis](const auto& result) {
      met_rival_ = met_rival_ || result.code == rpc::Code::kRevoked;
      if (!result.ok()) return RetrySoon("a replica was fenced again or restarted");
      if (--unanswered_ == 0) Adopt(basis);
    };
    lane_.PeerNamed(node).calls().Call(wire::Advance{fenced_.at(node).reply.ticket},
                                       phase_.Guard(on_checked));
  }
}

void Takeover::Adopt(const Names& basis) {
  retry_.Cancel();
  if (BuryIfJoinedAway(BestOf(basis))) return;
  const wire::Fence::Reply& best = BestOf(basis)->reply;
  std::optional<log::RangeState> state = log::RangeState::Parse(best.state);
  if (!state) return RetrySoon("a replica's state has an unknown format");
  Adoption adoption{epoch_, std::move(*state), best.applied};
  for (const std::string& node : basis) adoption.fenced[node] = std::move(fenced_.at(node).reply);
  if (take_.accept_loss) adoption.decree = take_.range;
  std::exchange(done_, nullptr)(std::move(adoption));
}

void Takeover::RetrySoon(std::string obstacle) {
  obstacle_ = std::move(obstacle);
  spdlog::debug("range {:016x}: epoch {} is not won: {}", take_.range.id, epoch_, obstacle_);
  phase_.Renew();
  // At random, so that two contenders do not keep fencing each other.
  retry_.After(Duration(lane_.loop.Random() % backoff_.count()));
}

}  // namespace weir::owner
