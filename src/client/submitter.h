#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "protocol/wire/owner_calls.h"
#include "weir/store.h"

namespace weir::client {

// Names a write until it ends.
using Ticket = uint32_t;
inline constexpr Ticket kNoTicket = UINT32_MAX;  // It has been refused.

// What a read asks of its place among its client's writes. See protocol/wire/ordered_calls.h.
struct ReadOrder {
  std::span<const Ticket> after;  // Blind writes of single keys, which it sees if they succeed.
  // It sees all that its owner has logged. So it is read no earlier than such a read before it.
  bool at_end = false;
  wire::Stamp mark;  // Of a lookup: to read there instead.
};

// Hears how writes and lookups end, each once and by the tag that it was submitted with. It must
// outlast them, or their router. The views last until the call returns.
class Completion {
 public:
  virtual void OnWritten(uint64_t tag, Status status, std::span<const Outcome> outcomes) = 0;
  // After a success, `at` says where in its range's log the key was read.
  virtual void OnRead(uint64_t tag, Status status, Value value, const wire::Stamp& at) = 0;
  // Just before a marked write succeeds: where its key was as it had been until then.
  virtual void OnMarked(uint64_t /*tag*/, const wire::Stamp& /*mark*/) {}
  // A hint that one of those will soon follow, for prefetching.
  virtual void Foresee(uint64_t /*tag*/) {}

 protected:
  ~Completion() = default;
};

// A Store that also takes writes and lookups without a callback for each.
class Submitter : public Store {
 public:
  // As Transact() and Get(). With `presence_only`, a value may come back empty.
  virtual void Write(std::span<const Operation> steps, Completion& to, uint64_t tag) {
    Transact(steps, [&to, tag](Status status, std::span<const Outcome> outcomes) {
      to.OnWritten(tag, status, outcomes);
    });
  }
  virtual void Read(std::string_view key, bool /*presence_only*/, Completion& to, uint64_t tag) {
    Get(key, [&to, tag](Status status, Value value) { to.OnRead(tag, status, value, {}); });
  }

  // Whether reads may have an order, and writes be marked. It never turns false.
  virtual bool keeps_order() const { return false; }
  // As Write(). Only a write of one key may be marked.
  virtual Ticket WriteInOrder(std::span<const Operation> steps, bool /*is_marked*/, Completion& to,
                              uint64_t tag) {
    Write(steps, to, tag);
    return kNoTicket;
  }
  // As Read(). An answer that has a stamp has seen no marked write that was issued later.
  virtual void ReadInOrder(std::string_view key, bool presence_only, const ReadOrder& /*order*/,
                           Completion& to, uint64_t tag) {
    Read(key, presence_only, to, tag);
  }
  // As Scan(). Before it succeeds, it sets `read_at` if one range had all the interval.
  virtual void ScanInOrder(const ScanQuery& query, const ReadOrder& /*order*/,
                           wire::Stamp& /*read_at*/, ScanCallback done) {
    Scan(query, std::move(done));
  }

  // Says whether the operations issued from now on may be refused by a lane that lacks CPU, for a
  // router that does not judge that by itself. At first they may not.
  virtual void AllowShedding(bool /*allowed*/) {}
};

}  // namespace weir::client
