#include "compute/owner/replication/witness_keeper.h"

#include <spdlog/spdlog.h>

#include "common/base/counter.h"
#include "common/base/lists.h"
#include "compute/owner/replication/replicator.h"
#include "protocol/topology/witness_choice.h"

namespace weir::owner {
namespace {

constexpr Duration kPauseMin = 8ms;
constexpr Duration kPeriod = 1s;
// A lane's ranges look in so many groups: neither all in one turn, nor each in a turn of its own.
constexpr uint64_t kPhaseCount = 8;

Counter changes("weir_owner_witness_changes_total", "Records that changed a range's witnesses");

// Unless it does, no witness is retired. The range would need etcd even after that one is back, as
// none counts for the record that adds it.
bool CommitsWithOnly(const std::vector<std::string>& witnesses, Lane& lane, const Replicator& log) {
  const auto answers = [&](const std::string& node) {
    return lane.PeerNamed(node).notes().answers();
  };
  const auto follows = [](const Follower& follower) {
    return !follower.member() || (follower.caught_up() && !follower.silent());
  };
  return std::ranges::any_of(witnesses, answers) || std::ranges::all_of(log.followers(), follows);
}

}  // namespace

WitnessKeeper::WitnessKeeper(Lane& lane, Replicator& log)
    : lane_(lane), log_(log), pause_(kPeriod), timer_(lane.loop, [this] { Look(); }) {}

void WitnessKeeper::Hurry() {
  pause_ = kPauseMin;
  timer_.After(pause_);
}

void WitnessKeeper::Look() {
  const log::RangeState& state = log_.state();
  if (state.level < log::kWitnessLevel || state.sealed != 0) return;
  pause_ = std::min(2 * pause_, kPeriod);
  const Duration phase = kPeriod * static_cast<int>(state.range.id % kPhaseCount) / kPhaseCount;
  const Duration into_period = (lane_.loop.now().time_since_epoch() + phase) % kPeriod;
  timer_.After(pause_ < kPeriod ? pause_ : kPeriod - into_period);
  if (!log_.serving() || !log_.settled() || !log_.quorum_keeps_up()) return;
  const log::Witnesses named = log::Witnesses::Of(state.witnesses);
  const log::Witnesses next = NextStep(named);
  if (next == named) return;
  changes.Add();
  spdlog::debug("range {:016x}: its witnesses become [{}], and the retired [{}]", state.range.id,
                fmt::join(next.serving, " "), fmt::join(next.retired, " "));
  log_.ChangeWitnesses(next);
}

// Under --ack memory one mark covers a node's whole run, so no write waits for etcd anyway.
std::vector<std::string> WitnessKeeper::Wanted(const log::Witnesses& named) {
  if (!lane_.options.ack_disk) return {};
  return ChooseWitnesses(log_.range(), lane_.options.lane_id.node,
                         lane_.directory.WitnessCandidates(), [&](const std::string& node) {
                           NoteLink& link = lane_.PeerNamed(node).notes();
                           link.Probe();
                           return Has(named.serving, node) ? !link.gone() : link.answers();
                         });
}

log::Witnesses WitnessKeeper::NextStep(const log::Witnesses& named) {
  const std::vector<std::string> wanted = Wanted(named);
  log::Witnesses next = named;
  for (const std::string& node : wanted) {
    if (Has(named.serving, node)) continue;
    next.serving.push_back(node);
    std::erase(next.retired, node);
  }
  if (next != named) return next;
  for (const std::string& node : named.serving) {
    if (Has(wanted, node) || !CommitsWithOnly(wanted, lane_, log_)) continue;
    next.retired.push_back(node);
    std::erase(next.serving, node);
  }
  if (next == named) next.retired.clear();
  return next;
}

}  // namespace weir::owner
