#include "journal/writer.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"
#include "base/codec.h"
#include "base/counter.h"
#include "journal/format.h"

namespace weir::journal {
namespace {

// Only a frame of one entry is larger.
constexpr size_t kFrameSizeGoal = kMiB;

Counter commits("weir_journal_commits_total", "Group commits of the journal.");
Counter entry_bytes("weir_journal_entry_bytes_total", "Bytes of entries put in the journal.");
Counter skipped_bytes("weir_journal_skipped_bytes_total",
                      "Bytes of entries that flushes saved before the journal reached them.");
Counter written_bytes("weir_journal_written_bytes_total",
                      "Bytes written to the journal's files, padding included.");

}  // namespace

absl::Status FrameWriter::Commit(std::span<QueuedEntry> entries) {
  for (SkipTrimmed(entries); !entries.empty(); SkipTrimmed(entries)) {
    const bool fits = position_ + FrameSize(SpanOf(entries.front().entry)) <= current_.size;
    if (!fits) WEIR_TRY(NextFile());
    WEIR_TRY(WriteFrame(entries));
  }
  WEIR_TRY(Sync());
  commits.Add();
  return files_.Committed(stored_end_);
}

void FrameWriter::SkipTrimmed(std::span<QueuedEntry>& entries) {
  const Offset trimmed = skip_trimmed_ ? files_.trimmed() : 0;
  for (; !entries.empty() && next_ < trimmed; entries = entries.subspan(1)) {
    skipped_bytes.Add(SpanOf(entries.front().entry));
    next_ += SpanOf(entries.front().entry);
    entries.front().owner.reset();
  }
}

absl::Status FrameWriter::WriteFrame(std::span<QueuedEntry>& entries) {
  const size_t room = std::min(current_.size - position_, kFrameSizeGoal);
  size_t span = SpanOf(entries.front().entry);
  size_t count = 1;
  for (; count < entries.size(); ++count) {
    if (FrameSize(span + SpanOf(entries[count].entry)) > room) break;
    span += SpanOf(entries[count].entry);
  }
  if (buffer_.size() < FrameSize(span)) buffer_ = io::SectorBuffer(std::bit_ceil(FrameSize(span)));

  char* const start = buffer_.data() + sizeof(FrameHeader);
  char* end = start;
  for (QueuedEntry& queued : entries.first(count)) {
    end = PutEntry(end, queued.entry);
    queued.owner.reset();
  }
  entries = entries.subspan(count);
  const size_t size = FrameSize(end - start);
  std::fill(end, buffer_.data() + size, 0);
  if (position_ + size > current_.size) {
    // Durably first, so that a file is short of a frame only if it is damaged.
    WEIR_TRY(current_.file->Allocate(position_ + size));
    WEIR_TRY(current_.file->Sync());
    files_.CountGrowth(position_ + size - current_.size);
    current_.size = position_ + size;
  }
  Save(buffer_.data(), FrameHeader{.stamp = FrameStamp(current_.number, position_),
                                   .entries_size = static_cast<uint32_t>(end - start),
                                   .previous_end = stored_end_,
                                   .start = next_,
                                   .durable_end = durable_end_,
                                   .file_size = current_.size});
  Save(buffer_.data(), FrameChecksum({buffer_.data(), end}));

  WEIR_TRY(current_.file->Write(position_, buffer_.view().substr(0, size)));
  entry_bytes.Add(end - start);
  written_bytes.Add(size);
  position_ += size;
  next_ += span;
  stored_end_ = next_;
  return absl::OkStatus();
}

absl::Status FrameWriter::NextFile() {
  if (current_.file) {
    // Or a power cut could leave a gap, which recovery would take for damage.
    WEIR_TRY(Sync());
    files_.Close({current_.number, current_.size, stored_end_});
  }
  auto next = files_.Take();
  WEIR_TRY(next.status());
  current_ = *std::move(next);
  position_ = synced_position_ = 0;
  return absl::OkStatus();
}

absl::Status FrameWriter::Sync() {
  if (synced_position_ == position_) return absl::OkStatus();
  WEIR_TRY(current_.file->Sync());
  synced_position_ = position_;
  durable_end_ = stored_end_;
  return absl::OkStatus();
}

}  // namespace weir::journal
