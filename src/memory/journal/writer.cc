#include "memory/journal/writer.h"

#include <algorithm>
#include <utility>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/counter.h"
#include "common/base/prefetch.h"
#include "common/io/disk/file_error.h"
#include "memory/journal/format.h"

namespace weir::journal {
namespace {

// Only a frame of one entry is larger.
constexpr size_t kFrameSizeGoal = kMiB;
// A write waits its turn at the device whatever its size. So a journal that has fallen behind takes
// a larger share by writing many frames at once.
constexpr size_t kWriteSizeGoal = 8 * kMiB;
constexpr size_t kPrefetchDistance = 4;

Counter commits("weir_journal_commits_total", "Group commits of the journal.");
Counter entry_bytes("weir_journal_entry_bytes_total", "Bytes of entries put in the journal.");
Counter skipped_bytes("weir_journal_skipped_bytes_total",
                      "Bytes of entries that flushes saved before the journal reached them.");
Counter written_bytes("weir_journal_written_bytes_total",
                      "Bytes written to the journal's files, padding included.");

}  // namespace

absl::Status FrameWriter::Commit(std::span<QueuedEntry>& entries) {
  absl::Status status = Write(entries);
  wants_room_ = false;
  if (!status.ok() && !io::IsShortage(status)) return status;
  // Also after a shortage, as what is durable can then be trimmed.
  WEIR_TRY(files_.Committed(durable_end_));
  wants_room_ = !status.ok();
  if (status.ok()) commits.Add();
  return status;
}

absl::Status FrameWriter::Write(std::span<QueuedEntry>& entries) {
  for (SkipTrimmed(entries); !entries.empty(); SkipTrimmed(entries)) {
    const size_t size = FrameSize(SpanOf(entries.front().entry));
    const bool leaves = position_ > 0 && files_.ShouldLeave(current_.number);
    // Or a power cut could leave a gap, which recovery would take for damage.
    if (leaves || position_ + size > current_.size) WEIR_TRY(Sync());
    if (leaves) WEIR_TRY(NextFile());
    WEIR_TRY(MakeRoom(size));
    WEIR_TRY(AddFrame(entries));
  }
  return Sync();
}

void FrameWriter::SkipTrimmed(std::span<QueuedEntry>& entries) {
  const Offset trimmed = skip_trimmed_ ? files_.trimmed() : 0;
  for (; !entries.empty() && next_ < trimmed && entries.front().entry.range != 0;
       entries = entries.subspan(1)) {
    skipped_bytes.Add(SpanOf(entries.front().entry));
    next_ += SpanOf(entries.front().entry);
    entries.front().owner.reset();
  }
}

absl::Status FrameWriter::AddFrame(std::span<QueuedEntry>& entries) {
  const size_t room = std::min(current_.size - position_, kFrameSizeGoal);
  size_t span = SpanOf(entries.front().entry);
  size_t count = 1;
  for (; count < entries.size(); ++count) {
    if (FrameSize(span + SpanOf(entries[count].entry)) > room) break;
    span += SpanOf(entries[count].entry);
  }
  if (const size_t needed = buffered_size_ + FrameSize(span); needed > buffer_.size()) {
    WEIR_TRY(WriteOut());
    buffer_.Reserve(std::max(std::min(needed, kWriteSizeGoal), FrameSize(span)));
  }

  size_t entries_size = 0;
  for (const QueuedEntry& queued : entries.first(count)) {
    entries_size += FrameBuilder::SizeOf(queued.entry);
  }
  FrameBuilder frame(buffer_.data() + buffered_size_,
                     {.stamp = FrameStamp(current_.number, position_),
                      .entries_size = static_cast<uint32_t>(entries_size),
                      .previous_end = stored_end_,
                      .start = next_,
                      .durable_end = durable_end_,
                      .file_size = current_.size});
  for (size_t i = 0; i < count; ++i) {
    if (i + kPrefetchDistance < count) PrefetchHead(entries[i + kPrefetchDistance].entry.bytes);
    PrefetchForWrite(static_cast<const char*>(entries[i].owner.get()), 1);
    frame.Add(entries[i].entry);
  }
  frame.Finish();
  // Apart from the copies, as each of these waits for all earlier stores.
  for (QueuedEntry& queued : entries.first(count)) queued.owner.reset();
  entries = entries.subspan(count);

  const size_t size = FrameSize(entries_size);
  entry_bytes.Add(entries_size);
  buffered_size_ += size;
  position_ += size;
  next_ += span;
  stored_end_ = next_;
  return absl::OkStatus();
}

// Even reserved space may be lacking: in a file that was cut short, or under copy-on-write.
absl::Status FrameWriter::WriteOut() {
  if (buffered_size_ == 0) return absl::OkStatus();
  WEIR_TRY(current_.file->Write(position_ - buffered_size_, {buffer_.data(), buffered_size_}));
  written_bytes.Add(std::exchange(buffered_size_, 0));
  return absl::OkStatus();
}

absl::Status FrameWriter::MakeRoom(size_t frame_size) {
  if (position_ + frame_size <= current_.size) return absl::OkStatus();
  // No file may be left without a frame.
  while (position_ > 0 || !current_.file) {
    WEIR_TRY(NextFile());
    if (position_ + frame_size <= current_.size) return absl::OkStatus();
  }
  // Durably first, so that a file is short of a frame only if it is damaged.
  WEIR_TRY(current_.file->Allocate(frame_size));
  WEIR_TRY(current_.file->Sync());
  files_.CountGrowth(frame_size - std::exchange(current_.size, frame_size));
  return absl::OkStatus();
}

absl::Status FrameWriter::NextFile() {
  if (current_.file) files_.Close({current_.number, current_.size, stored_end_});
  current_ = {};
  position_ = synced_position_ = 0;
  auto next = files_.Take();
  WEIR_TRY(next.status());
  current_ = *std::move(next);
  position_ = synced_position_ = current_.position;
  return absl::OkStatus();
}

absl::Status FrameWriter::Sync() {
  if (synced_position_ == position_) return absl::OkStatus();
  WEIR_TRY(WriteOut());
  WEIR_TRY(current_.file->Sync());
  if (current_.file->IsDeleted()) return FileSet::DeletedError(current_.number);
  synced_position_ = position_;
  durable_end_ = stored_end_;
  return absl::OkStatus();
}

}  // namespace weir::journal
