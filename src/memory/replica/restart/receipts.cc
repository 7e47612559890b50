#include "memory/replica/restart/receipts.h"

#include <algorithm>

#include "memory/replica/restart/stored.h"
#include "memory/replica/witness/notes.h"

namespace weir::replica {
namespace {

constexpr uint64_t kEntrySize = 48;
// The journal from one round to the next, as a multiple of a round's size.
constexpr uint64_t kSpacingMin = 2;
constexpr uint64_t kSpacingMax = 64;

void Enqueue(journal::Journal& journal, const Receipt& receipt) {
  const auto bytes = std::make_shared<std::string>(Encoded(receipt));
  journal.Enqueue({0, static_cast<uint8_t>(EntryKind::kReceipt), *bytes}, bytes);
}

}  // namespace

void Receipts::OnRestored(RangeId range, journal::Offset replay_from) {
  saved_[range] = replay_from;
  unchecked_.insert(range);
}

void Receipts::Replay(std::string_view encoded) {
  Receipt receipt;
  if (!Decode(encoded, receipt)) return;
  if (receipt.issued_at >= latest_.issued_at) latest_ = receipt;
  if (receipt.range == 0) {
    uint64_t& generation = archive_generations_[receipt.disk_id];
    generation = std::max(generation, receipt.replay_from);
    return;
  }
  unchecked_.erase(receipt.range);
  if (lost_.contains(receipt.range)) return;
  const auto saved = saved_.find(receipt.range);
  if (saved == saved_.end() || saved->second < receipt.replay_from) {
    unmet_[receipt.disk_id].insert(receipt.range);
  }
}

// The receipt of any later checkpoint would lie behind the offset that this one names.
void Receipts::OnReplayed(journal::Offset start) {
  std::erase_if(unchecked_, [&](RangeId range) { return saved_.at(range) >= start; });
  trimmed_ = start;
}

std::set<RangeId> Receipts::OldCheckpoints() const {
  std::set<RangeId> ranges = overruled_;
  if (const auto unmet = unmet_.find(disk_id()); unmet != unmet_.end()) {
    ranges.insert(unmet->second.begin(), unmet->second.end());
  }
  return ranges;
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

void Receipts::IssueForArchive(journal::Journal& journal, uint64_t generation) {
  if (std::exchange(archive_generations_[disk_id()], generation) == generation) return;
  Enqueue(journal, {journal.end(), disk_id(), 0, generation});
  journal.StartCommit();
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
  RepeatLatest(journal);
  NoteLatest(journal);
}

void Receipts::RepeatLatest(journal::Journal& journal) const {
  Enqueue(journal, latest_);
  journal.StartCommit();
}

journal::Offset Receipts::Carry(journal::Journal& journal, const Trimming& trimming) {
  const uint64_t size = (saved_.size() + (notes_ ? notes_->count() : 0) + 1) * kEntrySize;
  const uint64_t spacing = std::clamp(trimming.lag_max, kSpacingMin * size, kSpacingMax * size);
  const bool is_due = round_start_ + spacing < trimming.needed_from ||
                      round_start_ < std::max(trimming.wanted_from, trimmed_);
  if (is_due && !IsCarrying(journal)) IssueRound(journal);
  journal::Offset limit = round_start_;
  if (IsCarrying(journal)) {
    const bool is_passed = round_start_ + spacing < trimming.needed_from;
    limit = trimming.waits_for_round ? previous_round_start_ : is_passed ? UINT64_MAX : limit;
  }
  return trimmed_ = std::max(trimmed_, std::min(trimming.needed_from, limit));
}

void Receipts::PrepareToStop(journal::Journal& journal) {
  if (round_start_ < trimmed_) IssueRound(journal);
}

void Receipts::IssueRound(journal::Journal& journal) {
  previous_round_start_ = std::exchange(round_start_, journal.end());
  Enqueue(journal, {round_start_, disk_id(), 0, archive_generation()});
  for (const auto& [range, replay_from] : saved_) {
    Enqueue(journal, {round_start_, disk_id(), range, replay_from});
  }
  if (notes_) notes_->Repeat(journal);
  round_end_ = journal.end();
  journal.StartCommit();
}

// Not before it is durable, or a new disk id could be on record without the gap entry that precedes
// it.
void Receipts::NoteLatest(journal::Journal& journal) {
  journal.WhenDurable([&journal, bytes = Encoded(latest_)](bool durable) {
    if (durable) journal.SetNote(bytes);
  });
}

}  // namespace weir::replica
