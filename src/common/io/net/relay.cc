#include "common/io/net/relay.h"

namespace weir::io {
namespace {

// The input that a loop's relays share, to keep for lanes that are behind.
constexpr size_t kWindowTotal = 128 * kMiB;
// Further output stays with the lane, which counts it.
constexpr size_t kUnsentMax = 256 * kKiB;

}  // namespace

Relay::Relay(std::unique_ptr<SharedStream> remote, std::unique_ptr<RelayEnd> lane, size_t& count,
             Task on_over)
    : remote_(std::move(remote)),
      lane_(std::move(lane)),
      count_(count),
      on_over_(std::move(on_over)) {
  ++count_;
  SetWindow();
  remote_->Start(from_remote_);
  lane_->Start(from_lane_);
  if (remote_->ever_connected()) {
    lane_->Connect(remote_->wire_version());
  } else {
    remote_->set_on_connected([this] { lane_->Connect(remote_->wire_version()); });
  }
}

void Relay::SetWindow() {
  const size_t share =
      std::clamp(kWindowTotal / count_, SharedStream::kWindowMin, SharedStream::kWindowMax);
  remote_->SetWindow(lane_->AwaitDrain() ? 0 : share);
}

size_t Relay::FromRemote::OnData(std::string_view bytes) {
  relay.lane_->Forward(bytes, relay.remote_->input_age());
  relay.SetWindow();
  return bytes.size();
}

void Relay::FromRemote::OnClose(const absl::Status& reason) {
  relay.lane_->Explain(reason, relay.remote_->ever_connected());
  std::exchange(relay.on_over_, nullptr)();
}

size_t Relay::FromLane::OnData(std::string_view bytes) {
  relay.remote_->Output().Append(bytes);
  if (relay.remote_->unsent() > kUnsentMax) relay.lane_->Pause(true);
  return bytes.size();
}

bool Relay::FromLane::OnEndOfInput() {
  relay.remote_->Finish();
  return true;
}

void Relay::FromLane::OnClose(const absl::Status& /*reason*/) {
  std::exchange(relay.on_over_, nullptr)();
}

}  // namespace weir::io
