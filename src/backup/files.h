#pragma once

#include <filesystem>
#include <memory>

#include "backup/format.h"
#include "io/socket.h"

namespace weir::backup {

// Where a dump goes. A file gets its name only in Commit(), and until then an older one stays.
// "-" is standard output. That, a pipe or a device is written directly.
class OutputFile {
 public:
  static absl::StatusOr<std::unique_ptr<OutputFile>> Create(const std::string& path);
  // Removes a file that was not committed.
  ~OutputFile();

  absl::Status Write(std::string_view bytes);
  absl::Status Commit();

  const std::string& name() const { return name_; }
  // Of the file that Commit() would replace; 0 if there is none.
  uint64_t OlderSize() const;

 private:
  explicit OutputFile(std::string name) : name_(std::move(name)) {}

  absl::Status OpenStream(int descriptor);
  absl::Status OpenDraft(const std::string& path);
  absl::Status OpenLocked(const std::string& draft, int flags);
  absl::Status WriteBack();
  absl::Status Failure(int error_number) const;

  const std::string name_;
  io::FileDescriptor file_;
  bool is_regular_ = false;
  std::filesystem::path target_;
  std::filesystem::path draft_;  // Empty unless there is one to rename or remove.
  uint64_t size_ = 0;
  // Bytes before the first are on the device, and before the second on their way.
  uint64_t written_back_ = 0;
  uint64_t writing_back_ = 0;
};

// A dump to read. "-" is standard input.
class InputFile {
 public:
  static absl::StatusOr<InputFile> Open(const std::string& path);

  // Readers of a regular file are independent. Anything else can be read only once.
  DumpReader ReaderAt(Mark mark) const;
  // Puts the file's name in front of a reader's complaint.
  absl::Status Blame(const absl::Status& status) const;

  const std::string& name() const { return name_; }
  bool is_regular() const { return is_regular_; }
  uint64_t size() const { return size_; }  // 0 unless it is regular.

 private:
  std::string name_;
  io::FileDescriptor file_;
  bool is_regular_ = false;
  uint64_t size_ = 0;
};

}  // namespace weir::backup
