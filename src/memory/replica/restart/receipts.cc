#include "memory/replica/restart/receipts.h"

#include <algorithm>

#include "memory/replica/restart/stored.h"

namespace weir::replica {

void Receipts::Replay(std::string_view encoded) {
  Receipt receipt;
  if (!Decode(encoded, receipt)) return;
  if (receipt.issued_at >= latest_.issued_at) latest_ = receipt;
  if (receipt.range == 0 || lost_.contains(receipt.range)) return;
  const auto saved = saved_.find(receipt.range);
  if (saved == saved_.end() || saved->second < receipt.replay_from) {
    unmet_lives_.insert(receipt.disk_id);
  }
}

std::vector<RangeId> Receipts::saved_ranges() const {
  std::vector<RangeId> ranges;
  ranges.reserve(saved_.size());
  for (const auto& [range, replay_from] : saved_) ranges.push_back(range);
  return ranges;
}

void Receipts::IssueForDiskId(journal::Journal& journal, uint64_t disk_id) {
  // The last run may have ended before its latest receipt became the note. It is durable, and must
  // be the note before anything is trimmed.
  if (latest_.disk_id != 0) journal.SetNote(Encoded(latest_));
  if (disk_id != latest_.disk_id) return Issue(journal, {.disk_id = disk_id});
  // Or between saving a checkpoint and committing its receipt. What that covers is trimmed now.
  const auto newest = std::ranges::max_element(saved_, {}, &decltype(saved_)::value_type::second);
  if (newest != saved_.end() && newest->second > latest_.issued_at) {
    Issue(journal, {.disk_id = disk_id, .range = newest->first, .replay_from = newest->second});
  }
}

// After a merge the checkpoint is saved again, but the one before would have done as well.
void Receipts::IssueForCheckpoint(journal::Journal& journal, RangeId range,
                                  journal::Offset replay_from) {
  const auto [saved, is_first] = saved_.try_emplace(range, replay_from);
  if (!is_first && std::exchange(saved->second, replay_from) == replay_from) return;
  Issue(journal, {.disk_id = latest_.disk_id, .range = range, .replay_from = replay_from});
}

void Receipts::Issue(journal::Journal& journal, Receipt receipt) {
  receipt.issued_at = journal.end();
  latest_ = receipt;
  const auto bytes = std::make_shared<std::string>(Encoded(receipt));
  journal.Append({0, static_cast<uint8_t>(EntryKind::kReceipt), *bytes}, bytes);
  NoteLatest(journal);
}

// Not before it is durable, or a new disk id could be on record without the gap entry that precedes
// it.
void Receipts::NoteLatest(journal::Journal& journal) {
  journal.WhenDurable([&journal, bytes = Encoded(latest_)](bool durable) {
    if (durable) journal.SetNote(bytes);
  });
}

}  // namespace weir::replica
