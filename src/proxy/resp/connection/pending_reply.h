#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "proxy/resp/commands/request.h"

namespace weir::resp {

// A command's place in its connection's order, from when it is begun until its reply leaves.
//
// Thousands are in flight, and each is out of the cache when its answer comes. So it is small, and
// gives back a simple request as soon as the store has that.
struct alignas(64) PendingReply {
  // Counts a connection's pending replies.
  using Number = uint64_t;

  enum class State : uint8_t {
    kWaiting,  // For its predecessors.
    kSent,
    kRiding,  // A read that will take its answer from its leader.
    kDone,
  };

  // Describes the request, or takes its reply if it has no plan.
  void Fill(Request& from);
  bool Recycle();

  Writer writer() { return Writer(reply, protocol); }
  bool is_write() const { return kind >= Request::Kind::kPut; }
  bool is_scan() const {
    return kind == Request::Kind::kScan || kind == Request::Kind::kEraseRange;
  }
  bool closes_snapshot() const {
    return is_scan() && request->plan.scan->action == ScanPlan::Action::kClose;
  }
  // Whether its fate still depends on earlier pending replies.
  bool follows() const { return !predecessors.empty(); }
  bool settled() const { return state == State::kDone && !follows(); }
  // Not for a scan.
  std::string_view least_key() const { return simple ? only_key() : request->least_key; }
  std::string_view greatest_key() const { return simple ? only_key() : request->greatest_key; }
  std::string_view only_key() const { return {key.data(), key.size()}; }

  Buffer reply;
  std::unique_ptr<Request> request;  // Null if it had no plan, or is simple and no longer needed.
  absl::InlinedVector<Number, 2> predecessors;

  Number number = 0;
  PendingReply* leader = nullptr;  // While sent or riding: the one that the store is working on.
  Instant arrived;
  uint64_t batch = 0;  // In which it arrived or, once sent, in which it was sent.
  size_t charged_size = 0;
  uint32_t own_size = 0;  // Of the request.
  uint32_t value_count = 0;
  size_t load = 0;  // What it adds to the lane's until it is answered.
  Request::Kind kind = Request::Kind::kGet;
  Part::Shape shape = Part::Shape::kOk;  // Of the reply, if it is simple.
  Protocol protocol = Protocol::kResp2;
  State state = State::kWaiting;
  bool planned : 1 = false;  // It needs the store.
  bool simple : 1 = false;   // One command on one key, whose reply follows from its shape.
  bool watches : 1 = false;  // It is a WATCH.
  bool failed : 1 = false;
  bool ridden : 1 = false;
  bool overtaken : 1 = false;  // A later write was sent past this one's riders.
  bool given_up : 1 = false;   // A read that has had BUSY, although the store still has it.

  absl::InlinedVector<char, 56> key;  // If it is simple.
};

}  // namespace weir::resp
