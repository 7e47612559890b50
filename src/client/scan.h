#pragma once

#include "client/allowance.h"
#include "client/snapshot.h"

namespace weir::client {

// One Store::Scan(). It tries the first range alone, which needs no snapshot. If that does not
// yield enough, it starts again on a snapshot of more ranges, and so on. At a lasting
// snapshot it just reads page after page.
class Scan final : public Reads::Job, Snapshot::Reader {
 public:
  // Requires an interval that is not empty, and a limit above 0. `pin` is the lasting snapshot's
  // number, or 0.
  Scan(Reads& reads, Bounds interval, const ScanQuery& query, uint64_t pin, Allowance::Share share,
       ScanCallback done);

  void Start();

 private:
  using Page = wire::Scan::Reply;

  bool IsInside(const Bounds& range) const { return range.Intersect(interval_) == interval_; }
  bool unlimited() const { return limit_ == UINT64_MAX; }
  Snapshot& snapshot();

  void ReadPage();
  void OnPage(const rpc::Result<Page>& result);
  void Continue(const Page& page);
  void StartOver();
  void ReadNextPart();
  void Widen();
  void OnSnapshot(Status status) override;
  void Succeed();
  void End(Status status, std::span<const Row> rows = {});

  Reads& reads_;
  Allowance::Share share_;
  ScanCallback done_;
  const Bounds interval_;
  const uint64_t limit_;
  const bool reverse_;
  const uint64_t pin_;
  RowSink* const sink_;

  std::optional<Snapshot> snapshot_;
  size_t parts_begun_ = 0;
  // What is left to read at one position, and whether the interval ends with it.
  Snapshot::Part unread_;
  bool is_last_part_ = true;

  std::vector<std::string> pages_;  // Unless there is a sink.
  size_t kept_size_ = 0;
  uint64_t row_count_ = 0;
  size_t answer_size_ = 0;
  std::vector<Row> rows_;
};

}  // namespace weir::client
