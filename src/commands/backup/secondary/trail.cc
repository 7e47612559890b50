#include "commands/backup/secondary/trail.h"

#include <ranges>
#include <set>

namespace weir::backup {
namespace {

// By the point at which each begins: its end and its name.
using Links = std::map<UnixMs, std::pair<UnixMs, std::string>>;

absl::StatusOr<Links> ListLinks(const Folder& folder, const std::string& share, UnixMs from) {
  const auto generations = folder.ListTimes(share, names::ParseGeneration);
  WEIR_TRY(generations.status());
  Links links;
  for (const UnixMs start : std::views::reverse(*generations)) {
    const std::string generation = names::Generation(share, start);
    const auto entries = folder.List(generation);
    if (absl::IsNotFound(entries.status())) continue;
    WEIR_TRY(entries.status());
    // Names sort by time, and a day has too many to parse them all for each point.
    const std::string first = names::Changes(generation, {from, 0}).substr(generation.size() + 1);
    for (auto entry = std::ranges::lower_bound(*entries, first); entry != entries->end(); ++entry) {
      if (const std::optional<names::Span> span = names::ParseChanges(*entry))
        links[span->from] = {span->to, names::Changes(generation, *span)};
    }
    // One without changes may have been left unrecorded, while an earlier one went on.
    if (start <= from && std::ranges::any_of(*entries, [](const std::string& name) {
          return names::ParseChanges(name).has_value();
        }))
      break;
  }
  return links;
}

}  // namespace

absl::StatusOr<Trail> Trail::Read(const Folder& folder, UnixMs from,
                                  absl::FunctionRef<bool(const std::string&)> is_excluded) {
  Trail trail;
  if (from == 0) return trail;
  const auto entries = folder.List("");
  WEIR_TRY(entries.status());
  for (const std::string& name : *entries) {
    if (!names::IsShare(name)) continue;
    const absl::StatusOr<ShareRecord> progress = folder.Read<ShareRecord>(names::Progress(name));
    trail.ends_at_start_ &= progress.ok() && progress->point <= from;
    if (absl::IsNotFound(progress.status()) || IsDamage(progress.status())) continue;
    WEIR_TRY(progress.status());
    const absl::StatusOr<Links> links = ListLinks(folder, name, from);
    WEIR_TRY(links.status());
    Share& share = trail.shares_.emplace_back(Share{progress->keys});
    for (auto link = links->find(from); link != links->end();
         link = links->find(link->second.first)) {
      Contents::File file = folder.File(link->second.second);
      if (is_excluded(file.path)) break;
      share.files[link->second.first] = std::move(file);
    }
  }
  std::ranges::sort(trail.shares_, {}, [](const Share& share) { return share.keys.start; });
  return trail;
}

std::vector<UnixMs> Trail::Points() const {
  std::set<UnixMs> points;
  for (const Share& share : shares_) {
    for (const auto& [point, file] : share.files) {
      if (LeadsTo(point)) points.insert(point);
    }
  }
  return {points.begin(), points.end()};
}

bool Trail::LeadsTo(UnixMs point) const {
  std::string_view next;
  for (const Share& share : shares_) {
    if (!share.keys.Contains(next) || !share.files.contains(point)) continue;
    if (share.keys.end.empty()) return true;
    next = share.keys.end;
  }
  return false;
}

std::vector<Contents::File> Trail::Files(const Bounds& keys, UnixMs point) const {
  std::vector<Contents::File> files;
  for (const Share& share : shares_) {
    if (!share.files.contains(point) || share.keys.Intersect(keys).empty()) continue;
    for (const auto& [end, file] : share.files) {
      if (end <= point) files.push_back(file);
    }
  }
  return files;
}

}  // namespace weir::backup
