#include "owner/takeover.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"

namespace weir::owner {
namespace {

using wire::Standing;

constexpr Duration kBackoffMax = 500ms;
// How many back-offs an attempt that has met trouble still waits for its other replies.
constexpr int kStragglerPatience = 10;

}  // namespace

Takeover::Takeover(Lane& lane, wire::Take take, Done done)
    : lane_(lane), take_(std::move(take)), done_(std::move(done)), retry_(lane.loop, [this] {
        if (take_.yields && met_rival_) return std::exchange(done_, nullptr)(std::nullopt);
        backoff_ = std::min(2 * backoff_, kBackoffMax);
        Attempt();
      }) {
  Attempt();
}

void Takeover::Attempt() {
  phase_.Renew();
  retry_.Cancel();
  epoch_ = ++take_.epoch;
  const std::vector<std::string>& replicas = take_.range.replicas;
  fenced_.assign(replicas.size(), std::nullopt);
  unanswered_ = replicas.size();
  wire::Fence fence{take_.range.id, epoch_, lane_.options.seat, /*take_over=*/true};
  if (take_.found) fence.found = take_.range;
  for (size_t i = 0; i < replicas.size(); ++i) {
    lane_.PeerNamed(replicas[i]).calls().Call(fence, phase_.Guard([this, i](const auto& result) {
      OnFenced(i, result);
    }));
  }
}

void Takeover::OnFenced(size_t index, const rpc::Result<wire::Fence::Reply>& result) {
  --unanswered_;
  const std::string& name = take_.range.replicas[index];
  if (!result.ok()) {
    obstacle_ = fmt::format("{} cannot be fenced: {}", name, result.detail);
  } else if (!result.reply.granted) {
    obstacle_ = fmt::format("{} has promised a later epoch", name);
    take_.epoch = std::max(take_.epoch, result.reply.promised);
    const Seat& holder = result.reply.holder;
    met_rival_ = met_rival_ || (!holder.node.empty() && holder != lane_.options.seat);
  } else {
    fenced_[index] = result.reply;
  }
  // A new attempt may do better: an empty replica, say, may just not have applied a split yet.
  if (!fenced_[index] || fenced_[index]->standing == Standing::kEmpty) {
    retry_.Within(kStragglerPatience * backoff_);
  }
  Decide();
}

void Takeover::Decide() {
  const auto count = [&](Standing standing) -> size_t {
    return std::ranges::count_if(
        fenced_, [&](const auto& reply) { return reply && reply->standing == standing; });
  };
  if (count(Standing::kVoter) > fenced_.size() / 2) {
    for (auto& reply : fenced_) {
      if (reply && reply->standing != Standing::kVoter) reply.reset();
    }
    return Recheck();
  }
  if (unanswered_ > 0) return;
  if (!std::ranges::all_of(fenced_, [](const auto& reply) { return reply.has_value(); })) {
    return RetrySoon(obstacle_);
  }
  const size_t empty = count(Standing::kEmpty);
  // A minority may have lost writes. Of a new range, the rest but one may never have had any.
  const bool complete =
      std::ranges::any_of(fenced_, [](const auto& reply) { return reply->complete; });
  const size_t suspects_max = complete ? fenced_.size() / 2 : fenced_.size() - 1;
  if (empty + count(Standing::kForgetful) > suspects_max && !take_.accept_loss) {
    return RetrySoon(
        "most of its replicas may have lost writes; `weir recover --accept-loss` reopens it");
  }
  if (empty == fenced_.size()) {
    take_.found = true;
    return RetrySoon("no replica holds it");
  }
  Recheck();
}

void Takeover::Recheck() {
  phase_.Renew();
  retry_.Cancel();
  unanswered_ = 0;
  for (size_t i = 0; i < fenced_.size(); ++i) {
    if (!fenced_[i]) continue;
    ++unanswered_;
    lane_.PeerNamed(take_.range.replicas[i])
        .calls()
        .Call(wire::Advance{fenced_[i]->ticket}, phase_.Guard([this](const auto& result) {
          met_rival_ = met_rival_ || result.code == rpc::Code::kRevoked;
          if (!result.ok()) return RetrySoon("a replica was fenced again or restarted");
          if (--unanswered_ == 0) Adopt();
        }));
  }
}

void Takeover::Adopt() {
  const wire::Fence::Reply* best = nullptr;
  for (const auto& reply : fenced_) {
    if (!reply || reply->standing == Standing::kEmpty) continue;
    if (best == nullptr || reply->history.rank() > best->history.rank()) best = &*reply;
  }
  WEIR_CHECK(best != nullptr);
  std::optional<log::RangeState> state = log::RangeState::Parse(best->state);
  if (!state) return RetrySoon("a replica's state has an unknown format");
  if (state->range.replicas != take_.range.replicas) {
    take_.range = state->range;
    return Attempt();
  }
  Adoption adoption{epoch_, std::move(*state), best->applied, std::move(fenced_)};
  std::exchange(done_, nullptr)(std::move(adoption));
}

void Takeover::RetrySoon(std::string obstacle) {
  obstacle_ = std::move(obstacle);
  phase_.Renew();
  // At random, so that two contenders do not keep fencing each other.
  retry_.After(Duration(lane_.loop.Random() % backoff_.count()));
}

}  // namespace weir::owner
