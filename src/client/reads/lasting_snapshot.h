#pragma once

#include "client/allowance.h"
#include "client/feed/feed_poll.h"
#include "client/reads/snapshot_id.h"
#include "client/reads/sweep.h"

namespace weir::client {

// Whether a feed may be opened at the snapshot. Its ranges then keep their logs while it is open.
enum class KeepLog : bool { kNo, kYes };
// Whether its ranges' keys must have expired by one time. A dump needs none, as it keeps the
// deadlines, and must be possible under any clocks.
enum class OneTime : bool { kNo, kYes };

// One Store::OpenSnapshot(): takes a snapshot, and has each range pin its position. If one no
// longer can, the others' pins are removed and it starts again under another number.
class Opening final : public Reads::Job, Snapshot::Reader {
 public:
  // Requires an interval that is not empty.
  Opening(Reads& reads, Bounds interval, Duration ttl, Allowance& allowance, OpenCallback done,
          KeepLog keep_log = KeepLog::kYes, OneTime one_time = OneTime::kYes);

  void Start();

 private:
  void OnSnapshot(Status status) override;
  void OnPinned();
  void End(Status status, std::string_view id = {});

  Reads& reads_;
  Allowance& allowance_;
  Allowance::Share share_;
  OpenCallback done_;
  const Duration ttl_;
  const KeepLog keep_log_;
  const OneTime one_time_;
  SnapshotId id_;
  Snapshot snapshot_;
  FeedPoll logs_;
  Sweep<wire::Pin> pins_;
};

// One Store::CloseSnapshot().
class Closing final : public Reads::Job {
 public:
  Closing(Reads& reads, SnapshotId id, Allowance& allowance, CloseCallback done);

  void Start() {
    unpins_.Cover(id_.interval, {.snapshot = id_.number, .whole = id_.interval, .salt = id_.salt});
  }

 private:
  void End();

  Reads& reads_;
  Allowance::Share share_;
  CloseCallback done_;
  const SnapshotId id_;
  Sweep<wire::Unpin> unpins_;
};

}  // namespace weir::client
