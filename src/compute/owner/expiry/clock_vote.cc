#include "compute/owner/expiry/clock_vote.h"

#include <algorithm>

namespace weir::owner {
namespace {

Duration Earlier(const ClockReading& reading) { return std::min(reading.wall, reading.steady); }
Duration Later(const ClockReading& reading) { return std::max(reading.wall, reading.steady); }

UnixMs InMs(Duration time) { return static_cast<UnixMs>(time / 1ms); }

}  // namespace

Duration BorneOutBy(const ClockReading& reading, Duration known) {
  if (reading.start <= known) return Earlier(reading);
  // Its start is left out, or the next owner would take the node for a witness.
  return std::min(
      {Earlier(reading), known + (reading.steady - reading.start), reading.start - 1ms});
}

void ClockVote::Add(ClockReading reading, size_t votes) {
  walls_.insert(std::ranges::upper_bound(walls_, reading.wall), votes, reading.wall);
  readings_.insert(std::ranges::upper_bound(readings_, reading.start, {}, &ClockReading::start),
                   reading);
}

// Of a replica's two times, the one nearer to the known time counts. So a leap counts if it has
// mended that clock, and not if it has spoilt it.
Duration ClockVote::ReachedByAll() const {
  if (!all_answered_) return {};
  Duration time = vouched_max_;
  for (const auto& [wall, steady, start] : readings_) {
    time = std::min(time, abs(wall - known_) < abs(steady - known_) ? wall : steady);
  }
  return time;
}

Duration ClockVote::Witnessed() const {
  Duration led_to = std::max(known_, ReachedByAll());
  Duration reached{};
  for (const ClockReading& reading : readings_) {
    if (reading.start <= led_to) led_to = std::max(led_to, Earlier(reading));
    reached = std::max(reached, Earlier(reading));
  }
  return std::min(led_to, reached);
}

std::optional<TimeSpan> ClockVote::Result() const {
  if (walls_.size() < votes_needed_) return std::nullopt;
  const Duration earliest = std::min(ReachedByQuorum(), Witnessed());
  Duration not_passed = Duration::max();
  Duration slowest = Duration::max();
  Duration last_start{};
  for (const ClockReading& reading : readings_) {
    not_passed = std::min(not_passed, Later(reading));
    slowest = std::min(slowest, Earlier(reading));
    if (reading.start <= earliest) last_start = reading.start;
  }
  const Duration latest = std::max({walls_[votes_needed_ - 1], not_passed, earliest});
  return TimeSpan{.earliest = InMs(earliest),
                  .latest = InMs(latest) + 1,
                  .disputed = InMs(latest - std::max(earliest, std::min(slowest, undisputed_))),
                  .last_start = InMs(last_start),
                  .shown = InMs(slowest)};
}

Duration ClockVote::HeldBack() const {
  if (walls_.size() < votes_needed_) return {};
  return std::max(ReachedByQuorum() - Witnessed(), Duration{});
}

}  // namespace weir::owner
