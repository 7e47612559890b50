#include "compute/owner/takeover/cleanup.h"

#include "compute/owner/takeover/successor_range.h"
#include "protocol/wire/replica_calls.h"

namespace weir::owner {

void Cleanup::Begin(Lane& lane, Order order, Task on_successor_range) {
  std::shared_ptr<Cleanup>& cleanup = lane.cleanups[order.log.range.id];
  if (cleanup == nullptr) {
    cleanup = std::make_shared<Cleanup>(lane, std::move(order));
  } else {
    if (order.proven || !cleanup->order_.proven) cleanup->order_ = std::move(order);
    cleanup->check_.Hurry();
  }
  cleanup->on_successor_range_ = std::move(on_successor_range);
}

Cleanup::Cleanup(Lane& lane, Order order)
    : lane_(lane),
      order_(std::move(order)),
      check_(lane, quorum::Purpose::kLeftOver, order_.keys, [this] { OnNews(); }) {}

bool Cleanup::HasSuccessorRange() const {
  return !check_.confirmed().empty() &&
         IsSuccessorRange(check_.confirmed().front().range, order_.log);
}

// The copy that led here may be left over on a node that no log names.
void Cleanup::OnNews() {
  if (HasSuccessorRange() && on_successor_range_) std::exchange(on_successor_range_, nullptr)();
  Epoch promised = 0;
  bool some_stay = false;
  for (const quorum::SeenCopy& seen : check_.copies()) {
    const wire::ReplicaSummary& copy = seen.summary;
    if (copy.route.range.id != order_.log.range.id || !copy.failure.empty() ||
        !order_.removal_mark.Ends(copy.logged_epoch) || told_.contains(seen.node)) {
      continue;
    }
    promised = std::max(promised, copy.route.epoch);
    some_stay = Judge(seen) || some_stay;
  }
  if (check_.surveyed() && (!HasSuccessorRange() || !some_stay)) return End();
  if (!HasSuccessorRange() || promised <= leased_epoch_) return;
  leased_epoch_ = promised;
  RenewLease();
}

bool Cleanup::Judge(const quorum::SeenCopy& seen) {
  const wire::ReplicaSummary& copy = seen.summary;
  const RangeId range = order_.log.range.id;
  const quorum::Freeing freeing = quorum::Freeing::OfLeftOver(copy);
  rpc::Caller& calls = lane_.PeerNamed(seen.node).calls();
  if (HasSuccessorRange() && check_.Allows(freeing)) {
    told_.insert(seen.node);
    calls.Call(wire::Bury{range, order_.removal_mark}, [](const auto& /*result*/) {});
    return false;
  }
  const bool served =
      HasSuccessorRange() && !check_.confirmed().back().range.bounds.EndsBefore(freeing.keys.end);
  if (order_.proven && !served && check_.surveyed() &&
      copy.standing != wire::Standing::kForgetful) {
    wire::Fence fence{range, copy.route.epoch, lane_.options.lane_id};
    fence.known_level = lane_.options.known_level;
    fence.standing_max = wire::Standing::kForgetful;
    calls.Call(fence, [](const auto& /*result*/) {});
  }
  return true;
}

void Cleanup::RenewLease() {
  const RangeId range = order_.log.range.id;
  if (lane_.claimed.contains(range)) return;
  lane_.lease_holder.Claim({range, lane_.options.lane_id.lane, leased_epoch_},
                           order_.log.range.replicas);
}

void Cleanup::End() {
  if (std::exchange(leased_epoch_, 0) != 0) RenewLease();
  lane_.cleanups.erase(RangeId{order_.log.range.id});
}

}  // namespace weir::owner
