#pragma once

#include "common/base/byte_queue.h"
#include "common/io/net/arrival_clock.h"
#include "common/io/net/connector.h"
#include "common/io/net/input_dates.h"

namespace weir::io {

// A TCP connection on an EpollLoop. It sends once in a period of the loop, unless it has enough to
// fill packets.
class SocketStream final : public Stream, Watcher {
 public:
  // Holding this much back would save no packets.
  static constexpr size_t kFullSendSize = 64 * kKiB;
  // A peer that has all the output, and has sent nothing for so long, is taken to have read it.
  static constexpr Duration kLingerTime = 1s;
  static constexpr Duration kLingerPeriod = 10ms;

  // Makes the output only when the socket is about to send. It must not destroy the stream.
  class Source {
   public:
    virtual void OnConnected() = 0;
    virtual size_t sendable() const = 0;
    // Appends to FillBuffer(), until it has no more or `size` bytes are unsent.
    virtual void Fill(size_t size) = 0;
    // What it still has will outlast this turn.
    virtual void OnLeftOver() = 0;

   protected:
    ~Source() = default;
  };

  // Dials. Without a purpose there is no handshake.
  SocketStream(EpollLoop& loop, const std::string& address, std::optional<Purpose> purpose);
  // Takes over a connection that is ready for payload.
  SocketStream(EpollLoop& loop, Connection connection, std::optional<Service> service);
  ~SocketStream() override;

  // For Connection::opened_after. Nothing may have been sent yet.
  static Instant OpenedAfter(const FileDescriptor& accepted);

  void Start(Receiver& receiver) override;
  Buffer& Output() override {
    MarkDirty();
    return output_.Back();
  }
  void Splice(Buffer& bytes) override {
    MarkDirty();
    output_.Splice(bytes);
  }
  size_t unsent() const override { return output_.size(); }
  void Finish() override;
  void Pause(bool paused) override;
  bool ShouldYield() override;
  Duration input_age() const override {
    return std::max<Duration>(loop().now() - arrivals_.arrival(), 0ns);
  }
  bool ever_connected() const override { return ever_connected_; }
  uint16_t wire_version() const override { return wire_version_; }
  std::string peer_address() const override;
  Instant opened_after() const override { return opened_after_; }
  Instant input_sent_after() const override { return dates_.sent_after(); }
  void NoteWholeInput() override;
  Inflow Acknowledge() override;

  void set_source(Source& source) { source_ = &source; }
  void AskToFill() { MarkDirty(); }
  Buffer& FillBuffer() { return output_.Back(); }
  // Calls OnData() soon, before more is read, even if there are no bytes to offer.
  void OfferAgain();
  // Keeps most of what the network cannot take yet out of the kernel.
  void LimitKernelQueue();
  // Whether the peer's kernel has all the output.
  bool IsDelivered() const { return output_.empty() && IsAcknowledged(socket()); }
  bool secure() const { return tls_ != nullptr; }

  struct Traffic;

 private:
  void OnEvents(uint32_t events) override;
  void Flush() override;

  void OnOpened(absl::StatusOr<Connection> connection);
  void WatchPeer(JudgedPeer peer);
  size_t ration() const { return in_crowd() ? loop().crowd_ration() : SIZE_MAX; }
  void Read();
  // Like recv(), and notes when the bytes arrived.
  ssize_t Receive(std::span<char> room);
  static ArrivalClock::Reading ReadClocks();
  InputDates::Flow AskForFlow() const;
  void NoteAcknowledgment(Instant now);
  // Before it is read or paused.
  void NoteIfEmpty();
  void OnInputEnded();
  void Offer(std::string_view bytes);
  void OfferRemainder();
  size_t sendable() const {
    return output_.size() + (source_ != nullptr ? source_->sendable() : 0);
  }
  // These return errno, or 0.
  int FillAndSend(size_t size_max);
  int Send(size_t size_max);
  int SendEncrypted(size_t size_max);
  bool EncryptBatch(size_t size_max, Buffer& records);
  void CountSent(size_t count, bool fell_short, Instant began);
  void OnWritable();
  void Linger();
  void SendEndNotice();
  void Close(const absl::Status& reason);

  // Runs the task after the present call has returned, unless the stream has closed by then.
  void Later(Task task);
  size_t capacity() const { return std::max(output_.kept_capacity(), remainder_.capacity()); }
  void NoteUse(size_t size);
  void Trim();
  // After a buffer may have been emptied.
  void CountKept();

  Traffic& traffic_;
  Receiver* receiver_ = nullptr;
  Source* source_ = nullptr;
  std::unique_ptr<Connector> connector_;
  std::unique_ptr<TlsSession> tls_;
  ByteQueue output_;
  // Under TLS, the first `encrypted_size_` bytes of the output stay there until the socket has
  // taken all their records, of which these are the rest.
  Buffer unsent_records_;
  size_t encrypted_size_ = 0;
  Buffer remainder_;  // Input that the receiver has not used.
  ArrivalClock arrivals_{ReadClocks()};
  // From here to the timer, for a stream in a crowd.
  Instant opened_after_ = Instant::min();
  InputDates dates_{std::max(opened_after_, Instant())};
  Instant watched_since_ = Instant::max();  // Since when epoll would have reported input.
  Duration round_trip_{};
  uint64_t sent_size_ = 0;
  uint64_t window_end_ = 0;  // Output up to that offset has room at the peer, so it leaves at once.
  Timer acknowledgment_timer_{loop(), [this] { Acknowledge(); }};
  Instant held_since_;
  bool yielded_ = false;      // The remainder is offered again before more is read.
  bool unread_ = false;       // The last read filled its room.
  bool output_held_ = false;  // It waits for the next period.
  bool ever_connected_ = false;
  uint16_t wire_version_ = kWireVersionMin;
  bool limits_kernel_queue_ = false;
  bool paused_ = false;
  bool input_ended_ = false;
  bool output_ended_ = false;
  bool backed_up_ = false;    // Output was left over, and waits for the socket to be writable.
  size_t kept_capacity_ = 0;  // Its part of the loop's.
  size_t peak_size_ = 0;      // Of either buffer, since the last trim.
  Timer trim_timer_{loop(), [this] { Trim(); }};
  std::unique_ptr<Timer> linger_timer_;  // Since Finish().
  std::unique_ptr<PeerWatch> peer_watch_;
};

}  // namespace weir::io
