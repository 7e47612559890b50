#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "protocol/wire/owner_calls.h"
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
  // Its memory, apart from the bytes of its reply.
  size_t held_size() const;

  Writer writer() { return Writer(reply, protocol); }
  bool is_write() const { return kind >= Request::Kind::kPut; }
  bool is_scan() const {
    return kind == Request::Kind::kScan || kind == Request::Kind::kEraseRange;
  }
  bool is_lookup() const { return simple && kind == Request::Kind::kGet; }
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

  Instant arrived;
  uint64_t batch = 0;  // In which it arrived or, once sent, in which it was sent.
  // Of a lookup: where its key was read or, until then, where its predecessor's was. Zero if
  // unknown.
  wire::Stamp read_at;
  uint32_t charged_size = 0;
  uint32_t own_size = 0;  // Of the request.
  uint32_t value_count = 0;
  // What it adds to its connection's load and, once it is sent, to its lane's, until it is
  // answered.
  uint32_t load = 0;
  uint32_t lane_load = 0;
  Request::Kind kind = Request::Kind::kGet;
  Part::Shape shape = Part::Shape::kOk;  // Of the reply, if it is simple.
  Protocol protocol = Protocol::kResp2;
  uint8_t command = 0;
  State state = State::kWaiting;
  // In place of `reply`, whose bytes would be out of the cache.
  enum class Usual : uint8_t { kNone, kOk, kZero, kOne } usual = Usual::kNone;
  bool planned : 1 = false;  // It needs the store.
  bool simple : 1 = false;   // One command on one key, whose reply follows from its shape.
  bool watches : 1 = false;  // It is a WATCH.
  bool failed : 1 = false;
  bool ridden : 1 = false;
  bool overtaken : 1 = false;   // A later write was sent past this one's riders.
  bool sent_early : 1 = false;  // A lookup that is in flight beside its predecessor's.
  bool must_wait : 1 = false;   // Its early answer could not be used.
  bool in_flight : 1 = false;   // It counts as its lane's load, and not as its connection's memory.
  bool given_up : 1 = false;    // It has had BUSY or UNKNOWN, although the store still has it.

  Number number = 0;
  Instant sent;
  uint32_t key_count = 0;
  uint32_t waiting_size = 0;          // Its part of Pipeline::waiting_size().
  PendingReply* leader = nullptr;     // While sent or riding: the one that the store is working on.
  absl::InlinedVector<char, 40> key;  // If it is simple.
};

}  // namespace weir::resp
