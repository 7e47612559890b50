#pragma once

#include <map>

#include "commands/backup/continuous/change_sorter.h"
#include "commands/backup/merger.h"
#include "commands/backup/source.h"

namespace weir::backup {

// For tests: a temporary backup that is written and restored without a cluster.
class TestFolder {
 public:
  // Each key's value and deadline.
  using Rows = std::map<std::string, std::pair<std::string, UnixMs>>;

  TestFolder() : folder_(MakeTemporary(), worker_pool_) {}
  ~TestFolder() { folder_.Remove("").IgnoreError(); }

  const Folder& folder() const { return folder_; }
  WorkerPool& worker_pool() { return worker_pool_; }

  void AddClusterFile() { WEIR_CHECK(folder_.Write(names::kCluster, std::string("cluster")).ok()); }

  // Each read of it fails with EIO, since no process has memory at the address 0.
  void MakeUnreadable(const std::string& name) {
    std::filesystem::remove(folder_.File(name).path);
    std::filesystem::create_symlink("/proc/self/mem", folder_.File(name).path);
  }

  // A file for each page.
  void AddBase(const Bounds& keys, UnixMs start, const std::vector<Rows>& pages, UnixMs whole_from,
               UnixMs follows = 0) {
    const std::string generation = MakeGeneration(keys, start);
    BaseRecord base{
        .cluster_id = "cluster", .keys = keys, .whole_from = whole_from, .follows = follows};
    for (const Rows& page : pages) {
      base.files.push_back(base.files.size() + 1);
      Write(names::BaseRows(generation, base.files.back()), [&](ChangeSorter& sorter) {
        for (const auto& [key, row] : page)
          WEIR_CHECK(sorter.Set({key, row.first, row.second}).ok());
      });
    }
    WEIR_CHECK(folder_.Write(names::Base(generation), base).ok());
  }

  void AddChanges(const Bounds& keys, UnixMs generation, names::Span span,
                  absl::FunctionRef<void(ChangeSorter&)> change, std::optional<UnixMs> clock = {}) {
    Write(names::Changes(MakeGeneration(keys, generation), span), change, clock);
    const ShareRecord progress{keys, generation, span.to, "cursor", 7};
    WEIR_CHECK(folder_.Write(names::Progress(names::Share(keys)), progress).ok());
  }

  absl::StatusOr<Rows> Restore(std::optional<UnixMs> until = {}, const Bounds& keys = {}) {
    const Options options{.path = folder_.path(), .keys = keys, .until = until};
    absl::StatusOr<Source> source = Source::Open(options, worker_pool_);
    WEIR_TRY(source.status());
    const absl::StatusOr<Contents> contents = source->Check();
    WEIR_TRY(contents.status());
    Rows rows;
    for (Merger merger(*contents, keys);;) {
      const auto page = merger.NextPage();
      WEIR_TRY(page.status());
      if (page->empty()) return rows;
      for (const wire::StoredRow& row : *page) {
        WEIR_CHECK(rows.empty() || rows.rbegin()->first < row.key);
        rows.try_emplace(std::string(row.key), row.value, row.deadline);
      }
    }
  }

  // The names of all its files.
  std::vector<std::string> Files() const {
    std::vector<std::string> files;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(folder_.path())) {
      if (entry.is_regular_file()) files.push_back(entry.path().lexically_relative(folder_.path()));
    }
    std::ranges::sort(files);
    return files;
  }

 private:
  static std::string MakeTemporary() {
    // In memory, since every file is synced.
    std::string path = "/dev/shm/weir-backup-XXXXXX";
    WEIR_CHECK(mkdtemp(path.data()) != nullptr);
    return path;
  }

  std::string MakeGeneration(const Bounds& keys, UnixMs start) {
    std::string generation = names::Generation(names::Share(keys), start);
    WEIR_CHECK(folder_.MakeFolder(names::Share(keys)).ok() && folder_.MakeFolder(generation).ok());
    return generation;
  }

  void Write(const std::string& name, absl::FunctionRef<void(ChangeSorter&)> change,
             std::optional<UnixMs> stamp = {}) {
    const std::unique_ptr<BlockFile> file = folder_.Create(name, stamp).value();
    ChangeSorter sorter(16 * kKiB);
    sorter.WriteTo(*file);
    change(sorter);
    WEIR_CHECK(sorter.Flush().ok() && file->Commit().ok());
  }

  std::atomic<bool> interrupted_ = false;
  WorkerPool worker_pool_{interrupted_};
  Folder folder_;
};

}  // namespace weir::backup
