#pragma once

#include <memory>

#include "protocol/wire/owner_calls.h"
#include "proxy/resp/commands/request.h"

namespace weir::resp {

// A command's place in its connection's order, from when it is begun until its reply leaves.
//
// Thousands are in flight, and each is out of the cache when its answer comes. So it is one cache
// line, and a simple command needs nothing else once the store has it.
struct alignas(64) Slot {
  // Counts a connection's commands.
  using Number = uint64_t;

  enum class State : uint8_t {
    kWaiting,  // For its predecessors.
    kSent,
    kRiding,  // A read that will take its answer from its leader.
    kRead,    // A lookup that was sent early has its answer, and awaits its predecessor's.
    kDone,
  };
  // Where the reply is. The commonest ones need no bytes.
  enum class Reply : uint8_t { kNone, kOk, kZero, kOne, kSmall, kLarge };

  // GCC 12 allows no std::string_view in such a union.
  struct Bytes {
    const char* data;
    size_t size;
  };

  bool is_write() const { return kind >= Request::Kind::kPut; }
  bool is_scan() const {
    return kind == Request::Kind::kScan || kind == Request::Kind::kEraseRange;
  }
  bool is_lookup() const { return simple && kind == Request::Kind::kGet; }
  bool settled() const { return state == State::kDone && !follows; }

  std::unique_ptr<Request> request;  // Null unless it is needed.
  Instant arrived;
  union {
    // Of a lookup: where its key was read or, until then, where its predecessor's was. Zero if
    // unknown.
    wire::Stamp read_at{};
    // Of a plain SET without its request. It points into the input, and lasts only for that run.
    Bytes fresh_value;
  };
  // Places in the window's bytes.
  uint32_t key_at = 0;
  uint32_t reply_at = 0;
  uint32_t batch = 0;  // In which it arrived or, once sent, in which it was sent.
  // Both until it is answered.
  uint32_t load = 0;
  uint32_t expected_size = 0;  // Of its reply.
  uint16_t key_size = 0;       // If it is simple.
  uint16_t reply_size = 0;     // If that is small.
  // While riding: how far ahead the one is that the store is working on.
  uint16_t leader_distance = 0;
  Part::Shape shape = Part::Shape::kOk;  // Of the reply, if it is simple.
  uint8_t command = 0;
  Request::Kind kind : 3 = Request::Kind::kGet;
  State state : 3 = State::kWaiting;
  Reply reply : 3 = Reply::kNone;
  Protocol protocol : 2 = Protocol::kResp2;
  bool planned : 1 = false;   // It needs the store.
  bool simple : 1 = false;    // One command on one key, whose reply follows from its shape.
  bool watches : 1 = false;   // It is a WATCH.
  bool follows : 1 = false;   // Its fate still depends on earlier commands.
  bool followed : 1 = false;  // It is, or was, a later one's predecessor.
  bool failed : 1 = false;
  bool ridden : 1 = false;
  bool overtaken : 1 = false;   // A later write was sent past this one's riders.
  bool sent_early : 1 = false;  // A lookup that is in flight beside its predecessor's.
  bool must_wait : 1 = false;   // Its early answer could not be used.
  bool in_flight : 1 = false;
  bool straggles : 1 = false;   // It no longer counts as in its connection's flight.
  bool loads_lane : 1 = false;  // Its load counts as its lane's too.
  bool given_up : 1 = false;    // It has had BUSY or UNKNOWN, although the store still has it.
};

static_assert(sizeof(Slot) == 64);

}  // namespace weir::resp
