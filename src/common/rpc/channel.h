#pragma once

#include <memory>

#include "common/base/codec.h"
#include "common/base/lifetime.h"
#include "common/base/types.h"
#include "common/io/net/stream.h"

namespace weir::rpc {

inline constexpr size_t kFrameSizeMax = 32 * kMiB;

// Frames over a stream: a 4-byte little-endian length, then that many bytes. A channel may be
// destroyed inside its receiver's calls.
class Channel final : io::Stream::Receiver {
 public:
  // In frames.
  enum class Distance : uint8_t { kNear = 6, kFar = 12 };

  class Receiver {
   public:
    // Returns false if the frame is malformed, which closes the channel.
    virtual bool OnFrame(std::string_view frame) = 0;
    // Shows a reply twice before OnFrame() gets it, so that it can prefetch in two steps.
    virtual void Foresee(std::string_view /*frame*/, Distance /*distance*/) {}
    // Input has been dealt with, or all output has left. It must not destroy the channel.
    virtual void OnBuffersChanged() {}
    // The last call. The receiver should destroy the channel.
    virtual void OnClose(const absl::Status& reason) = 0;

   protected:
    ~Receiver() = default;
  };

  // The side that serves requests stops reading while the peer leaves its replies unread.
  enum class Role : uint8_t { kAsks, kServes };

  Channel(std::unique_ptr<io::Stream> stream, Role role, Receiver& receiver);

  // Sends the encoded values as one frame, and returns its size.
  template <class... Values>
  size_t Send(const Values&... values) {
    Buffer& out = stream_->Output();
    const size_t start = out.size();
    out.Extend(sizeof(uint32_t));
    Writer(out).Message(kNewestIn<std::tuple<Values...>> > 0 ? stream_->wire_version() : 0,
                        values...);
    Save(out.data() + start, static_cast<uint32_t>(out.size() - start - sizeof(uint32_t)));
    out.PrefetchRoom(out.size() - start);
    return out.size() - start;
  }

  // Input that waits in the stream.
  size_t unused_size() const { return unused_size_; }
  io::Stream& stream() { return *stream_; }
  const io::Stream& stream() const { return *stream_; }

 private:
  size_t OnData(std::string_view bytes) override;
  // Shows the receiver the next frame, or from 0 all up to that distance. Returns where it stopped.
  size_t Foresee(std::string_view bytes, size_t from, Distance distance);
  void OnDrained() override;
  void OnClose(const absl::Status& reason) override;

  std::unique_ptr<io::Stream> stream_;
  Role role_;
  Receiver& receiver_;
  size_t unused_size_ = 0;
  Lifetime lifetime_;
};

}  // namespace weir::rpc
