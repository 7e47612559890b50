#pragma once

#include "client/allowance.h"
#include "client/feed/feed_cursor.h"
#include "client/reads/sweep.h"

namespace weir::client {

// One Store::OpenFeed(): has each range name the place of its part of a snapshot. If none is given
// it takes one, and then another if some range had yet to keep its log.
class FeedOpening final : public Reads::Job, Snapshot::Reader {
 public:
  // Requires an interval that is not empty. `snapshot` is a lasting one's number, or 0.
  FeedOpening(Reads& reads, Bounds interval, uint64_t snapshot, Allowance::Share share,
              OpenCallback done);

  void Start();

 private:
  void OnSnapshot(Status status) override;
  void OnNamed();
  void End(Status status, std::string_view cursor = {});

  Reads& reads_;
  const uint64_t number_;
  Allowance::Share share_;
  OpenCallback done_;
  Snapshot snapshot_;
  Sweep<wire::OpenFeed> calls_;
  FeedCursor cursor_;
};

}  // namespace weir::client
