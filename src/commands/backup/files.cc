#include "commands/backup/files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>

#include "common/base/check.h"
#include "common/io/disk/file_error.h"

namespace weir::backup {
namespace {

constexpr uint64_t kWriteBackSize = 2 * kMiB;
constexpr int kLinkCountMax = 40;

bool IsOnDisk(mode_t mode) { return S_ISREG(mode) || S_ISBLK(mode); }
bool IsPipe(mode_t mode) { return S_ISFIFO(mode) || S_ISSOCK(mode); }

bool AreOneFile(const struct stat& one, const struct stat& other) {
  return one.st_dev == other.st_dev && one.st_ino == other.st_ino;
}

// The other end may stall for ever, and the worker pool's threads must still stop.
absl::Status AwaitPipe(pollfd wanted, WorkerPool& worker_pool) {
  while (poll(&wanted, 1, kTickPeriod / 1ms) <= 0) WEIR_TRY(worker_pool.status());
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::unique_ptr<OutputFile>> OutputFile::Create(const std::string& path,
                                                               WorkerPool& worker_pool) {
  std::unique_ptr<OutputFile> output(
      new OutputFile(path == "-" ? "standard output" : path, worker_pool));
  struct stat facts = {};
  if (path == "-") {
    WEIR_TRY(output->OpenStream(dup(STDOUT_FILENO)));
  } else if (stat(path.c_str(), &facts) != 0 || S_ISREG(facts.st_mode)) {
    WEIR_TRY(output->OpenDraft(path));
  } else if (S_ISFIFO(facts.st_mode)) {
    WEIR_TRY(output->OpenPipe(path));
  } else {
    WEIR_TRY(output->OpenStream(open(path.c_str(), O_WRONLY | O_CLOEXEC)));
  }
  return output;
}

OutputFile::~OutputFile() {
  if (IsNamed(draft_)) unlink(draft_.c_str());
}

absl::Status OutputFile::OpenStream(int descriptor) {
  file_ = io::FileDescriptor(descriptor);
  struct stat facts = {};
  if (!file_ || fstat(descriptor, &facts) != 0) return Failure(errno);
  mode_ = facts.st_mode;
  struct stat errors = {};
  if (!S_ISCHR(mode_) && fstat(STDERR_FILENO, &errors) == 0 && AreOneFile(facts, errors)) {
    return absl::InvalidArgumentError(
        name_ + " also gets standard error, whose messages would spoil the dump");
  }
  if (S_ISBLK(mode_)) return ClaimDevice();
  if (isatty(descriptor) == 0) return absl::OkStatus();
  return absl::InvalidArgumentError(name_ + " is a terminal; send the dump to a file or a pipe");
}

// Through the descriptor, as standard output has no other name.
absl::Status OutputFile::ClaimDevice() {
  const std::string path = fmt::format("/proc/self/fd/{}", file_.get());
  claim_ = io::FileDescriptor(open(path.c_str(), O_WRONLY | O_EXCL | O_CLOEXEC));
  if (claim_) return absl::OkStatus();
  if (errno != EBUSY) return Failure(errno);
  return absl::FailedPreconditionError(
      name_ + " is in use, as by a mounted file system, so it was left as it was");
}

absl::Status OutputFile::OpenPipe(const std::string& path) {
  while (true) {
    const int descriptor = open(path.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC);
    if (descriptor >= 0 || errno != ENXIO) return OpenStream(descriptor);
    WEIR_TRY(worker_pool_.Sleep(kTickPeriod));  // It has no reader yet.
  }
}

// The draft's name is fixed, so that what killed dumps leave does not pile up.
absl::Status OutputFile::OpenDraft(const std::string& path) {
  std::error_code error;
  target_ = std::filesystem::absolute(path, error);
  if (!error) target_ = std::filesystem::weakly_canonical(target_, error);
  // A link that is left leads to a file that does not exist yet.
  std::error_code absent;
  for (int count = 0; !error && std::filesystem::is_symlink(target_, absent); ++count) {
    if (count == kLinkCountMax) return Failure(ELOOP);
    const std::filesystem::path next = std::filesystem::read_symlink(target_, error);
    if (!error) target_ = std::filesystem::weakly_canonical(target_.parent_path() / next, error);
  }
  if (error) return Failure(error.value());
  folder_ = io::FileDescriptor(open(target_.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  if (!folder_) return Failure(errno);
  // Renaming would not heed that the old file is read-only.
  if (access(target_.c_str(), W_OK) != 0 && errno != ENOENT) return Failure(errno);

  const std::string draft = target_.string() + kDraftSuffix;
  if (access(draft.c_str(), F_OK) == 0) {
    WEIR_TRY(OpenLocked(draft, O_NONBLOCK));
    if (unlink(draft.c_str()) != 0) return Failure(errno);
  }
  WEIR_TRY(OpenLocked(draft, O_CREAT | O_EXCL));
  draft_ = draft;
  mode_ = S_IFREG;
  return absl::OkStatus();
}

// Only the holder of the lock may remove or rename a draft.
absl::Status OutputFile::OpenLocked(const std::string& draft, int flags) {
  file_ = io::FileDescriptor(open(draft.c_str(), flags | O_WRONLY | O_CLOEXEC, 0600));
  if (!file_) return Failure(errno);
  const bool locked = flock(file_.get(), LOCK_EX | LOCK_NB) == 0;
  if (!locked && errno != EWOULDBLOCK) return Failure(errno);
  if (locked && IsNamed(draft)) return absl::OkStatus();
  return absl::FailedPreconditionError("another dump is writing " + name_);
}

bool OutputFile::IsNamed(const std::filesystem::path& path) const {
  struct stat opened = {};
  struct stat named = {};
  return fstat(file_.get(), &opened) == 0 && stat(path.c_str(), &named) == 0 &&
         AreOneFile(opened, named);
}

absl::Status OutputFile::Write(std::string_view bytes) {
  while (!bytes.empty()) {
    // A pipe that is ready takes PIPE_BUF bytes without blocking.
    if (IsPipe(mode_)) WEIR_TRY(AwaitPipe({file_.get(), POLLOUT}, worker_pool_));
    const std::string_view part = IsPipe(mode_) ? bytes.substr(0, PIPE_BUF) : bytes;
    const ssize_t count = TEMP_FAILURE_RETRY(write(file_.get(), part.data(), part.size()));
    if (count < 0) return Failure(errno);
    bytes.remove_prefix(count);
    size_ += count;
  }
  return IsOnDisk(mode_) && size_ >= writing_back_ + kWriteBackSize ? WriteBack()
                                                                    : absl::OkStatus();
}

// Left alone, the kernel would gather gigabytes and write them at once, ahead of any journal on the
// same device.
absl::Status OutputFile::WriteBack() {
  constexpr unsigned kWait =
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  const uint64_t older_size = writing_back_ - written_back_;
  if (sync_file_range(file_.get(), writing_back_, 0, SYNC_FILE_RANGE_WRITE) != 0 ||
      (older_size > 0 && sync_file_range(file_.get(), written_back_, older_size, kWait) != 0)) {
    return Failure(errno);
  }
  written_back_ = std::exchange(writing_back_, size_);
  return absl::OkStatus();
}

absl::Status OutputFile::Commit() {
  if (IsOnDisk(mode_) && fsync(file_.get()) != 0) return Failure(errno);
  if (draft_.empty()) return absl::OkStatus();
  if (!IsNamed(draft_)) {
    return absl::AbortedError(fmt::format(
        "{} was removed while it was written, so {} was left as it was", draft_.string(), name_));
  }
  if (rename(draft_.c_str(), target_.c_str()) != 0) return Failure(errno);
  draft_.clear();
  if (fsync(folder_.get()) == 0) return absl::OkStatus();
  const int error_number = errno;
  return io::FileError(error_number, name_ + " is whole, but its new name could not be synced");
}

bool OutputFile::HoldsMoreThanAnEmptyDump() const {
  if (S_ISBLK(mode_)) {
    const absl::StatusOr<InputFile> device = InputFile::Open(name_, worker_pool_);
    if (!device.ok()) return false;
    DumpReader reader = device->ReaderAt({});
    Block block;
    return reader.Start().ok() && reader.Next(block).value_or(true);
  }
  size_t empty_size = 0;
  DumpWriter empty([&empty_size](std::string_view bytes) {
    empty_size += bytes.size();
    return absl::OkStatus();
  });
  empty.Start(0).IgnoreError();
  empty.End().IgnoreError();
  struct stat facts = {};
  return stat(target_.c_str(), &facts) == 0 && std::cmp_greater(facts.st_size, empty_size);
}

absl::Status OutputFile::Failure(int error_number) const {
  return io::FileError(error_number, "cannot write " + name_);
}

absl::StatusOr<InputFile> InputFile::Open(const std::string& path, WorkerPool& worker_pool,
                                          FileRole role) {
  InputFile input;
  input.role_ = std::move(role);
  input.worker_pool_ = &worker_pool;
  input.name_ = path == "-" ? "standard input" : path;
  // Opening a pipe would wait for its writer.
  std::error_code absent;
  const int flags =
      O_RDONLY | O_CLOEXEC | (std::filesystem::is_fifo(path, absent) ? O_NONBLOCK : 0);
  input.file_ = io::FileDescriptor(path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), flags));
  struct stat facts = {};
  const bool opened = input.file_ && fstat(input.file_.get(), &facts) == 0;
  if (!opened || S_ISDIR(facts.st_mode)) {
    const int error_number = opened ? EISDIR : errno;
    return io::FileError(error_number, "cannot read " + input.name_);
  }
  if (isatty(input.file_.get()) == 1) {
    return absl::InvalidArgumentError(input.name_ + " is a terminal, not a dump");
  }
  input.mode_ = facts.st_mode;
  input.size_ = S_ISREG(facts.st_mode) ? facts.st_size : 0;
  return input;
}

bool InputFile::is_on_disk() const { return IsOnDisk(mode_); }

DumpReader InputFile::ReaderAt(Mark mark) const {
  auto fill = [this, offset = mark.offset](std::span<char> into) mutable -> absl::StatusOr<size_t> {
    size_t size = 0;
    while (size < into.size()) {
      const std::span<char> rest = into.subspan(size);
      if (IsPipe(mode_)) WEIR_TRY(AwaitPipe({file_.get(), POLLIN}, *worker_pool_));
      const ssize_t count =
          TEMP_FAILURE_RETRY(is_on_disk() ? pread(file_.get(), rest.data(), rest.size(), offset)
                                          : read(file_.get(), rest.data(), rest.size()));
      if (count < 0) return io::FileError(errno, "cannot read it");
      if (count == 0) break;
      size += count;
      offset += count;
    }
    return size;
  };
  return DumpReader(fill, role_, mark, /*padded=*/S_ISBLK(mode_));
}

absl::Status InputFile::Blame(const absl::Status& status) const {
  if (status.ok()) return status;
  return {status.code(), fmt::format("{}: {}", name_, std::string(status.message()))};
}

}  // namespace weir::backup
