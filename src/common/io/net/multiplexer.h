#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/base/fifo.h"
#include "common/io/net/shared_stream.h"
#include "common/io/net/socket_stream.h"

namespace weir::io {

// Which lanes the streams of a connection may be for.
enum class Sharing : bool { kAllLanes, kOneLane };
// Added to the greeting's lane for the latter, so that this lane can read the socket itself.
inline constexpr uint32_t kOneLaneFlag = uint32_t{1} << 31;

// Carries many streams over one connection, in checksummed bundles. The streams take turns, a
// bundle at a time, and all that they have leaves in one send. The side that dialed opens the
// streams, and closes the connection with the last of them.
class Multiplexer final : Stream::Receiver, SocketStream::Source {
 public:
  static constexpr size_t kStreamCountMax = 256;

  // What the side that accepts does with new streams.
  struct Host {
    std::function<bool()> is_open;  // If not, they are refused.
    std::function<void(uint32_t lane, std::unique_ptr<SharedStream>)> accept;
    // If set, it is asked now and then whether to close, so that the caller logs in anew.
    std::function<bool()> login_has_lapsed;
  };
  // Called once, when the connection is over. It returns the multiplexer's owning pointer.
  using Release = absl::AnyInvocable<std::unique_ptr<Multiplexer>()>;

  Multiplexer(EpollLoop& loop, const Endpoint& endpoint, Sharing sharing, Release release);
  Multiplexer(EpollLoop& loop, Connection connection, Service service, Host host, Release release);
  // Streams that are left hear nothing more.
  ~Multiplexer();

  // False once it is full, or seems stuck.
  bool takes_streams() const {
    return !retired_ && streams_.size() < kStreamCountMax && last_id_ < UINT32_MAX;
  }
  // The greeting stands for the first stream, so both sides open that one.
  std::unique_ptr<SharedStream> Open(uint32_t lane);

 private:
  friend class SharedStream;

  size_t OnData(std::string_view bytes) override;
  void OnClose(const absl::Status& reason) override;
  void OnConnected() override;
  size_t sendable() const override;
  void Fill(size_t size) override;
  void OnLeftOver() override;

  // These return false if the peer has broken the rules. They may destroy the multiplexer.
  bool Handle(const Bundle& bundle);
  bool Accept(const Bundle& bundle);

  SharedStream* Find(uint32_t id) const;
  std::unique_ptr<SharedStream> Add(uint32_t id, std::optional<uint32_t> lane);
  void Enqueue(SharedStream& stream) {
    socket_.AskToFill();
    if (!std::exchange(stream.queued_, true)) senders_.Push(stream.id_);
  }
  void Append(const Bundle& bundle);
  void OfferLater(const SharedStream& stream);
  void OnDestroyed(SharedStream& stream);
  // These two may destroy the multiplexer.
  void Detach(SharedStream& stream);
  void End(SharedStream& stream, const absl::Status& reason, bool was_refused = false);
  void Trim();
  void CheckLogin();
  BodyChecksum checksum() const {
    return socket_.secure() ? BodyChecksum::kOff : BodyChecksum::kOn;
  }

  Loop& loop_;
  const std::optional<Host> host_;
  Release release_;
  SocketStream socket_;
  absl::flat_hash_map<uint32_t, SharedStream*> streams_;
  uint32_t last_id_ = 0;
  Fifo<uint32_t> senders_;
  Fifo<uint32_t> readers_;  // Their input is offered again before more is read.
  std::optional<Instant> unanswered_since_;
  bool retired_ = false;
  Timer trim_timer_{loop_, [this] { Trim(); }};
  Timer login_timer_{loop_, [this] { CheckLogin(); }};
  Lifetime lifetime_;
};

}  // namespace weir::io
