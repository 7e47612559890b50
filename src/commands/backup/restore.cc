#include <fmt/core.h>

#include "commands/backup/backup.h"
#include "commands/backup/loader.h"
#include "commands/backup/merger.h"
#include "commands/backup/progress.h"
#include "commands/backup/source.h"
#include "commands/backup/stretches.h"
#include "common/base/check.h"
#include "common/base/units.h"
#include "control/status/status_reader.h"

namespace weir::backup {
namespace {

absl::Status CheckEmpty(const Target& target, const Bounds& keys, WorkerPool& worker_pool) {
  Session session(target, worker_pool);
  return session.ReadRows(keys, [](const wire::StoredRow& row) {
    return absl::FailedPreconditionError(fmt::format(
        "the cluster is not empty: it has the key {}. A restore needs an empty one; to finish an "
        "interrupted restore, add --resume",
        Printable(row.key)));
  });
}

bool AreAllServed(const Bounds& keys, std::span<const control::RangeStatus> ranges) {
  std::vector<Bounds> served;
  for (const control::RangeStatus& range : ranges) {
    if (range.serving) log::Unite(served, range.route.range.bounds);
  }
  return std::ranges::any_of(served,
                             [&](const Bounds& one) { return one.Intersect(keys) == keys; });
}

// A join to a range that was reopened earlier looks the same.
bool MayHaveRecovered(const Bounds& keys, std::span<const control::RangeStatus> before,
                      std::span<const control::RangeStatus> after) {
  return std::ranges::any_of(after, [&](const control::RangeStatus& range) {
    const Bounds part = range.route.range.bounds.Intersect(keys);
    if (part.empty()) return false;
    std::optional<Epoch> lowest;
    for (const control::RangeStatus& old : before) {
      if (!old.route.range.bounds.Intersect(part).empty())
        lowest = std::min(lowest.value_or(old.route.epoch), old.route.epoch);
    }
    return RecoveredBetween(lowest.value_or(0), range.route.epoch);
  });
}

// The keys are cut into stretches with about equal shares of the files. Each has a thread, and a
// range to begin with. The planner splits and moves those further as they grow.
class Restorer {
 public:
  Restorer(const Target& target, const Options& options, WorkerPool& worker_pool,
           const Source& source, const Contents& contents)
      : target_(target),
        worker_pool_(worker_pool),
        source_(source),
        contents_(contents),
        limit_(options.rate.value_or(0)),
        cuts_(CutIntoStretches(contents, target, options.jobs)) {
    for (const Bounds& keys : cuts_) stretches_.push_back({keys});
  }

  // Finds the pages that the cluster holds already. It fails if it holds anything else.
  absl::Status Compare() { return RunStage("Comparing the cluster", &Restorer::CompareStretch); }

  absl::Status Load() {
    if (std::ranges::all_of(stretches_, &Stretch::is_present)) return absl::OkStatus();
    SplitForStretches(target_, cuts_);
    return RunStage("Restoring", &Restorer::LoadStretch);
  }

  // A recovery may drop rows that were acknowledged. Only the owners can say that there was none,
  // so without their word the cluster is compared anew, until nothing is missing.
  absl::Status LoadThroughRecoveries(control::StatusReader& reader) {
    WEIR_TRY(Load());
    for (std::vector<control::RangeStatus> ranges = target_.ranges;;) {
      const absl::StatusOr<control::ClusterStatus> status = reader.Read();
      WEIR_TRY(status.status());
      const bool is_evidence = AreAllServed(contents_.keys(), status->ranges);
      if (!is_evidence) {
        fmt::print(stderr, "Not all owners report on their ranges, so all rows are checked.\n");
      } else if (MayHaveRecovered(contents_.keys(), std::exchange(ranges, status->ranges),
                                  status->ranges)) {
        fmt::print(stderr, "A recovery may have dropped some of the rows, so all are checked.\n");
      } else {
        return absl::OkStatus();
      }
      const uint64_t loaded_size = loaded_size_;
      WEIR_TRY(Compare());
      WEIR_TRY(Load());
      if (loaded_size_ == loaded_size && !is_evidence) return absl::OkStatus();
    }
  }

  // Of all rows, whether they were missing or not.
  const std::string& description() const { return description_; }
  uint64_t loaded_size() const { return loaded_size_; }

 private:
  struct Stretch {
    Bounds keys;
    std::vector<bool> present_pages;
    bool is_present = false;
  };

  absl::Status RunStage(const std::string& stage,
                        absl::Status (Restorer::*work)(Stretch&, Progress&)) {
    Progress progress(stage, contents_.rows_size());
    WEIR_TRY(worker_pool_.Run(
        stretches_.size(), [&](size_t index) { return (this->*work)(stretches_[index], progress); },
        [&] { progress.Show(); }));
    description_ = DescribeRows(progress.keys(), progress.bytes());
    return absl::OkStatus();
  }

  absl::Status Foreign(const wire::StoredRow& row) const {
    return absl::FailedPreconditionError(
        fmt::format("the cluster holds other data: its key {} is not in the {} as of {}, or has "
                    "another value or deadline there{}",
                    Printable(row.key), source_.noun(), source_.time(),
                    loaded_size_ == 0 ? ". Nothing was written" : ""));
  }

  // Each page answers for the keys after the last of the page before it, up to its own last.
  absl::Status CompareStretch(Stretch& stretch, Progress& progress) {
    Session session(target_, worker_pool_);
    Merger merger(contents_, stretch.keys);
    stretch.present_pages.clear();
    for (Bounds keys{stretch.keys.start};; keys.start = keys.end) {
      const auto rows = merger.NextPage();
      WEIR_TRY(rows.status());
      keys.end = rows->empty() ? stretch.keys.end : std::string(rows->back().key) + '\0';

      auto next = rows->begin();
      size_t found_count = 0;
      WEIR_TRY(session.ReadRows(keys, [&](const wire::StoredRow& row) {
        while (next != rows->end() && next->key < row.key) ++next;
        ++found_count;
        const bool same = next != rows->end() && next->key == row.key && next->value == row.value &&
                          next->deadline == row.deadline;
        return same ? absl::OkStatus() : Foreign(row);
      }));
      if (rows->empty()) break;
      stretch.present_pages.push_back(found_count == rows->size());
      progress.Count(rows->size(), merger.page_size());
      progress.Advance(merger.read_size());
    }
    stretch.is_present = std::ranges::count(stretch.present_pages, false) == 0;
    return absl::OkStatus();
  }

  absl::Status LoadStretch(Stretch& stretch, Progress& progress) {
    Loader loader(target_, worker_pool_);
    Merger merger(contents_, stretch.keys);
    for (size_t page = 0;; ++page) {
      const auto rows = merger.NextPage();
      if (!rows.ok() || rows->empty()) return rows.status();
      if (page >= stretch.present_pages.size() || !stretch.present_pages[page]) {
        WEIR_TRY(worker_pool_.Sleep(limit_.Charge(merger.page_size())));
        const absl::StatusOr<uint64_t> added_size = loader.Load(*rows);
        WEIR_TRY(added_size.status());
        loaded_size_ += *added_size;
      }
      progress.Count(rows->size(), merger.page_size());
      progress.Advance(merger.read_size());
    }
  }

  const Target& target_;
  WorkerPool& worker_pool_;
  const Source& source_;
  const Contents& contents_;
  RateLimit limit_;
  const std::vector<Bounds> cuts_;
  std::vector<Stretch> stretches_;
  std::string description_;
  std::atomic<uint64_t> loaded_size_ = 0;
};

}  // namespace

Summary Restore(const control::Access& access, const Options& options, WorkerPool& worker_pool) {
  const Instant began = Now();
  const io::FileDescriptor hold = Folder(options.path, worker_pool).HoldForRestore();
  // Checking all of the files may take long, so quicker refusals come first.
  absl::StatusOr<Source> source = Source::Open(options, worker_pool);
  WEIR_TRY(source.status());
  WEIR_TRY(source->CheckRestorable());
  const absl::StatusOr<Target> target = Target::Find(access, options.patience, worker_pool);
  WEIR_TRY(target.status());
  // Once it knows the nodes, it can do without etcd.
  control::StatusReader reader(access);
  const absl::StatusOr<control::ClusterStatus> status = reader.Read();
  WEIR_TRY(status.status());
  // --resume can still compare one that has keys to show.
  if (const std::optional<log::Phase>& phase = status->secondary;
      phase && (!options.resume || (phase->follows() && phase->point.empty()))) {
    return absl::FailedPreconditionError(
        "the cluster is read-only, as it is a secondary or has been demoted; see `weir promote`");
  }
  if (!options.resume) WEIR_TRY(CheckEmpty(*target, options.keys, worker_pool));
  const absl::StatusOr<Contents> contents = source->Check();
  WEIR_TRY(contents.status());

  Restorer restorer(*target, options, worker_pool, *source, *contents);
  WEIR_TRY(options.resume ? restorer.Compare() : CheckEmpty(*target, options.keys, worker_pool));
  source->BeginLoading(target->cluster_id);
  if (const absl::Status loaded = restorer.LoadThroughRecoveries(reader); !loaded.ok()) {
    return absl::AbortedError(
        fmt::format("{}. The cluster may hold part of the {}; to finish, run this again with {}",
                    std::string(loaded.message()), source->noun(), source->ResumeFlags()));
  }
  source->EndLoading(target->cluster_id);
  const std::string summary = fmt::format(
      "Restored {}{}, as of {}, from {} in {}", restorer.description(), source->DescribePart(),
      source->time(), source->name(), FormatDuration(Now() - began));
  if (!options.resume) return summary + ".";
  const uint64_t missing = restorer.loaded_size();
  return fmt::format("{}; {} were missing.", summary, missing == 0 ? "none" : FormatSize(missing));
}

}  // namespace weir::backup
