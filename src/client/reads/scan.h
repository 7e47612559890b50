#pragma once

#include <list>

#include "client/allowance.h"
#include "client/reads/snapshot.h"
#include "client/reads/stride.h"

namespace weir::client {

// One Store::Scan(). It tries the first range alone, which needs no snapshot. If that does not
// yield enough, it starts again on a snapshot of more ranges, and so on. At a lasting
// snapshot it just reads on.
//
// What is left to read is a list of pieces, of which the first few are asked for at once. They are
// cut where pages are expected to end. A bad guess costs only time: the pieces always adjoin.
class Scan final : public Reads::Job, Snapshot::Reader {
 public:
  // Requires an interval that is not empty, and a limit above 0. `pin` is the lasting snapshot's
  // number, or 0.
  Scan(Reads& reads, Bounds interval, const ScanQuery& query, uint64_t pin, Allowance::Share share,
       ScanCallback done);

  // See Submitter::ScanInOrder().
  void Start(std::unique_ptr<Precedence> precedence = nullptr, wire::Stamp* read_at = nullptr);

 private:
  using Page = wire::Scan::Reply;

  struct Piece {
    enum class State : uint8_t { kUnread, kAsked, kRead };

    Bounds bounds;  // Not empty.
    wire::Stamp at;
    size_t part = 0;  // Of the snapshot.
    State state = State::kUnread;
    bool guessed = false;
    std::vector<Row> rows;
    Buffer bytes;  // Of the rows, if they must outlast their reply.
  };
  using Place = std::list<Piece>::iterator;

  bool IsInside(const Bounds& range) const { return range.Intersect(interval_) == interval_; }
  bool unlimited() const { return limit_ == UINT64_MAX; }
  bool IsEndedBy(size_t next_row_count) const;
  Snapshot& snapshot();

  void AskMore();
  void Cut(Place piece);
  void Ask(Place piece, std::unique_ptr<Precedence> precedence = nullptr);
  void OnPage(Place piece, uint64_t limit, const rpc::Result<Page>& result);
  void Measure(const Piece& piece, const Page& page);
  void Deliver();
  void StartOver();
  void Widen();
  void OnSnapshot(Status status) override;
  void End(Status status, std::span<const Row> rows = {});

  Reads& reads_;
  Allowance::Share share_;
  ScanCallback done_;
  const Bounds interval_;
  const uint64_t limit_;
  const bool reverse_;
  const uint64_t pin_;
  RowSink* const sink_;
  const wire::ReadingParty party_ = reads_.party();

  wire::Stamp* read_at_ = nullptr;
  std::optional<Snapshot> snapshot_;
  std::list<Piece> pieces_;  // In the scan's order. The first has always been asked for.
  bool reaches_end_ = true;  // The interval ends with them.
  bool reads_ahead_ = true;
  std::optional<Stride> stride_;
  Lifetime reading_;

  size_t kept_size_ = 0;
  // Of the pieces that have been delivered.
  uint64_t row_count_ = 0;
  size_t answer_size_ = 0;
  std::vector<Buffer> pages_;  // These two stay empty if there is a sink.
  std::vector<Row> rows_;
};

}  // namespace weir::client
