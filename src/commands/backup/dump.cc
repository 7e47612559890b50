#include <fmt/core.h>

#include <thread>

#include "commands/backup/backup.h"
#include "commands/backup/files.h"
#include "commands/backup/progress.h"
#include "commands/backup/session.h"
#include "common/base/check.h"
#include "common/base/units.h"

namespace weir::backup {
namespace {

// The keys of one range when the dump began. Later splits and moves do not matter.
struct Section {
  Bounds keys;
  uint64_t size = 0;  // An estimate.
};

// They cover all keys, whatever the ranges leave out.
std::vector<Section> SectionsOf(const Target& target) {
  std::vector<Section> sections(1);
  for (const control::RangeStatus& range : target.ranges) {
    if (const std::string& start = range.route.range.bounds.start;
        start > sections.back().keys.start) {
      sections.back().keys.end = start;
      sections.push_back({{start, ""}});
    }
    sections.back().size += range.bytes;
  }
  return sections;
}

// Hands out the sections in order, each to one thread.
class Agenda {
 public:
  explicit Agenda(std::vector<Section> sections)
      : sections_(std::move(sections)), finished_(sections_.size()) {}

  const std::vector<Section>& sections() const { return sections_; }
  // Beyond the last if none is left.
  size_t Take() { return next_++; }
  void Finish(size_t index) { finished_[index] = true; }

  // From the first section that is not finished.
  std::optional<Bounds> Unread() const {
    const auto first = std::find(finished_.begin(), finished_.end(), false);
    if (first == finished_.end()) return std::nullopt;
    return Bounds{sections_[first - finished_.begin()].keys.start, ""};
  }

 private:
  const std::vector<Section> sections_;
  std::vector<std::atomic<bool>> finished_;
  std::atomic<size_t> next_ = 0;
};

// Keeps a snapshot alive where it is still unread, and closes it at the end. If this process dies,
// the pins run out by themselves. It has a thread, as the others may be held up by their output.
class Lease {
 public:
  Lease(Session& session, client::SnapshotId id, Duration ttl, const Agenda& agenda,
        WorkerPool& worker_pool)
      : thread_([this, &session, id = std::move(id), ttl, &agenda, &worker_pool] {
          for (Instant next = Now() + ttl / 8;
               !ended_.WaitFor(kTickPeriod) && worker_pool.status().ok();) {
            const std::optional<Bounds> unread = agenda.Unread();
            if (Now() < next || !unread) continue;
            const bool renewed = session.Renew(id.number, *unread);
            next = Now() + ttl / (renewed ? 8 : 32);
          }
          session.Close(id);
        }) {}
  ~Lease() { ended_.Open(); }

 private:
  Latch ended_;
  std::jthread thread_;
};

class Dumper {
 public:
  Dumper(const Target& target, const Options& options, WorkerPool& worker_pool, OutputFile& output)
      : target_(target),
        worker_pool_(worker_pool),
        agenda_(SectionsOf(target)),
        job_count_(target.ReaderCount(options.jobs)),
        limit_(options.rate.value_or(kDumpRatePerMemoryNode * target.memory_node_count)),
        progress_("Dumping", TotalSize()),
        output_(output),
        writer_([&output](std::string_view bytes) { return output.Write(bytes); }) {}

  Summary Run() {
    Session session(target_, worker_pool_);
    const absl::StatusOr<client::SnapshotId> id = session.Open(target_.patience);
    WEIR_TRY(id.status());
    const Lease lease(session, *id, target_.patience, agenda_, worker_pool_);
    taken_at_ = std::chrono::system_clock::now().time_since_epoch() / 1ns;
    WEIR_TRY(worker_pool_.Run(
        std::min(job_count_, agenda_.sections().size()),
        [&](size_t /*job*/) { return Work(id->number); }, [&] { progress_.Show(); }));
    if (writer_.size() == 0) WEIR_TRY(StartEmpty());
    WEIR_TRY(writer_.End());
    return fmt::format("{}, as of {}", DescribeRows(progress_.keys(), progress_.bytes()),
                       DescribeTime(taken_at_));
  }

  uint64_t size() const { return writer_.size(); }

 private:
  // In a recovery, one wrong word would otherwise destroy the only backup.
  absl::Status StartEmpty() {
    if (!output_.HoldsMoreThanAnEmptyDump()) return writer_.Start(taken_at_);
    return absl::FailedPreconditionError(
        fmt::format("the cluster is empty, so {} was kept; did you mean `weir restore`? If not, "
                    "remove it first",
                    output_.name()));
  }

  uint64_t TotalSize() const {
    uint64_t size = 0;
    for (const Section& section : agenda_.sections()) size += section.size;
    return size;
  }

  absl::Status Work(uint64_t snapshot) {
    Session session(target_, worker_pool_);
    for (size_t index = 0; (index = agenda_.Take()) < agenda_.sections().size();) {
      const Section& section = agenda_.sections()[index];
      uint64_t left = section.size;
      WEIR_TRY(session.Read(section.keys, snapshot, [&](std::string_view page, auto rows) {
        const uint64_t share = std::min(left, page.size());
        left -= share;
        progress_.Advance(share);
        return Save(index, page, rows.size());
      }));
      progress_.Advance(left);
      agenda_.Finish(index);
    }
    return absl::OkStatus();
  }

  absl::Status Save(uint32_t section, std::string_view page, size_t row_count) {
    const Block block = Pack(section, page);
    {
      const std::lock_guard lock(writer_mutex_);
      if (writer_.size() == 0) WEIR_TRY(writer_.Start(taken_at_));
      WEIR_TRY(writer_.Add(block));
    }
    progress_.Count(row_count, page.size());
    return worker_pool_.Sleep(limit_.Charge(page.size()));
  }

  const Target& target_;
  WorkerPool& worker_pool_;
  Agenda agenda_;
  const size_t job_count_;
  RateLimit limit_;
  Progress progress_;
  OutputFile& output_;
  uint64_t taken_at_ = 0;
  std::mutex writer_mutex_;
  DumpWriter writer_;
};

}  // namespace

Summary Dump(const control::Access& access, const Options& options, WorkerPool& worker_pool) {
  const Instant began = Now();
  const auto output = OutputFile::Create(options.path, worker_pool);
  WEIR_TRY(output.status());
  const absl::StatusOr<Target> target = Target::Find(access, options.patience, worker_pool);
  WEIR_TRY(target.status());
  Dumper dumper(*target, options, worker_pool, **output);
  const Summary contents = dumper.Run();
  WEIR_TRY(contents.status());
  WEIR_TRY((*output)->Commit());
  return fmt::format("Dumped {}, to {} ({}) in {}.", *contents, (*output)->name(),
                     FormatSize(dumper.size()), FormatDuration(Now() - began));
}

}  // namespace weir::backup
