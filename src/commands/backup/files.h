#pragma once

#include <filesystem>
#include <memory>

#include "commands/backup/format.h"
#include "commands/backup/worker_pool.h"
#include "common/io/net/socket.h"

namespace weir::backup {

// Where a dump goes. A file gets its name only in Commit(), and until then an older one stays.
// "-" is standard output. That, a pipe or a device is written directly.
class OutputFile {
 public:
  static constexpr const char* kDraftSuffix = ".weir-partial";

  static absl::StatusOr<std::unique_ptr<OutputFile>> Create(const std::string& path,
                                                            WorkerPool& worker_pool);
  // Removes a file that was not committed.
  ~OutputFile();

  absl::Status Write(std::string_view bytes);
  absl::Status Commit();

  const std::string& name() const { return name_; }
  // Of the file that Commit() would replace, or the block device. Only before any Write().
  bool HoldsMoreThanAnEmptyDump() const;

 private:
  OutputFile(std::string name, WorkerPool& worker_pool)
      : name_(std::move(name)), worker_pool_(worker_pool) {}

  absl::Status OpenStream(int descriptor);
  absl::Status ClaimDevice();
  absl::Status OpenPipe(const std::string& path);
  absl::Status OpenDraft(const std::string& path);
  absl::Status OpenLocked(const std::string& draft, int flags);
  bool IsNamed(const std::filesystem::path& path) const;
  absl::Status WriteBack();
  absl::Status Failure(int error_number) const;

  const std::string name_;
  WorkerPool& worker_pool_;
  io::FileDescriptor file_;
  io::FileDescriptor folder_;  // The draft's.
  io::FileDescriptor claim_;   // Keeps others from mounting a block device.
  mode_t mode_ = 0;
  std::filesystem::path target_;
  std::filesystem::path draft_;  // Empty unless there is one to rename or remove.
  uint64_t size_ = 0;
  // Bytes before the first are on the device, and before the second on their way.
  uint64_t written_back_ = 0;
  uint64_t writing_back_ = 0;
};

// A dump to read. "-" is standard input. A read that fails is never DataLoss, which is only for
// bytes that were read and are wrong.
class InputFile {
 public:
  static absl::StatusOr<InputFile> Open(const std::string& path, WorkerPool& worker_pool,
                                        FileRole role = {});

  // Readers of a file or a block device are independent. Anything else can be read only once.
  DumpReader ReaderAt(Mark mark) const;
  // Puts the file's name in front of a reader's complaint.
  absl::Status Blame(const absl::Status& status) const;

  const std::string& name() const { return name_; }
  bool is_on_disk() const;
  uint64_t size() const { return size_; }  // 0 unless it is a regular file.

 private:
  std::string name_;
  FileRole role_;
  WorkerPool* worker_pool_ = nullptr;
  io::FileDescriptor file_;
  mode_t mode_ = 0;
  uint64_t size_ = 0;
};

}  // namespace weir::backup
