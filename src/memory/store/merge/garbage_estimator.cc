#include "memory/store/merge/garbage_estimator.h"

#include <bit>

#include "common/base/hash.h"

namespace weir::store {
namespace {

constexpr double kMostlyOutside = 0.45;
constexpr double kFalseMatchRateMax = 0.1;

// One file's samples. Sets of them are bit masks.
class Samples {
 public:
  Samples(const SortedFile& file, const Bounds& bounds) {
    const bool whole = bounds.Contains(file.first_key()) && bounds.Contains(file.last_key());
    Reader reader(file.stats().samples);
    for (size_t i = 0; i < kSampleCountMax && reader(samples_[i]); ++i) {
      if (samples_[i].tombstone) tombstones |= uint64_t{1} << i;
      if (whole || bounds.Contains(samples_[i].key)) inside |= uint64_t{1} << i;
    }
  }

  // Those whose groups the run may hold, or that are in no group; and those whose keys pass too.
  std::pair<uint64_t, uint64_t> Probe(const Run& run, uint64_t among) {
    std::array<const Filter*, kSampleCountMax> filters;
    ForEach(among & ~hashed_, [&](size_t i) {
      const std::string_view group = GroupOf(samples_[i].key);
      group_hashes_[i] = Hash(group);
      ungrouped_ |= uint64_t{group.size() == samples_[i].key.size()} << i;
    });
    hashed_ |= among;
    ForEach(among, [&](size_t i) {
      filters[i] = &run.FileFor(samples_[i].key).filter();
      filters[i]->Prefetch(group_hashes_[i]);
    });
    const uint64_t passed =
        Those(among, [&](size_t i) { return filters[i]->MayContain(group_hashes_[i]); });
    const uint64_t held = Those(passed & ~ungrouped_, [&](size_t i) {
      return filters[i]->MayContain(Hash(samples_[i].key));
    });
    return {passed | (among & ungrouped_), held | (passed & ungrouped_)};
  }

  // Those that no pin separates from this later version.
  uint64_t Unpinned(uint64_t among, const Retention& retention, Position version) const {
    const size_t count = CountPinsBelow(retention, version);
    if (count == 0) return among;
    return Those(among, [&](size_t i) { return samples_[i].version > retention.pins[count - 1]; });
  }

  uint64_t Ended(const Timeline& timeline, Position at) const {
    if (timeline.version() == 0) return 0;
    return Those(inside, [&](size_t i) { return timeline.Hides(samples_[i].record(), at); });
  }

  double Bytes(uint64_t among) const {
    double sum = 0;
    ForEach(among, [&](size_t i) { sum += static_cast<double>(samples_[i].bytes); });
    return sum;
  }

  uint64_t inside = 0;
  uint64_t tombstones = 0;

 private:
  static void ForEach(uint64_t among, auto visit) {
    for (; among != 0; among &= among - 1) visit(std::countr_zero(among));
  }
  static uint64_t Those(uint64_t among, auto predicate) {
    uint64_t those = 0;
    ForEach(among, [&](size_t i) { those |= uint64_t{predicate(i)} << i; });
    return those;
  }

  std::array<Sample, kSampleCountMax> samples_;
  std::array<uint64_t, kSampleCountMax> group_hashes_;
  uint64_t hashed_ = 0;
  uint64_t ungrouped_ = 0;
};

// Whether a merge could drop the file's stale records, though the one that wrote it could not.
bool StaleCanGo(const FileStats& stats, const Retention& retention) {
  return retention.floor >= stats.version_max &&
         (stats.floor < stats.version_max ||
          CountPinsBelow(retention, stats.version_max) < stats.pin_count);
}

// What a garbage estimator needs to know of a run as a whole.
struct RunSummary {
  explicit RunSummary(const Run& run)
      : false_match_rate(std::min(run.false_match_rate(), kFalseMatchRateMax)) {
    for (const FilePtr& file : run.files()) {
      fingerprint = fingerprint * 0x9e3779b97f4a7c15 + file->ref().id;
      version_max = std::max(version_max, file->stats().version_max);
    }
  }

  double false_match_rate;
  uint64_t fingerprint = 0;
  Position version_max = 0;
};

}  // namespace

// One call of Take().
class GarbageEstimator::Count {
 public:
  Count(const FileSet& files, const Retention& retention, const FileClaims& claims,
        GarbageEstimator& estimator)
      : files_(files),
        retention_(retention),
        claims_(claims),
        last_(std::exchange(estimator, {})),
        next_(estimator) {
    next_.matches_.reserve(last_.matches_.size());
    for (const RunPtr& run : files.runs) {
      const uint64_t fingerprint = summaries_.emplace_back(*run).fingerprint;
      next_.fingerprints_.push_back(fingerprint);
      last_places_.push_back(std::ranges::find(last_.fingerprints_, fingerprint) -
                             last_.fingerprints_.begin());
    }
  }

  RunTally TallyOf(size_t run) {
    RunTally tally{.garbage = std::vector<double>(summaries_.size())};
    const Bounds& bounds = files_.runs[run]->bounds();
    for (const FilePtr& file : files_.runs[run]->files()) AddFile(run, *file, bounds, tally);
    return tally;
  }

 private:
  void AddFile(size_t run, const SortedFile& file, const Bounds& bounds, RunTally& tally) {
    const FileStats& stats = file.stats();
    const double share = ShareInside(file, bounds);
    const double inside = share * file.stored_share() * static_cast<double>(stats.record_bytes);
    const double stale = share * file.stored_share() * static_cast<double>(stats.stale_bytes);
    FileTally& part = tally.files.emplace_back(inside);
    if (share < kMostlyOutside) part.outside = inside / share - inside;
    part.dead = claims_.UnclaimedBytes(file);
    tally.inside += inside;
    tally.unclaimed += part.dead;
    const auto count = [&](size_t by, double bytes) {
      tally.garbage[by] += bytes;
      (by > run ? part.buried : part.dead) += bytes;
    };
    if (StaleCanGo(stats, retention_)) count(run, stale);

    Samples samples(file, bounds);
    std::vector<Match>& matches = KnownMatches(file);
    const auto match = [&](size_t other, uint64_t among) {
      if (matches[other].false_rate < 0) matches[other] = Probe(other, samples, among);
      return matches[other];
    };
    uint64_t left = samples.inside;
    double left_bytes = samples.Bytes(left);
    double scale = (inside - stale) / std::max(left_bytes, 1.0);
    const auto take = [&](size_t by, uint64_t those) {
      if ((those & left) == 0) return;
      const double bytes = samples.Bytes(those & left);
      count(by, scale * bytes);
      left_bytes -= bytes;
      left &= ~those;
    };
    take(run, samples.Ended(*files_.timeline, Lowest(retention_)));

    // Records that a newer run hides.
    for (size_t newer = 0; newer < run; ++newer) {
      const Position version_max = summaries_[newer].version_max;
      if (version_max > retention_.floor) continue;
      const auto [held, false_rate] = match(newer, samples.inside);
      if (held != 0) take(newer, samples.Unpinned(held & left, retention_, version_max));
      // Those that are left also stand for those that matched falsely.
      const double lost = scale * (false_rate / (1 - false_rate));
      count(newer, -lost * left_bytes);
      scale += lost;
    }
    // Tombstones, which go with the oldest run that may have their keys, or else by themselves.
    left &= samples.tombstones;
    const bool settled =
        stats.version_max <= retention_.floor && CountPinsBelow(retention_, stats.version_max) == 0;
    for (size_t older = summaries_.size() - 1; older > run && left != 0; --older) {
      const uint64_t held = match(older, samples.inside & samples.tombstones).held;
      if (settled) take(older, held);
      left &= ~held;
    }
    take(run, left);
  }

  // One for each run.
  std::vector<Match>& KnownMatches(const SortedFile& file) {
    std::vector<Match>& matches = next_.matches_[file.ref().id];
    matches.resize(summaries_.size());
    const auto known = last_.matches_.find(file.ref().id);
    if (known == last_.matches_.end()) return matches;
    for (size_t run = 0; run < matches.size(); ++run) {
      if (last_places_[run] < known->second.size()) matches[run] = known->second[last_places_[run]];
    }
    return matches;
  }

  Match Probe(size_t run, Samples& samples, uint64_t among) const {
    const auto [exposed, held] = samples.Probe(*files_.runs[run], among);
    const double share = std::popcount(exposed) / std::max<double>(std::popcount(among), 1);
    return {held, static_cast<float>(share * summaries_[run].false_match_rate)};
  }

  const FileSet& files_;
  const Retention& retention_;
  const FileClaims& claims_;
  const GarbageEstimator last_;
  GarbageEstimator& next_;
  std::vector<size_t> last_places_;  // Of each run in `last_`; past the end if it is new.
  std::vector<RunSummary> summaries_;
};

std::vector<GarbageEstimator::RunTally> GarbageEstimator::Take(const FileSet& files,
                                                               const Retention& retention,
                                                               const FileClaims& claims) {
  Count count(files, retention, claims, *this);
  std::vector<RunTally> tallies;
  tallies.reserve(files.runs.size());
  for (size_t run = 0; run < files.runs.size(); ++run) tallies.push_back(count.TallyOf(run));
  return tallies;
}

}  // namespace weir::store
