#include "testing/sim/actors/planner.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/base/lists.h"
#include "testing/sim/checks/holding.h"

namespace weir::sim {
namespace {

// An answer counts for this many survey periods.
constexpr int kPatience = 4;
constexpr int kJoinTryCount = 3;

// Whether the bounds follow one another from the first key to the last.
bool Tile(std::vector<Bounds> all) {
  std::ranges::sort(all, {}, &Bounds::start);
  std::string next;
  for (const Bounds& bounds : all) {
    if (bounds.start != next) return false;
    next = bounds.end;
    if (next.empty()) return &bounds == &all.back();
  }
  return false;
}

bool Votes(const wire::ReplicaSummary* replica) {
  return replica != nullptr && replica->standing == wire::Standing::kVoter &&
         replica->failure.empty();
}

bool VotesOnEveryKey(const std::vector<wire::ReplicaSummary>& replicas) {
  std::vector<Bounds> all;
  for (const wire::ReplicaSummary& replica : replicas) {
    if (!Votes(&replica)) return false;
    all.push_back(replica.route.range.bounds);
  }
  return Tile(std::move(all));
}

// A copy may rejoin before it has applied a split, and the upper part must then rejoin by itself.
bool HasMadeEverySplit(const Cluster& cluster, const std::vector<wire::ReplicaSummary>& replicas) {
  bool all = true;
  for (const auto& node : cluster.memories) {
    if (node->service() == nullptr) continue;
    std::vector<RangeId> held;
    node->service()->VisitReplicas(std::nullopt, [&](const Descriptor& range, Epoch,
                                                     const LaneId&) { held.push_back(range.id); });
    for (const RangeId range : held) {
      const auto id = [](const wire::ReplicaSummary& copy) { return copy.route.range.id; };
      all = all && std::ranges::count(replicas, range, id) > 0 &&
            Holding::Of(*node->service()->Find(range)).unapplied_splits.empty();
    }
  }
  return all;
}

// An inventory shows only the applied one, but a take-over needs a quorum of this one.
std::vector<std::string> NewestSet(const MemoryNode& node, RangeId range) {
  replica::Replica* replica = node.service() ? node.service()->Find(range) : nullptr;
  return replica != nullptr ? Holding::Of(*replica).set : std::vector<std::string>();
}

std::string Describe(const Descriptor& range) {
  return fmt::format("range {:016x} [{}, {}) on {}", range.id, range.bounds.start, range.bounds.end,
                     fmt::join(range.replicas, " "));
}

std::string DescribeStandings(const std::vector<wire::ReplicaSummary>& replicas) {
  constexpr std::array kNames = {"voter", "restarted", "forgetful", "empty", "unvouched"};
  std::string text;
  for (const wire::ReplicaSummary& replica : replicas) {
    text += fmt::format(" {:04x}.. {}", replica.route.range.id >> 48,
                        kNames.at(static_cast<size_t>(replica.standing)));
  }
  return text;
}

}  // namespace

const wire::ReplicaSummary* Planner::Memory::CopyOf(RangeId range) const {
  const auto copy =
      std::ranges::find(answer, range, [](const auto& held) { return held.route.range.id; });
  return copy == answer.end() ? nullptr : &*copy;
}

Planner::Planner(Network& network, const Settings& settings, Cluster& cluster)
    : Node(network, settings, "planner"),
      cluster_(cluster),
      loop_(process_.emplace(network, host_).AddLoop()),
      timer_(loop_, [this] { Survey(); }),
      adopts_(settings.planner_adopts) {
  for (const auto& node : cluster.computes) {
    for (uint32_t lane = 0; lane < settings.compute_lanes; ++lane) {
      lanes_.emplace_back().caller = std::make_unique<rpc::Caller>(
          loop_, io::Endpoint{node->name(), io::Service::kOwner, lane});
    }
  }
  for (const auto& node : cluster.memories) {
    memories_.emplace_back().caller =
        std::make_unique<rpc::Caller>(loop_, io::Endpoint{node->name(), io::Service::kReplica});
    if (memories_.size() <= wire::kReplicaCount) first_range_.replicas.push_back(node->name());
  }
  last_chosen_ = first_range_.id = world().chance().Bits() | 1;
  timer_.After(1us);
}

void Planner::StartCompute(ComputeNode& node, bool with_routes) {
  node.Start();
  // A real node reads the level before it serves. The other runs let it rise later, as in an
  // upgrade.
  if (settings_.wallet_count > 0) node.directory()->RaiseLevel(settings_.level);
  world().After(world().chance().Spread(1us, period()), [this, &node] {
    if (node.directory() == nullptr) return;
    for (const auto& peer : cluster_.memories) {
      node.directory()->SetAddress(peer->name(), peer->name());
      node.directory()->AddMemoryNode(peer->name());
      node.directory()->SetLost(peer->name(), lost_.contains(peer->name()));
    }
    for (const auto& peer : cluster_.computes) {
      node.directory()->SetAddress(peer->name(), peer->name());
    }
    node.directory()->SetRoster(cluster_.Roster());
    node.directory()->RaiseLevel(settings_.level);
  });
  if (with_routes) TellRoutes(node);
}

void Planner::TellRoutes(ComputeNode& node) {
  for (const auto& [id, range] : ranges_) {
    if (range.served) Tell(node, range.route);
  }
  if (!recovery_orders_.epochs().empty()) TellRecoveryOrders(node);
}

void Planner::SetRecoveryOrder(const Bounds& bounds, Epoch epoch) {
  recovery_orders_.Set(bounds, epoch);
  for (const auto& node : cluster_.computes) TellRecoveryOrders(*node);
}

void Planner::TellRecoveryOrders(ComputeNode& node) {
  world().At(NewsTime(), [this, &node] {
    if (node.directory() != nullptr) node.directory()->Learn(recovery_orders_);
  });
}

void Planner::TakeAny(size_t count) {
  if (!founded_) return;
  const auto& all = !joined_.empty() && world().chance().OneIn(8) ? joined_ : ranges_;
  last_chosen_ = std::next(all.begin(), world().chance().Below(all.size()))->first;
  for (size_t i = 0; i < count; ++i) TakeAgain();
}

void Planner::Choose(RangeId range) {
  if (ranges_.contains(range) || joined_.contains(range)) last_chosen_ = range;
}

void Planner::ChooseNeighbour() {
  if (!founded_) return;
  const Bounds& bounds = chosen().route.range.bounds;
  const bool above = world().chance().OneIn(2);
  for (const auto& [id, range] : ranges_) {
    const Bounds& other = range.route.range.bounds;
    if (above ? other.start == bounds.end : other.end == bounds.start) last_chosen_ = id;
  }
}

const Planner::Range& Planner::chosen() const {
  return ranges_.contains(last_chosen_) ? ranges_.at(last_chosen_) : joined_.at(last_chosen_);
}

void Planner::TakeAgain() {
  if (founded_ && !world().calm()) Take(chosen());
}

void Planner::Split(std::string key) {
  if (!joined_.empty() && world().chance().OneIn(2)) {
    const auto former = std::next(joined_.begin(), world().chance().Below(joined_.size()));
    key = former->second.route.range.bounds.start;
  }
  SplitAt(key);
}

void Planner::SplitAt(const std::string& key) {
  if (ranges_.size() >= settings_.range_count_max) return;
  const wire::Split split{key, /*reserved=*/world().chance().OneIn(16)};
  // Every lane that has claimed the key, so deposed owners are asked too.
  for (Lane& lane : lanes_) {
    const auto claims = [&](const auto& owned) { return owned.route.range.bounds.Contains(key); };
    const auto owns = [&](const auto& range) {
      return claims(range.second) && lane.Is(range.second.route.owner);
    };
    if (std::ranges::none_of(lane.answer, claims) && std::ranges::none_of(ranges_, owns)) continue;
    world().Note("asks {}/{} to split at {}", lane.caller->endpoint().address,
                 lane.caller->endpoint().lane, key);
    lane.caller->Call(split, [this](const rpc::Result<Route>& result) {
      if (result.ok()) Learn(result.reply);
    });
  }
}

void Planner::JoinAround() {
  if (!founded_ || world().calm()) return;
  Chance& chance = world().chance();
  std::vector<Route> run;
  run.reserve(ranges_.size());
  for (const auto& [id, range] : ranges_) run.push_back(range.route);
  const auto start = [](const Route& route) { return route.range.bounds.start; };
  std::ranges::stable_sort(run, {}, start);
  const size_t place =
      std::ranges::lower_bound(run, start(chosen().route), {}, start) - run.begin();
  run.resize(std::min(run.size(), std::max<size_t>(place, 1) + chance.Between(1, 2)));
  run.erase(run.begin(), run.end() - std::min(run.size(), chance.Between(2, 4)));
  if (run.size() < 2) return;
  const LaneId owner = chance.Pick(run).owner;
  const auto found = std::ranges::find_if(lanes_, [&](const Lane& one) { return one.Is(owner); });
  rpc::Caller& lane = *(found != lanes_.end() ? *found : chance.Pick(lanes_)).caller;
  world().Note("wants {} ranges from {} on joined at {}/{}", run.size(), start(run.front()),
               lane.endpoint().address, lane.endpoint().lane);
  const auto unanswered = std::make_shared<size_t>(run.size());
  for (const Route& route : run) {
    lane.Call(wire::Take{route.range, route.epoch}, [=, this, &lane](const auto& result) {
      if (result.ok()) Learn(result.reply);
      if (--*unanswered > 0) return;
      // From the top, so that several may be sealed before any is joined.
      for (size_t i = run.size() - 1; i > 0; --i) Join(lane, run[i].range.id, kJoinTryCount);
    });
  }
}

void Planner::Join(rpc::Caller& lane, RangeId range, int try_count) {
  if (world().calm() || try_count == 0) return;
  lane.Call(wire::Join{range}, [=, this, &lane](const auto& result) {
    world().Note("range {:016x} is {}sealed {}", range, result.ok() ? "" : "not ", result.detail);
    if (result.ok()) return;
    world().After(settings_.physics.latency + settings_.physics.disk_delay,
                  [=, this, &lane] { Join(lane, range, try_count - 1); });
  });
}

// A range never gives up its first key, and only what has held that key since has a later join.
void Planner::NoticeJoins() {
  for (auto range = ranges_.begin(); range != ranges_.end();) {
    const Descriptor& known = range->second.route.range;
    const bool has_successor_range = std::ranges::any_of(ranges_, [&](const auto& other) {
      const Descriptor& successor_range = other.second.route.range;
      return other.second.served && successor_range.joined > known.joined &&
             successor_range.bounds.Contains(known.bounds.start);
    });
    if (!has_successor_range) {
      ++range;
      continue;
    }
    world().Note("learns that {} was joined", Describe(known));
    if (!world().calm() && world().chance().OneIn(settings_.resplit_odds)) {
      world().After(world().chance().Spread(1us, period()), [this, key = known.bounds.start] {
        if (!world().calm()) SplitAt(key);
      });
    }
    joined_.insert(ranges_.extract(range++));
  }
}

template <class Request>
void Planner::AskClaimants(const Request& request) {
  for (Lane& lane : lanes_) {
    const auto claims = [&](const auto& owned) { return owned.route.range.id == request.range; };
    if (std::ranges::any_of(lane.answer, claims)) lane.caller->Call(request, [](const auto&) {});
  }
}

void Planner::ReconfigureAny() {
  TakeAny(0);
  ReconfigureAgain();
}

void Planner::ReconfigureAgain() {
  if (!founded_ || world().calm()) return;
  std::vector<std::string> wanted;
  while (wanted.size() < wire::kReplicaCount) {
    const std::string& node = world().chance().Pick(memories_).name();
    if (!Has(wanted, node)) wanted.push_back(node);
  }
  world().Note("wants range {:016x} on {}", last_chosen_, fmt::join(wanted, " "));
  AskClaimants(wire::Reconfigure{last_chosen_, chosen().route.range.replicas, wanted});
}

// Frees copies at every chance, on old news too. Sets of four are left standing during the storm.
void Planner::Tidy(const Range& range) {
  const Descriptor& known = range.route.range;
  for (const Memory& memory :
       std::span(memories_).subspan(world().calm() ? 0 : settings_.untidy_count)) {
    if (memory.CopyOf(known.id) != nullptr && !Has(known.replicas, memory.name()) &&
        memory.name() != spared_) {
      AskClaimants(wire::Evict{known.id, memory.name()});
    }
  }
  if (!world().calm() && !Has(known.replicas, exile_)) return;
  std::vector<std::string> wanted = known.replicas;
  for (const Memory& memory : memories_) {
    if (!Has(wanted, memory.name())) wanted.push_back(memory.name());
  }
  std::erase(wanted, exile_);
  wanted.resize(wire::kReplicaCount);
  if (!home_.empty() && known.bounds.Contains(home_key_)) wanted = home_;
  AskClaimants(wire::Reconfigure{known.id, known.replicas, wanted});
}

void Planner::SetLost(const std::string& name, bool lost) {
  if (lost ? !lost_.insert(name).second : lost_.erase(name) == 0) return;
  world().Note("{} is {} lost", name, lost ? "declared" : "no longer");
  for (const auto& node : cluster_.computes) {
    // For as long as any compute node takes it for lost, it counts as a loss.
    const bool prompt = !lost && !settings_.beyond_promises;
    world().At(prompt ? world().now() : NewsTime(), [this, &node, name] {
      if (node->directory() != nullptr) node->directory()->SetLost(name, lost_.contains(name));
    });
  }
}

control::ClusterState Planner::State() const {
  control::ClusterState state = {.record = {{.first_range = first_range_, .formed = founded_}}};
  for (const auto& node : cluster_.computes) {
    state.members[node->name()] = {.name = node->name(),
                                   .address = node->name(),
                                   .lanes = static_cast<uint32_t>(settings_.compute_lanes)};
  }
  for (const auto& node : cluster_.memories) {
    state.members[node->name()] = {.name = node->name(),
                                   .role = control::Role::kMemory,
                                   .address = node->name(),
                                   .lost = lost_.contains(node->name())};
  }
  for (const auto& [id, range] : ranges_) {
    if (range.served) state.routes[id] = range.route;
  }
  state.recovery_orders = recovery_orders_;
  return state;
}

void Planner::Believe(const control::ClusterView& cluster_view) {
  for (const control::RangeView& view : cluster_view.ranges) {
    if (!view.tentative && joined_.erase(view.id()) > 0) ranges_[view.id()] = {.route = view.route};
  }
  for (const RangeId id : cluster_view.obsolete) joined_.insert(ranges_.extract(id));
  // The real planner has no memory of its own.
  std::erase_if(ranges_, [&](const auto& range) {
    const control::RangeView* view = cluster_view.Find(range.second.route.range.bounds.start);
    return !range.second.served &&
           (view == nullptr || view->tentative || view->id() != range.first);
  });
}

void Planner::Suspect(size_t memory, bool of_loss) {
  memories_[memory].steady = false;
  memories_[memory].crashed_at = world().now();
  if (!of_loss) return;
  memories_[memory].whole = false;
  memories_[memory].suspected_at = world().now();
}

bool Planner::SomeVoteIsMissing() const {
  for (const auto& [id, range] : ranges_) {
    // The last change that an owner reported may have reached none of the members.
    std::vector<std::string> expected_on = range.route.range.replicas;
    for (size_t index = 0; index < memories_.size(); ++index) {
      const Memory& member = memories_[index];
      const wire::ReplicaSummary* copy = member.CopyOf(id);
      if (!Votes(copy) || !Has(range.route.range.replicas, member.name())) continue;
      std::ranges::copy(copy->route.range.replicas, std::back_inserter(expected_on));
      const std::vector<std::string> newest = NewestSet(*cluster_.memories[index], id);
      if (Has(newest, exile_)) std::ranges::copy(newest, std::back_inserter(expected_on));
    }
    for (const Memory& memory : memories_) {
      const wire::ReplicaSummary* copy = memory.CopyOf(id);
      const bool expected = copy != nullptr || Has(expected_on, memory.name());
      if (memory.name() != exile_ && expected && !Votes(copy)) return true;
    }
  }
  return false;
}

bool Planner::OnlyExileCanRepair() const {
  return std::ranges::any_of(ranges_, [&](const auto& range) {
    const std::vector<std::string>& members = range.second.route.range.replicas;
    std::vector<const wire::ReplicaSummary*> copies;
    for (const Memory& memory : memories_) {
      const wire::ReplicaSummary* copy = memory.CopyOf(range.first);
      if (copy != nullptr && Has(members, memory.name())) copies.push_back(copy);
    }
    std::ranges::sort(copies, {}, &wire::ReplicaSummary::applied);
    const bool alone_ahead =
        copies.size() == 1 || (copies.size() == 2 && copies[0]->applied < copies[1]->applied);
    return Has(members, exile_) && alone_ahead && copies.back()->damage.starts_with("no peer");
  });
}

Duration Planner::period() const {
  if (world().calm()) return 20ms;
  return std::max(settings_.survey_period, 4 * settings_.physics.latency);
}

void Planner::Survey() {
  timer_.After(period());
  if (!founded_) return Found();
  for (auto& [id, range] : ranges_) {
    if (!adopts_ || world().now() < range.next_take) continue;
    if (FindOwner(range, world().now() - kPatience * period()) != nullptr) continue;
    // Once calm, it gives a take-over the time to answer.
    range.next_take = world().now() + (world().calm() ? 1200ms : kPatience * period());
    Take(range);
  }
  if (memories_.size() > wire::kReplicaCount) {
    for (const auto& [id, range] : ranges_) Tidy(range);
    // A node may have lost a removal mark, which matters for as long as any stale copy is about.
    for (Memory& memory : memories_) {
      memory.whole = memory.whole || (exile_.empty() && Diagnose(memory.suspected_at).empty());
      memory.steady = memory.steady || Diagnose(memory.crashed_at).empty();
    }
  }
  FreeSpentNotes();
  for (Lane& lane : lanes_) AskLane(lane);
  for (size_t index = 0; index < memories_.size(); ++index) AskMemory(index);
}

void Planner::FreeSpentNotes() {
  quorum::SpentNotes::Inventories all;
  for (const Memory& memory : memories_) {
    if (lost_.contains(memory.name())) continue;
    if (!inventories_.contains(memory.name())) return;
    all[memory.name()] = &inventories_.at(memory.name());
  }
  std::map<std::string, uint64_t> marked_ends;
  for (const auto& node : cluster_.memories) {
    // At other times, regular marks would only make old disks easier to notice.
    if (spent_notes_.awaits_marks() && node->service() != nullptr && world().chance().OneIn(3))
      node->LeaveRegularMark();
    marked_ends[node->name()] = node->mark().journal_durable_end;
  }
  const quorum::SpentNotes::ByNode spent =
      spent_notes_.Find(all, [&](const std::string& node) { return marked_ends.at(node); });
  for (Memory& memory : memories_) {
    if (!spent.contains(memory.name())) continue;
    memory.caller->Call(wire::FreeNotes{spent.at(memory.name())}, [](const auto& /*result*/) {});
  }
  inventories_.clear();
  notes_swept_at_ = world().now();
}

void Planner::AskLane(Lane& lane) {
  if (std::exchange(lane.asked, true)) return;
  lane.caller->Call(wire::Report{}, [this, &lane, asked_at = world().now()](const auto& result) {
    lane.asked = false;
    lane.answer_asked_at = asked_at;
    lane.answer = result.reply.ranges;
    for (const wire::OwnedRange& owned : lane.answer) {
      if (owned.serving) Learn(owned.route);
    }
  });
}

void Planner::AskMemory(size_t index) {
  Memory& memory = memories_[index];
  if (std::exchange(memory.asked, true)) return;
  const MemoryNode& node = *cluster_.memories[index];
  memory.caller->Call(wire::Inventory{}, [this, &memory, &node, boot_id = node.boot_id(),
                                          asked_at = world().now()](const auto& result) {
    memory.asked = false;
    memory.answer_asked_at = asked_at;
    if (world().trace() != Trace::kNothing && result.ok()) {
      const std::string standings = DescribeStandings(result.reply.replicas);
      if (standings != DescribeStandings(memory.answer)) {
        world().Note("{} holds{}", node.name(), standings);
      }
    }
    memory.answer = result.reply.replicas;
    if (result.ok() && asked_at > notes_swept_at_) inventories_[memory.name()] = result.reply;
    if (!result.ok()) memory.answer_asked_at = Duration::min();
    if (memories_.size() == wire::kReplicaCount && node.boot_id() == boot_id &&
        !(memory.whole && memory.steady) && VotesOnEveryKey(memory.answer) &&
        HasMadeEverySplit(cluster_, memory.answer)) {
      memory.whole = memory.steady = true;
    }
    for (const wire::ReplicaSummary& replica : memory.answer) {
      const RangeId id = replica.route.range.id;
      if (replica.standing == wire::Standing::kEmpty || joined_.contains(id)) continue;
      if (ranges_.try_emplace(id, Range{.route = replica.route}).second) NoticeJoins();
    }
  });
}

void Planner::Found() {
  if (std::exchange(founding_, true)) return;
  const wire::Take take = {.range = first_range_, .found = true};
  world().chance().Pick(lanes_).caller->Call(take, [this](const rpc::Result<Route>& result) {
    founding_ = false;
    founded_ = result.ok();
    if (founded_) Learn(result.reply);
  });
}

void Planner::Take(const Range& range) {
  rpc::Caller& caller = *world().chance().Pick(lanes_).caller;
  wire::Take take = {.range = range.route.range, .epoch = range.route.epoch};
  if (!world().calm() && world().chance().OneIn(8)) take.epoch = 0;
  // Any copy's idea of the set must do, however old.
  const wire::ReplicaSummary* copy = world().chance().Pick(memories_).CopyOf(take.range.id);
  if (copy != nullptr && world().chance().OneIn(2))
    take.range.replicas = copy->route.range.replicas;
  world().Note("asks {}/{} to take {} after epoch {}", caller.endpoint().address,
               caller.endpoint().lane, Describe(take.range), take.epoch);
  caller.Call(take, [this](const rpc::Result<Route>& result) {
    if (result.ok()) return Learn(result.reply);
    world().Note("a take failed with code {}: {}", static_cast<int>(result.code),
                 Printable(result.detail));
  });
}

void Planner::Learn(const Route& route) {
  if (joined_.contains(route.range.id)) return;
  Range& range = ranges_[route.range.id];
  if (range.served && route.epoch == range.route.epoch && route.owner != range.route.owner) {
    world().Fail(
        fmt::format("two lanes served {} in epoch {}", Describe(route.range), route.epoch));
  }
  if (range.served && (route.epoch < range.route.epoch || route == range.route)) return;
  world().Note("learns that {}/{} serves {} in epoch {}", route.owner.node, route.owner.lane,
               Describe(route.range), route.epoch);
  range = {.route = route, .served = true, .next_take = world().now() + kPatience * period()};
  for (const auto& node : cluster_.computes) Tell(*node, route);
  NoticeJoins();
}

void Planner::Tell(ComputeNode& node, const Route& route) {
  world().At(NewsTime(), [&node, route] {
    if (node.directory() != nullptr) node.directory()->Learn(route);
  });
}

Duration Planner::NewsTime() {
  const Duration delay = Duration(world().chance().Below(settings_.news_delay_max.count()));
  return world().calm() ? world().now() : world().Disturb(delay);
}

const wire::OwnedRange* Planner::FindOwner(const Range& range, Duration since) const {
  for (const Lane& lane : lanes_) {
    if (!range.served || lane.answer_asked_at < since) continue;
    for (const wire::OwnedRange& owned : lane.answer) {
      if (owned.serving && owned.route == range.route) return &owned;
    }
  }
  return nullptr;
}

std::string Planner::Diagnose(Duration since) const {
  if (!founded_) return "the first range has not been founded";
  std::vector<Bounds> all;
  for (const auto& [id, range] : ranges_) {
    const wire::OwnedRange* owned = FindOwner(range, since);
    if (owned == nullptr) return Describe(range.route.range) + " has no owner";
    const std::vector<std::string>& members = range.route.range.replicas;
    const bool keeps_exile = Has(members, exile_);
    if (members.size() != wire::kReplicaCount || !owned->learner.empty() ||
        (keeps_exile && memories_.size() > wire::kReplicaCount)) {
      return Describe(range.route.range) + " has not finished its change of replicas";
    }
    if (owned->caught_up.size() + (keeps_exile ? 1 : 0) != members.size()) {
      return fmt::format("{} is caught up only on {}", Describe(range.route.range),
                         fmt::join(owned->caught_up, " and "));
    }
    all.push_back(range.route.range.bounds);
  }
  if (!Tile(std::move(all))) return "the ranges leave a gap or overlap";
  for (const Memory& memory : memories_) {
    if (memory.name() == exile_) continue;
    if (std::string trouble = DiagnoseCopies(memory, since); !trouble.empty()) return trouble;
  }
  for (const Lane& lane : lanes_) {
    for (const wire::OwnedRange& owned : lane.answer) {
      if (!joined_.contains(owned.route.range.id)) continue;
      return lane.caller->endpoint().address + " still claims " + Describe(owned.route.range);
    }
  }
  return {};
}

std::string Planner::DiagnoseCopies(const Memory& memory, Duration since) const {
  if (memory.answer_asked_at < since) return memory.name() + " does not answer";
  for (const auto& [id, range] : ranges_) {
    const Descriptor& known = range.route.range;
    const wire::ReplicaSummary* copy = memory.CopyOf(id);
    if (!Has(known.replicas, memory.name())) {
      if (copy != nullptr) return memory.name() + " still holds " + Describe(known);
    } else if (!Votes(copy) || copy->route.range != known) {
      return memory.name() + " does not vote on " + Describe(known);
    } else if (!copy->damage.empty()) {
      return memory.name() + " is damaged: " + copy->damage;
    }
  }
  // No range can have three copies meanwhile.
  if (!exile_.empty() && memories_.size() == wire::kReplicaCount) return {};
  for (const auto& [id, range] : joined_) {
    if (memory.CopyOf(id) == nullptr) continue;
    return memory.name() + " has not buried " + Describe(range.route.range);
  }
  return {};
}

}  // namespace weir::sim
