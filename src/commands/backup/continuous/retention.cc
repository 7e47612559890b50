#include "commands/backup/continuous/retention.h"

#include <spdlog/spdlog.h>

namespace weir::backup {

absl::Status Retention::DropBefore(UnixMs time, Instant now) {
  const std::string share = names::Share(keys_);
  WEIR_TRY(folder_.Remove(names::Dropped(share)));
  const auto generations = folder_.ListTimes(share, names::ParseGeneration);
  WEIR_TRY(generations.status());
  absl::StatusOr<UnixMs> in_use = FirstInUse(now);
  WEIR_TRY(in_use.status());
  time = std::min(time, *in_use);
  // This mostly saves listing every file.
  if (generations->size() < 2 || (*generations)[1] > time) return absl::OkStatus();
  const absl::StatusOr<UnixMs> first_needed = FirstNeeded(time, generations->front());
  WEIR_TRY(first_needed.status());
  for (const UnixMs start : *generations) {
    in_use = FirstInUse(now);
    WEIR_TRY(in_use.status());
    if (start >= *first_needed || *in_use < time) break;
    // It goes in one step, so that a generation which lacks files is always damaged.
    const std::string generation = names::Generation(share, start);
    const absl::Status moved = folder_.Rename(generation, names::Dropped(share));
    if (!absl::IsNotFound(moved)) WEIR_TRY(moved);
    WEIR_TRY(folder_.Remove(names::Dropped(share)));
    spdlog::info("dropped {}, which --keep no longer needs", generation);
  }
  return absl::OkStatus();
}

// A restore makes its mark while it holds the folder, so that is looked at first.
absl::StatusOr<UnixMs> Retention::FirstInUse(Instant now) {
  if (folder_.IsHeldForRestore()) return 0;
  const auto entries = folder_.List("");
  WEIR_TRY(entries.status());
  std::erase_if(
      marks_, [&](const auto& mark) { return !std::ranges::binary_search(*entries, mark.first); });
  UnixMs first = kEndOfTime;
  for (const std::string& name : *entries) {
    const std::optional<UnixMs> point = names::ParseResume(name);
    if (!point) continue;
    std::error_code gone;
    const auto touched = std::filesystem::last_write_time(folder_.File(name).path, gone);
    const auto [mark, is_new] = marks_.try_emplace(name);
    if (is_new || mark->second.touched != touched) {
      mark->second = {touched, now};
      spdlog::warn(
          "--keep spares {} for a day, as its restore is unfinished. Remove {} to end that",
          FormatTime(*point), folder_.File(name).path);
    }
    if (now < mark->second.idle_since + kResumeTime) {
      first = std::min(first, *point);
    } else {
      folder_.Remove(name).IgnoreError();
    }
  }
  return first;
}

absl::StatusOr<UnixMs> Retention::FirstNeeded(UnixMs time, UnixMs oldest) {
  absl::StatusOr<Catalog> catalog = Catalog::Read(folder_);
  WEIR_TRY(catalog.status());
  // A share that seems to have no points would hold none back.
  if (const absl::Status read = catalog->CheckNoneHidden(); !read.ok()) {
    spdlog::warn("{}; so --keep drops nothing for now", std::string(read.message()));
    return oldest;
  }
  for (const auto& [path, flaw] : damage_) catalog->Exclude(path, flaw);
  while (true) {
    Catalog::Needs needs = catalog->NeedsOf(keys_, time);
    if (needs.generation <= oldest) return oldest;
    Contents contents(std::move(needs.files), Contents::NoKeys(), worker_pool_);
    const absl::Status flaw = contents.Check("Checking what --keep leaves");
    WEIR_TRY(worker_pool_.status());
    if (flaw.ok()) return needs.generation;
    spdlog::warn("{}; so --keep spares the generation before it", std::string(flaw.message()));
    if (IsDamage(flaw)) damage_[contents.bad_path()] = flaw;
    catalog->Exclude(contents.bad_path(), flaw);
  }
}

}  // namespace weir::backup
