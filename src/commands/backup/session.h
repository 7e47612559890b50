#pragma once

#include "client/allowance.h"
#include "client/feed/feed_cursor.h"
#include "client/reads/reads.h"
#include "client/reads/snapshot_id.h"
#include "commands/backup/worker_pool.h"
#include "control/etcd/mirror.h"
#include "control/status/status.h"
#include "protocol/wire/operations.h"

namespace weir::backup {

// The cluster that is dumped or restored to, as it was when the work began.
struct Target {
  // It waits for a new cluster to get its id.
  static absl::StatusOr<Target> Find(const control::Access& access, Duration patience,
                                     WorkerPool& worker_pool, bool persists = false);

  // How many threads should read it, unless the operator has chosen.
  size_t ReaderCount(size_t chosen) const {
    return chosen > 0 ? chosen : std::clamp<size_t>(memory_node_count, 4, 32);
  }

  control::Access access;
  std::string cluster_id;  // Never empty.
  Duration patience{};     // With a cluster that refuses, or does not answer.
  bool persists = false;   // When that has run out, it warns and goes on.
  std::vector<std::string> addresses;
  // Knows the compute nodes of the moment, of which an idle thread would not hear otherwise.
  std::unique_ptr<control::Mirror> mirror;
  size_t lane_count = 0;  // Of all compute nodes.
  size_t memory_node_count = 0;
  std::vector<control::RangeStatus> ranges;
};

// Decides whether what has failed is worth another try.
class Retries {
 public:
  Retries(const Target& target, WorkerPool& worker_pool)
      : target_(target), worker_pool_(worker_pool) {}

  void OnProgress() { deadline_ = Now() + target_.patience; }
  // Pauses and returns OK if it is. `action` is for the message.
  absl::Status OnFailure(std::string_view action, Status::Code code, std::string_view why);

 private:
  const Target& target_;
  WorkerPool& worker_pool_;
  Instant deadline_ = Now() + target_.patience;
};

// One thread's blocking reads. Unlike Store::Scan() it takes an owner's pages as they are, which
// bounds their size in bytes, and it can renew a snapshot.
class Session {
 public:
  Session(const Target& target, WorkerPool& worker_pool);

  // Of all keys.
  absl::StatusOr<client::SnapshotId> Open(Duration ttl);
  // These two try once. Renew() says whether it reached all ranges.
  bool Renew(uint64_t snapshot, const Bounds& keys);
  void Close(const client::SnapshotId& id);

  // Gets a page that is not empty, both encoded and as rows.
  using OnPage =
      absl::FunctionRef<absl::Status(std::string_view, std::span<const wire::StoredRow>)>;
  // Without a snapshot, each page is the latest.
  absl::Status Read(Bounds interval, uint64_t snapshot, OnPage on_page);
  using OnRow = absl::FunctionRef<absl::Status(const wire::StoredRow&)>;
  absl::Status ReadRows(Bounds interval, OnRow on_row);
  // The same, but a secondary gives what it has loaded so far.
  absl::Status ReadLoaded(Bounds interval, OnRow on_row);

  struct Page {
    Buffer bytes;  // Its rows, encoded. There may be none.
    std::vector<wire::StoredRow> rows;
    std::optional<Bounds> rest;  // Of the interval.
    // Where in its range's log it was read, and so in which history: a cursor for the range's first
    // key. Only ReadMarked() gives it.
    client::FeedCursor mark;
  };
  using OnAnyPage = absl::FunctionRef<absl::Status(const Page&)>;
  // Each page is the latest.
  absl::Status ReadMarked(Bounds interval, OnAnyPage on_page);

  // A cursor for all keys.
  absl::StatusOr<std::string> OpenFeed();
  // Rises while all ranges are served.
  using PointCount = absl::FunctionRef<uint64_t()>;
  enum class Way : uint8_t {
    kLeadsThere,
    kBeginsPast,
    // The cluster cannot give all of those changes, or has long failed to although it was in
    // service.
    kBroken,
  };
  absl::StatusOr<Way> ReadFeed(client::FeedCursor cursor, const client::FeedCursor& until,
                               PointCount point_count,
                               absl::FunctionRef<absl::Status(const Change&)> on_change);
  // The same, for a page's mark and a cursor for the same key.
  absl::StatusOr<Way> FollowMark(const client::FeedCursor& mark, const client::FeedCursor& until,
                                 PointCount point_count);

  // For other calls.
  client::Reads& reads() { return reads_; }
  // Runs `start`, and then the loop until Finish(). Repeats that for as long as Retries allows.
  absl::Status Insist(std::string_view action, absl::FunctionRef<void()> start);
  void Finish(Status status);
  void Turn(Duration timeout = 10ms) { loop_->Turn(timeout); }
  // Notices the connections that have closed and the nodes that have come since the last call.
  void Refresh();
  // The target's. Without routes, a sweep finds the ranges one after another.
  void LearnRoutes();

 private:
  enum class Reading : uint8_t { kPlain, kMarked, kLoaded };

  absl::Status ReadPages(Bounds interval, uint64_t snapshot, Reading reading, OnAnyPage on_page);
  absl::Status ReadRows(Bounds interval, Reading reading, OnRow on_row);
  // Ends with Finish().
  void AskForMark(rpc::Caller& owner, const wire::OpenFeed& request, client::FeedCursor& mark);
  // Runs `start`, and then the loop until Finish().
  void Await(absl::FunctionRef<void()> start);

  const Target& target_;
  WorkerPool& worker_pool_;
  const std::unique_ptr<io::EventLoop> loop_;
  client::Allowance allowance_;
  client::Dispatcher dispatcher_;
  client::Reads reads_;
  // Of the last call; nothing while it is under way.
  std::optional<Status::Code> code_;
  std::string message_;
};

}  // namespace weir::backup
