#include "compute/owner/takeover/last_owner.h"

#include "protocol/wire/mark_calls.h"

namespace weir::owner {
namespace {

constexpr Duration kPatience = 250ms;

}  // namespace

rpc::Caller& CallerFor(Lane& lane, const LaneId& owner) {
  const io::Endpoint endpoint{.lane = owner.lane, .node = owner.node};
  rpc::Caller& caller =
      lane.last_owners.try_emplace({owner.node, owner.lane}, lane.loop, endpoint).first->second;
  caller.set_address(owner.address);
  return caller;
}

LastOwner::LastOwner(Lane& lane, const Route& route, Done done)
    : done_(std::move(done)),
      caller_(CallerFor(lane, route.owner)),
      patience_(lane.loop, [this] { End({}); }) {
  patience_.After(kPatience);
  call_ = caller_.Call(wire::RecallCommit{route.range.id}, [this](const auto& result) {
    call_.reset();
    End({result.reply.epoch, result.reply.commit});
  });
}

LastOwner::~LastOwner() {
  if (call_) caller_.Abandon(*call_);
}

void LastOwner::End(log::Rank commit) {
  if (call_) caller_.Abandon(*std::exchange(call_, std::nullopt));
  patience_.Cancel();
  std::exchange(done_, nullptr)(commit);
}

}  // namespace weir::owner
