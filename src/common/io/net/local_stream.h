#pragma once

#include <functional>
#include <memory>

#include "common/io/loop/event_loop.h"

namespace weir::io {

// Connects two loops of one process, or a loop to itself, without the kernel and without copying.
// Returns `from`'s end; `accept` gets the other on `to`'s thread. Both loops must outlive both
// ends.
std::unique_ptr<Stream> DialLocal(EventLoop& from, EventLoop& to,
                                  std::function<void(std::unique_ptr<Stream>)> accept);

// A network loop's end of such a pair, whose other end stands for a stream to another process.
// Finish() at that end shows here as the end of the input.
class RelayEnd : public Stream {
 public:
  // Until this, a lane that dialed keeps its output, and so knows that none has reached its peer.
  virtual void Connect(uint16_t wire_version) = 0;
  // Outputs bytes that have been on this machine for so long.
  virtual void Forward(std::string_view bytes, Duration age) = 0;
  // Whether the lane is behind with its input. If so, OnDrained() follows.
  virtual bool AwaitDrain() = 0;
  // What the lane is to be told when this end is destroyed.
  virtual void Explain(const absl::Status& reason, bool ever_connected) = 0;
};

// Like DialLocal(), from a lane to its network loop, and the other way.
std::unique_ptr<Stream> DialRelay(EventLoop& lane, EventLoop& network, Service service,
                                  std::function<void(std::unique_ptr<RelayEnd>)> accept);
std::unique_ptr<RelayEnd> DialLane(EventLoop& network, EventLoop& lane, uint16_t wire_version,
                                   std::function<void(std::unique_ptr<Stream>)> accept);

}  // namespace weir::io
