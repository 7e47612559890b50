#include "commands/backup/continuous/sightings.h"

namespace weir::backup {

void Sightings::Note(const std::vector<UnixMs>& files, Instant began, Instant ended) {
  std::erase_if(files_,
                [&](const auto& file) { return !std::ranges::binary_search(files, file.first); });
  for (const UnixMs file : files) {
    if (files_.try_emplace(file, Sighting{listed_at_, ended}).second) ++count_;
  }
  listed_at_ = began;
}

std::optional<Instant> Sightings::LastAbsent(UnixMs point) const {
  const auto later = files_.lower_bound(point);
  return later == files_.begin() ? std::nullopt : std::prev(later)->second.absent;
}

UnixMs Sightings::RecentAfter(UnixMs point, Duration time) const {
  const auto own = std::reverse_iterator(files_.lower_bound(point));
  UnixMs after = point;
  for (auto file = own; file != files_.rend(); ++file) {
    const std::optional<Instant>& absent = file->second.absent;
    if (!absent || own->second.present - *absent > time) break;
    after = file->first;
  }
  return after;
}

}  // namespace weir::backup
