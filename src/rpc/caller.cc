#include "rpc/caller.h"

#include <fmt/core.h>

namespace weir::rpc {

void Caller::Abandon(CallId id) {
  if (pending_.Find(id) != nullptr) pending_.Remove(id);
}

void Caller::Reset() {
  if (channel_) OnClose(absl::DeadlineExceededError("no answer"));
}

bool Caller::OnFrame(std::string_view frame) {
  Reader reader(frame);
  CallId id = 0;
  Code code = Code::kOk;
  if (!reader(id, code)) return false;
  std::string_view body = reader.rest();
  if (code != Code::kOk && !Decode(reader.rest(), body)) return false;
  last_heard_ = loop_.now();
  if (pending_.Find(id) != nullptr) pending_.Take(id)(code, body);
  return true;
}

void Caller::OnClose(const absl::Status& reason) {
  const Code code = channel_->stream().ever_connected() ? Code::kLost : Code::kUnreachable;
  const std::string detail =
      fmt::format("{}: {}", endpoint_.address, std::string(reason.message()));
  close_reason_ = reason;
  channel_.reset();
  const auto alive = lifetime_.watch();
  for (const CallId id : pending_.Ids()) {
    if (pending_.Find(id) != nullptr) pending_.Take(id)(code, detail);
    if (alive.expired()) return;
  }
}

}  // namespace weir::rpc
