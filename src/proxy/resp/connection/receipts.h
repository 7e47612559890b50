#pragma once

#include <cstdint>

#include "common/base/fifo.h"
#include "common/io/net/outflow.h"
#include "protocol/lease/progress.h"

namespace weir::resp {

// Counts a long pipeline's replies as progress once the client's TCP has acknowledged them. One
// that is lost on its way does not keep the client from giving up.
//
// The least round trip is not held against a client, or a far one would never have any progress.
class Receipts {
 public:
  // Without an outflow, replies arrive at once.
  Receipts(const io::Outflow* outflow, lease::Progress& progress)
      : outflow_(outflow), progress_(progress) {}

  bool awaits_any() const { return !marks_.empty(); }
  Instant replied_at() const { return replied_at_; }

  // Some have been added to the output.
  void OnReplies(Instant now);
  void Collect(Instant now);
  void Forget() { marks_ = {}; }

 private:
  // The replies that end by that offset were written then, or later.
  struct Mark {
    uint64_t end = 0;
    Instant at;
  };

  const io::Outflow* const outflow_;
  lease::Progress& progress_;
  Fifo<Mark> marks_;
  Instant replied_at_;
  // As last seen.
  uint64_t arrived_size_ = 0;
  Instant backed_up_at_ = Instant::min();
};

}  // namespace weir::resp
