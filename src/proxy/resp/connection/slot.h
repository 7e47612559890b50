#pragma once

#include <memory>

#include "client/submitter.h"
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
    kRead,    // A read has an answer, which may be out of order.
    kDone,
  };
  // Where the reply is. The commonest ones need no bytes.
  enum class Reply : uint8_t { kNone, kOk, kZero, kOne, kSmall, kLarge };

  // Of a simple write, while the store has it.
  struct Sent {
    // Of a plain SET without its request. It points into the input, and lasts only for that run.
    const char* fresh_value;
    uint32_t fresh_size;
    client::Ticket ticket;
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
    // Where in the log a read was served, or a marked write's mark. Zero if unknown.
    wire::Stamp at{};
    Sent sent;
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
  // Of a marked write: how far ahead the last lookup is that it has passed.
  uint16_t leader_distance = 0;
  Part::Shape shape = Part::Shape::kOk;  // Of the reply, if it is simple.
  uint8_t command = 0;
  Request::Kind kind : 3 = Request::Kind::kGet;
  State state : 3 = State::kWaiting;
  Protocol protocol : 2 = Protocol::kResp2;
  Reply reply : 3 = Reply::kNone;
  bool planned : 1 = false;   // It needs the store.
  bool simple : 1 = false;    // One command on one key, whose reply follows from its shape.
  bool watches : 1 = false;   // It is a WATCH.
  bool follows : 1 = false;   // Its fate still depends on earlier commands.
  bool followed : 1 = false;  // It is, or was, a later one's predecessor.
  bool failed : 1 = false;
  bool ridden : 1 = false;
  bool overtaken : 1 = false;   // A later write was sent past this one's riders.
  bool sent_early : 1 = false;  // A read that is in flight beside its predecessors.
  bool at_end : 1 = false;      // As in client::ReadOrder.
  bool passable : 1 = false;    // A lookup whose answer will show if a marked write has passed it.
  bool must_wait : 1 = false;   // Its first answer could not be used.
  bool rode_put : 1 = false;    // A read that rides on a SET, or has taken its value.
  bool is_blind : 1 = false;    // A simple write that reads nothing.
  bool is_marked : 1 = false;
  bool is_unknown : 1 = false;  // It has failed, but may take effect.
  bool in_flight : 1 = false;
  bool straggles : 1 = false;   // It no longer counts as in its connection's flight.
  bool loads_lane : 1 = false;  // Its load counts as its lane's too.
  bool given_up : 1 = false;    // It has had BUSY or UNKNOWN, although the store still has it.
};

static_assert(sizeof(Slot) == 64);

}  // namespace weir::resp
