#pragma once

#include <utility>
#include <variant>

#include "client/submitter.h"
#include "common/base/slab.h"

namespace weir::client {

// The Completion of the writes and lookups that have callbacks.
class Callbacks : public Completion {
 public:
  virtual ~Callbacks() = default;

  // Returns the tag to submit the operation with.
  template <class Callback>
  uint64_t Add(Callback done) {
    return callbacks_.Add(std::in_place_type<Callback>, std::move(done));
  }
  // For the callback of a lookup that succeeded.
  const wire::Stamp& read_at() const { return read_at_; }

  void Foresee(uint64_t tag) override { PrefetchObject(callbacks_[tag]); }
  void OnWritten(uint64_t tag, Status status, std::span<const Outcome> outcomes) override {
    std::holds_alternative<WriteCallback>(callbacks_[tag])
        ? Take<WriteCallback>(tag)(status)
        : Take<TransactionCallback>(tag)(status, outcomes);
  }
  void OnRead(uint64_t tag, Status status, Value value, const wire::Stamp& at) override {
    read_at_ = at;
    Take<GetCallback>(tag)(status, value);
  }

 private:
  template <class Callback>
  Callback Take(uint64_t tag) {
    Callback done = std::get<Callback>(std::move(callbacks_[tag]));
    callbacks_.Remove(tag);
    return done;
  }

  Slab<std::variant<WriteCallback, TransactionCallback, GetCallback>> callbacks_;
  wire::Stamp read_at_;
};

}  // namespace weir::client
