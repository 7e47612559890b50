#include "common/base/counter.h"
#include "testing/sim/actors/nemesis.h"

namespace weir::sim {
namespace {

Counter ambushes("weir_sim_ambushes_total", "Steps of the protocol that set off faults.");

}  // namespace

void Nemesis::Ambush(const Moment& moment) {
  if (world_.calm() || ambushes_left_ == 0 ||
      !chance_.OneIn(settings_.ambush_odds[static_cast<size_t>(moment.phase)])) {
    return;
  }
  --ambushes_left_;
  ambushes.Add();
  const Duration step = settings_.physics.latency + settings_.physics.disk_delay;
  // From one round trip to the time that a replica needs to restart and catch up.
  const Duration length = chance_.Spread(chance_.OneIn(2) ? 4 * step : 64 * step, 256 * step);
  BackUp(chance_.Pick(moment.members));
  size_t target = moment.memory ? *moment.memory : chance_.Pick(moment.members);
  if (!moment.witnesses.empty() && chance_.OneIn(4)) {
    BackUp(target = chance_.Pick(moment.witnesses));
  }
  if (!moment.witnesses.empty() && chance_.OneIn(2)) ShuffleDrains();
  for (uint64_t count = chance_.Between(1, 5); count > 0; --count) {
    const auto blow = static_cast<Blow>(chance_.Weighted(settings_.blows));
    const bool at_once = blow == Blow::kMuteOwner || blow == Blow::kEraseStep || !chance_.OneIn(3);
    const Duration delay = at_once ? 0ns : chance_.Spread(settings_.physics.latency / 4, 4 * step);
    const size_t memory = chance_.OneIn(8) ? chance_.Pick(moment.members) : target;
    world_.After(delay, [=, this] {
      if (!world_.calm()) Strike(blow, moment, memory, length);
    });
  }
  if (chance_.OneIn(2)) chance_.Pick(clients_)->Stir();
}

void Nemesis::Strike(Blow blow, const Moment& moment, size_t memory, Duration length) {
  ComputeNode& owner = *cluster_.computes[moment.compute];
  MemoryNode& replica = *victims_[memory].node;
  const bool coin = chance_.OneIn(2);
  const auto cut = [&](Node& from, Node& to) {
    const Duration end = world_.Disturb(chance_.Spread(length / 4, length));
    world_.Note("{} cannot reach {} until {:.3f} ms", from.name(), to.name(), end.count() / 1e6);
    network_.Cut(from.host(), to.host(), end);
  };
  // A node that crashes is back while the links that were cut with it still are.
  fault_length_max_ = length / 32;
  switch (blow) {
    case Blow::kEraseStep:
      if (settings_.replica.ack_disk) {
        world_.After(2 * settings_.physics.disk_delay, [=, this] {
          if (!world_.calm()) Strike(Blow::kWipeReplica, moment, memory, length);
        });
      } else {
        CrashMemory(memory, /*cut_power=*/false);
      }
      [[fallthrough]];
    case Blow::kMuteOwner:
      for (const Victim& other : victims_) {
        if (other.node != &replica) cut(owner, *other.node);
      }
      break;
    case Blow::kHoldBackOwner:
    case Blow::kHoldBackReplica: {
      Node& node = blow == Blow::kHoldBackOwner ? static_cast<Node&>(owner) : replica;
      world_.Note("streams of {} are held back", node.name());
      network_.HoldBack(node.host(), length);
      break;
    }
    case Blow::kCrashOwner:
      CrashCompute(owner, coin);
      break;
    case Blow::kRival:
      planner_.Choose(moment.range);
      planner_.TakeAgain();
      break;
    case Blow::kIsolateReplica:  // From its peers, or from all.
      for (size_t other = 0; other < (coin ? victims_.size() : nodes_.size()); ++other) {
        if (other != memory) cut(*nodes_[other], replica);
      }
      break;
    case Blow::kCrashReplica:
      CrashMemory(memory, coin);
      break;
    case Blow::kWipeReplica:
      LoseDisk(memory);
      break;
    case Blow::kExileReplica:
      exile_ ? RecallExile() : Exile(memory);
      break;
    case Blow::kCrashReplicas:
      for (const size_t member : moment.members) CrashMemory(member, coin);
      break;
    case Blow::kWipeReplicas:
      LoseDisks(moment.members);
      break;
    case Blow::kReconfigure:
      planner_.Choose(moment.range);
      if (victims_.size() > wire::kReplicaCount) planner_.ReconfigureAgain();
      break;
    case Blow::kRivalNextDoor:
      planner_.Choose(moment.range);
      planner_.ChooseNeighbour();
      planner_.TakeAgain();
      break;
    case Blow::kSplit:
      planner_.Split(chance_.Pick(space_.keys));
      break;
    case Blow::kJoin:
      planner_.Choose(moment.range);
      if (settings_.actions[static_cast<size_t>(Action::kJoin)] > 0) planner_.JoinAround();
      break;
    case Blow::kCount:
      break;
  }
  fault_length_max_ = settings_.fault_length_max;
}

}  // namespace weir::sim
