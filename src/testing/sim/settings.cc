#include "testing/sim/settings.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "protocol/wire/owner_calls.h"

namespace weir::sim {
namespace {

uint64_t OddsOrNever(Chance& chance, uint64_t low, uint64_t high) {
  return chance.OneIn(2) ? chance.Spread(low, high) : 0;
}

void DrawLoad(Chance& chance, Settings& settings) {
  settings.client_count = chance.Between(1, 5);
  settings.calls_in_flight_max = chance.Spread(1, 8);
  settings.call_count = chance.Spread(300, 3000);
  settings.group_count = chance.Spread(4, 64);
  settings.value_size_max = chance.Spread(64, 16 * kKiB);
  if (chance.OneIn(40)) {  // Enough for scans of several pages and records that fill a segment.
    settings.value_size_max = kMiB;
    settings.call_count = 100;
  }
  for (uint64_t& weight : settings.requests) weight = chance.Spread(1, 16) - 1;
  settings.requests[static_cast<size_t>(Request::kPut)] += 4;
  // A pin keeps its range from being joined, and old versions from being dropped.
  if (chance.OneIn(2)) settings.requests[static_cast<size_t>(Request::kSnapshot)] = 0;
  settings.snapshot_count = chance.Spread(2, 100);
  settings.close_odds = OddsOrNever(chance, 4, 100);
}

void DrawTransfers(Chance& chance, Settings& settings) {
  if (settings.level < kKnownLevel || chance.OneIn(2)) return;
  settings.linked_group_count = chance.Between(2, 4);
  // A transaction across groups has at most 1 MiB.
  settings.value_size_max = std::min(settings.value_size_max, 32 * kKiB);
  settings.wallet_count = chance.Between(1, 3);
  if (chance.OneIn(2)) settings.requests[static_cast<size_t>(Request::kTransfer)] += 16;
  for (const Phase phase : {Phase::kPreparing, Phase::kDeciding, Phase::kClosing})
    settings.ambush_odds[static_cast<size_t>(phase)] *= 8;
}

void DrawNodes(Chance& chance, Settings& settings) {
  settings.compute_count = chance.Between(2, 3);
  settings.compute_lanes = chance.Between(1, 3);
  settings.memory_count = chance.OneIn(2) ? 3 : chance.Between(4, 6);
  settings.memory_lanes = chance.Between(1, 3);
  settings.separate_journal_disk = chance.OneIn(2);

  settings.owner.ack_disk = settings.replica.ack_disk = !chance.OneIn(3);
  settings.owner.inline_step_count_max = 2;
  if (!chance.OneIn(4)) {
    settings.owner.uncommitted_bytes_max = chance.Spread(16 * kKiB, kMiB);
    settings.owner.window_bytes_max = settings.owner.uncommitted_bytes_max * chance.Between(1, 4);
  }
  settings.replica.memtable_size = chance.OneIn(8) ? kMiB : chance.Spread(256, 32 * kKiB);
  settings.replica.journal_size = chance.Spread(64 * kKiB, 2 * kMiB);
  settings.replica.verb_latency = chance.OneIn(2) ? 0us : 2us;
  settings.replica.job_count_max = chance.Between(1, 3);
  settings.replica.recycling_rate = settings.replica.journal_size % 2 * kGiB;
  if (settings.replica.journal_size % 3 == 0) settings.replica.recent_mark_count = 0;

  // From just enough for a few segments in each range, so that the pool fills up.
  const size_t needed = std::max(512 * kKiB, 64 * settings.value_size_max);
  settings.arena.log_budget = chance.OneIn(2) ? needed : chance.Spread(needed, 64 * needed);
  settings.arena.budget = settings.arena.log_budget + chance.Spread(4 * kKiB, 4 * kMiB);
  settings.arena.poison = true;
}

void DrawFaults(Chance& chance, Settings& settings) {
  // Long storms reach the time-outs; short ones pack the faults close together.
  const bool long_storm = chance.OneIn(4);
  settings.storm_length = long_storm ? chance.Spread(2s, 30s) : chance.Spread(100ms, 2s);
  settings.fault_length_max = settings.storm_length / chance.Spread(3, 40);
  settings.survey_period = settings.storm_length / chance.Between(30, 100);
  settings.news_delay_max = chance.Spread(settings.survey_period, settings.storm_length);
  settings.episode_count = chance.Spread(4, 40);
  settings.range_count_max = chance.Spread(1, 8);
  settings.faults_while_founding = chance.OneIn(8);
  settings.planner_adopts = chance.OneIn(3);
  settings.untidy_count = chance.OneIn(2) ? chance.Between(1, 2) : 0;
  for (uint64_t& weight : settings.actions) weight = OddsOrNever(chance, 1, 8);
  settings.actions[static_cast<size_t>(Action::kTake)] += 1;
  settings.actions[static_cast<size_t>(Action::kSplit)] += 2;
  if (chance.OneIn(4)) {
    settings.range_count_max += 2;
    settings.actions[static_cast<size_t>(Action::kSplit)] += 4;
    settings.actions[static_cast<size_t>(Action::kJoin)] += 8;
  }
  settings.resplit_odds = OddsOrNever(chance, 1, 4);
  if (settings.memory_count > 3) {
    settings.actions[static_cast<size_t>(Action::kReconfigure)] += chance.Spread(2, 16);
  }
  if (chance.OneIn(2)) settings.actions[static_cast<size_t>(Action::kFillDisk)] = 0;
  settings.actions[static_cast<size_t>(Action::kLoseDisks)] = 0;
  // Damage may lie unnoticed, so no other node may lose anything in the same run.
  uint64_t& damage = settings.actions[static_cast<size_t>(Action::kDamageFile)];
  if (!settings.replica.ack_disk) damage = 0;
  if (damage > 0) settings.actions[static_cast<size_t>(Action::kLoseDisk)] = 0;
  settings.replica.scrub_period = chance.Spread(settings.storm_length / 4, 100s);
  settings.owner.comparison_delay = settings.storm_length / chance.Spread(4, 100);
  settings.owner.comparison_page_size = chance.Spread(settings.value_size_max / 8, kMiB);
  settings.purges = chance.OneIn(4);
  if (chance.OneIn(4)) {  // Little else, and without a break.
    settings.actions[static_cast<size_t>(Action::kScramble)] = 100;
    settings.episode_count = 40;
  }
}

void DrawAmbushes(Chance& chance, Settings& settings) {
  if (chance.OneIn(3)) return;
  settings.ambush_count = chance.Spread(8, 64);
  for (uint64_t& odds : settings.ambush_odds) odds = OddsOrNever(chance, 1, 8);
  for (uint64_t& weight : settings.blows) weight = OddsOrNever(chance, 1, 8);
  chance.Pick(settings.blows) += 1;
  if (!chance.OneIn(3)) return;
  // No faults but these. Otherwise the cluster is seldom whole enough for a node to lose data.
  for (size_t action = 0; action < settings.actions.size(); ++action) {
    if (action > static_cast<size_t>(Action::kReconfigure)) settings.actions[action] = 0;
  }
  settings.episode_count = 40;
  settings.ambush_count = 64;
}

void DrawPhysics(Chance& chance, Settings& settings) {
  Physics& physics = settings.physics;
  physics.latency = chance.Spread(20us, 2ms);
  physics.disk_delay = chance.Spread(20us, 5ms);
  physics.byte_time_ns = OddsOrNever(chance, 1, 200);
  physics.socket_buffer_size = chance.Spread(std::max(kKiB, settings.value_size_max / 4), kMiB);
  physics.fragment_odds = OddsOrNever(chance, 2, 50);
  physics.late_send_odds = OddsOrNever(chance, 50, 2000);
  physics.late_task_odds = OddsOrNever(chance, 10, 500);
  physics.lateness = chance.Spread(1ms, settings.fault_length_max);
  physics.linger_odds = OddsOrNever(chance, 1, 4);
  physics.linger_max = chance.Spread(settings.storm_length / 4, 2 * settings.storm_length);
  physics.skewed_clocks = chance.OneIn(3);
  physics.one_wrong_machine = !physics.skewed_clocks && settings.call_count % 4 == 1;
  // Short beside the faults, but not so short that beats are all that a long run simulates.
  settings.lease_timeout =
      std::max(chance.Spread(5ms, 100ms), settings.storm_length / 100) + 4 * physics.latency;
  settings.owner.standby_patience = settings.lease_timeout * 2 / 3;
}

void GoBeyond(Chance& chance, Settings& settings) {
  const auto weight = [&](Action action) -> uint64_t& {
    return settings.actions[static_cast<size_t>(action)];
  };
  settings.beyond_promises = true;
  // With many, every range is soon closed, and the rest of the storm meets nothing.
  settings.excess_loss_count = chance.Spread(1, 12);
  // Until a cluster is known to have formed, its first range may be founded again.
  settings.faults_while_founding = false;
  weight(Action::kLoseDisk) += chance.Spread(1, 4);
  weight(Action::kLoseDisks) += OddsOrNever(chance, 1, 4);
  weight(Action::kExile) += OddsOrNever(chance, 1, 4);
  weight(Action::kDamageFile) = chance.OneIn(4) ? chance.Spread(1, 8) : 0;
  if (weight(Action::kDamageFile) > 0) weight(Action::kFillDisk) = 0;
  settings.blows[static_cast<size_t>(Blow::kWipeReplica)] += OddsOrNever(chance, 1, 8);
}

}  // namespace

Settings Settings::Draw(Chance& chance, Faults faults) {
  Settings settings;
  DrawLoad(chance, settings);
  DrawNodes(chance, settings);
  DrawFaults(chance, settings);
  DrawAmbushes(chance, settings);
  DrawPhysics(chance, settings);
  settings.has_feed_reader = settings.call_count % 3 == 0;
  // Either streams end during the run, or no clock jumps far enough to end a file.
  settings.owner.feed_retention = settings.call_count % 8 == 0 ? settings.storm_length : 100'000h;
  // Few runs have so many clients that a range would forget any.
  if (settings.call_count % 5 != 0) settings.owner.old_retries_size_max = 0;
  if (settings.call_count % 7 != 0) settings.level = kKnownLevel;
  DrawTransfers(chance, settings);
  const bool drawn = chance.OneIn(4);
  if (faults == Faults::kBySeed ? drawn : faults == Faults::kBeyond) GoBeyond(chance, settings);
  return settings;
}

bool Settings::HasWitnesses() const {
  return level >= log::kWitnessLevel && owner.ack_disk && memory_count > wire::kReplicaCount;
}

std::string Settings::Describe() const {
  const auto us = [](Duration time) { return duration_cast<std::chrono::microseconds>(time); };
  return fmt::format(
      "{}ack {}, {} compute nodes of {} lanes, {} memory nodes of {} lanes, memtables of {} B, "
      "journals of {} B, windows of {} B, {} B for logs; {} clients, {} groups in sets of {}, "
      "values up to {} B; "
      "latency {}, disk delay {}, {} episodes in {}",
      beyond_promises ? "beyond the promises, " : "", owner.ack_disk ? "disk" : "memory",
      compute_count, compute_lanes, memory_count, memory_lanes, replica.memtable_size,
      replica.journal_size, owner.window_bytes_max, arena.log_budget, client_count, group_count,
      linked_group_count, value_size_max, us(physics.latency), us(physics.disk_delay),
      episode_count, us(storm_length));
}

}  // namespace weir::sim
