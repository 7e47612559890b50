#include <fmt/core.h>

#include "commands/backup/backup.h"
#include "commands/backup/contents.h"
#include "commands/backup/loader.h"
#include "commands/backup/progress.h"
#include "common/base/check.h"
#include "common/base/units.h"
#include "control/admin/admin.h"

namespace weir::backup {
namespace {

constexpr size_t kJobsPerLane = 2;
constexpr size_t kJobCountMax = 64;
// Less is not worth a range of its own.
constexpr uint64_t kStretchSizeMin = 4 * kMiB;

absl::Status CheckEmpty(const Target& target, WorkerPool& worker_pool) {
  Session session(target, worker_pool);
  return session.ReadRows({}, [](const wire::StoredRow& row) {
    return absl::FailedPreconditionError(fmt::format(
        "the cluster is not empty: it has the key {}. A restore needs an empty one; to finish an "
        "interrupted restore of this dump, add --resume",
        Printable(row.key)));
  });
}

// The dump's blocks are cut, in key order, into stretches of about equal size. Each has a thread,
// and a range to begin with. The planner splits and moves those further as they grow.
class Restorer {
 public:
  Restorer(const Target& target, const Options& options, WorkerPool& worker_pool,
           const Contents& contents)
      : target_(target),
        worker_pool_(worker_pool),
        contents_(contents),
        limit_(options.rate.value_or(0)),
        present_(contents.blocks().size()) {
    const size_t job_count =
        options.jobs > 0 ? options.jobs : std::min(kJobsPerLane * target.lane_count, kJobCountMax);
    const uint64_t stretch_size = std::max(contents.rows_size() / job_count, kStretchSizeMin);
    uint64_t size = 0;
    for (size_t index = 0; index < present_.size(); ++index) {
      if (size >= stretch_size * starts_.size() && starts_.size() < job_count) {
        starts_.push_back(index);
      }
      size += contents.blocks()[index].rows_size;
    }
  }

  // Finds the blocks that the cluster holds already. It fails if it holds anything else.
  absl::Status Compare() {
    if (starts_.empty()) return Session(target_, worker_pool_).ReadRows({}, Foreign);
    Progress progress("Comparing the cluster", contents_.rows_size());
    return worker_pool_.Run(
        starts_.size(), [&](size_t stretch) { return Compare(stretch, progress); },
        [&] { progress.Show(); });
  }

  // Returns how many bytes were missing.
  absl::StatusOr<uint64_t> Load() {
    uint64_t missing = 0;
    for (size_t index = 0; index < present_.size(); ++index) {
      if (!present_[index]) missing += contents_.blocks()[index].rows_size;
    }
    if (missing == 0) return missing;
    WEIR_TRY(Split());
    Progress progress("Restoring", missing);
    WEIR_TRY(worker_pool_.Run(
        starts_.size(), [&](size_t stretch) { return Load(stretch, progress); },
        [&] { progress.Show(); }));
    return missing;
  }

 private:
  static absl::Status Foreign(const wire::StoredRow& row) {
    return absl::FailedPreconditionError(fmt::format(
        "the cluster holds other data: its key {} is not in the dump, or has another value there. "
        "Nothing was written",
        Printable(row.key)));
  }

  size_t EndOf(size_t stretch) const {
    return stretch + 1 < starts_.size() ? starts_[stretch + 1] : present_.size();
  }

  absl::StatusOr<std::string> FirstKey(size_t index) const {
    Block block;
    const auto rows = contents_.Read(index, block);
    WEIR_TRY(rows.status());
    return std::string(rows->front().key);
  }

  // Each block answers for the keys after the last of the block before it, up to its own last.
  absl::Status Compare(size_t stretch, Progress& progress) {
    Session session(target_, worker_pool_);
    Block block;
    Bounds keys;
    for (size_t index = std::max<size_t>(starts_[stretch], 1) - 1; index < EndOf(stretch);
         ++index) {
      const auto rows = contents_.Read(index, block);
      WEIR_TRY(rows.status());
      keys.start = std::move(keys.end);
      keys.end = index + 1 < present_.size() ? std::string(rows->back().key) + '\0' : "";
      if (index < starts_[stretch]) continue;

      auto next = rows->begin();
      size_t found_count = 0;
      WEIR_TRY(session.ReadRows(keys, [&](const wire::StoredRow& row) {
        while (next != rows->end() && next->key < row.key) ++next;
        ++found_count;
        const bool same = next != rows->end() && next->key == row.key && next->value == row.value;
        return same ? absl::OkStatus() : Foreign(row);
      }));
      present_[index] = found_count == rows->size();
      progress.Count(rows->size(), block.rows_size);
      progress.Advance(block.rows_size);
    }
    return absl::OkStatus();
  }

  absl::Status Split() {
    std::vector<std::string> keys;
    for (size_t stretch = 1; stretch < starts_.size(); ++stretch) {
      absl::StatusOr<std::string> key = FirstKey(starts_[stretch]);
      WEIR_TRY(key.status());
      keys.push_back(*std::move(key));
    }
    if (keys.empty()) return absl::OkStatus();
    // The splits only save time.
    if (const auto routes = control::SplitRanges(target_.access, keys); !routes.ok()) {
      fmt::print(stderr, "Going on without splitting the key space first: {}\n",
                 std::string(routes.status().message()));
    }
    return worker_pool_.status();
  }

  absl::Status Load(size_t stretch, Progress& progress) {
    Block block;
    Loader loader(target_, worker_pool_);
    for (size_t index = starts_[stretch]; index < EndOf(stretch); ++index) {
      if (present_[index]) continue;
      const auto rows = contents_.Read(index, block);
      WEIR_TRY(rows.status());
      WEIR_TRY(worker_pool_.Sleep(limit_.Charge(block.rows_size)));
      WEIR_TRY(loader.Load(*rows));
      progress.Count(rows->size(), block.rows_size);
      progress.Advance(block.rows_size);
    }
    return absl::OkStatus();
  }

  const Target& target_;
  WorkerPool& worker_pool_;
  const Contents& contents_;
  RateLimit limit_;
  std::vector<std::atomic<bool>> present_;  // By block.
  std::vector<size_t> starts_;              // Each stretch's first block.
};

}  // namespace

Summary Restore(const control::Access& access, const Options& options, WorkerPool& worker_pool) {
  const Instant began = Now();
  const absl::StatusOr<InputFile> file = InputFile::Open(options.path, worker_pool);
  WEIR_TRY(file.status());
  if (!file->is_on_disk()) {
    return file->Blame(absl::InvalidArgumentError(
        "a dump is checked to its end before any of it is loaded, so save it to a file first"));
  }
  // Checking all of the file may take long, so quicker refusals come first.
  WEIR_TRY(file->Blame(file->ReaderAt({}).Start().status()));
  const absl::StatusOr<Target> target = Target::Find(access, options.patience);
  WEIR_TRY(target.status());
  if (!options.resume) WEIR_TRY(CheckEmpty(*target, worker_pool));
  const absl::StatusOr<Contents> contents = Contents::Check(*file, worker_pool);
  WEIR_TRY(contents.status());

  Restorer restorer(*target, options, worker_pool, *contents);
  WEIR_TRY(options.resume ? restorer.Compare() : CheckEmpty(*target, worker_pool));
  const absl::StatusOr<uint64_t> loaded = restorer.Load();
  if (!loaded.ok()) {
    return absl::AbortedError(fmt::format(
        "{}. The cluster may hold part of the dump; to finish, run this again with --resume",
        std::string(loaded.status().message())));
  }
  const std::string summary = fmt::format("Restored {}, from {} in {}", contents->Describe(),
                                          file->name(), FormatDuration(Now() - began));
  if (!options.resume) return summary + ".";
  return fmt::format("{}; {} were missing.", summary, *loaded == 0 ? "none" : FormatSize(*loaded));
}

}  // namespace weir::backup
