#include "memory/journal/journal.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <utility>
#include <vector>

#include "common/base/check.h"
#include "common/base/counter.h"
#include "common/base/histogram.h"
#include "memory/journal/file_set.h"
#include "memory/journal/format.h"
#include "memory/journal/recovery.h"
#include "memory/journal/writer.h"

namespace weir::journal {
namespace {

Counter stalls("weir_journal_stalls_total", "Times that a commit found no room on the disk.");
// Nothing but this depends on the clock.
Histogram commit_lengths("weir_journal_commit_seconds", "Time to write and sync a group commit.");

// Callers only queue. One task at a time takes all that is queued and commits it, so a commit
// grows with the time that the one before it took. The queue is bounded by the memory it pins.
class GroupJournal final : public Journal {
 public:
  GroupJournal(io::Disk& disk, io::Executor& writer, io::Executor& background,
               const Options& options, Recovered recovered)
      : executor_(writer),
        on_stall_(options.on_stall),
        end_(std::max(recovered.extent.durable_end, options.offset_min)),
        files_(disk, background, options, std::move(recovered)),
        writer_(files_, files_.durable_end(), end_, options.skip_trimmed) {}

  void Enqueue(const Entry& entry, std::shared_ptr<const void> owner) override {
    WEIR_CHECK(entry.bytes.size() <= kEntrySizeMax);
    const Lock lock(mutex_);
    queue_.push_back({entry, std::move(owner)});
    end_.store(end_ + SpanOf(entry), std::memory_order_release);
  }

  void StartCommit() override {
    Lock lock(mutex_);
    if (!queue_.empty()) CommitSoon(lock);
  }

  void WhenDurable(absl::AnyInvocable<void(bool)> done) override {
    Lock lock(mutex_);
    // With nothing queued since, the commit under way is enough.
    (queue_.empty() ? waiting_for_current_ : waiting_for_queue_).push_back(std::move(done));
    CommitSoon(lock);
  }

  Offset end() const override { return end_; }
  Offset durable_end() override { return files_.durable_end(); }
  void Trim(Offset offset) override { files_.Trim(offset); }
  void BeginErasure() override { files_.BeginErasure(); }
  std::optional<Offset> ErasureNeeds() override { return files_.ErasureNeeds(); }
  void SetNote(std::string note) override { files_.SetNote(std::move(note)); }
  std::string note() override { return files_.note(); }

  void Fit(uint64_t bytes, uint64_t busy_bytes) override {
    files_.Fit(bytes, busy_bytes);
    Resume(Lock(mutex_));
  }

  bool wants_room() const override { return stalled_ || files_.starved(); }

  void LookForRoom() override { Resume(Lock(mutex_)); }

  void StopWaitingForRoom() override {
    Lock lock(mutex_);
    patient_ = false;
    Resume(std::move(lock));
  }

  double expansion() const override { return files_.expansion(); }
  uint64_t disk_bytes() const override { return files_.bytes(); }

  absl::Status failure() const override {
    const Lock lock(mutex_);
    return failure_;
  }

  void Fail(const absl::Status& cause) override {
    Lock lock(mutex_);
    if (!failure_.ok()) return;
    NoteFailure(cause);
    Resume(std::move(lock));
    LogFailure(cause);
  }

  absl::Status CheckFiles() override { return files_.CheckFiles(); }

  Offset deleted_below() const override {
    return std::max<Offset>(files_.deleted_below(), end_at_deletion_);
  }

 private:
  using Lock = std::unique_lock<std::mutex>;
  using Waiters = std::vector<absl::AnyInvocable<void(bool)>>;

  static void LogFailure(const absl::Status& cause) {
    spdlog::error("the journal has failed: {}", std::string(cause.message()));
  }

  void NoteFailure(const absl::Status& cause) {
    failure_ = cause;
    if (absl::IsNotFound(cause)) end_at_deletion_ = end();
  }

  void CommitSoon(Lock& lock) {
    if (std::exchange(committing_, true)) return;
    lock.unlock();
    executor_.Submit([this] { Commit(); });
  }

  void Commit() {
    Lock lock(mutex_);
    entries_.swap(queue_);
    std::ranges::move(waiting_for_queue_, std::back_inserter(waiting_for_current_));
    waiting_for_queue_.clear();
    unwritten_ = entries_;
    Write(std::move(lock));
  }

  void Resume(Lock lock) {
    if (!stalled_.exchange(false)) return;
    lock.unlock();
    executor_.Submit([this] { Write(Lock(mutex_)); });
  }

  void Write(Lock lock) {
    absl::Status status = failure_;
    lock.unlock();

    if (status.ok() && !entries_.empty()) {
      const Instant began = std::chrono::steady_clock::now();
      status = writer_.Commit(unwritten_);
      commit_lengths.Observe(std::chrono::steady_clock::now() - began);
    }

    lock.lock();
    if (!status.ok() && writer_.wants_room() && patient_ && failure_.ok()) {
      stalls.Add();
      stalled_ = true;
      lock.unlock();
      return on_stall_();
    }
    const bool newly_failed = failure_.ok() && !status.ok();
    if (newly_failed) NoteFailure(status);
    status = failure_;
    answered_.swap(waiting_for_current_);
    lock.unlock();
    if (newly_failed) LogFailure(status);
    for (auto& done : answered_) done(status.ok());
    answered_.clear();
    entries_.clear();

    lock.lock();
    committing_ = false;
    if (!queue_.empty() || !waiting_for_current_.empty()) CommitSoon(lock);
  }

  io::Executor& executor_;
  const std::function<void()> on_stall_;

  mutable std::mutex mutex_;
  std::vector<QueuedEntry> queue_;
  std::atomic<Offset> end_;
  bool committing_ = false;
  std::atomic<bool> stalled_ = false;  // The commit under way waits for room.
  bool patient_ = true;
  Waiters waiting_for_current_;  // All came before those below.
  Waiters waiting_for_queue_;
  absl::Status failure_;
  std::atomic<Offset> end_at_deletion_ = 0;

  FileSet files_;

  // Only the committing task changes these.
  FrameWriter writer_;
  std::vector<QueuedEntry> entries_;
  std::span<QueuedEntry> unwritten_;
  Waiters answered_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Journal>> Journal::Open(io::Disk& disk, io::Executor& writer,
                                                       io::Executor& background,
                                                       const Options& options, Replay replay,
                                                       OnGap on_gap) {
  auto recovered = Recover(disk, options, replay, on_gap);
  WEIR_TRY(recovered.status());
  WEIR_TRY(io::RemoveUnfinishedSmallFiles(disk));
  return std::make_unique<GroupJournal>(disk, writer, background, options, *std::move(recovered));
}

}  // namespace weir::journal
