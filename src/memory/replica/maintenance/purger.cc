#include "memory/replica/maintenance/purger.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "common/base/check.h"
#include "common/base/counter.h"
#include "memory/replica/inventory.h"
#include "memory/store/file/folder.h"
#include "memory/store/file_set.h"

namespace weir::replica {
namespace {

using CopyStage = PurgeProgress::Stage;
using FileSets = std::vector<std::shared_ptr<const store::FileSet>>;

constexpr Duration kLookPeriod = 100ms;
// All memtables at once would fill the disk's queue, and writes would be late.
constexpr uint64_t kFlushBytesPerSecond = 32 * kMiB;
constexpr uint64_t kFlushSizeMin = 256 * kKiB;  // What a flush costs at least, for its syncs.
constexpr uint64_t kJournalStepSize = kMiB;
constexpr Duration kFeedGrace = 10s;
constexpr Duration kFetchPauseMax = 5s;
// A rewrite or a copy that has failed this often may never end, so its time counts.
constexpr size_t kFailureCountMax = 3;
constexpr std::string_view kKeptForReader = "keeps old values for a reader";

Counter purges("weir_replica_purges_total", "Times that a purge has cleaned this node's disks");

bool HasKeysOf(const store::FileSet& files, const Bounds& keys) {
  return std::ranges::any_of(files.runs, [&](const store::RunPtr& run) {
    return std::ranges::any_of(run->files(),
                               [&](const auto& file) { return file->Overlaps(keys); });
  });
}

uint64_t SnapshotInTheWay(Replica& replica) {
  for (const log::Pin& pin : replica.contents()->state().pins) {
    if (pin.position < replica.purge_progress().target) return pin.snapshot;
  }
  return 0;
}

std::string Describe(Replica& replica, const std::string& cause) {
  if (replica.contents() == nullptr) return cause;
  return fmt::format("has a copy of the range from {} that {}",
                     Printable(replica.contents()->state().range.bounds.start), cause);
}

// Sorted files, and unfinished checkpoints and files of the feed. What a failed save has left of
// another small file stays until the next start.
bool MayHoldValues(std::string_view name) {
  if (!name.starts_with('.')) return name.starts_with(store::kSortedPrefix);
  name.remove_prefix(1);
  return name.starts_with(store::kCheckpointPrefix) || name.starts_with("feed");
}

// Blocks. The files that may hold values and that none of the sets uses. The others are durably
// gone. After the first listing, only a spare is added: any other new file has new contents.
absl::StatusOr<std::set<std::string>> ListUnused(
    io::Disk& disk, const FileSets& in_use, const std::optional<std::set<std::string>>& before) {
  const auto names = disk.List();
  WEIR_TRY(names.status());
  WEIR_TRY(disk.Sync());
  std::set<std::string> unused;
  for (const std::string& name : *names) {
    // The journal has erased its old ones. It shares this folder only in the simulator.
    if (name.starts_with(".spare-journal-")) continue;
    if (io::RecyclingDisk::IsSpare(name) ||
        (before ? before->contains(name) : MayHoldValues(name))) {
      unused.insert(name);
    }
  }
  for (const auto& files : in_use) {
    for (const store::RunPtr& run : files->runs) {
      for (const store::FilePtr& file : run->files()) unused.erase(file->stored().name());
    }
  }
  return unused;
}

}  // namespace

wire::Purge::Reply Purger::Serve(const wire::Purge& request) {
  if (request.ended) {
    if (request.id == purge_.id) End();
    return {};
  }
  if (purge_.id != 0 && purge_.id < request.id) {
    return CheckDisk({.waits_for = "is busy with another purge", .working = true});
  }
  if (purge_.id != request.id) {
    End();
    spdlog::info("an operator asks to purge the keys from {} to {}", Printable(request.keys.start),
                 request.keys.end.empty() ? "the end" : Printable(request.keys.end));
  }
  purge_ = request;
  asked_at_ = loop_.now();
  Look();
  return CheckDisk(reply_);
}

Purger::Reply Purger::CheckDisk(Reply reply) const {
  if (reply.working && !DiskTrouble(node_).empty()) {
    reply.working = false;
    reply.waits_for += ", but its disk hangs or has failed";
  }
  return reply;
}

bool Purger::HasFetchedLately() {
  const uint64_t bytes = node_.fetched_bytes;
  if (std::exchange(fetched_bytes_, bytes) != bytes) fetched_at_ = loop_.now();
  return loop_.now() < fetched_at_ + kFetchPauseMax;
}

void Purger::End() {
  purge_ = {};
  feed_pieces_.reset();
  node_.refuses_feed_files = false;
  timer_.Cancel();
  stage_ = Stage::kCopies;
  node_.drops_spares = false;
  node_.imports.ForgetFailures();
  node_.journal_wanted_from = 0;
  for (Replica* replica : node_.All()) {
    const std::lock_guard lock(*replica);
    replica->purge_progress() = {};
  }
}

void Purger::Look() {
  if (loop_.now() > asked_at_ + wire::Purge::kPatience) return End();
  timer_.After(kLookPeriod);
  node_.wake_job_scheduler();
  std::optional<Reply> wait = CleanCopies();
  if (!wait) wait = EraseFeedLog();
  if (!wait) wait = EraseJournal();
  if (!wait) wait = AwaitOldFiles();
  node_.drops_spares = stage_ == Stage::kFiles;
  reply_ = wait.value_or(Reply{.clean = attempt_});
}

std::optional<Purger::Reply> Purger::CleanCopies() {
  std::optional<std::string> obstacle;
  uint64_t snapshot = 0;
  size_t due_count = 0;
  bool rewriting = false;
  for (Replica* replica : node_.All()) {
    const std::lock_guard lock(*replica);
    if (const std::optional<std::string> cause = Advance(*replica); cause && snapshot == 0) {
      // That one lasts, so those that come and go must not hide it.
      if (*cause == kKeptForReader) snapshot = SnapshotInTheWay(*replica);
      if (!obstacle || snapshot != 0) obstacle = Describe(*replica, *cause);
    }
    const CopyStage stage = replica->purge_progress().stage;
    if (replica->purge_progress().failed_rewrite_count >= kFailureCountMax) {
      if (!obstacle) obstacle = Describe(*replica, "keeps failing to be rewritten");
      continue;
    }
    rewriting = rewriting || stage == CopyStage::kRewriting;
    due_count += stage == CopyStage::kRewriteDue || stage == CopyStage::kRewriting ? 1 : 0;
  }
  const ImportWatch::News imports = node_.imports.Take(purge_.id);
  const bool fetching = HasFetchedLately() && imports.failure_count < kFailureCountMax;
  importing_ = imports.under_way && fetching;
  if (imports.unclean) feed_pieces_.reset();

  std::optional<Reply> wait;
  if (obstacle) {
    wait = {.waits_for = *obstacle, .working = rewriting, .snapshot = snapshot};
  } else if (due_count > 0) {
    const bool has_room = rewriting || !node_.rewrite_lacks_room;
    wait = {.waits_for =
                fmt::format("has {} {} to rewrite{}", due_count, due_count == 1 ? "copy" : "copies",
                            has_room ? "" : ", and too little room on its disk"),
            .working = has_room};
  } else if (imports.unclean) {
    wait = {.waits_for = "is copying a range from another node", .working = fetching};
  } else if (!node_.engine->LostRanges().empty()) {
    wait = {.waits_for = "keeps the files of a lost checkpoint"};
  }
  if (wait) stage_ = Stage::kCopies;
  return wait;
}

std::optional<std::string> Purger::Advance(Replica& replica) {
  if (!replica.failure().empty()) return "has failed: " + replica.failure();
  Contents* contents = replica.contents();
  if (contents == nullptr) {
    // After the first step, what is freed was clean.
    const bool waits = replica.save_pending() && stage_ == Stage::kCopies;
    return waits ? std::optional("is freeing a copy") : std::nullopt;
  }
  PurgeProgress& progress = replica.purge_progress();
  if (progress.purge != purge_.id) {
    stage_ = Stage::kCopies;
    feed_pieces_.reset();
    replica.Absorb();
    const std::optional<Position> mark = ReachedMark(*contents);
    if (!mark) return "has yet to catch up or to be freed";
    progress = {purge_.id, *mark};
  }
  const store::TreeStats stats = contents->tree().Stats();
  if (stats.damaged) return "has yet to be repaired";
  if (progress.stage != CopyStage::kPreparing) return std::nullopt;

  if (replica.saved_position() < progress.target) {
    progress.flush_booked =
        progress.flush_booked || BookFlush(stats.active_bytes + stats.immutable_bytes);
    if (progress.flush_booked) replica.FlushTo(progress.target);
    return "has yet to be flushed";
  }
  // A flush drops dead files even if a merge is reading them, which then writes their values again.
  const store::FileSet* merged = replica.merge_inputs();
  if (!HasKeysOf(*contents->tree().Files(), purge_.keys) &&
      (merged == nullptr || !HasKeysOf(*merged, purge_.keys))) {
    progress.stage = CopyStage::kClean;
    progress.failed_rewrite_count = 0;
    return std::nullopt;
  }
  if (stats.lowest_readable < progress.target &&
      !contents->state().range.bounds.Intersect(purge_.keys).empty()) {
    replica.Absorb();  // A copy that serves no reads learns of the floor late.
    return std::string(kKeptForReader);
  }
  progress.stage = CopyStage::kRewriteDue;
  return std::nullopt;
}

bool Purger::BookFlush(uint64_t bytes) {
  if (flushes_booked_until_ > loop_.now()) return false;
  flushes_booked_until_ = std::max(flushes_booked_until_, loop_.now() - kLookPeriod) +
                          Duration(1s) * std::max(bytes, kFlushSizeMin) / kFlushBytesPerSecond;
  return true;
}

// A copy without a mark may be left over from before a join, and may even have a higher epoch than
// the range that has its keys.
std::optional<Position> Purger::ReachedMark(const Contents& contents) const {
  const log::RangeState& state = contents.state();
  const auto mark = std::ranges::lower_bound(purge_.marks, state.range.id, {},
                                             [](const auto& one) { return one.range.value; });
  const bool reached = mark != purge_.marks.end() && mark->range == state.range.id &&
                       state.history.rank() >= log::Rank{mark->at.epoch, mark->at.position};
  return reached ? std::optional(mark->at.position) : std::nullopt;
}

std::optional<Purger::Reply> Purger::EraseFeedLog() {
  LogArchive& archive = node_.log_archive;
  if (!feed_pieces_) {
    node_.refuses_feed_files = true;
    feed_pieces_ = archive.EndedPieces();
    feed_due_ = feed_pieces_->empty() ? std::nullopt : std::optional(loop_.now() + kFeedGrace);
  }
  if (!feed_due_) return std::nullopt;
  if (loop_.now() < *feed_due_) {
    return Reply{.waits_for = "lets readers of the change feed catch up", .working = true};
  }
  if (offloader_.size() == 0) {
    offloader_.Run(
        node_.environment.mergers,
        [&archive, keys = purge_.keys, pieces = *feed_pieces_] {
          return archive.Purge(keys, pieces);
        },
        [this, due = feed_due_](const absl::Status& status) {
          if (status.ok() && due == feed_due_) feed_due_.reset();
        });
  }
  return Reply{.waits_for = fmt::format("has {} MiB of the change feed's log to go through",
                                        archive.disk_bytes() / kMiB)};
}

std::optional<Purger::Reply> Purger::EraseJournal() {
  journal::Journal& journal = *node_.journal;
  if (stage_ == Stage::kCopies) {
    attempt_ = loop_.Random() | 1;
    old_files_.reset();
    listing_count_ = 0;
    journal_end_ = journal.end();
    stage_ = Stage::kSyncing;
  }
  if (stage_ == Stage::kSyncing && journal.durable_end() >= journal_end_) {
    journal.BeginErasure();
    stage_ = Stage::kJournal;
  }
  if (stage_ == Stage::kJournal) {
    const std::optional<journal::Offset> needed = journal.ErasureNeeds();
    journal::Offset wanted =
        std::max<journal::Offset>(node_.journal_wanted_from, node_.journal_needed_from);
    while (wanted < needed && BookFlush(kJournalStepSize)) wanted += kJournalStepSize;
    node_.journal_wanted_from = std::min(wanted, needed.value_or(0));
    if (!needed) stage_ = Stage::kFiles;
  }
  if (stage_ > Stage::kJournal) return std::nullopt;
  const journal::Offset from = node_.journal_needed_from;
  const uint64_t left = from < journal_end_ ? journal_end_ - from : journal.disk_bytes();
  node_.receipts.RepeatLatest(journal);  // An idle journal makes no commit.
  return Reply{.waits_for = fmt::format("has {} MiB of journal to replace", left / kMiB + 1)};
}

std::optional<Purger::Reply> Purger::AwaitOldFiles() {
  // One listing can miss a file that is just becoming a spare.
  if (stage_ == Stage::kFiles && listing_count_ >= 2 && old_files_->empty()) {
    purges.Add();
    stage_ = Stage::kClean;
  }
  if (stage_ == Stage::kClean) return std::nullopt;
  node_.files_disk.SetKeeping(false);
  if (offloader_.size() == 0) ListFiles();
  if (!listing_failure_.ok()) {
    return Reply{.waits_for = "cannot list its files: " + std::string(listing_failure_.message())};
  }
  return Reply{.waits_for = old_files_ && !old_files_->empty()
                                ? fmt::format("has {} old files to remove, such as {}",
                                              old_files_->size(), *old_files_->begin())
                                : "is listing its files",
               .working = importing_};  // No copy uses an import's files yet.
}

void Purger::ListFiles() {
  FileSets in_use;
  for (Replica* replica : node_.All()) {
    const std::lock_guard lock(*replica);
    if (replica->contents() == nullptr) continue;
    if (replica->purge_progress().stage == CopyStage::kClean) {
      in_use.push_back(replica->contents()->tree().Files());
    }
  }
  offloader_.Run(
      node_.environment.flushers,
      [this, in_use = std::move(in_use), before = old_files_]() mutable {
        return ListUnused(node_.environment.files, std::exchange(in_use, {}), before);
      },
      [this, attempt = attempt_](absl::StatusOr<Names> unused) {
        listing_failure_ = unused.status();
        if (!unused.ok() || attempt != attempt_) return;
        old_files_ = *std::move(unused);
        ++listing_count_;
      });
}

}  // namespace weir::replica
