#include "commands/backup/continuous/retention.h"

#include <spdlog/spdlog.h>

#include "commands/backup/continuous/catalog.h"

namespace weir::backup {

absl::Status DropBefore(const Folder& folder, const Bounds& keys, UnixMs time) {
  const std::string share = names::Share(keys);
  const auto generations = folder.ListTimes(share, names::ParseGeneration);
  WEIR_TRY(generations.status());
  // This mostly saves listing every file.
  if (generations->size() < 2 || (*generations)[1] > time) return absl::OkStatus();
  const absl::StatusOr<Catalog> catalog = Catalog::Read(folder);
  WEIR_TRY(catalog.status());
  const UnixMs first_needed = catalog->FirstNeeded(keys, time);
  for (const UnixMs start : *generations) {
    if (start >= first_needed) break;
    const std::string generation = names::Generation(share, start);
    WEIR_TRY(folder.Remove(names::Base(generation)));
    WEIR_TRY(folder.Remove(generation));
    spdlog::info("dropped {}, which --keep no longer needs", generation);
  }
  return absl::OkStatus();
}

}  // namespace weir::backup
