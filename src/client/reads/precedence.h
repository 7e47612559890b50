#pragma once

#include <absl/container/inlined_vector.h>

#include "client/writes/writes.h"

namespace weir::client {

// The writes that a read must see. It may be sent as soon as those that have not ended are on their
// way to the same lane, and then names them.
class Precedence {
 public:
  Precedence(Writes& writes, std::span<const Ticket> tickets) : writes_(writes) {
    for (const Ticket ticket : tickets) {
      if (ticket != kNoTicket) before_.push_back(writes.ReferenceTo(ticket));
    }
  }

  // If false, the dispatcher is woken when one of them ends.
  bool MaySendTo(const Link& link) {
    return std::ranges::all_of(before_, [&](Writes::Reference write) {
      return writes_.MayBeFollowed(write, was_out_of_order_ ? nullptr : &link);
    });
  }
  void OnOutOfOrder() { was_out_of_order_ = true; }

  // Only once their frames have been sent, which may renumber them.
  std::string Numbers() const {
    Buffer numbers;
    for (const Writes::Reference write : before_) {
      if (const uint64_t number = writes_.NumberOf(write)) Encode(numbers, Fixed64{number});
    }
    return std::string(numbers.view());
  }

 private:
  Writes& writes_;
  absl::InlinedVector<Writes::Reference, 2> before_;
  bool was_out_of_order_ = false;
};

}  // namespace weir::client
