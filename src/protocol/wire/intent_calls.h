#pragma once

// The calls between the owners of a transaction across groups. Only trusted peers may make them.
// See docs/architecture.md#transactions.

#include "protocol/log/transactions.h"
#include "protocol/wire/batches.h"

namespace weir::wire {

// Who goes first where requests want the same key: the lower. It is a wall time in nanoseconds, so
// a wrong clock is unfair, and no more.
using Rank = uint64_t;

// It goes to the owner of its first step's key. All its steps are of one group.
struct IntentCall {
  enum class Kind : uint8_t {
    // From the home. Locks what the steps need, and answers with a Vote once that has committed.
    // It is never sent again if it may have arrived.
    kPrepare,
    // From the home. Applies the steps and closes the intent, if that is still open. The answer
    // says that it is closed for good.
    kFinish,
    // To the home, whose key its one step names. Unless the intent is still needed, the home sends
    // a kFinish. The answer says nothing.
    kAsk,
    // From the home, whose long write was overtaken. Its two steps name the ends of the keys that
    // are to be kept for that sender's next attempt. The answer is the reservation's id, or 0.
    kReserve,
  };

  Kind kind = Kind::kPrepare;
  Fixed64 intent;
  std::string_view operations;
  // The rest is sent only with the kinds that use it. These two are for all but kFinish.
  std::string_view own_key;  // One of the caller's.
  Rank rank = 0;             // The transaction's. For kAsk, that of the oldest who waits.
  // For kPrepare, from the transaction's Write.
  Fixed64 client;
  Fixed64 number;
  uint64_t floor_distance = 0;
  Fixed64 party;
  Fixed64 sender;           // By the rule for late writes. Also for kReserve.
  uint64_t due_in_us = 0;   // Only a guess at the part, which spares it work.
  uint64_t overdue_us = 0;  // Likewise, once it is due.

  void PutTo(Writer& out) const {
    out(kind, intent, operations);
    if (kind != Kind::kFinish) out(own_key, rank);
    if (kind == Kind::kReserve) out(sender);
    if (kind == Kind::kPrepare)
      out(client, number, floor_distance, party, sender, due_in_us, overdue_us);
  }
  [[nodiscard]] bool GetFrom(Reader& in) {
    return in(kind, intent, operations) && kind <= Kind::kReserve &&
           (kind == Kind::kFinish || in(own_key, rank)) && (kind != Kind::kReserve || in(sender)) &&
           (kind != Kind::kPrepare ||
            in(client, number, floor_distance, party, sender, due_in_us, overdue_us));
  }
};

// What a part has found under its locks.
struct Vote {
  // A key that the steps read, or as much of it as they need.
  struct Key {
    std::string_view key;
    std::optional<uint64_t> size;  // Nothing if it is absent.
    uint64_t offset = 0;
    std::string_view bytes;
    UnixMs deadline = 0;
    uint64_t watch = 0;  // Its present id, if a step needs that.
    // Others add to it meanwhile. All its steps end as they would with this value.
    bool is_shared = false;
    WEIR_FIELDS(key, size, offset, bytes, deadline, watch, is_shared)
  };

  uint64_t unused_us = 0;    // For so long, no other sender had used the keys.
  std::string_view keys;     // One after another, in order.
  UnixMs time = 0;           // The range's.
  uint64_t reservation = 0;  // Nor has any since this one was made.
  WEIR_FIELDS(unused_us, keys, time, reservation)
};

struct IntentBatch {
  static constexpr OwnerCall kType = OwnerCall::kIntentBatch;
  static constexpr bool kHasParts = true;
  using Reply = Answers;

  struct Item {
    struct Context {};
    void Put(Buffer& out, Context& /*last*/) const { Encode(out, call); }
    bool Get(Reader& reader, Context& /*last*/) { return reader(call); }

    std::string_view call;  // An encoded IntentCall.
    WEIR_FIELDS(call)
  };

  std::string_view items;
  WEIR_FIELDS(items)
};

}  // namespace weir::wire
