#pragma once

#include <absl/container/inlined_vector.h>

#include "common/base/buffer.h"
#include "common/base/types.h"
#include "protocol/lease/lease_periods.h"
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

  // Makes the plan independent of the input that it points into, and describes it.
  void Prepare();
  bool Recycle();

  bool is_write() const { return !plan.empty() && kind >= Kind::kPut; }
  bool is_long() const { return plan.steps.size() >= kLongCount; }
  size_t held_size() const {
    return plan.held_size() + reply.capacity() + bytes.capacity() +
           key_hashes.size() * sizeof(uint64_t);
  }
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

  // Set by Prepare().
  Kind kind = Kind::kGet;
  Buffer bytes;
  absl::InlinedVector<uint64_t, 1> key_hashes;  // Unless it is long.
  std::string_view least_key;
  std::string_view greatest_key;
  size_t value_count = 0;  // How many values the store will return; 1 for a scan.

  lease::Birth birth;  // Of a write.

  // Kept by the pipeline.
  LongReply early;  // What a RANGE or an MGET has been given so far.
};

}  // namespace weir::resp
