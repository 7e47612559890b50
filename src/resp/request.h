#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "base/buffer.h"
#include "base/types.h"
#include "resp/long_reply.h"
#include "resp/plan.h"
#include "resp/writer.h"

namespace weir::resp {

// One command, from when it is parsed until its reply leaves.
struct Request {
  // Counts a connection's requests.
  using Number = uint64_t;

  // The store's method that carries out the plan.
  enum class Kind : uint8_t { kGet, kMultiGet, kScan, kPut, kTransact };
  enum class State : uint8_t {
    kWaiting,  // For its predecessors.
    kSent,
    kRiding,  // A read that will take its answer from its leader.
    kDone,
  };

  // Makes the plan independent of the input that it points into, and describes it.
  void Prepare();

  Writer writer() { return Writer(reply, protocol); }
  bool is_write() const { return kind >= Kind::kPut; }
  // Whether its fate still depends on earlier requests.
  bool follows() const { return !predecessors.empty() || tentative; }
  bool settled() const { return state == State::kDone && !follows(); }

  // The command fills in the plan, or else the reply.
  Plan plan;
  Buffer reply;
  LongReply early;  // What a RANGE or an MGET has been given so far.
  Protocol protocol = Protocol::kResp2;

  // Set by Prepare().
  Kind kind = Kind::kGet;
  Buffer bytes;
  absl::InlinedVector<uint64_t, 1> key_hashes;
  std::string_view least_key;
  std::string_view greatest_key;
  size_t value_count = 0;  // How many values the store will return; 1 for a scan.

  // Kept by the pipeline.
  Number number = 0;
  State state = State::kWaiting;
  bool failed = false;
  bool overtaken = false;  // A later write was sent past this one's riders.
  bool tentative = false;  // A scan that was sent ahead of the scans that it follows.
  Instant arrived;
  uint64_t arrival_batch = 0;
  uint64_t sent_batch = 0;
  Request* leader = nullptr;  // While sent or riding: the request that the store is working on.
  std::vector<Number> predecessors;
  size_t charged_size = 0;
  Bounds covered;  // By an answered scan.
  std::optional<Bounds>
      contested;  // Spans what a tentative scan's predecessors have covered of it.
};

// Reuses requests with their buffers, so that a common command allocates nothing.
class RequestPool {
 public:
  std::unique_ptr<Request> Take();
  void Return(std::unique_ptr<Request> request);

 private:
  std::vector<std::unique_ptr<Request>> spare_;
};

}  // namespace weir::resp
