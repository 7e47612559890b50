#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "protocol/wire/owner_calls.h"
#include "weir/store.h"

namespace weir::client {

// Hears how writes and lookups end, each once and by the tag that it was submitted with. It must
// outlast them, or their router. The views last until the call returns.
class Completion {
 public:
  virtual void OnWritten(uint64_t tag, Status status, std::span<const Outcome> outcomes) = 0;
  // After a success, `at` says where in its range's log the key was read.
  virtual void OnRead(uint64_t tag, Status status, Value value, const wire::Stamp& at) = 0;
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

  // Says whether the operations issued from now on may be refused by a lane that lacks CPU, for a
  // router that does not judge that by itself. At first they may not.
  virtual void AllowShedding(bool /*allowed*/) {}
};

}  // namespace weir::client
