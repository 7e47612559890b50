#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>

#include "common/io/disk/disk.h"
#include "common/io/loop/executor.h"

namespace weir::journal {

// Orders the entries of a journal. It grows by about the bytes appended, also across restarts.
using Offset = uint64_t;

struct Entry {
  RangeId range = 0;
  uint8_t kind = 0;
  std::string_view bytes;
};

// A memory node's one write-ahead file set, shared by all its ranges, with group commit.
// Thread-safe. Only Open() waits for the disk. The executors must be idle or gone before it goes.
class Journal {
 public:
  // What Open() has found, before it changes any file.
  struct Survey {
    Offset start = 0;  // The entries below this were trimmed.
    Offset end = 0;
    std::string_view note;
  };

  struct Options {
    // Space is reserved and reclaimed in files of up to this size. An entry may be larger.
    size_t file_size = 64 * kMiB;
    // New entries get offsets from here on at least, even if the journal ends earlier or is gone.
    Offset offset_min = 0;
    // Trimmed files kept for reuse, which makes commits cheaper than on new space.
    size_t spare_count_max = 4;
    // Never writes entries that are trimmed before their turn, which leaves gaps in the replay. For
    // a journal that nobody waits for, and that can therefore fall behind the flushes. Entries of
    // range 0 are written all the same.
    bool skip_trimmed = false;
    // A durable_end() that the journal is known to have reached. If it has less, that is a gap.
    Offset durable_end_min = 0;
    // Runs, on the writer, when a commit has found no room and waits for Fit().
    std::function<void()> on_stall = [] {};
    // The journal is known to lack its last entries, whatever their offsets were. That is a gap.
    bool end_lost = false;
    // Runs after the replay. If it fails, so does Open(), which has then changed no file.
    std::function<absl::Status(const Survey&)> approve = [](const Survey&) {
      return absl::OkStatus();
    };
  };

  using Replay = absl::FunctionRef<void(Offset, const Entry&)>;
  // Entries that were durable may be missing, from the last that was replayed up to this offset.
  using OnGap = absl::FunctionRef<void(Offset end)>;

  // Replays what survived, oldest first. Entries that were durable survive unless the disk damaged
  // them; the gap is then reported in its place, at this start and at each later one until it is
  // trimmed. All that is replayed is durable once this returns.
  // `writer` does the group commits; `background` prepares and removes files. Neither is given work
  // before the journal is used, so a start that fails can simply drop it.
  static absl::StatusOr<std::unique_ptr<Journal>> Open(
      io::Disk& disk, io::Executor& writer, io::Executor& background, const Options& options,
      Replay replay, OnGap on_gap = [](Offset) {});
  virtual ~Journal() = default;

  // Does not copy: `owner` keeps the bytes alive and unchanged until they are written.
  // At most 32 MiB.
  void Append(const Entry& entry, std::shared_ptr<const void> owner) {
    Enqueue(entry, std::move(owner));
    StartCommit();
  }
  // Its two halves, so that many entries can share one commit and one wake-up of the writer.
  virtual void Enqueue(const Entry& entry, std::shared_ptr<const void> owner) = 0;
  virtual void StartCommit() = 0;

  // Runs `done`, on any thread, once every entry appended so far is durable, or with false once
  // the disk has failed, which is final. Callbacks run in order, and never inside this call.
  // An entry that nobody waits for is written too, without a further call. While the disk has no
  // room for a file, entries and callbacks wait.
  virtual void WhenDurable(absl::AnyInvocable<void(bool)> done) = 0;

  // Earlier entries have lower offsets than this, and later ones have this or a higher one.
  virtual Offset end() const = 0;
  // Never falls, even across a power cut.
  virtual Offset durable_end() = 0;
  // The entries below `offset` are no longer needed. They may still be replayed.
  virtual void Trim(Offset offset) = 0;
  // Has all its present files removed rather than used again, the spares too. It leaves them one
  // commit at a time, so entries must keep coming.
  virtual void BeginErasure() = 0;
  // Nothing once they are gone. Until then: how far it must be trimmed, or 0 if that is not known.
  virtual std::optional<Offset> ErasureNeeds() = 0;
  // A few bytes that outlast trimming. They are saved, at the latest, before a file is next
  // retired, and cost no write of their own.
  virtual void SetNote(std::string note) = 0;
  // The last that was set, or at first the last that was saved.
  virtual std::string note() = 0;
  // Sizes its files and their spares for about that much disk, and tries again what found no room.
  // It keeps more spares while all is within `busy_bytes`, and then also makes them further ahead.
  virtual void Fit(uint64_t bytes, uint64_t busy_bytes) = 0;
  // Whether something waits for the next Fit().
  virtual bool wants_room() const = 0;
  // Has a commit that waits for room try again, as Fit() does.
  virtual void LookForRoom() = 0;
  // From now on a lack of room is a failure.
  virtual void StopWaitingForRoom() = 0;
  // The disk that a step of one in the offsets has lately taken, as each commit fills up a sector.
  virtual double expansion() const = 0;

  // Spare files count too, so trimming need not lower this. To judge the pressure on the journal,
  // compare end() with the oldest offset that is still needed.
  virtual uint64_t disk_bytes() const = 0;
  virtual absl::Status failure() const = 0;
  // As if the disk had failed. NotFound says that its files were deleted.
  virtual void Fail(const absl::Status& cause) = 0;
  // Looks for files that were deleted, and makes those anew that held no entries. Fails if the one
  // that is being written is gone, as its next commit would. Unlike the rest, it blocks.
  virtual absl::Status CheckFiles() = 0;
  // Entries below this were in deleted files, so a restart would miss them. 0 once all are retired.
  virtual Offset deleted_below() const = 0;
};

}  // namespace weir::journal
