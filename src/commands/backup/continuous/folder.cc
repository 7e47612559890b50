#include "commands/backup/continuous/folder.h"

#include <absl/time/time.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <set>

#include "common/base/hash.h"
#include "common/io/disk/file_error.h"
#include "common/io/security/credentials.h"

namespace weir::backup {
namespace {

// Without colons, which some file systems refuse.
constexpr const char* kTimeInName = "%Y-%m-%dT%H-%M-%E3SZ";
constexpr std::string_view kBaseRowsPrefix = "base-";
constexpr const char* kPromoting = "promoting";

std::string Format(const char* format, UnixMs time) {
  return absl::FormatTime(format, absl::FromUnixMillis(static_cast<int64_t>(time)),
                          absl::UTCTimeZone());
}

std::optional<UnixMs> Parse(const char* format, const std::string& text) {
  absl::Time time;
  if (!absl::ParseTime(format, text, &time, nullptr)) return std::nullopt;
  return std::max<int64_t>(absl::ToUnixMillis(time), 0);
}

std::optional<UnixMs> ParseName(std::string_view prefix, std::string_view name) {
  if (!name.starts_with(prefix)) return std::nullopt;
  const std::string text(name.substr(prefix.size()));
  const std::optional<UnixMs> time = Parse(kTimeInName, text);
  return time && Format(kTimeInName, *time) == text ? time : std::nullopt;
}

absl::Status Failure(std::string_view action, const std::filesystem::path& path,
                     int error = errno) {
  return io::FileError(error, fmt::format("cannot {} {}", action, path.string()));
}

io::FileDescriptor ReadLock(const std::filesystem::path& path, int flags) {
  io::FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC, 0600));
  struct flock lock = {.l_type = F_RDLCK};
  if (file && fcntl(file.get(), F_OFD_SETLK, &lock) == 0) return file;
  return io::FileDescriptor();
}

// Nothing if the file is there, but cannot be opened. A file system without locks has none.
std::optional<bool> HasLock(const std::filesystem::path& path) {
  const io::FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno != ENOENT) return std::nullopt;
  struct flock lock = {.l_type = F_WRLCK};
  return file && fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

}  // namespace

UnixMs WallTime() { return std::chrono::system_clock::now().time_since_epoch() / 1ms + 1; }

std::string FormatTime(UnixMs time) { return Format("%Y-%m-%dT%H:%M:%E3SZ", time); }

absl::StatusOr<UnixMs> ParseTime(std::string_view text) {
  for (const char* format : {"%Y-%m-%d%ET%H:%M:%E*S%Ez", "%Y-%m-%d %H:%M:%E*S%Ez"}) {
    if (const std::optional<UnixMs> time = Parse(format, std::string(text))) return *time;
  }
  return absl::InvalidArgumentError(Printable(text) +
                                    " is not a time with its zone, such as 2027-01-08T17:30:00Z");
}

std::string DescribeKeys(const Bounds& keys) {
  if (keys == Bounds{}) return "all keys";
  return fmt::format("the keys from {} {}", Printable(keys.start),
                     keys.end.empty() ? "on" : "to " + Printable(keys.end));
}

namespace names {

std::string PointAfter(UnixMs previous) {
  return fmt::format("{}/after-{}", kPoints, Format(kTimeInName, previous));
}

std::string Resume(const std::string& cluster_id, const Bounds& keys, UnixMs point) {
  return fmt::format("resume-{}_{:016x}", Format(kTimeInName, point),
                     Hash(cluster_id + Encoded(keys)));
}

std::string Share(const Bounds& keys) { return fmt::format("keys-{:016x}", Hash(Encoded(keys))); }

std::string Generation(const std::string& share, UnixMs start) {
  return share + "/" + Format(kTimeInName, start);
}

std::string BaseRows(const std::string& generation, uint64_t number) {
  return fmt::format("{}/{}{:06}", generation, kBaseRowsPrefix, number);
}

std::string Changes(const std::string& generation, Span span) {
  return fmt::format("{}/changes-{}_{}", generation, Format(kTimeInName, span.from),
                     Format(kTimeInName, span.to));
}

bool IsShare(std::string_view name) {
  return name.starts_with("keys-") && name.size() == Share({}).size();
}

std::optional<UnixMs> ParsePointAfter(std::string_view name) { return ParseName("after-", name); }

std::optional<UnixMs> ParseResume(std::string_view name) {
  return ParseName("resume-", name.substr(0, name.find('_')));
}

std::optional<UnixMs> ParseGeneration(std::string_view name) { return ParseName("", name); }

std::optional<Span> ParseChanges(std::string_view name) {
  const size_t middle = std::min(name.find('_'), name.size());
  const std::optional<UnixMs> from = ParseName("changes-", name.substr(0, middle));
  const std::optional<UnixMs> to = ParseName("_", name.substr(middle));
  if (!from || !to || *from >= *to) return std::nullopt;
  return Span{*from, *to};
}

}  // namespace names

BlockFile::BlockFile(std::unique_ptr<OutputFile> output, FileRole role)
    : output_(std::move(output)),
      writer_([this](std::string_view bytes) { return output_->Write(bytes); }, std::move(role)) {}

absl::Status BlockFile::Add(const Block& block) {
  const std::lock_guard lock(mutex_);
  rows_size_ += block.rows_size;
  return writer_.Add(block);
}

absl::Status BlockFile::Commit() {
  WEIR_TRY(writer_.End());
  return output_->Commit();
}

Contents::File Folder::File(const std::string& name) const {
  FileRole role{&kFolderFormat, Hash(name)};
  // That file gives the id, so it is older than any signature.
  if (name != names::kCluster) {
    for (const std::string& text : secret_.accepted()) {
      role.keys.push_back(
          io::Sign(text, fmt::format("weir file {} {} {}", id_.cluster, id_.folder, name)));
    }
  }
  return {path_ / name, std::move(role)};
}

absl::StatusOr<std::vector<std::string>> Folder::List(const std::string& name) const {
  std::vector<std::string> found;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_ / name, error), end; !error && entry != end;
       entry.increment(error)) {
    found.push_back(entry->path().filename());
  }
  if (error) return Failure("read", path_ / name, error.value());
  std::ranges::sort(found);
  return found;
}

absl::StatusOr<std::vector<UnixMs>> Folder::ListTimes(
    const std::string& name, std::optional<UnixMs> (*parse)(std::string_view)) const {
  const auto found = List(name);
  WEIR_TRY(found.status());
  std::vector<UnixMs> times;
  for (const std::string& entry : *found) {
    if (const std::optional<UnixMs> time = parse(entry)) times.push_back(*time);
  }
  return times;
}

absl::Status Folder::Touch(const std::string& name) const {
  const std::filesystem::path path = path_ / name;
  const io::FileDescriptor file(open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0644));
  if (!file || futimens(file.get(), nullptr) != 0) return Failure("create", path);
  return fsync(file.get()) == 0 ? absl::OkStatus() : Failure("sync", path);
}

absl::Status Folder::MakeFolder(const std::string& name) const {
  const std::filesystem::path path = path_ / name;
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) return Failure("create", path);
  const io::FileDescriptor parent(open((path / "..").c_str(), O_RDONLY | O_CLOEXEC));
  if (parent) return fsync(parent.get()) == 0 ? absl::OkStatus() : Failure("sync", path / "..");
  // The folder above need not be readable.
  const io::FileDescriptor own(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return own && syncfs(own.get()) == 0 ? absl::OkStatus() : Failure("create", path);
}

absl::Status Folder::Rename(const std::string& name, const std::string& new_name) const {
  std::error_code error;
  std::filesystem::rename(path_ / name, path_ / new_name, error);
  return error ? Failure("rename", path_ / name, error.value()) : absl::OkStatus();
}

absl::Status Folder::Remove(const std::string& name) const {
  std::error_code error;
  std::filesystem::remove_all(path_ / name, error);
  if (!error || error == std::errc::no_such_file_or_directory) return absl::OkStatus();
  return Failure("remove", path_ / name, error.value());
}

absl::Status Folder::RemoveLeftOvers(const std::string& generation, const BaseRecord& base) const {
  const auto found = List(generation);
  WEIR_TRY(found.status());
  std::set<std::string> named;
  for (const uint64_t number : base.files) named.insert(names::BaseRows(generation, number));
  for (const std::string& entry : *found) {
    const std::string name = fmt::format("{}/{}", generation, entry);
    if (entry.ends_with(OutputFile::kDraftSuffix) ||
        (entry.starts_with(kBaseRowsPrefix) && !named.contains(name))) {
      WEIR_TRY(Remove(name));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<std::unique_ptr<BlockFile>> Folder::Create(const std::string& name,
                                                          const std::string& place,
                                                          std::optional<UnixMs> stamp) const {
  auto output = OutputFile::Create(path_ / place, *worker_pool_);
  WEIR_TRY(output.status());
  auto file = std::make_unique<BlockFile>(*std::move(output), File(name).role);
  const uint64_t now = std::chrono::system_clock::now().time_since_epoch() / 1ns;
  WEIR_TRY(file->writer_.Start(stamp ? *stamp * (1ms / 1ns) : now));
  return file;
}

absl::StatusOr<Duration> Folder::ReadTime(const std::string& name) const {
  const absl::StatusOr<InputFile> file =
      InputFile::Open(path_ / name, *worker_pool_, File(name).role);
  WEIR_TRY(file.status());
  const absl::StatusOr<uint64_t> time = file->ReaderAt({}).Start();
  WEIR_TRY(file->Blame(time.status()));
  return 1ns * static_cast<int64_t>(*time);
}

// By a link, since NFS has no rename that refuses to replace.
absl::Status Folder::WriteOnce(const std::string& name, const std::string& draft,
                               std::string_view bytes) const {
  WEIR_TRY(WriteBytes(name, draft, bytes));
  std::error_code error;
  std::filesystem::create_hard_link(path_ / draft, path_ / name, error);
  WEIR_TRY(Remove(draft));
  if (error == std::errc::file_exists) return absl::AlreadyExistsError(name);
  return error ? Failure("link", path_ / name, error.value()) : absl::OkStatus();
}

absl::Status Folder::WriteBytes(const std::string& name, const std::string& place,
                                std::string_view bytes) const {
  const auto file = Create(name, place, /*stamp=*/{});
  WEIR_TRY(file.status());
  for (size_t offset = 0; offset < bytes.size(); offset += kBlockSizeMax) {
    WEIR_TRY((*file)->Add(Pack(0, bytes.substr(offset, kBlockSizeMax))));
  }
  return (*file)->Commit();
}

absl::StatusOr<std::string> Folder::ReadBytes(const std::string& name, uint64_t* time) const {
  const absl::StatusOr<InputFile> file =
      InputFile::Open(path_ / name, *worker_pool_, File(name).role);
  WEIR_TRY(file.status());
  DumpReader reader = file->ReaderAt({});
  const absl::StatusOr<uint64_t> begun = reader.Start();
  WEIR_TRY(file->Blame(begun.status()));
  if (time != nullptr) *time = *begun;
  std::string bytes;
  for (Block block;; bytes += block.body.view()) {
    const absl::StatusOr<bool> more = reader.Next(block);
    WEIR_TRY(file->Blame(more.status()));
    if (!*more) return bytes;
    WEIR_TRY(file->Blame(Decompress(block)));
  }
}

// Every release writes that file once, and its header differs from folder to folder.
absl::StatusOr<FolderId> Folder::ReadId() const {
  uint64_t time = 0;
  const absl::StatusOr<std::string> bytes = ReadBytes(names::kCluster, &time);
  WEIR_TRY(bytes.status());
  FolderId id{.folder = Hash(*bytes + Encoded(time))};
  if (Decode(*bytes, id.cluster)) return id;
  return absl::DataLossError(File(names::kCluster).path + " is malformed");
}

absl::StatusOr<io::FileDescriptor> Folder::Lock(const std::string& share) const {
  const std::filesystem::path path = path_ / share / "lock";
  io::FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  struct flock lock = {.l_type = F_WRLCK};
  if (file && fcntl(file.get(), F_OFD_SETLK, &lock) == 0) return file;
  if (errno != EAGAIN) return Failure("lock", path);
  return absl::FailedPreconditionError("another backup is writing these keys to " + path_.string());
}

bool Folder::IsLocked(const std::string& share) const {
  return HasLock(path_ / share / "lock").value_or(true);
}

absl::StatusOr<bool> Folder::AnyShareRuns(const std::string& but) const {
  const auto entries = List("");
  WEIR_TRY(entries.status());
  return std::ranges::any_of(*entries, [&](const std::string& name) {
    return names::IsShare(name) && name != but && IsLocked(name);
  });
}

io::FileDescriptor Folder::HoldForRestore() const {
  return ReadLock(path_ / names::kCluster, O_RDONLY);
}

bool Folder::IsHeldForRestore() const { return HasLock(path_ / names::kCluster).value_or(true); }

io::FileDescriptor Folder::AnnounceLastPoint() const {
  return ReadLock(path_ / names::kPoints / "lock", O_RDONLY | O_CREAT);
}

bool Folder::IsLastPointAnnounced() const {
  return HasLock(path_ / names::kPoints / "lock").value_or(true);
}

io::FileDescriptor Folder::AnnouncePromotion() const {
  return ReadLock(path_ / kPromoting, O_RDONLY | O_CREAT);
}

bool Folder::IsPromotionAnnounced() const { return HasLock(path_ / kPromoting).value_or(false); }

}  // namespace weir::backup
