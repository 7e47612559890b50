#pragma once

// The names and files of a backup's folder, as docs/formats/backup.md describes them.

#include <filesystem>

#include "commands/backup/contents.h"
#include "common/base/check.h"
#include "common/io/security/secret.h"

namespace weir::backup {

inline constexpr UnixMs kEndOfTime = UINT64_MAX;

// By this machine's clock, rounded up.
UnixMs WallTime();
// As RFC 3339 has it.
std::string FormatTime(UnixMs time);
absl::StatusOr<UnixMs> ParseTime(std::string_view text);
// Such as `all keys`, or `the keys from "a" to "m"`.
std::string DescribeKeys(const Bounds& keys);

// Of a file that could be read, but is none of the folder's.
inline bool IsDamage(const absl::Status& status) {
  return absl::IsDataLoss(status) || absl::IsInvalidArgument(status);
}

// A read that failed says nothing about the file, which may be whole at the next try.
inline bool IsFailedRead(const absl::Status& status) {
  return !status.ok() && !absl::IsNotFound(status) && !IsDamage(status);
}

// Tells a folder from all others, but not from its copies.
struct FolderId {
  std::string cluster;  // Whose backup it is.
  uint64_t folder = 0;

  bool operator==(const FolderId&) const = default;
};

// How far the process that backs up one interval has come.
struct ShareRecord {
  Bounds keys;
  UnixMs generation = 0;
  UnixMs point = 0;
  std::string cursor;         // Of that point.
  uint64_t changes_size = 0;  // Of the generation's rows.
  // The process has seen the points after this appear within Catalog::kLossMax before `point`.
  UnixMs recent_after = 0;    // Not in version 1.
  bool is_version_1 = false;  // As it was read.

  void PutTo(Writer& out) const {
    out(keys, generation, point, cursor, changes_size, recent_after);
  }
  [[nodiscard]] bool GetFrom(Reader& in) {
    if (!in(keys, generation, point, cursor, changes_size)) return false;
    is_version_1 = in.done();
    return is_version_1 || in(recent_after);
  }
};

// A base is a copy of the keys whose pages are of different moments. The changes since its
// generation began make it exact at each point from `whole_from` on.
struct BaseRecord {
  std::string cluster_id;
  Bounds keys;
  std::vector<uint64_t> files;
  uint64_t rows_size = 0;
  std::vector<Bounds> unread;
  UnixMs whole_from = 0;  // 0 until it is finished.
  UnixMs follows = 0;     // The point that the earlier generations had reached. Not in version 1.

  void PutTo(Writer& out) const {
    out(cluster_id, keys, files, rows_size, unread, whole_from, follows);
  }
  [[nodiscard]] bool GetFrom(Reader& in) {
    return in(cluster_id, keys, files, rows_size, unread, whole_from) && (in.done() || in(follows));
  }
};

// Paths inside the folder.
namespace names {

inline constexpr const char* kCluster = "cluster";
inline constexpr const char* kPoints = "points";
inline constexpr const char* kSwitch = "switch";
inline constexpr const char* kRequest = "switch/request";
inline constexpr const char* kBase = "base";  // In a generation.

struct Span {
  UnixMs from = 0;
  UnixMs to = 0;
};

std::string PointAfter(UnixMs previous);
// The mark of an unfinished restore of those keys into that cluster.
std::string Resume(const std::string& cluster_id, const Bounds& keys, UnixMs point);
inline std::string Notice(uint64_t term) { return "switch/notice-" + std::to_string(term); }
std::string Share(const Bounds& keys);
inline std::string Progress(const std::string& share) { return share + "/progress"; }
inline std::string Ages(const std::string& share) { return share + "/ages"; }
inline std::string Answer(const std::string& share) { return share + "/answer"; }
inline std::string Dropped(const std::string& share) { return share + "/dropped"; }
std::string Generation(const std::string& share, UnixMs start);
inline std::string Base(const std::string& generation) { return generation + "/" + kBase; }
std::string BaseRows(const std::string& generation, uint64_t number);
std::string Changes(const std::string& generation, Span span);

// These take the last part of a path.
bool IsShare(std::string_view name);
std::optional<UnixMs> ParsePointAfter(std::string_view name);
std::optional<UnixMs> ParseResume(std::string_view name);
std::optional<UnixMs> ParseGeneration(std::string_view name);
std::optional<Span> ParseChanges(std::string_view name);

}  // namespace names

// A file of the folder. It gets its name once it is whole and synced. Add() is thread-safe.
class BlockFile {
 public:
  BlockFile(std::unique_ptr<OutputFile> output, FileRole role);

  absl::Status Add(const Block& block);
  absl::Status Commit();

  uint64_t rows_size() const { return rows_size_; }

 private:
  friend class Folder;

  const std::unique_ptr<OutputFile> output_;
  std::mutex mutex_;
  DumpWriter writer_;
  uint64_t rows_size_ = 0;
};

// All names are paths inside the folder. A file's checksums cover its name. Thread-safe.
class Folder {
 public:
  Folder(std::filesystem::path path, WorkerPool& worker_pool)
      : path_(std::move(path)), worker_pool_(&worker_pool) {}

  // With a secret, it signs what it writes from now on, and takes any other file for damaged. A
  // signature holds for one name in the folder with that id. Not thread-safe.
  void UseSecret(io::Secret secret, FolderId id) {
    secret_ = std::move(secret);
    id_ = std::move(id);
  }

  std::string path() const { return path_; }
  const io::Secret& secret() const { return secret_; }
  Contents::File File(const std::string& name) const;

  // Sorted.
  absl::StatusOr<std::vector<std::string>> List(const std::string& name) const;
  // The times that `parse` finds in the names, in order.
  absl::StatusOr<std::vector<UnixMs>> ListTimes(
      const std::string& name, std::optional<UnixMs> (*parse)(std::string_view)) const;
  // These three succeed if it is done already.
  absl::Status Touch(const std::string& name) const;  // Makes an empty file, or renews its time.
  absl::Status MakeFolder(const std::string& name) const;
  absl::Status Remove(const std::string& name) const;
  absl::Status Rename(const std::string& name, const std::string& new_name) const;
  // The drafts in a generation, and the files of rows that its base does not name.
  absl::Status RemoveLeftOvers(const std::string& generation, const BaseRecord& base) const;

  // Its header has the time `stamp`, or else the present.
  absl::StatusOr<std::unique_ptr<BlockFile>> Create(const std::string& name,
                                                    std::optional<UnixMs> stamp = {}) const {
    return Create(name, name, stamp);
  }
  // The time in its header, since 1970.
  absl::StatusOr<Duration> ReadTime(const std::string& name) const;

  template <class Record>
  absl::Status Write(const std::string& name, const Record& record) const {
    return WriteBytes(name, name, Encoded(record));
  }
  // AlreadyExists if another writer was first. Each needs a `draft` of its own.
  absl::Status WriteOnce(const std::string& name, const std::string& draft,
                         std::string_view bytes) const;
  template <class Record>
  absl::StatusOr<Record> Read(const std::string& name) const {
    const absl::StatusOr<std::string> bytes = ReadBytes(name);
    WEIR_TRY(bytes.status());
    if (Record record; Decode(*bytes, record)) return record;
    return absl::DataLossError(File(name).path + " is malformed");
  }

  absl::StatusOr<FolderId> ReadId() const;

  // The lock lasts as long as the descriptor.
  absl::StatusOr<io::FileDescriptor> Lock(const std::string& share) const;
  // The next questions take a lock whose file cannot be opened for held.
  bool IsLocked(const std::string& share) const;
  absl::StatusOr<bool> AnyShareRuns(const std::string& but = "") const;
  // Nothing is dropped while the descriptor lasts. It is empty where no backup can be running.
  io::FileDescriptor HoldForRestore() const;
  bool IsHeldForRestore() const;
  // While the descriptor lasts, shares that are stopping expect one more point.
  io::FileDescriptor AnnounceLastPoint() const;
  bool IsLastPointAnnounced() const;
  // While the descriptor lasts, followers begin no load. A lock that cannot be seen holds none up.
  io::FileDescriptor AnnouncePromotion() const;
  bool IsPromotionAnnounced() const;

 private:
  // `place` is where the file is put for now.
  absl::StatusOr<std::unique_ptr<BlockFile>> Create(const std::string& name,
                                                    const std::string& place,
                                                    std::optional<UnixMs> stamp) const;
  absl::Status WriteBytes(const std::string& name, const std::string& place,
                          std::string_view bytes) const;
  // `time` gets that of the header, in nanoseconds.
  absl::StatusOr<std::string> ReadBytes(const std::string& name, uint64_t* time = nullptr) const;

  std::filesystem::path path_;
  WorkerPool* worker_pool_;
  io::Secret secret_;
  FolderId id_;
};

}  // namespace weir::backup
