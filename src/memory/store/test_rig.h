#pragma once

// What the store's tests and benchmarks share.

#include <fmt/core.h>

#include <deque>

#include "common/base/check.h"
#include "common/base/counter.h"
#include "common/base/rows.h"
#include "common/io/disk/memory_disk.h"
#include "memory/store/engine.h"

namespace weir::store {

// Runs tasks only when it is told to.
class HeldExecutor final : public io::Executor {
 public:
  void Submit(Task task) override { tasks_.push_back(std::move(task)); }
  void RunAll() {
    while (!tasks_.empty()) {
      Task task = std::move(tasks_.front());
      tasks_.pop_front();
      task();
    }
  }

 private:
  std::deque<Task> tasks_;
};

// Stands in for a replica's log: copies what it inserts into blocks, and numbers the writes.
class TestLog {
 public:
  explicit TestLog(pool::Arena& arena, size_t block_size = 4 * kKiB)
      : arena_(arena), block_size_(block_size) {}

  void Write(Tree& tree, std::string_view key, std::optional<std::string_view> value,
             Position step = 1, UnixMs deadline = 0) {
    const std::string behind = deadline != 0 ? Encoded(deadline) : "";
    const size_t size = key.size() + value.value_or("").size() + behind.size();
    if (!block_ || used_ + size > block_->size()) {
      block_ = arena_.Allocate(std::max(size, block_size_), pool::Arena::Use::kLog);
      WEIR_CHECK(block_ != nullptr);
      used_ = 0;
    }
    key = Copy(key);
    if (value) value = Copy(*value);
    Copy(behind);
    tree.Insert(key, value, position += step, block_, deadline != 0);
  }

  Position position = 0;

 private:
  std::string_view Copy(std::string_view bytes) {
    char* copy = block_->data() + std::exchange(used_, used_ + bytes.size());
    std::ranges::copy(bytes, copy);
    return {copy, bytes.size()};
  }

  pool::Arena& arena_;
  const size_t block_size_;
  pool::Block block_;
  size_t used_ = 0;
};

// An engine on a disk in memory, with freed memory poisoned.
struct Rig {
  explicit Rig(const Engine::Options& options = {}, size_t file_budget = 64 * kMiB)
      : options(options),
        arena(pool::Arena::Create(
            {.budget = kGiB + file_budget, .log_budget = kGiB, .poison = true})) {
    Reopen();
  }

  // All trees, jobs and readers must be gone. Changes to `next_disk`, if it is given.
  void Reopen(std::unique_ptr<io::MemoryDisk> next_disk = nullptr) {
    recovered.clear();
    engine = nullptr;
    if (next_disk) disk = std::move(next_disk);
    engine = Engine::Open(*disk, *arena, background, options, recovered).value();
  }

  size_t CountSortedFiles() {
    background.RunAll();
    return std::ranges::count_if(
        disk->List().value(), [](const std::string& name) { return name.starts_with("sorted"); });
  }

  const Engine::Options options;
  const std::unique_ptr<pool::Arena> arena;
  std::unique_ptr<io::MemoryDisk> disk = std::make_unique<io::MemoryDisk>();
  HeldExecutor background;
  std::unique_ptr<Engine> engine;
  std::vector<Engine::Recovered> recovered;
  TestLog log{*arena};
};

using Rows = std::vector<std::pair<std::string, std::string>>;

// Runs the job, if there is one, and installs it.
inline absl::Status Complete(Tree& tree, std::unique_ptr<Job> job) {
  if (!job) return absl::OkStatus();
  for (bool done = false; !done;) {
    const absl::StatusOr<Job::Progress> progress = job->Step();
    WEIR_TRY(progress.status());
    done = progress->done;
  }
  tree.Install(std::move(job));
  return absl::OkStatus();
}

inline void Flush(Tree& tree) {
  tree.Rotate();
  WEIR_CHECK(Complete(tree, tree.PlanFlush()).ok());
}

inline void MergeWhileDue(Tree& tree) {
  while (auto job = tree.PlanMerge()) WEIR_CHECK(Complete(tree, std::move(job)).ok());
}

// Goes as a call loop does: step by step, and blocking only once that fails.
inline absl::StatusOr<std::optional<std::string>> Answer(Lookup lookup) {
  ColdLookup::Step step{.done = !lookup.cold, .value = lookup.value};
  while (!step.done) {
    step = lookup.cold->Advance();
    if (!step.read || !step.read->file->Read(step.read->offset, step.read->Allocate()).ok()) break;
  }
  lookup.value = step.value;
  if (!step.done) {
    const auto value = lookup.cold->Run();
    WEIR_TRY(value.status());
    lookup.value = value->value;
  }
  if (!lookup.value) return std::nullopt;
  return std::string(*lookup.value);
}

inline absl::StatusOr<Page> ReadPage(PageReader& reader) {
  if (std::optional<Page> page = reader.ReadIfResident()) return *std::move(page);
  return reader.Read();
}

inline void AppendRows(const Page& page, Rows& rows) {
  for (Reader reader(page.rows.view()); !reader.done();) {
    std::string_view key;
    std::string_view value;
    UnixMs deadline = 0;
    WEIR_CHECK(GetRow(reader, key, value, deadline));
    rows.emplace_back(key, value);
  }
}

inline absl::StatusOr<Rows> ScanAll(Tree& tree, const Bounds& interval = {}, Position at = kNewest,
                                    bool reverse = false) {
  Rows rows;
  for (std::optional<Bounds> rest = interval; rest;) {
    absl::StatusOr<Page> page = ReadPage(*tree.Scan({*rest, reverse, at, UINT64_MAX, 256 * kKiB}));
    WEIR_TRY(page.status());
    AppendRows(*page, rows);
    rest = page->rest;
  }
  return rows;
}

inline absl::StatusOr<std::shared_ptr<const FileSet>> Copy(Engine& from, const FileSet& files,
                                                           Engine& to,
                                                           const FileSet* held = nullptr,
                                                           std::span<const uint64_t> as_is = {}) {
  auto import = to.BeginImport(from.Describe(files), held, as_is);
  WEIR_TRY(import.status());
  // Each is chosen two steps before it is added.
  for (std::deque<Import::Piece> pieces; (*import)->Next(); pieces.pop_front()) {
    while (pieces.size() < 3 && (*import)->Ahead(pieces.size())) {
      pieces.push_back(*(*import)->Ahead(pieces.size()));
    }
    const absl::StatusOr<std::string> bytes = from.ReadPiece(files, pieces.front());
    WEIR_TRY(bytes.status());
    WEIR_TRY((*import)->Add(*bytes));
  }
  return (*import)->Finish();
}

inline uint64_t CounterValue(std::string_view name, std::string_view part = "store") {
  const std::vector<const Counter*> all = Counter::All();
  const auto found =
      std::ranges::find(all, fmt::format("weir_{}_{}_total", part, name), &Counter::name);
  WEIR_CHECK(found != all.end());
  return (*found)->value();
}

// Sorts by the number.
inline std::string NumberedKey(uint64_t number) { return fmt::format("key{:09}", number); }

}  // namespace weir::store
