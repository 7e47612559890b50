#include "testing/sim/actors/nemesis.h"

#include <algorithm>
#include <numeric>

#include "common/base/counter.h"

namespace weir::sim {
namespace {

Counter compute_crashes("weir_sim_compute_crashes_total", "Simulated ends of compute nodes.");
Counter memory_crashes("weir_sim_memory_crashes_total", "Simulated kills and power cuts.");
Counter clean_stops("weir_sim_clean_stops_total", "Simulated clean stops of memory nodes.");
Counter empty_disks("weir_sim_empty_disks_total", "Simulated restarts on an empty disk.");
Counter full_disks("weir_sim_full_disks_total", "Simulated disks that others filled.");
Counter exiles("weir_sim_exiles_total", "Simulated memory nodes that stayed away.");
Counter declared_lost("weir_sim_declared_lost_total", "Simulated runs of `weir node lost`.");
Counter excess_losses("weir_sim_excess_losses_total", "Simulated losses beyond the promises.");
Counter lost_marks("weir_sim_lost_marks_total", "Simulated restarts without a mark in etcd.");
Counter old_disks("weir_sim_old_disks_total", "Simulated restarts on an old disk.");

}  // namespace

Nemesis::Nemesis(Network& network, const Settings& settings, Cluster& cluster, Planner& planner,
                 std::vector<std::unique_ptr<Client>>& clients, const KeySpace& space)
    : network_(network),
      world_(network.world()),
      chance_(world_.chance()),
      settings_(settings),
      cluster_(cluster),
      planner_(planner),
      clients_(clients),
      space_(space),
      fault_length_max_(settings.fault_length_max) {
  for (const auto& node : cluster.memories) victims_.emplace_back().node = node.get();
  for (const auto& node : cluster.memories) nodes_.push_back(node.get());
  for (const auto& node : cluster.computes) nodes_.push_back(node.get());
  for (const auto& node : clients) nodes_.push_back(node.get());
}

void Nemesis::Begin() {
  ambushes_left_ = settings_.ambush_count;
  // Not always from the start, or they would be spent before there is much to lose.
  world_.After(Duration(chance_.Below(settings_.storm_length.count())) * 3 / 4,
               [this] { excess_losses_left_ = settings_.excess_loss_count; });
  for (size_t memory = 0; memory < victims_.size(); ++memory) BackUp(memory);
  for (size_t i = 0; i < settings_.episode_count; ++i) {
    world_.After(Duration(chance_.Below(settings_.storm_length.count())), [this] { Episode(); });
  }
  if (!settings_.physics.one_wrong_machine) return;
  world_.DistrustClocks();
  for (uint64_t count = chance_.Spread(2, 16); count > 0; --count) {
    world_.After(Duration(chance_.Below(settings_.storm_length.count())), [this] {
      if (!world_.calm()) UpsetWrongMachine();
    });
  }
}

bool Nemesis::AllUp() const {
  const auto is_down = [](Node* node) { return node->process() == nullptr; };
  const int exile_count = has_exile() ? 1 : 0;
  return std::ranges::count_if(victims_, &Victim::busy) == exile_count &&
         std::ranges::count_if(nodes_, is_down) == exile_count;
}

// Each compute node hears of other ones, so every change of owner changes the witnesses too.
void Nemesis::ShuffleDrains() {
  for (const auto& node : cluster_.computes) {
    std::set<std::string> draining;
    for (const auto& memory : cluster_.memories) {
      if (chance_.OneIn(3)) draining.insert(memory->name());
    }
    if (node->directory() != nullptr) node->directory()->SetDraining(std::move(draining));
  }
}

void Nemesis::Episode() {
  if (settings_.HasWitnesses() && chance_.OneIn(3)) ShuffleDrains();
  if (settings_.actions[static_cast<size_t>(Action::kLoseDisk)] > 0 && chance_.OneIn(2)) {
    BackUp(chance_.Below(victims_.size()));
  }
  // About as long as a take-over or a split takes, so that faults fall into each of their steps.
  const Duration gap_max = 8 * (settings_.physics.latency + settings_.physics.disk_delay);
  Duration time{};
  for (uint64_t count = chance_.Spread(1, 6); count > 0; --count) {
    world_.After(time, [this] {
      if (!world_.calm()) chance_.Pick(clients_)->Stir();
    });
    time += chance_.Spread(settings_.physics.latency / 4, gap_max);
    world_.After(time, [this] {
      if (!world_.calm()) Do(static_cast<Action>(chance_.Weighted(settings_.actions)));
    });
  }
}

void Nemesis::Do(Action action) {
  const size_t memory = chance_.Below(victims_.size());
  const bool coin = chance_.OneIn(2);
  switch (action) {
    case Action::kTake:
      return planner_.TakeAny(1);
    case Action::kRacingTakes:
      return planner_.TakeAny(chance_.Between(2, 3));
    case Action::kSplit:
      return planner_.Split(chance_.Pick(space_.keys));
    case Action::kJoin:
      planner_.TakeAny(0);
      return planner_.JoinAround();
    case Action::kReconfigure:
      return planner_.ReconfigureAny();
    case Action::kExile:
      return exile_ && chance_.OneIn(4) ? RecallExile() : Exile(memory);
    case Action::kCrashCompute:
      return CrashCompute(*chance_.Pick(cluster_.computes), coin);
    case Action::kCrashMemory:
      return CrashMemory(memory, coin);
    case Action::kFailDisk:
      return FailDisk(memory);
    case Action::kFillDisk:
      return FillDisks(memory);
    case Action::kLoseDisk:
      return LoseDisk(memory);
    case Action::kLoseDisks: {
      std::vector<size_t> all(victims_.size());
      std::iota(all.begin(), all.end(), 0);
      return LoseDisks(all);
    }
    case Action::kStopMemory:
      return StopMemory(memory);
    case Action::kStopAll:
      for (const auto& node : cluster_.computes) CrashCompute(*node, /*dark=*/false);
      for (size_t each = 0; each < victims_.size(); ++each) StopMemory(each);
      return;
    case Action::kCutAllPower:  // Under ack memory, Claim() lets only one memory node through.
      for (const auto& node : cluster_.computes) CrashCompute(*node, /*dark=*/true);
      if (coin && settings_.actions[static_cast<size_t>(Action::kExile)] > 0) Exile(memory);
      for (size_t each = 0; each < victims_.size(); ++each) {
        CrashMemory((memory + each) % victims_.size(), /*cut_power=*/true);
      }
      return;
    case Action::kRestartClient: {
      Client& client = *chance_.Pick(clients_);
      world_.Note("{} restarts", client.name());
      return client.Restart();
    }
    case Action::kPause:
    case Action::kStallThread:
      return Stall(action == Action::kPause);
    case Action::kPartition:
      return Partition();
    case Action::kScramble:
      if (scrambling_) return;
      return Scramble(chance_.Between(3, 12));
    case Action::kResetConnections: {
      Node& node = PickNode();
      world_.Note("connections of {} are reset", node.name());
      return network_.Reset(node.host(), chance_.Spread(1, 8));
    }
    case Action::kJumpClock:
      return JumpClock();
    case Action::kDamageFile:
      return DamageFile(settings_.beyond_promises ? memory : 0);
    case Action::kCount:
      return;
  }
}

void Nemesis::CrashCompute(ComputeNode& node, bool dark) {
  if (node.process() == nullptr) return;
  compute_crashes.Add();
  world_.Note("{} {}", node.name(), dark ? "loses power" : "is killed");
  node.host().dark = dark;
  node.Kill();
  world_.At(FaultEnd(), [this, &node] { planner_.StartCompute(node); });
}

bool Nemesis::MayLose(size_t memory) {
  bool alone = memory == 0 || !DamagesFirstNode();
  for (size_t other = 0; other < victims_.size(); ++other) {
    alone = alone && (other == memory || (planner_.IsWhole(other) && !victims_[other].losing));
  }
  if (alone) return true;
  if (excess_losses_left_ == 0) return false;
  --excess_losses_left_;
  excess_losses.Add();
  return true;
}

// Damage may lie unnoticed, so that node counts as having lost data throughout.
bool Nemesis::DamagesFirstNode() const {
  return !settings_.beyond_promises &&
         settings_.actions[static_cast<size_t>(Action::kDamageFile)] > 0;
}

bool Nemesis::Claim(size_t memory, bool loses_data) {
  if (victims_[memory].busy || (loses_data && !MayLose(memory))) return false;
  victims_[memory].busy = true;
  victims_[memory].losing = loses_data;
  return true;
}

void Nemesis::Restart(size_t memory) {
  Victim& victim = victims_[memory];
  planner_.SetLost(victim.node->name(), false);
  victim.busy = false;
  victim.node->Start();
  const bool lost_data = std::exchange(victim.losing, false);
  if (lost_data || !victim.node->took_token() || (memory == 0 && DamagesFirstNode())) {
    planner_.Suspect(memory, lost_data);
  }
}

void Nemesis::StartLater(size_t memory) {
  world_.At(FaultEnd(), [this, memory] { Restart(memory); });
}

void Nemesis::Exile(size_t memory) {
  if (exile_ || !planner_.founded() || !Claim(memory, /*loses_data=*/!settings_.replica.ack_disk)) {
    return;
  }
  MemoryNode& node = *victims_[memory].node;
  exiles.Add();
  world_.Note("{} is exiled", node.name());
  chance_.OneIn(2) ? node.CutPower() : node.Kill();
  // Silence is a disturbance, and those must end. It then refuses connections.
  world_.At(FaultEnd(), [&node] { node.host().dark = false; });
  exile_ = memory;
  planner_.set_exile(node.name());
  if (chance_.OneIn(2)) return;
  world_.At(FaultEnd(), [this] {
    if (exile_) DeclareExileLost();
  });
}

bool Nemesis::OthersAreSteady() const {
  for (size_t other = 0; other < victims_.size(); ++other) {
    if (other != exile_ && !planner_.IsSteady(other)) return false;
  }
  return true;
}

bool Nemesis::DeclareExileLost() {
  Victim& victim = victims_[exile_.value()];
  if (!victim.losing && !(world_.calm() && settings_.beyond_promises) && !MayLose(*exile_))
    return false;
  victim.losing = true;
  declared_lost.Add();
  victim.node->NoteDeclaredLost();
  planner_.SetLost(victim.node->name(), true);
  return true;
}

void Nemesis::RecallExile() {
  planner_.set_exile("");
  Restart(*std::exchange(exile_, std::nullopt));
}

void Nemesis::TakeDown(size_t memory, bool cleanly, bool declare_lost) {
  Victim& victim = victims_[memory];
  world_.Note("{} is taken down", victim.node->name());
  victim.busy = true;
  victim.losing = declare_lost || (!cleanly && !settings_.replica.ack_disk);
  cleanly ? victim.node->StopCleanly([] {}) : victim.node->Kill();
  planner_.SetLost(victim.node->name(), declare_lost);
}

bool Nemesis::CutPowerAndLoseMarks() {
  if (!settings_.replica.ack_disk || exile_ || !AllUp() || !planner_.founded()) return false;
  world_.Note("all memory nodes lose power, and etcd loses their marks");
  for (size_t memory = 0; memory < victims_.size(); ++memory) {
    lost_marks.Add();
    CrashMemory(memory, /*cut_power=*/true);
    victims_[memory].node->set_mark({.is_missing = true});
  }
  return true;
}

void Nemesis::CrashMemory(size_t memory, bool cut_power) {
  if (!Claim(memory, /*loses_data=*/!settings_.replica.ack_disk)) return;
  MemoryNode& node = *victims_[memory].node;
  memory_crashes.Add();
  world_.Note("{} {}", node.name(), cut_power ? "loses power" : "is killed");
  cut_power ? node.CutPower() : node.Kill();
  if (settings_.beyond_promises && chance_.OneIn(8) && MayLose(memory)) {
    victims_[memory].losing = true;
    declared_lost.Add();
    planner_.SetLost(node.name(), true);
  }
  StartLater(memory);
}

// Tasks are atomic here, so this is also how a power cut falls between two writes of one task.
void Nemesis::FailDisk(size_t memory) {
  if (!Claim(memory, /*loses_data=*/!settings_.replica.ack_disk)) return;
  MemoryNode& node = *victims_[memory].node;
  world_.Note("a disk of {} is about to fail", node.name());
  node.FailDiskAfter(chance_.Spread(1, 32) - 1);
  CutPowerLater(memory);
}

void Nemesis::CutPowerLater(size_t memory) {
  MemoryNode& node = *victims_[memory].node;
  world_.At(FaultEnd(), [this, memory, &node] {
    memory_crashes.Add();
    world_.Note("{} loses power", node.name());
    node.CutPower();
    StartLater(memory);
  });
}

// Another program takes the room, on this node or on all.
void Nemesis::FillDisks(size_t memory) {
  const bool all = chance_.OneIn(2);
  const Duration end = FaultEnd();
  // The nodes look for room again only after a pause, perhaps by a slow clock.
  world_.Disturb(end - world_.now() + 1500ms);
  for (size_t index = 0; index < victims_.size(); ++index) {
    if (index != memory && !all) continue;
    MemoryNode& node = *victims_[index].node;
    const uint64_t room = chance_.Spread(1, 4 * kMiB);
    full_disks.Add();
    world_.Note("{} has room for {} B until {:.3f} ms", node.name(), room, end.count() / 1e6);
    node.LimitDisks(room);
    world_.At(end, [&node] { node.LimitDisks(std::nullopt); });
  }
}

// Whether the node is running or not.
void Nemesis::DamageFile(size_t memory) {
  victims_[memory].node->DamageFile([&] {
    if (victims_[memory].busy) return true;
    if (!Claim(memory, /*loses_data=*/!settings_.replica.ack_disk)) return false;
    CutPowerLater(memory);
    return true;
  });
  if (chance_.OneIn(3)) CrashMemory(memory, chance_.OneIn(2));
}

void Nemesis::BackUp(size_t memory) {
  victims_[memory].backups.push_back(victims_[memory].node->CopyDisks());
}

void Nemesis::LoseDisk(size_t memory) {
  if (DamagesFirstNode() || !Claim(memory, /*loses_data=*/true)) return;
  auto& [node, busy, losing, backups] = victims_[memory];
  const bool old = !backups.empty() && !chance_.OneIn(3);
  (old ? old_disks : empty_disks).Add();
  world_.Note("{} loses power and gets an {} disk", node->name(), old ? "old" : "empty");
  node->CutPower();
  if (old) std::swap(chance_.Pick(backups), backups.back());
  MemoryNode::Disks disks = old ? std::move(backups.back()) : node->EmptyDisks();
  if (old) backups.pop_back();
  if (disks.size() > 1 && chance_.OneIn(3)) {
    const size_t kept = chance_.Below(disks.size());
    world_.Note("but keeps its {} disk", kept == 0 ? "data" : "journal");
    disks[kept].reset();
  }
  if (chance_.OneIn(3)) {
    const bool keeps_disks = chance_.OneIn(2);
    world_.Note("etcd loses its mark{}", keeps_disks ? ", but it keeps its disks after all" : "");
    lost_marks.Add();
    node->set_mark({.is_missing = true});
    if (keeps_disks) disks.clear();
    backups.clear();  // A real mark would name their folders, which this one cannot.
  }
  node->ReplaceDisks(std::move(disks));
  StartLater(memory);
}

// An owner that lives on would know what they held, so it often goes too.
void Nemesis::LoseDisks(const std::vector<size_t>& memories) {
  if (excess_losses_left_ == 0) return;
  for (const size_t memory : memories) {
    if (!chance_.OneIn(3)) LoseDisk(memory);
  }
  if (chance_.OneIn(2)) return;
  for (const auto& node : cluster_.computes) CrashCompute(*node, /*dark=*/false);
}

void Nemesis::StopMemory(size_t memory) {
  if (!Claim(memory, /*loses_data=*/false)) return;
  clean_stops.Add();
  world_.Note("{} is asked to stop", victims_[memory].node->name());
  victims_[memory].node->StopCleanly([this, memory] { StartLater(memory); });
}

void Nemesis::Stall(bool whole_process) {
  Node& node = PickNode();
  if (node.process() == nullptr) return;
  const auto& threads = node.process()->threads();
  const size_t chosen = chance_.Below(threads.size());
  const Duration end = FaultEnd();
  world_.Note("{} pauses {} until {:.3f} ms", node.name(),
              whole_process ? "all threads" : fmt::format("thread {}", chosen), end.count() / 1e6);
  for (size_t index = 0; index < threads.size(); ++index) {
    if (whole_process || index == chosen) threads[index]->StallUntil(end);
  }
}

// Cuts a node off from some or all of the others, the planner included, one way or both.
void Nemesis::Partition() {
  Node& node = PickNode();
  const Duration end = FaultEnd();
  const uint64_t odds = chance_.Between(1, 3);
  const uint64_t directions = chance_.OneIn(2) ? 3 : chance_.Between(1, 2);
  const auto cut = [&](Node& from, Node& to) {
    world_.Note("{} cannot reach {} until {:.3f} ms", from.name(), to.name(), end.count() / 1e6);
    network_.Cut(from.host(), to.host(), end);
  };
  std::vector<Node*> others = nodes_;
  others.push_back(&planner_);
  for (Node* other : others) {
    if (other == &node || !chance_.OneIn(odds)) continue;
    if ((directions & 1) != 0) cut(node, *other);
    if ((directions & 2) != 0) cut(*other, node);
  }
}

// Cuts one memory node off from the others. Every other node but the planner gets one side.
void Nemesis::SplitBrain(Duration end) {
  std::vector<Node*> minority = {chance_.Pick(victims_).node};
  std::vector<Node*> majority;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    if (nodes_[index] == minority.front()) continue;
    (index >= victims_.size() && chance_.OneIn(2) ? minority : majority).push_back(nodes_[index]);
  }
  const bool spare_clients = chance_.OneIn(3);
  for (Node* one : minority) {
    world_.Note("{} is on the smaller side until {:.3f} ms", one->name(), end.count() / 1e6);
    for (Node* other : majority) {
      if (spare_clients && (IsClient(*one) || IsClient(*other))) continue;
      network_.Cut(one->host(), other->host(), end);
      network_.Cut(other->host(), one->host(), end);
    }
  }
}

bool Nemesis::IsClient(const Node& node) const {
  return std::ranges::any_of(clients_, [&](const auto& client) { return client.get() == &node; });
}

// Round after round the cluster is split another way, while one range is taken and used. That
// leaves deposed owners who do not know it, and logs that diverge.
void Nemesis::Scramble(size_t round_count) {
  scrambling_ = round_count > 0 && !world_.calm();
  if (!scrambling_) return;
  const Duration step = settings_.physics.latency + settings_.physics.disk_delay;
  // The longer rounds give clients the time to look for another owner.
  const Duration length = chance_.Spread(4 * step, 24 * step) + (chance_.OneIn(2) ? 40ms : 0ms);
  const Duration end = world_.Disturb(length);
  SplitBrain(end);
  const auto sometime = [&](Task task) {
    world_.After(chance_.Spread(length / 16, length), std::move(task));
  };
  for (int i = 0; i < 2; ++i) {
    sometime([this] { planner_.TakeAgain(); });
    if (victims_.size() > wire::kReplicaCount) sometime([this] { planner_.ReconfigureAgain(); });
    for (const auto& client : clients_) sometime([&client] { client->Stir(); });
  }
  if (chance_.OneIn(2)) {
    sometime([this, length] {
      if (world_.calm()) return;
      fault_length_max_ = length;
      Do(chance_.OneIn(2) ? Action::kLoseDisk : Action::kCrashMemory);
      fault_length_max_ = settings_.fault_length_max;
    });
  }
  world_.At(end, [this, round_count] { Scramble(round_count - 1); });
}

void Nemesis::UpsetWrongMachine() {
  Duration offset = chance_.OneIn(2) ? 0s : chance_.Spread(1ms, 100h);
  if (chance_.OneIn(2)) offset = -offset;
  const auto percent = static_cast<int64_t>(chance_.Spread(50, 200));
  const Duration pause_end = chance_.OneIn(4) ? FaultEnd() : world_.now();
  world_.Note("the wrong machine's clocks step to {:.3f} s, and run at {}% from {:.3f} ms",
              offset.count() / 1e9, percent, pause_end.count() / 1e6);
  for (Node* node : std::array<Node*, 2>{cluster_.computes[0].get(), cluster_.memories[0].get()}) {
    node->host().wall_offset = offset;
    node->host().SetPace(world_.now(), percent, pause_end - world_.now());
    if (node->process() == nullptr) continue;
    for (Thread* thread : node->process()->threads()) thread->StallUntil(pause_end);
  }
}

void Nemesis::JumpClock() {
  if (settings_.physics.one_wrong_machine) return UpsetWrongMachine();
  Node& node = PickNode();
  Duration jump = chance_.Spread(1ms, 100h);
  if (chance_.OneIn(2)) jump = -jump;
  world_.Note("the wall clock of {} jumps by {:.3f} s", node.name(), jump.count() / 1e9);
  node.host().wall_offset += jump;
  world_.DistrustClocks();
}

Node& Nemesis::PickNode() {
  // Clients come last, and get fewer than their share.
  const size_t server_count = nodes_.size() - clients_.size();
  return *nodes_[chance_.Below(chance_.OneIn(2) ? server_count : nodes_.size())];
}

Duration Nemesis::FaultEnd() {
  const Duration longest = fault_length_max_;
  return world_.Disturb(chance_.Spread(chance_.OneIn(2) ? 100us : longest / 4, longest));
}

}  // namespace weir::sim
