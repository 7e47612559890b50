#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "common/base/buffer.h"
#include "common/base/types.h"

namespace weir::io {

// Covers the handshake and every message of the services behind it.
inline constexpr uint16_t kWireVersion = 15;
// The oldest that this program still speaks.
inline constexpr uint16_t kWireVersionMin = 13;

// What a connection to a node's port asks for.
enum class Service : uint8_t {
  kOwner = 1,    // A compute node's requests: protocol/wire/owner_calls.h.
  kVerbs = 2,    // A memory node's one-sided verbs: protocol/pool/queue_pair.h.
  kReplica = 3,  // A memory node's delegated calls: protocol/wire/replica_calls.h.
  kLease = 4,    // A memory node's leases: protocol/wire/lease_messages.h.
};

// A node runs several event loops, its lanes. A compute node serves a stream on lane `lane %
// count`.
struct Endpoint {
  std::string address;  // host:port
  Service service = Service::kOwner;
  uint32_t lane = 0;
  // Any other node at the address counts as unreachable. Empty if any node of the cluster will do.
  std::string node;
  // Streams that differ only in their lane share a connection. Another number here gives another.
  uint8_t connection = 0;
};

// An ordered, reliable byte stream that belongs to one loop. Destroying it closes it, and what is
// left may not be sent; that is allowed inside its own callbacks, and none follows.
class Stream {
 public:
  // Called only from the loop, never from inside a method of the stream.
  class Receiver {
   public:
    // Returns how many bytes it used. The rest is offered again with whatever arrives next.
    // The bytes stay valid until the call returns, even if the stream is destroyed.
    virtual size_t OnData(std::string_view bytes) = 0;
    // All output has been sent, after a turn at whose end some was left over or the stream was
    // paused.
    virtual void OnDrained() {}
    // The peer will send no more. Returning true keeps the stream open for output; otherwise it
    // closes. It must not destroy the stream.
    virtual bool OnEndOfInput() { return false; }
    // The last call. The peer closed or could not be reached, or the connection broke.
    virtual void OnClose(const absl::Status& reason) = 0;

   protected:
    ~Receiver() = default;
  };

  virtual ~Stream() = default;

  // Must be called once, in the turn in which the stream was obtained.
  virtual void Start(Receiver& receiver) = 0;

  // Bytes appended here in this turn are sent at its end, or as soon as the stream is connected.
  // A stream that is backed up may send some sooner, so do not leave a frame unfinished here.
  // The buffer holds only the end of what is unsent.
  virtual Buffer& Output() = 0;
  // Moves the bytes to the output, if it can without copying them.
  virtual void Splice(Buffer& bytes) {
    Output().Append(bytes.view());
    bytes.Clear();
  }
  virtual size_t unsent() const = 0;

  // Nothing more will be output. The stream sends what is left, and closes once the peer has, or
  // has had time to read it all. Closing sooner would answer the peer's next bytes with a reset,
  // which can destroy what it has not read. The receiver must go on taking input meanwhile.
  virtual void Finish() {}

  // While paused nothing is read. On resuming, unused input is offered again.
  virtual void Pause(bool paused) = 0;

  // For OnData(), between messages; it reads the clock. True if this stream has had its share of
  // the turn. The receiver must then return, and is soon offered the rest, even if no more arrives.
  virtual bool ShouldYield() { return false; }
  // For OnData(): how long the latest input had been on this machine when the turn began, the
  // kernel's buffer included. Earlier bytes may be older. It makes no system call.
  virtual Duration input_age() const { return 0ns; }

  // False while no output can have reached the peer.
  virtual bool ever_connected() const = 0;
  // The highest that both programs know. Until the stream is connected, it is the oldest.
  virtual uint16_t wire_version() const { return kWireVersion; }

  // As host:port. Empty unless the stream has a socket of its own.
  virtual std::string peer_address() const { return ""; }
  // These two are for a stream that a plain port has accepted. The peer connected after this time.
  virtual Instant opened_after() const { return Instant::max(); }
  // For OnData(): the peer sent none of the new bytes before this time, unless the network has
  // delayed them.
  virtual Instant input_sent_after() const { return Instant(); }
  // The input so far ends with a whole message, and some time has passed since it came.
  virtual void NoteWholeInput() {}

  struct Inflow {
    // Input that has arrived, and has yet to be offered. Under TLS it shrinks on the way.
    size_t unread = 0;
    Duration round_trip{};
    Instant last_arrival = Instant::max();  // No later than it truly was.
    // Packets so far, their bytes, and what a full one holds.
    uint32_t packet_count = 0;
    uint64_t packet_bytes = 0;
    uint64_t packet_size_max = 64 * kKiB;
  };
  // Tells the peer at once what has arrived, so that it sends what it has queued behind that.
  virtual Inflow Acknowledge() { return {}; }
};

}  // namespace weir::io
