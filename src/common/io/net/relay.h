#pragma once

#include "common/io/net/local_stream.h"
#include "common/io/net/shared_stream.h"

namespace weir::io {

// On a network loop, joins a stream of a shared connection to the lane that uses it. A lane that
// falls behind has its peer's credit withheld, so the connection never waits for it.
class Relay {
 public:
  // `count` is that of the loop's relays. `on_over` must destroy this one.
  Relay(std::unique_ptr<SharedStream> remote, std::unique_ptr<RelayEnd> lane, size_t& count,
        Task on_over);
  Relay(const Relay&) = delete;
  Relay& operator=(const Relay&) = delete;
  ~Relay() { --count_; }

 private:
  struct FromRemote final : Stream::Receiver {
    explicit FromRemote(Relay& owner) : relay(owner) {}
    size_t OnData(std::string_view bytes) override;
    void OnDrained() override { relay.lane_->Pause(false); }
    void OnClose(const absl::Status& reason) override;

    Relay& relay;
  };

  struct FromLane final : Stream::Receiver {
    explicit FromLane(Relay& owner) : relay(owner) {}
    size_t OnData(std::string_view bytes) override;
    void OnDrained() override { relay.SetWindow(); }
    bool OnEndOfInput() override;
    void OnClose(const absl::Status& reason) override;

    Relay& relay;
  };

  void SetWindow();

  FromRemote from_remote_{*this};
  FromLane from_lane_{*this};
  const std::unique_ptr<SharedStream> remote_;
  const std::unique_ptr<RelayEnd> lane_;
  size_t& count_;
  Task on_over_;
};

}  // namespace weir::io
