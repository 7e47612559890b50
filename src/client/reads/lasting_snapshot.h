#pragma once

#include "client/allowance.h"
#include "client/reads/snapshot_id.h"
#include "client/reads/sweep.h"

namespace weir::client {

// One Store::OpenSnapshot(): takes a snapshot, and has each range pin its position. If one no
// longer can, the others' pins are removed and it starts again under another number.
class Opening final : public Reads::Job, Snapshot::Reader {
 public:
  // Requires an interval that is not empty.
  Opening(Reads& reads, Bounds interval, Duration ttl, Allowance& allowance, OpenCallback done);

  void Start() { snapshot_.Take(); }

 private:
  void OnSnapshot(Status status) override;
  void OnPinned();
  void End(Status status, std::string_view id = {});

  Reads& reads_;
  Allowance& allowance_;
  Allowance::Share share_;
  OpenCallback done_;
  const Duration ttl_;
  SnapshotId id_;
  Snapshot snapshot_;
  Sweep<wire::Pin> pins_;
};

// One Store::CloseSnapshot().
class Closing final : public Reads::Job {
 public:
  Closing(Reads& reads, SnapshotId id, Allowance& allowance, CloseCallback done);

  void Start() { unpins_.Cover(id_.interval, {.snapshot = id_.number}); }

 private:
  void End();

  Reads& reads_;
  Allowance::Share share_;
  CloseCallback done_;
  const SnapshotId id_;
  Sweep<wire::Unpin> unpins_;
};

}  // namespace weir::client
