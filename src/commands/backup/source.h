#pragma once

#include "commands/backup/backup.h"
#include "commands/backup/contents.h"
#include "commands/backup/continuous/catalog.h"

namespace weir::backup {

// What a restore reads: a dump, or one point of a backup's folder.
class Source {
 public:
  // Makes the refusals that are quick. The arguments must outlive the result.
  static absl::StatusOr<Source> Open(const Options& options, WorkerPool& worker_pool);

  // Says why not, if it can be checked but not restored.
  absl::Status CheckRestorable() const;
  // Reads all the files that are needed.
  absl::StatusOr<Contents> Check();

  const std::string& name() const { return dump_ ? dump_->name() : options_->path; }
  const char* noun() const { return dump_ ? "dump" : "backup"; }
  // For a summary, as --start and --end may come unnoticed from a settings file. Empty without
  // them.
  std::string DescribePart() const;
  // The rest is for after Check().
  const std::string& time() const { return time_; }
  // Has a backup keep the point until EndLoading(), even if this process ends first.
  void BeginLoading(const std::string& cluster_id) const;
  void EndLoading(const std::string& cluster_id) const;
  std::string ResumeFlags() const { return dump_ ? "--resume" : "--resume --until " + time_; }
  // Without --until, it also reads the files of a backup's earlier points.
  Summary VerifyRest(const Contents& contents) const;

 private:
  Source(const Options& options, WorkerPool& worker_pool)
      : options_(&options), worker_pool_(&worker_pool) {}

  absl::StatusOr<Contents> CheckFolder();

  const Options* options_;
  WorkerPool* worker_pool_;
  // Exactly one of these is set.
  std::shared_ptr<const InputFile> dump_;
  std::unique_ptr<Catalog> catalog_;
  std::string time_;
  UnixMs point_ = 0;  // Of a folder.
};

}  // namespace weir::backup
