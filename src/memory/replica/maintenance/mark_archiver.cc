#include "memory/replica/maintenance/mark_archiver.h"

#include <spdlog/spdlog.h>

#include "common/base/check.h"
#include "memory/replica/replica.h"

namespace weir::replica {
namespace {

constexpr Duration kRetryPause = 1min;

}  // namespace

void MarkArchiver::StartIfDue() {
  if (loop_.now() < next_start_) return;
  MarkArchive::Entries entries;
  for (Replica* replica : node_.MarksToArchive()) {
    const std::lock_guard lock(*replica);
    if (auto entry = replica->BeginArchiving()) entries[replica->id()] = *std::move(entry);
  }
  if (entries.empty()) return;
  next_start_ = Instant::max();
  offloader_.Run(
      node_.environment.flushers, [this, entries] { return Archive(entries); },
      [this, entries](const absl::Status& status) {
        if (!status.ok()) {
          spdlog::warn("could not archive removal marks: {}", std::string(status.message()));
        }
        next_start_ = loop_.now() + (status.ok() ? 0s : kRetryPause);
        for (const auto& [range, entry] : entries) {
          Replica& replica = node_.Obtain(range);
          const std::lock_guard lock(replica);
          replica.EndArchiving(status.ok());
          if (status.ok()) node_.receipts.OnArchived(range);
        }
        if (status.ok())
          node_.receipts.IssueForArchive(*node_.journal, node_.mark_archive.generation());
        node_.wake_job_scheduler();
      });
}

// In this order, each mark is always in a file whose loss a start would notice.
absl::Status MarkArchiver::Archive(const MarkArchive::Entries& entries) {
  node_.mark_archive.Add(entries);
  WEIR_TRY(node_.mark_archive.Save());
  WEIR_TRY(node_.disk_id_file.NoteArchive(node_.mark_archive.generation(),
                                          [&](RangeId range) { return entries.contains(range); }));
  for (const auto& [range, entry] : entries) WEIR_TRY(node_.engine->Remove(range));
  return absl::OkStatus();
}

}  // namespace weir::replica
