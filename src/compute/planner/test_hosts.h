#pragma once

// The pretend cluster on separate machines: their speeds differ and drift, rates are noisy and dip,
// copies take time, and fail-overs scatter ranges.

#include <cmath>
#include <ranges>

#include "compute/planner/test_trial.h"

namespace weir::control {

class Hosts : public Trial {
 public:
  // Over the time since the last Tally(). Lanes count by their busy share of the time, and memory
  // nodes against their mean.
  struct Figures {
    double mean_links = 0;
    double worst_links = 0;  // The mean of each look's worst, as are the next four.
    double busiest_lane = 0;
    double fullest_lane = 0;  // Against the mean of those that have ranges.
    double busiest_memory = 0;
    double fullest_memory = 0;
    double unserved_percent = 0;
    double moves_a_minute = 0;
    double copied_gib = 0;
    // On restless hosts: the late writes, and the time for which some owner holds up pipelines.
    double late_percent = 0;
    double held_percent = 0;
    double mean_round_trip_ms = 0;
    std::map<std::string_view, double> reasons;  // Moves a minute.
  };

  // Twice as many memory nodes. The fastest compute node is `spread` times as fast as the slowest.
  Hosts(int compute_count, uint64_t seed, double spread = 2, uint32_t lanes = 1)
      : Trial(compute_count, lanes, 2 * compute_count) {
    planner = Planner({.range_size = 256 * kMiB, .seed = seed});
    random.seed(seed);
    weather_.seed(~seed);
    is_uniform = true;
    for (int i = 0; i < compute_count; ++i) {
      const double speed = std::lerp(1, spread, Chance()) * 2 / (1 + spread);
      hosts_[fmt::format("c{}", i)].capacity = 1.4 * kRateEach * speed;
    }
    Form();
  }

  void Load(Duration time) {
    bytes_per_operation = 330;
    Serve(time);
    bytes_per_operation = 0;
  }

  void Serve(Duration time) {
    for (const Instant end = now + time; now < end;) {
      Write();
      if (Chance() < false_alarms_a_second * kLookSeconds) FailOver(At(Uniform()));
      if (restless) Disturb();
      now += kLookPause;
      Plan plan = planner.Decide(now, state, TakeSurvey(), Instant::max(), TakeSamples(kLookPause));
      DelayCopies(plan.repairs.reconfigures);
      for (Plan::Split& split : plan.splits) {
        if (!split.key.empty()) split.key.resize(Key(0).size(), '0');  // A Spread's are short.
      }
      Obey(plan);
      for (const Plan::Take& take : plan.takes) {
        ++sums_.reasons[take.reason];
        NoteMove(At(take.call.range.bounds.start));
      }
      take_count += plan.takes.size();
      TakeFigures();
    }
  }

  void Rest(Duration time) {
    const double rate = std::exchange(rate_each_, 0);
    Serve(time);
    rate_each_ = rate;
  }

  // A node of either kind goes silent, and returns.
  void Interrupt(const std::string& node, Duration time) {
    silent = lagging = {node};
    for (auto& [start, range] : ranges) {
      if (range.route.owner.node == node) FailOver(range);
    }
    Serve(time);
    silent.clear();
    Serve(time / 3);
    lagging.clear();
  }

  Figures Tally() {
    const double looks = std::exchange(look_count_, 0);
    Figures sums = std::exchange(sums_, {});
    for (auto& [reason, count] : sums.reasons) count *= 60 / (looks * kLookSeconds);
    return {sums.mean_links / looks,
            sums.worst_links / looks,
            sums.busiest_lane / looks,
            sums.fullest_lane / looks,
            sums.busiest_memory / looks,
            sums.fullest_memory / looks,
            sums.unserved_percent / looks,
            std::exchange(take_count, 0) * 60 / (looks * kLookSeconds),
            static_cast<double>(std::exchange(copied_bytes, 0)) / kGiB,
            sums.late_percent / looks,
            sums.held_percent / looks,
            sums.mean_round_trip_ms / looks,
            sums.reasons};
  }

  double false_alarms_a_second = 0;  // Each takes one range to any lane.
  // Hosts take CPU away from the machines' networks in spells, a quarter of them most of the time.
  // Round trips grow with that and with the load, as do stalls, in which standbys take ranges.
  // Rates and sizes are noisier too. See journal/resting.md for what this was fitted to.
  bool restless = false;

 private:
  struct Host {
    double capacity = 0;
    double drift = 0;
    double offered = 0;
    Instant stalled_until;
    std::optional<bool> is_crowded;
    double usual_steal = 0;
    double spell_steal = 0;  // 0 between spells.
    double spell_seconds = 0;
    double pace = 0;  // What it serves in this look, as a share of that.
  };

  static constexpr double kRateEach = 90'000;
  static constexpr double kLookSeconds = kLookPause / 1.0s;
  static constexpr double kSecondsBetweenStalls = 300;  // Of one host.
  static constexpr double kRestlessRoom = 1.6;  // Their networks fill up before their lanes.
  static constexpr double kMoveSeconds = 0.03;  // For so long a range's writes are late.
  static constexpr uint64_t kCopyBytesPerLook = 8 * kMiB;

  static double Chance(std::mt19937_64& dice) {
    return static_cast<double>(dice() >> 11) * 0x1p-53;
  }
  double Chance() { return Chance(random); }
  // With a deviation of 1.
  double Noise() { return 2 * (Chance() + Chance() + Chance()) - 3; }

  static std::pair<uint64_t, uint64_t> FirstAndCount(const Range& range) {
    const Bounds& bounds = range.route.range.bounds;
    const uint64_t first = std::stoull("0" + bounds.start);
    return {first, (bounds.end.empty() ? kKeyCount : std::stoull(bounds.end)) - first};
  }
  static double ShareOf(const Range& range) {
    return static_cast<double>(FirstAndCount(range).second) / kKeyCount;
  }
  double RateOf(const Range& range) const { return rate_each_ * hosts_.size() * ShareOf(range); }

  // Clients hold back what a lane cannot serve, and a busy one answers the planner late.
  void Write() {
    for (auto& [name, host] : hosts_) host.offered = 0;
    for (const auto& [start, range] : ranges)
      hosts_.at(range.route.owner.node).offered += RateOf(range);
    const double noise = restless ? 0.3 : 0.1;
    double busiest = 0;
    for (auto& [name, host] : hosts_) {
      host.drift = 0.99 * host.drift + 0.01 * Noise();  // By 7%, within some 20 s.
      const double busy =
          host.offered / (host.capacity * (1 + host.drift) * (restless ? kRestlessRoom : 1));
      const double served = 1 / std::max(busy, 1.0);
      if (Chance() < kLookSeconds / kSecondsBetweenStalls) host.stalled_until = now + 2s;
      host.pace = served * (1 + noise * Noise()) * (now < host.stalled_until ? 0.3 : 1);
      const double queue_ms = 2 / (1 - std::min(busy, 0.92));
      delays[name] = 1us * static_cast<int>(1000 * (1 - queue_ms * std::log(1 - Chance())));
      busiest = std::max(busiest, busy);
      sums_.unserved_percent += 100 * (1 - served) * host.offered / (kRateEach * hosts_.size());
    }
    sums_.busiest_lane += busiest;
    for (auto& [start, range] : ranges) {
      const double pace = hosts_.at(range.route.owner.node).pace * (1 + 0.1 * Noise());
      const auto operations = static_cast<uint64_t>(RateOf(range) * pace * kLookSeconds);
      range.operations += operations;
      range.bytes += operations * bytes_per_operation;
      const auto [first, count] = FirstAndCount(range);
      range.recent_keys.assign(
          8, Key(first + static_cast<uint64_t>(count * (0.5 + (2 * Chance() - 1) * noise))));
    }
  }

  void Disturb() {
    for (auto& [start, range] : ranges) {
      double& swing = swings_[range.route.range.id];
      const double step = 0.03 * Noise() - 0.01 * swing;
      swing += step;
      range.bytes = static_cast<uint64_t>(static_cast<double>(range.bytes) * std::exp(step));
    }
    std::map<std::string, std::set<std::string>> links;
    for (const auto& [start, range] : ranges) {
      links[range.route.owner.node].insert(range.route.range.replicas.begin(),
                                           range.route.range.replicas.end());
    }
    for (auto& [name, host] : hosts_) {
      const double steal = NextSteal(host);
      const double load = host.offered / kRateEach;
      const double busy = std::min((0.15 + 0.45 * load) / (1 - steal), 0.96);
      const double round_trip_ms = (2.5 + 1.5 / (1 - busy) + 80 * steal * steal +
                                    0.08 * static_cast<double>(links[name].size())) *
                                   std::exp(0.2 * Noise());
      distances[name] = 1us * static_cast<int>(1000 * round_trip_ms);
      const double late = std::clamp(0.013 * (round_trip_ms - 10), 0.0, 0.45);
      sums_.late_percent += 100 * late * load / static_cast<double>(hosts_.size());
      sums_.mean_round_trip_ms += round_trip_ms * load / static_cast<double>(hosts_.size());
      if (load > 0) flowing_ *= 1 - std::min(2 * late, 1.0);
      std::vector<uint32_t>& ages = stall_ages_ms[name];
      for (uint32_t& age : ages) age += kLookPause / 1ms;
      std::erase_if(ages, [](uint32_t age) { return age * 1ms >= wire::Report::kStallMemory; });
      if (Chance() >= (0.004 + 0.25 * steal * steal) * kLookSeconds) continue;
      ages.push_back(0);
      for (auto& [start, range] : ranges) {
        if (range.route.owner.node != name || Chance() < 0.5) continue;
        const LaneId home = range.home.value_or(range.route.owner);
        const size_t standby = std::stoul(name.substr(1)) + 1 + random() % 4;
        Give(start, {fmt::format("c{}", standby % hosts_.size()), home.lane});
        range.home = home;
        NoteMove(range);
      }
    }
    // As a lane does.
    for (auto& [start, range] : ranges) {
      Instant& since = lent_since_.try_emplace(start, now).first->second;
      if (!range.home) since = now;
      if (now > since + 30s) range.home.reset();
    }
  }

  // A spell lasts about 20 s, or else just over one.
  double NextSteal(Host& host) {
    if (!host.is_crowded) {
      host.is_crowded = crowded_count_++ % 4 == 1;
      host.usual_steal = 0.1 * Chance(weather_);
    }
    const auto begin_spell = [&](double mean_gap, double mean_length) {
      if (host.spell_seconds > 0 || Chance(weather_) >= kLookSeconds / mean_gap) return;
      host.spell_seconds = -mean_length * std::log(1 - Chance(weather_));
      host.spell_steal = std::lerp(0.15, 0.45, Chance(weather_));
    };
    host.spell_seconds -= kLookSeconds;
    begin_spell(*host.is_crowded ? 12 : 250, 20);
    begin_spell(40, 1.2);
    return host.spell_seconds > 0 ? host.spell_steal : host.usual_steal;
  }

  // Moves at one time hold the pipelines up only once.
  void NoteMove(const Range& range) {
    sums_.late_percent += 100 * ShareOf(range) * kMoveSeconds / kLookSeconds;
    if (!std::exchange(has_moved_, true)) flowing_ *= 1 - 2 * kMoveSeconds / kLookSeconds;
  }

  void FailOver(const Range& range) {
    std::string node;
    do {
      node = fmt::format("c{}", random() % hosts_.size());
    } while (silent.contains(node));
    Give(range.route.range.bounds.start, {node});
  }

  // Leaves the changes whose learners are full. A take-over starts a learner afresh.
  void DelayCopies(std::vector<Repairs::Reconfigure>& reconfigures) {
    std::map<RangeId, Range*> by_id;
    for (auto& [start, range] : ranges) by_id[range.route.range.id] = &range;
    std::erase_if(reconfigures, [&](const Repairs::Reconfigure& reconfigure) {
      Range& range = *by_id.at(reconfigure.call.range);
      const auto newcomer = std::ranges::find_if(reconfigure.call.replicas, [&](const auto& node) {
        return !Has(range.route.range.replicas, node);
      });
      const std::string learner = newcomer == reconfigure.call.replicas.end() ? "" : *newcomer;
      uint64_t& filled = filled_[reconfigure.call.range];
      if (std::exchange(range.learner, learner) != learner) filled = 0;
      filled += kCopyBytesPerLook;
      if (filled < range.bytes) return true;
      range.learner.clear();
      return false;
    });
  }

  void TakeFigures() {
    const auto most = [](const std::map<std::string, double>& shares) {
      return std::ranges::max(shares | std::views::values);
    };
    ++look_count_;
    sums_.held_percent += 100 * (1 - std::exchange(flowing_, 1));
    has_moved_ = false;
    sums_.mean_links += MeanLinks();
    sums_.worst_links += WorstLinks();
    sums_.fullest_lane += HeaviestLaneShare() * LinkCounts(/*by_lane=*/true).size();
    sums_.busiest_memory += most(Shares(ShareOf));
    sums_.fullest_memory += most(ByteShares());
  }

  std::map<std::string, Host> hosts_;
  std::map<RangeId, uint64_t> filled_;
  std::map<RangeId, double> swings_;  // Of the bytes, as garbage comes and goes.
  std::map<std::string, Instant> lent_since_;
  std::mt19937_64 weather_;  // The same spells for every planner.
  size_t crowded_count_ = 0;
  double flowing_ = 1;  // The share of this look in which no pipeline is held up.
  bool has_moved_ = false;
  double rate_each_ = kRateEach;
  Figures sums_;
  size_t look_count_ = 0;
};

}  // namespace weir::control
