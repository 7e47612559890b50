#include "commands/backup/continuous/cut.h"

namespace weir::backup {
namespace {

absl::Status Save(const Change& change, ChangeSorter& sorter) {
  const auto deadline = static_cast<UnixMs>(change.expires_at_ms);
  switch (change.kind) {
    case Change::Kind::kPut:
      return sorter.Set({change.key, change.value, deadline});
    case Change::Kind::kErase:
      return sorter.Delete(change.key);
    case Change::Kind::kEraseRange:
      return sorter.DeleteRange({std::string(change.key), std::string(change.end)});
    case Change::Kind::kExpire:
      return sorter.DeleteRange({std::string(change.key), std::string(change.end)},
                                std::max(deadline, kDeleted));
  }
  return absl::FailedPreconditionError(
      "the feed has a kind of change that this Weir does not know: use a newer release");
}

}  // namespace

absl::StatusOr<Cut> Cut::Parse(std::string_view text) {
  Cut cut;
  const Status status = cut.cursor_.Parse(text);
  if (status.ok() && cut.cursor_.interval() == Bounds{}) return cut;
  return absl::FailedPreconditionError("the folder has a point that cannot be used: " +
                                       std::string(status.message));
}

std::vector<Bounds> Cut::RangesOf(const Bounds& keys) const {
  std::vector<Bounds> ranges;
  for (auto& part : Narrowed(keys).parts) ranges.push_back(std::move(part.keys));
  return ranges;
}

absl::StatusOr<bool> Cut::ReadUpTo(const Cut& later, const Bounds& keys, Session& session,
                                   ChangeSorter& sorter, Session::PointCount point_count) const {
  const absl::StatusOr<Session::Way> way =
      session.ReadFeed(Narrowed(keys), later.Narrowed(keys), point_count,
                       [&](const Change& change) { return Save(change, sorter); });
  WEIR_TRY(way.status());
  return *way == Session::Way::kLeadsThere;
}

client::FeedCursor Cut::Narrowed(const Bounds& keys) const {
  const auto first = cursor_.parts.begin() + static_cast<ptrdiff_t>(cursor_.IndexOf(keys.start));
  const auto last = std::find_if(first, cursor_.parts.end(), [&](const auto& part) {
    return !keys.Contains(std::max(part.keys.start, keys.start));
  });
  client::FeedCursor narrowed{{first, last}};
  narrowed.Narrow(keys);
  return narrowed;
}

}  // namespace weir::backup
