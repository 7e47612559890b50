#include "compute/owner/load_watch.h"

#include <algorithm>
#include <cmath>

#include "protocol/wire/load_calls.h"

namespace weir::owner {
namespace {

using Seconds = std::chrono::duration<double>;

// Several turns even of a lane that spaces them.
constexpr Duration kWindow = 20ms;
constexpr Duration kSampleStep = 40ms;
constexpr Duration kSampleTimeMax = 8 * kSampleStep;
constexpr size_t kSampleCountMin = 1024;
constexpr size_t kSampleCountMax = 4096;
constexpr size_t kSampleBytesMax = kMiB;
constexpr Seconds kBusyMemory = 500ms;  // Of Loop::busy_share().

}  // namespace

LoadWatch::LoadWatch(io::Loop& loop, rpc::Server& server) : loop_(loop), server_(server) {
  server.Handle<wire::AwaitLoad>(
      [this](rpc::ReplyTo to, const wire::AwaitLoad& request) {
        Dismiss();
        waiter_ = to;
        awaited_rate_ = request.rate;
        patience_.After(wire::AwaitLoad::kPatience);
      },
      rpc::Audience::kTrusted);
  server.Handle<wire::SampleLoad>(
      [this](rpc::ReplyTo to, const wire::SampleLoad& /*request*/) {
        if (samplers_.empty()) BeginSample();
        samplers_.push_back(to);
      },
      rpc::Audience::kTrusted);
}

void LoadWatch::Note(std::string_view key, std::optional<std::string_view> scan_end,
                     uint64_t operations) {
  if (!samplers_.empty() && groups_.size() < kSampleCountMax && sample_bytes_ < kSampleBytesMax) {
    sample_bytes_ += groups_.emplace_back(GroupOf(key)).size();
    if (scan_end) {
      scans_.push_back({std::string(key), std::string(*scan_end)});
      sample_bytes_ += key.size() + scan_end->size();
    }
  }
  window_operations_ += operations;
  if (loop_.now() < window_start_ + kWindow) return;
  const Seconds length = loop_.now() - std::exchange(window_start_, loop_.now());
  const double rate = static_cast<double>(std::exchange(window_operations_, 0)) / length.count();
  if (waiter_ && rate > static_cast<double>(awaited_rate_)) {
    server_.Reply(*std::exchange(waiter_, std::nullopt), rpc::Done{});
  }
}

void LoadWatch::Stop() {
  Dismiss();
  sample_timer_.Cancel();
  for (const rpc::ReplyTo to : std::exchange(samplers_, {})) server_.Fail(to, rpc::Code::kRetry);
}

void LoadWatch::Dismiss() {
  if (waiter_) server_.Fail(*std::exchange(waiter_, std::nullopt), rpc::Code::kRetry);
}

void LoadWatch::BeginSample() {
  sample_start_ = loop_.now();
  busy_share_at_start_ = loop_.busy_share();
  sample_bytes_ = 0;
  sample_timer_.After(kSampleStep);
}

void LoadWatch::EndSampleIfFull() {
  const Duration length = loop_.now() - sample_start_;
  if (groups_.size() < kSampleCountMin && length < kSampleTimeMax) {
    return sample_timer_.After(kSampleStep);
  }
  // The loop's share has come only this part of the way to that of the sample's time.
  const double part = 1 - std::exp(-Seconds(length) / kBusyMemory);
  const double busy = std::lerp(busy_share_at_start_, loop_.busy_share(), 1 / part);
  const wire::SampleLoad::Reply reply{
      wire::SampleLoad::SlicesOf(std::exchange(groups_, {}), std::exchange(scans_, {})),
      static_cast<uint32_t>(100 * std::clamp(busy, 0.0, 1.0))};
  for (const rpc::ReplyTo to : std::exchange(samplers_, {})) server_.Reply(to, reply);
}

}  // namespace weir::owner
