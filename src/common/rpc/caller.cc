#include "common/rpc/caller.h"

#include <fmt/core.h>

#include "common/base/prefetch.h"

namespace weir::rpc {
namespace {

constexpr size_t kSubjectSize = 5 * kCacheLineSize;

}  // namespace

void Caller::Abandon(CallId id) {
  if (pending_.Find(id) != nullptr) pending_.Remove(id);
}

void Caller::Reset() {
  if (channel_) OnClose(absl::DeadlineExceededError("no answer"));
}

void Caller::Foresee(std::string_view frame, Channel::Distance distance) {
  CallId id = 0;
  if (!Reader(frame)(id)) return;
  if (distance == Channel::Distance::kFar) return pending_.Prefetch(id);
  const Pending* call = pending_.Find(id);
  if (call != nullptr && call->subject != nullptr) Prefetch(call->subject, kSubjectSize);
}

bool Caller::OnFrame(std::string_view frame) {
  Reader reader(frame);
  CallId id = 0;
  Code code = Code::kOk;
  if (!reader(id, code)) return false;
  std::string_view body = reader.rest();
  const bool is_failure = code != Code::kOk && code != Code::kPart;
  if (is_failure && !(IsKnown(code) && Decode(reader.rest(), body))) return false;
  if (id == 0 && code == Code::kUnreachable) {
    Close(code, absl::UnavailableError(std::string(body)));
    return true;
  }
  last_heard_ = loop_.now();
  ++reply_count_;
  replies_size_ += sizeof(uint32_t) + frame.size();
  Pending* call = pending_.Find(id);
  if (call == nullptr) return true;
  return code == Code::kPart ? call->done(code, body) : pending_.Take(id).done(code, body);
}

void Caller::OnClose(const absl::Status& reason) {
  Close(channel_->stream().ever_connected() ? Code::kLost : Code::kUnreachable, reason);
}

void Caller::Close(Code code, const absl::Status& reason) {
  const std::string detail =
      fmt::format("{}: {}", endpoint_.address, std::string(reason.message()));
  close_reason_ = reason;
  channel_.reset();
  const auto alive = lifetime_.watch();
  for (const CallId id : pending_.Ids()) {
    if (pending_.Find(id) != nullptr) pending_.Take(id).done(code, detail);
    if (alive.expired()) return;
  }
}

}  // namespace weir::rpc
