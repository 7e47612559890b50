#include "common/rpc/channel.h"

namespace weir::rpc {
namespace {

constexpr size_t kUnsentRepliesMax = 16 * kMiB;
// Between two looks at the clock.
constexpr size_t kFrameCountMax = 8;

}  // namespace

Channel::Channel(std::unique_ptr<io::Stream> stream, Role role, Receiver& receiver)
    : stream_(std::move(stream)), role_(role), receiver_(receiver) {
  stream_->Start(*this);
}

size_t Channel::OnData(std::string_view bytes) {
  const auto alive = lifetime_.watch();
  size_t used = 0;
  size_t far = role_ == Role::kAsks ? Foresee(bytes, 0, Distance::kFar) : 0;
  size_t near = far > 0 ? Foresee(bytes, 0, Distance::kNear) : 0;
  for (size_t count = 0; bytes.size() - used >= sizeof(uint32_t); ++count) {
    if (count > 0 && count % kFrameCountMax == 0 && stream_->ShouldYield()) break;
    if (near < far) {
      far = Foresee(bytes, far, Distance::kFar);
      near = Foresee(bytes, near, Distance::kNear);
    }
    if (role_ == Role::kServes && stream_->unsent() > kUnsentRepliesMax) {
      stream_->Pause(true);
      break;
    }
    const size_t size = Load<uint32_t>(bytes.data() + used);
    const std::string_view frame = bytes.substr(used + sizeof(uint32_t), size);
    if (size <= kFrameSizeMax && frame.size() < size) break;
    used += sizeof(uint32_t) + frame.size();
    const bool well_formed = size <= kFrameSizeMax && receiver_.OnFrame(frame);
    if (alive.expired()) return used;
    if (!well_formed) {
      receiver_.OnClose(absl::InvalidArgumentError("the peer sent a malformed frame"));
      return used;
    }
  }
  unused_size_ = bytes.size() - used;
  receiver_.OnBuffersChanged();
  return used;
}

size_t Channel::Foresee(std::string_view bytes, size_t from, Distance distance) {
  for (size_t frame_count = from == 0 ? static_cast<size_t>(distance) : 1;
       frame_count > 0 && bytes.size() - from >= sizeof(uint32_t); --frame_count) {
    const size_t size = Load<uint32_t>(bytes.data() + from);
    const std::string_view frame = bytes.substr(from + sizeof(uint32_t), size);
    if (frame.size() < size) break;
    receiver_.Foresee(frame, distance);
    from += sizeof(uint32_t) + size;
  }
  return from;
}

void Channel::OnDrained() {
  stream_->Pause(false);
  receiver_.OnBuffersChanged();
}

void Channel::OnClose(const absl::Status& reason) { receiver_.OnClose(reason); }

}  // namespace weir::rpc
