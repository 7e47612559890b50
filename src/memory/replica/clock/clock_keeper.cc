#include "memory/replica/clock/clock_keeper.h"

#include <algorithm>

#include "memory/replica/clock/saved_time.h"

namespace weir::replica {
namespace {

// With the node's own wall clock that makes five votes, so two wrong machines move nothing.
constexpr size_t kPeerCount = 4;
constexpr Duration kRoundLengthMax = 250ms;
// A start waits this long for any peer, and asks again at that pace.
constexpr Duration kStartPatience = 500ms;
constexpr Duration kStartPeriod = 20ms;
constexpr Duration kSilenceMax = 3s;
// While it has fewer peers than it wants. A draw may have the node read all members from etcd.
constexpr Duration kDrawPeriod = 30s;
constexpr Duration kSaveStep = 10s;

Gauge gap("weir_replica_clock_gap_seconds",
          "How far the time by which keys expire is from this node's wall clock");

}  // namespace

ClockKeeper::ClockKeeper(Node& node, io::Loop& loop, const std::optional<SavedTime>& saved_time)
    : node_(node), loop_(loop), started_at_(loop.ExactNow()), gap_(gap) {
  node.steady_time.Resume(loop, saved_time);
  begin_timer_.After(0s);
}

void ClockKeeper::BeginRound() {
  DrawPeers();
  for (auto& [name, peer] : peers_) {
    peer.is_awaited = peer.caller.waiting() == 0;
    if (peer.is_awaited) Ask(peer);
  }
  const auto is_awaited = [](const auto& entry) { return entry.second.is_awaited; };
  end_timer_.After(std::ranges::any_of(peers_, is_awaited) ? kRoundLengthMax : 0s);
}

void ClockKeeper::DrawPeers() {
  const Instant now = loop_.now();
  const size_t silent_count = std::erase_if(
      peers_, [now](const auto& entry) { return now - entry.second.heard_at > kSilenceMax; });
  if (keeps_time_ && silent_count == 0 && (peers_.size() == kPeerCount || now < next_draw_)) return;
  next_draw_ = now + kDrawPeriod;

  std::vector<io::Endpoint> others;
  for (const auto& [name, address] : node_.environment.memory_nodes()) {
    if (name == node_.environment.name || peers_.contains(name)) continue;
    others.push_back({address, io::Service::kReplica, 0, name});
  }
  // Some other node may have a better time than all of these.
  if (!keeps_time_ && peers_.size() == kPeerCount && !others.empty()) {
    peers_.erase(std::next(peers_.begin(), static_cast<ptrdiff_t>(loop_.Random() % kPeerCount)));
  }
  while (peers_.size() < kPeerCount && !others.empty()) {
    std::swap(others[loop_.Random() % others.size()], others.back());
    peers_.try_emplace(others.back().node, loop_, others.back(), now);
    others.pop_back();
  }
}

void ClockKeeper::Ask(Peer& peer) {
  peer.caller.Call(wire::ReadClock{}, [this, &peer, asked = loop_.Uptime()](const auto& result) {
    if (result.ok() && result.reply.IsSane()) {
      peer.heard_at = loop_.now();
      samples_.push_back({Duration(result.reply.steady_time.value), result.reply.basis.value, asked,
                          loop_.Uptime()});
    }
    const auto is_awaited = [](const auto& entry) { return entry.second.is_awaited; };
    if (std::exchange(peer.is_awaited, false) && std::ranges::none_of(peers_, is_awaited)) {
      end_timer_.After(0s);
    }
  });
}

void ClockKeeper::EndRound() {
  for (auto& [name, peer] : peers_) peer.is_awaited = false;
  if (samples_.empty() && loop_.now() < started_at_ + kStartPatience) {
    return begin_timer_.After(kStartPeriod);
  }
  SteadyTime& time = node_.steady_time;
  time.Follow(loop_, std::exchange(samples_, {}), !node_.replica_sets.All().empty());
  const wire::ReadClock::Reply now = time.Read(loop_);
  const Duration steady(now.steady_time.value);
  keeps_time_ = now.basis.value == wire::TimeBasis::kKept;
  gap_.Set(abs(Duration(now.wall_time.value) - steady) / 1s);
  if (now.basis.value != wire::TimeBasis::kGuessed) Save(steady);
  begin_timer_.After(SteadyTime::kPeriod - kRoundLengthMax);
}

void ClockKeeper::Save(Duration time) {
  if (abs(time - saved_) < kSaveStep || offloader_.size() > 0) return;
  saved_ = time;
  offloader_.Run(
      node_.environment.flushers, [&node = node_] { return TryToSaveTime(node); },
      [](const absl::Status& /*saved*/) {});
}

absl::Status TryToSaveTime(Node& node) {
  const Environment& environment = node.environment;
  node.steady_time.SaveBy([&](const SavedTime& time) {
    SaveSteadyTime(environment.files, time, environment.level(), environment.run,
                   environment.machine_boot)
        .IgnoreError();
  });
  return absl::OkStatus();
}

}  // namespace weir::replica
