#include "owner/burial.h"

#include "owner/heir.h"
#include "wire/replica_calls.h"

namespace weir::owner {
namespace {

constexpr Duration kOwnerPatience = 2s;

}  // namespace

void Burial::Begin(Lane& lane, Order order, Task on_heir) {
  std::shared_ptr<Burial>& burial = lane.burials[order.log.range.id];
  const bool is_new = burial == nullptr;
  if (is_new) burial = std::make_shared<Burial>(lane, std::move(order));
  burial->on_heir_ = std::move(on_heir);
  if (is_new) burial->Confirm(burial->order_.keys.start);
}

Burial::Burial(Lane& lane, Order order)
    : lane_(lane), order_(std::move(order)), patience_(lane.loop, [this] { TellHolders(); }) {}

void Burial::Confirm(const std::string& key) {
  const std::optional<Route> route = lane_.directory.Find(key);
  if (!route || route->range.id == order_.log.range.id) return patience_.After(0s);
  patience_.After(kOwnerPatience);
  const Seat& seat = route->owner;
  owner_.emplace(lane_.loop, io::Endpoint{seat.address, io::Service::kOwner, seat.lane, seat.node});
  owner_->Call(wire::Confirm{key},
               [this, key](const rpc::Result<Route>& result) { OnConfirmed(key, result); });
}

void Burial::OnConfirmed(const std::string& key, const rpc::Result<Route>& result) {
  const Descriptor& heir = result.reply.range;
  const bool is_first = key == order_.keys.start;
  if (!result.ok() || (is_first && !IsHeir(heir, order_.log))) return TellHolders();
  served_ = {order_.keys.start, heir.bounds.end};
  served_->EndsBefore(order_.keys.end) ? Confirm(served_->end) : TellHolders();
  if (is_first) std::exchange(on_heir_, nullptr)();
}

// The copy that led here may be left over on a node that no log names.
void Burial::TellHolders() {
  patience_.Cancel();
  owner_.reset();
  if (!served_ && !order_.proven) return End();
  search_.emplace(
      lane_, std::vector<std::string>(),
      [this](const std::string& node, const wire::ReplicaSummary& copy) { Tell(node, copy); },
      [this](const std::set<std::string>& /*missing*/) { End(); });
}

void Burial::Tell(const std::string& node, const wire::ReplicaSummary& copy) {
  const Descriptor& range = copy.route.range;
  if (range.id != order_.log.range.id || !order_.tombstone.Ends(copy.logged_epoch)) return;
  rpc::Caller& calls = lane_.PeerNamed(node).calls();
  if (served_ && !served_->EndsBefore(range.bounds.end)) {
    calls.Call(wire::Bury{range.id, order_.tombstone}, [](const auto& /*result*/) {});
  } else if (order_.proven && copy.standing != wire::Standing::kForgetful) {
    wire::Fence fence{range.id, copy.route.epoch, lane_.options.seat};
    fence.standing_max = wire::Standing::kForgetful;
    calls.Call(fence, [](const auto& /*result*/) {});
  }
}

void Burial::End() { lane_.burials.erase(RangeId{order_.log.range.id}); }

}  // namespace weir::owner
