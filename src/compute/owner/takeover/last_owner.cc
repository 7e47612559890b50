#include "compute/owner/takeover/last_owner.h"

#include <cerrno>

#include "common/io/net/socket.h"
#include "protocol/wire/mark_calls.h"

namespace weir::owner {
namespace {

constexpr Duration kPatience = 250ms;

rpc::Caller& CallerFor(Lane& lane, const LaneId& owner) {
  const io::Endpoint endpoint{.lane = owner.lane, .node = owner.node};
  return lane.last_owners.try_emplace({owner.node, owner.lane}, lane.loop, endpoint).first->second;
}

// Otherwise its machine has said that it is not there.
bool MayStillRun(const absl::Status& failure) {
  return absl::IsDeadlineExceeded(failure) || failure == io::SocketError(EHOSTUNREACH) ||
         failure == io::SocketError(ENETUNREACH);
}

}  // namespace

LastOwner::LastOwner(Lane& lane, Route route, Epoch logged_epoch, bool mark_was_missing, Done done)
    : lane_(lane),
      route_(std::move(route)),
      logged_epoch_(logged_epoch),
      mark_was_missing_(mark_was_missing),
      done_(std::move(done)),
      caller_(CallerFor(lane, route_.owner)),
      patience_(lane.loop, [this] { OnSilence(); }) {
  Ask();
}

LastOwner::~LastOwner() {
  if (call_) caller_.Abandon(*call_);
}

void LastOwner::Ask() {
  patience_.After(kPatience);
  if (call_) return;
  caller_.set_address(route_.owner.address);
  call_ = caller_.Call(wire::RecallCommit{route_.range.id}, [this](const auto& result) {
    call_.reset();
    if (result.code == rpc::Code::kLost) return;
    if (result.code == rpc::Code::kUnreachable && MayStillRun(caller_.close_reason())) return;
    End({result.reply.epoch, result.reply.commit});
  });
}

void LastOwner::OnSilence() {
  const Directory& directory = lane_.directory;
  const std::string address = directory.AddressOf(route_.owner.node);
  const bool has_moved = !address.empty() && address != route_.owner.address;
  const bool is_sole_witness =
      mark_was_missing_ || directory.MayHaveLostMarks(route_.range.bounds.start, logged_epoch_);
  insists_ = is_sole_witness && !directory.IsLost(route_.owner.node) && !has_moved;
  insists_ ? Ask() : End({});
}

void LastOwner::End(log::Rank commit) {
  if (call_) caller_.Abandon(*std::exchange(call_, std::nullopt));
  patience_.Cancel();
  insists_ = false;
  std::exchange(done_, nullptr)(commit);
}

}  // namespace weir::owner
