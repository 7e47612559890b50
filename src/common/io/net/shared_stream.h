#pragma once

#include "common/base/byte_queue.h"
#include "common/base/lifetime.h"
#include "common/io/loop/loop.h"
#include "common/io/net/bundle.h"

namespace weir::io {

class Multiplexer;

// One of the streams on a Multiplexer's connection. It sends only what its peer has given it credit
// for, so a reader that pauses holds up no other stream.
class SharedStream final : public Stream {
 public:
  // The credit with which each side begins.
  static constexpr size_t kWindowMin = 256 * kKiB;
  static constexpr size_t kWindowMax = 4 * kMiB;

  // With a lane, it has yet to be opened at the peer.
  SharedStream(Loop& loop, Multiplexer& multiplexer, uint32_t id, std::optional<uint32_t> lane)
      : loop_(loop), multiplexer_(&multiplexer), id_(id), lane_to_open_(lane) {}
  ~SharedStream() override;

  void Start(Receiver& receiver) override;
  Buffer& Output() override {
    AskToSend();
    return output_.Back();
  }
  void Splice(Buffer& bytes) override {
    AskToSend();
    output_.Splice(bytes);
  }
  size_t unsent() const override { return output_.size(); }
  void Finish() override;
  void Pause(bool paused) override;
  bool ShouldYield() override;
  Duration input_age() const override { return loop_.now() - arrival_; }
  bool ever_connected() const override;
  uint16_t wire_version() const override;

  // How far the peer may send ahead. Unlike a pause, 0 still lets in what is on its way.
  void SetWindow(size_t size);
  // For a stream that is not connected yet. The task must not destroy any stream.
  void set_on_connected(Task task) { on_connected_ = std::move(task); }

 private:
  friend class Multiplexer;

  void AskToSend();
  size_t credit_due() const;
  // Of the bundles that it could send now, roughly; 0 if there are none.
  size_t sendable() const;
  void SendBundle();
  void ReportDrained();

  // False if the peer had no credit for it.
  bool Take(const Bundle& bundle, Duration age);
  void KeepInput(std::string_view bytes);
  void OfferInput();
  void Linger();
  // Once the multiplexer has let go of it.
  void Close(const absl::Status& reason);
  void Trim();

  Loop& loop_;
  Multiplexer* multiplexer_;  // Null once it has closed.
  const uint32_t id_;
  std::optional<uint32_t> lane_to_open_;  // Until the peer has been told.
  Receiver* receiver_ = nullptr;
  Task on_connected_;

  ByteQueue output_;
  size_t credit_ = kWindowMin;
  bool queued_ = false;     // Among the multiplexer's senders.
  bool left_over_ = false;  // Output was large, or has outlasted a turn.
  bool close_sent_ = false;

  Buffer input_;           // What the receiver has not used.
  size_t input_peak_ = 0;  // Of its size, since the last Trim().
  size_t window_ = kWindowMax;
  size_t peer_credit_ = kWindowMin;
  Instant arrival_ = loop_.now();
  bool paused_ = false;
  bool was_connected_ = false;  // When it closed.

  std::optional<Timer> linger_timer_;  // Since Finish().
  Instant last_sent_ = loop_.now();
  Lifetime lifetime_;
};

}  // namespace weir::io
