#pragma once

#include "common/base/buffer.h"
#include "common/base/types.h"
#include "protocol/lease/lease_periods.h"
#include "protocol/wire/owner_calls.h"
#include "proxy/resp/commands/plan.h"
#include "proxy/resp/connection/spares.h"
#include "proxy/resp/syntax/long_reply.h"
#include "proxy/resp/syntax/writer.h"

namespace weir::resp {

// What one command asks, as it was parsed.
struct Request {
  // The store's method that carries out the plan.
  enum class Kind : uint8_t { kGet, kMultiGet, kExists, kScan, kPut, kTransact, kEraseRange };

  // One with so many keys must not cost its node its lease. It is planned in one turn and begun in
  // another, and its keys are not listed one by one.
  static constexpr size_t kLongCount = 16 * kKiB;

  // Sets the fields below that describe the plan.
  void Describe();
  // Makes the plan independent of the input that it points into. Requires Describe().
  void Detach();
  bool Recycle();

  bool is_write() const { return !plan.empty() && kind >= Kind::kPut; }
  // One command on one key, whose reply follows from its shape.
  bool is_simple() const {
    return plan.steps.size() == 1 && !plan.is_exec && !plan.watches &&
           plan.steps.front().report != Operation::Report::kPart;
  }
  bool is_long() const { return plan.steps.size() >= kLongCount; }
  size_t held_size() const { return plan.held_size() + reply.capacity() + bytes.capacity(); }
  Writer writer() { return Writer(reply, protocol); }
  void OnEnded(Status::Code code) const {
    if (!plan.watches) return;
    plan.is_exec ? plan.watches->OnExecEnded(code) : plan.watches->OnWatchEnded();
  }

  // The command fills in the plan, or else the reply.
  Plan plan;
  Buffer reply;
  Protocol protocol = Protocol::kResp2;
  uint8_t command = 0;  // Its place in AllCommands().

  // Set by Describe().
  Kind kind = Kind::kGet;
  std::string_view least_key;
  std::string_view greatest_key;
  size_t size = 0;         // Of its keys and values.
  size_t value_count = 0;  // How many values the store will return; 1 for a scan.

  Buffer bytes;  // What the plan points into, once it is detached.
  bool is_detached = false;
  bool is_refused = false;  // Its plan was dropped, and its reply says why.

  lease::Birth birth;  // Of a write.

  // Kept by the pipeline.
  uint64_t number = 0;      // Of its slot.
  size_t counted_size = 0;  // Its part of the connection's memory.
  bool given_up = false;    // Its slot may have gone.
  wire::Stamp read_at;      // Of a RANGE, if it is known.
  LongReply early;          // What a RANGE or an MGET has been given so far.
};

}  // namespace weir::resp
