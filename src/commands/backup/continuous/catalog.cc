#include "commands/backup/continuous/catalog.h"

#include <fmt/core.h>

#include <ranges>

namespace weir::backup {

absl::StatusOr<Catalog> Catalog::Read(const Folder& folder) {
  Catalog catalog(folder);
  WEIR_TRY(catalog.ReadShares([&](const std::string& name) { return catalog.ReadShare(name); }));
  return catalog;
}

absl::StatusOr<Catalog::Reach> Catalog::FindReach(const Folder& folder, const Bounds& keys,
                                                  UnixMs point, bool lists) {
  Reach reach{point};
  while (reach.point != 0) {
    Catalog catalog(folder);
    WEIR_TRY(catalog.ReadShares([&](const std::string& name) {
      return lists ? catalog.ListShare(name, reach.point) : catalog.SkimShare(name, reach.point);
    }));
    const auto has_it = [&](const Share& share) { return share.reached == reach.point; };
    if (!catalog.FirstGap(keys, has_it) && catalog.CoverAll(reach.point, has_it)) break;
    // An interval that others have replaced lags too, but further than the one that is to blame.
    UnixMs earlier = 0;
    for (const Share& share : catalog.shares_) {
      if (has_it(share) || share.reached < earlier) continue;
      earlier = share.reached;
      if (catalog.FirstGap(share.keys.value_or(Bounds{}), has_it)) reach.laggard = share.Describe();
    }
    reach.point = earlier;
  }
  return reach;
}

absl::StatusOr<UnixMs> Catalog::ListLastPoint(const Folder& folder, const std::string& share,
                                              UnixMs point) {
  Catalog catalog(folder);
  WEIR_TRY(catalog.ListShare(share, point));
  return catalog.shares_.empty() ? 0 : catalog.shares_.back().reached;
}

absl::Status Catalog::ReadShares(absl::FunctionRef<absl::Status(const std::string&)> read) {
  const auto entries = folder_.List("");
  WEIR_TRY(entries.status());
  for (const std::string& name : *entries) {
    if (names::IsShare(name)) WEIR_TRY(read(name));
  }
  std::ranges::stable_sort(shares_, {},
                           [](const Share& share) { return share.keys.value_or(Bounds{}).start; });
  return absl::OkStatus();
}

absl::Status Catalog::SkimShare(const std::string& name, UnixMs until) {
  const absl::StatusOr<ShareRecord> progress = folder_.Read<ShareRecord>(names::Progress(name));
  // A restore still counts it, by its generations.
  if (absl::IsNotFound(progress.status()) || IsDamage(progress.status()))
    return ListShare(name, until);
  WEIR_TRY(progress.status());
  const auto generations = folder_.ListTimes(name, names::ParseGeneration);
  WEIR_TRY(generations.status());
  until = std::min(until, progress->point);
  for (const UnixMs start : std::views::reverse(*generations)) {
    if (start > progress->generation) continue;
    const auto base = folder_.Read<BaseRecord>(names::Base(names::Generation(name, start)));
    if (absl::IsNotFound(base.status()) || IsDamage(base.status())) continue;
    WEIR_TRY(base.status());
    if (base->whole_from != 0 && base->whole_from <= until) {
      shares_.push_back(
          {.name = name, .keys = progress->keys, .reached = until, .first_point = until});
      break;
    }
    if (base->follows != start) until = std::min(until, base->follows);  // A gap of the feed.
  }
  return absl::OkStatus();
}

// The latest generations usually do, and there may be years of them.
absl::Status Catalog::ListShare(const std::string& name, UnixMs until) {
  const auto generations = folder_.ListTimes(name, names::ParseGeneration);
  WEIR_TRY(generations.status());
  for (size_t count = 2;; count *= 2) {
    const bool are_all = count >= generations->size();
    WEIR_TRY(ReadShare(name, are_all ? 0 : (*generations)[generations->size() - count]));
    Share& share = shares_.back();
    const auto later = share.points.upper_bound(until);
    const UnixMs last = later == share.points.begin() ? 0 : std::prev(later)->first;
    const bool is_last = last != 0 && last == std::min(until, share.reached);
    if (!is_last) WEIR_TRY(share.unread);
    if (is_last || (last != 0 && are_all)) {
      share.reached = last;
      return absl::OkStatus();
    }
    shares_.pop_back();
    if (are_all) return absl::OkStatus();
  }
}

std::string Catalog::Share::Describe() const {
  return fmt::format("{} ({})", DescribeKeys(keys.value_or(Bounds{})), name);
}

// A running backup writes the progress last, so the listing has all that this names.
absl::Status Catalog::ReadShare(const std::string& name, UnixMs first_generation) {
  Share& share = shares_.emplace_back(Share{name});
  const absl::StatusOr<ShareRecord> progress = folder_.Read<ShareRecord>(names::Progress(name));
  share.has_progress = progress.ok();
  share.flaw = std::string(progress.status().message());
  if (progress.ok()) {
    share.keys = progress->keys;
    share.reached = progress->point;
    share.recent_after = progress->recent_after;
    is_version_1_ &= progress->is_version_1;
  } else if (!absl::IsNotFound(progress.status())) {
    share.damage = share.flaw;
    if (IsFailedRead(progress.status())) share.unread = progress.status();
  }
  const auto generations = folder_.ListTimes(name, names::ParseGeneration);
  WEIR_TRY(generations.status());
  for (const UnixMs start : *generations) {
    if (start < first_generation) continue;
    const absl::Status read = ReadGeneration(share, start);
    if (!absl::IsNotFound(read)) WEIR_TRY(read);
    // It has just been dropped, with all before it.
    if (!read.ok()) share.saved = 0;
  }
  if (progress.ok()) ExpectChanges(share, progress->point);
  share.FindPoints();
  if (!share.points.empty()) share.first_point = share.points.begin()->first;
  return absl::OkStatus();
}

// The oldest generations may be removed, but nothing after one that stays.
void Catalog::ExpectChanges(Share& share, UnixMs until) const {
  if (share.saved == 0 || share.saved >= until) return;
  share.damage =
      fmt::format("{} lacks the changes after {}, up to {}", folder_.File(share.name).path,
                  FormatTime(share.saved), FormatTime(until));
}

absl::Status Catalog::ReadGeneration(Share& share, UnixMs start) {
  const std::string generation = names::Generation(share.name, start);
  absl::StatusOr<BaseRecord> base = folder_.Read<BaseRecord>(names::Base(generation));
  const auto entries = folder_.List(generation);
  WEIR_TRY(entries.status());
  if (base.ok()) {
    // Before 0.3.0, a backup could begin without knowing its cluster.
    if (!base->cluster_id.empty()) cluster_ids_.insert(base->cluster_id);
    ExpectChanges(share, base->follows);
    if (base->follows == 0 && !share.bases.empty() && share.saved < start) {
      share.doubt = fmt::format(
          "the gap from {} to {} cannot be verified: {} does not say whether the feed had expired "
          "there or files are missing, as no base from before Weir 0.3.0 does. Move the "
          "generations "
          "before it away to verify the rest",
          FormatTime(share.saved), FormatTime(start), folder_.File(generation).path);
    }
    share.keys = base->keys;
    if (base->whole_from != 0) share.bases[start] = *std::move(base);
  } else {
    share.flaw = std::string(base.status().message());
    if (IsFailedRead(base.status())) share.unread.Update(base.status());
    // The record is a generation's first file, and may have come since it was looked for.
    const bool is_new = absl::IsNotFound(base.status()) &&
                        (std::ranges::binary_search(*entries, std::string(names::kBase)) ||
                         std::ranges::all_of(*entries, [](const std::string& name) {
                           return name.ends_with(OutputFile::kDraftSuffix);
                         }));
    if (!is_new) share.damage = share.flaw;
  }
  UnixMs reached = start;
  for (const std::string& name : *entries) {
    if (const std::optional<names::Span> span = names::ParseChanges(name)) {
      if (span->from > reached) {
        share.damage = fmt::format("{} lacks the changes after {}", folder_.File(generation).path,
                                   FormatTime(reached));
      }
      reached = span->to;
      share.changes[span->from] = {span->to, start};
      share.reached = std::max(share.reached, span->to);
    }
  }
  share.saved = std::max(share.saved, reached);
  if (!share.bases.contains(start)) return absl::OkStatus();
  for (const uint64_t number : share.bases[start].files) {
    const std::string name = names::BaseRows(generation, number);
    if (std::ranges::binary_search(*entries, name.substr(generation.size() + 1))) continue;
    share.damage = share.flaw = folder_.File(name).path + " is missing";
    share.bases.erase(start);
    break;
  }
  return absl::OkStatus();
}

void Catalog::Share::FindPoints() {
  points.clear();
  for (const auto& [start, base] : bases) {
    for (auto next = changes.find(start); next != changes.end();
         next = changes.find(next->second.to)) {
      const UnixMs point = next->second.to;
      if (point >= base.whole_from && !points.emplace(point, start).second) break;
    }
  }
}

void Catalog::Exclude(const std::string& path, const absl::Status& flaw) {
  const std::filesystem::path file = path;
  const std::filesystem::path generation = file.parent_path();
  const auto found =
      std::ranges::find(shares_, generation.parent_path().filename().string(), &Share::name);
  if (found == shares_.end()) return;
  Share& share = *found;
  if (const std::optional<names::Span> span = names::ParseChanges(file.filename().string())) {
    share.changes.erase(span->from);
  } else {
    share.bases.erase(names::ParseGeneration(generation.filename().string()).value_or(0));
  }
  share.damage = share.flaw = std::string(flaw.message());
  share.FindPoints();
}

std::optional<std::string> Catalog::FirstGap(const Bounds& keys,
                                             absl::FunctionRef<bool(const Share&)> counts) const {
  std::string_view next = keys.start;
  for (const Share& share : shares_) {
    if (!share.keys || !share.keys->Contains(next) || !counts(share)) continue;
    if (!share.keys->EndsBefore(keys.end)) return std::nullopt;
    next = share.keys->end;
  }
  return std::string(next);
}

bool Catalog::CoverAll(UnixMs point, absl::FunctionRef<bool(const Share&)> counts) const {
  return std::ranges::all_of(shares_, [&](const Share& share) {
    return share.first_point > point || counts(share) ||
           !FirstGap(share.keys.value_or(Bounds{}), counts);
  });
}

std::vector<UnixMs> Catalog::Points(const Bounds& keys) const {
  std::set<UnixMs> candidates;
  for (const Share& share : shares_) {
    for (const auto& point : share.points) candidates.insert(point.first);
  }
  std::vector<UnixMs> points;
  std::ranges::copy_if(candidates, std::back_inserter(points), [&](UnixMs point) {
    const auto has_it = [point](const Share& share) { return share.points.contains(point); };
    return !FirstGap(keys, has_it) && CoverAll(point, has_it);
  });
  return points;
}

std::optional<UnixMs> Catalog::LastPoint(const Bounds& keys, UnixMs until) const {
  const std::vector<UnixMs> points = Points(keys);
  const auto later = std::ranges::upper_bound(points, until);
  if (later == points.begin()) return std::nullopt;
  return *std::prev(later);
}

std::optional<UnixMs> Catalog::FindMistimed(const Bounds& keys, UnixMs time) const {
  const auto is_near = [time](UnixMs one) { return one <= time && time <= one + kLossMax / 1ms; };
  const std::vector<UnixMs> points = Points(keys);
  if (std::ranges::any_of(points, is_near)) return std::nullopt;
  // Such points are a millisecond apart, and a share may skip some.
  std::map<UnixMs, std::string> files;
  for (const Share& share : shares_) {
    for (const auto& [from, next] : share.changes) {
      if (next.to <= time || next.to >= from + 1s / 1ms) continue;
      files[next.to] =
          names::Changes(names::Generation(share.name, next.generation), {from, next.to});
    }
  }
  const auto clock_of = [&](UnixMs point) -> UnixMs {
    const auto file = files.find(point);
    if (file == files.end()) return point;
    // Before 0.4.1 this was when the file was begun, which may be long after its point.
    const absl::StatusOr<Duration> stamp = folder_.ReadTime(file->second);
    return stamp.ok() && *stamp % 1ms == 0ns ? *stamp / 1ms : 0;
  };
  std::vector<UnixMs> clocks(points.size());
  std::ranges::transform(points, clocks.begin(), clock_of);
  std::vector<UnixMs> found;
  for (size_t index = 0; index + 1 < points.size(); ++index) {
    if (is_near(clocks[index]) && time < clocks[index + 1]) found.push_back(points[index]);
  }
  return found.size() == 1 ? std::optional(found.front()) : std::nullopt;
}

absl::Status Catalog::CheckCovers(const Bounds& keys) const {
  if (shares_.empty()) {
    return absl::InvalidArgumentError(folder_.path() + " is a folder that holds no backup");
  }
  if (const auto gap = FirstGap(keys, [](const Share&) { return true; })) {
    const auto unread = std::ranges::find_if(shares_, [](const Share& one) { return !one.keys; });
    return absl::DataLossError(fmt::format(
        "{} is incomplete, and whole at no time: it lacks the keys from {}{}", folder_.path(),
        Printable(*gap), unread == shares_.end() ? "" : ": " + unread->flaw));
  }
  return absl::OkStatus();
}

absl::StatusOr<Catalog::Plan> Catalog::PlanRestore(const Bounds& keys, UnixMs until) const {
  if (const absl::Status covers = CheckCovers(keys); !covers.ok()) {
    const bool is_part = !shares_.empty() && std::ranges::all_of(shares_, [](const Share& one) {
      return one.keys.has_value();
    });
    return absl::Status(
        covers.code(),
        fmt::format("{}{}", std::string(covers.message()),
                    is_part ? ". --start and --end restore a part of the keys" : ""));
  }
  const std::optional<UnixMs> point = LastPoint(keys, until);
  if (!point) {
    if (const std::vector<UnixMs> points = Points(keys); !points.empty()) {
      return absl::OutOfRangeError(fmt::format("{} has no whole point up to {}; its first is {}",
                                               folder_.path(), FormatTime(until),
                                               FormatTime(points.front())));
    }
    return absl::DataLossError(fmt::format("{} is incomplete, and whole at no time: {}",
                                           folder_.path(), WhyNoPointAfter(0)));
  }
  Plan plan{*point};
  for (const Share& share : shares_) {
    if (share.points.contains(*point) && share.keys && !share.keys->Intersect(keys).empty()) {
      AddFiles(share, plan);
    }
  }
  if (LacksLaterPoint(*point, until)) {
    const bool only_others_lag = !FirstGap(keys, [&](const Share& share) {
      return share.points.upper_bound(*point) != share.points.upper_bound(until);
    });
    const char* remedy =
        only_others_lag ? ". The keys that you ask for have later points, which count "
                          "once the other intervals have caught up or their folders are moved away"
                        : "";
    plan.refusal = absl::DataLossError(fmt::format(
        "{0} is incomplete: {1}. It is whole up to {2}; to restore that, give --until {2}",
        folder_.path(), WhyNoPointAfter(*point) + remedy, FormatTime(*point)));
  } else if (until > *point + kLossMax / 1ms && IsLastUpTo(*point, until)) {
    plan.refusal = absl::DataLossError(fmt::format(
        "{0} has no point near {1}: the backup or the cluster was stopped, or the backup's clock "
        "leapt. The last before it is {2}; to restore that, give --until {2}",
        folder_.path(), FormatTime(until), FormatTime(*point)));
  }
  return plan;
}

void Catalog::AddFiles(const Share& share, Plan& plan) const {
  const UnixMs start = share.points.at(plan.point);
  for (const uint64_t number : share.bases.at(start).files) {
    plan.files.push_back(
        folder_.File(names::BaseRows(names::Generation(share.name, start), number)));
  }
  for (UnixMs from = start; from != plan.point;) {
    const auto [to, generation] = share.changes.at(from);
    plan.files.push_back(
        folder_.File(names::Changes(names::Generation(share.name, generation), {from, to})));
    from = to;
  }
}

absl::Status Catalog::CheckOtherFiles(const Bounds& keys, const Plan& plan,
                                      WorkerPool& worker_pool) const {
  std::set<std::string_view> checked;
  for (const Contents::File& file : plan.files) checked.insert(file.path);
  absl::Status doubt;
  for (const Share& share : shares_) {
    if (share.keys && share.keys->Intersect(keys).empty()) continue;
    if (!share.damage.empty()) return absl::DataLossError(share.damage);
    std::map<std::string, std::vector<Contents::File>> by_generation;
    const auto add = [&](const std::string& name) {
      Contents::File file = folder_.File(name);
      if (checked.contains(file.path)) return;
      by_generation[name.substr(0, name.rfind('/'))].push_back(std::move(file));
    };
    for (const auto& [start, base] : share.bases) {
      const std::string generation = names::Generation(share.name, start);
      for (const uint64_t number : base.files) add(names::BaseRows(generation, number));
    }
    for (const auto& [from, next] : share.changes) {
      add(names::Changes(names::Generation(share.name, next.generation), {from, next.to}));
    }
    for (auto& [generation, files] : by_generation) {
      absl::Status flaw = Contents(std::move(files), Contents::NoKeys(), worker_pool)
                              .Check("Checking " + generation);
      if (flaw.ok()) continue;
      // It may have been dropped meanwhile.
      if (!absl::IsNotFound(folder_.Read<BaseRecord>(names::Base(generation)).status()))
        return flaw;
    }
    if (!share.doubt.empty()) doubt = absl::DataLossError(share.doubt);
  }
  WEIR_TRY(CheckClusterFile());
  return doubt;
}

absl::Status Catalog::CheckClusterFile() const {
  const absl::StatusOr<FolderId> id = folder_.ReadId();
  if (id.ok() ? !HasOtherClusterThan(id->cluster) : absl::IsNotFound(id.status()) && is_version_1_)
    return absl::OkStatus();
  if (IsFailedRead(id.status())) return id.status();
  return absl::DataLossError(fmt::format(
      "{}. No secondary can use the folder without that file, which the backup writes anew if it "
      "starts and finds none",
      id.ok() ? folder_.File(names::kCluster).path + " names another cluster than the bases"
              : std::string(id.status().message())));
}

// Whether no point can ever come between the two.
bool Catalog::IsLastUpTo(UnixMs point, UnixMs until) const {
  return point == until || std::ranges::any_of(shares_, [&](const Share& share) {
           const auto next = share.changes.find(point);
           return next != share.changes.end() && next->second.to > until;
         });
}

// A disaster stops the shares a point or two apart, which is no flaw. The points' times can show
// that they are further apart, but a wrong clock can also hide that.
bool Catalog::LacksLaterPoint(UnixMs point, UnixMs until) const {
  if (IsLastUpTo(point, until)) return false;
  return CoverAll(
             point,
             [&](const Share& share) { return share.reached > point || !share.has_progress; }) ||
         std::ranges::any_of(shares_, [&](const Share& share) {
           return std::min(share.reached, until) > point + kLossMax / 1ms ||
                  (point < share.reached && share.reached <= until && point <= share.recent_after);
         });
}

std::string Catalog::WhyNoPointAfter(UnixMs point) const {
  for (const Share& share : shares_) {
    const bool ends = point == 0 ? share.points.empty()
                                 : share.points.contains(point) && !share.changes.contains(point);
    if (!ends) continue;
    if (!share.flaw.empty() || !share.keys) return share.flaw;
    const std::string keys = share.Describe();
    if (share.bases.empty()) return fmt::format("the base of {} is not finished", keys);
    return fmt::format("it lacks changes to {}", keys);
  }
  return "its intervals have no point in common";
}

absl::Status Catalog::CheckSettled(const Bounds& keys, UnixMs until) const {
  const std::optional<UnixMs> point = LastPoint(keys, until);
  const auto is_wanted = [&](const Share& share) {
    return !share.keys || share.keys->Intersect(keys) == *share.keys;
  };
  const auto is_running = [this](const Share& share) { return folder_.IsLocked(share.name); };
  if (!point || IsLastUpTo(*point, until) || std::ranges::all_of(shares_, is_wanted) ||
      std::ranges::none_of(shares_, is_running)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      fmt::format("a backup is still writing to {}, so the restores of other keys could choose a "
                  "later point; give them all --until {}",
                  folder_.path(), FormatTime(*point)));
}

bool Catalog::HasOtherClusterThan(const std::string& cluster_id) const {
  return cluster_ids_.size() > cluster_ids_.count(cluster_id);
}

absl::StatusOr<UnixMs> Catalog::LastPointOf(const std::string& share) const {
  const auto found = std::ranges::find(shares_, share, &Share::name);
  if (found == shares_.end()) return 0;
  const UnixMs last = found->points.empty() ? 0 : found->points.rbegin()->first;
  if (last < found->reached) WEIR_TRY(found->unread);
  return last;
}

absl::Status Catalog::CheckNoneHidden() const {
  for (const Share& share : shares_) WEIR_TRY(LastPointOf(share.name).status());
  return absl::OkStatus();
}

UnixMs Catalog::Reached() const {
  UnixMs reached = 0;
  for (const Share& share : shares_) reached = std::max(reached, share.reached);
  return reached;
}

std::optional<std::string> Catalog::FlawAfter(UnixMs point) const {
  if (const absl::Status covers = CheckCovers({}); !covers.ok())
    return std::string(covers.message());
  // A share that has no whole base may still lead a secondary on, so it counts here.
  const bool may_go_on = !FirstGap(
      {}, [point](const Share& share) { return share.reached > point || !share.has_progress; });
  if (!may_go_on && (Reached() <= point || !LacksLaterPoint(point, kEndOfTime)))
    return std::nullopt;
  return WhyNoPointAfter(point);
}

Catalog::Needs Catalog::NeedsOf(const Bounds& share, UnixMs time) const {
  const std::optional<UnixMs> point = LastPoint(share, time);
  const auto found = std::ranges::find(shares_, names::Share(share), &Share::name);
  if (!point || found == shares_.end() || !found->points.contains(*point)) return {};
  Plan plan{*point};
  AddFiles(*found, plan);
  return {found->points.at(*point), std::move(plan.files)};
}

}  // namespace weir::backup
