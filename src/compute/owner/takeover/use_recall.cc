#include "compute/owner/takeover/use_recall.h"

#include "compute/owner/takeover/last_owner.h"

namespace weir::owner {
namespace {

// The times that arrive are later than the true ones by the time that the calls take.
constexpr Duration kMargin = 100ms;
// The writes wait meanwhile, and a frozen lane should not make them much later than they are.
constexpr Duration kPatienceMin = 250ms;
constexpr Duration kPatienceMax = 3s;
constexpr size_t kLaneCountMax = 32;

}  // namespace

UseRecall::UseRecall(Lane& lane, PastUses& past, PastUses::Source source, Instant since)
    : lane_(lane),
      past_(past),
      source_(std::move(source)),
      since_(since),
      known_(lane.key_uses.memory().VolumeIds()) {
  Ask();
}

UseRecall::~UseRecall() {
  if (call_) caller_->Abandon(*call_);
}

void UseRecall::Ask() {
  const Duration age = lane_.loop.ExactNow() - since_ + kMargin;
  patience_.After(std::clamp(age, kPatienceMin, kPatienceMax));
  const wire::RecallUses request{source_.range, source_.epoch,
                                 static_cast<uint64_t>(std::max<Duration>(age, 0ns) / 1us), known_};
  caller_ = &CallerFor(lane_, source_.lane);
  call_ = caller_->Call(request, [this](const auto& result) { OnAnswer(result); });
}

void UseRecall::AskElsewhere() {
  std::vector<LaneId> lanes = {lane_.options.lane_id};
  for (const RunningNode& node : lane_.directory.Roster()) {
    for (uint32_t lane = 0; lane < node.lane_count; ++lane)
      lanes.push_back({node.name, lane, node.address});
  }
  if (guess_count_ >= std::min(lanes.size(), kLaneCountMax)) return GiveUp();
  source_.lane = lanes[guess_count_++];
  Ask();
}

void UseRecall::OnAnswer(const rpc::Result<wire::RecallUses::Reply>& result) {
  call_.reset();
  if (!result.ok()) return result.code == rpc::Code::kExpired ? AskElsewhere() : GiveUp();
  const wire::RecallUses::Reply& reply = result.reply;
  if (reply.volume.value != 0) {
    lane_.key_uses.memory().Import(result.reply);
    known_.push_back(reply.volume);
    return Ask();
  }
  const Instant now = lane_.loop.ExactNow();
  past_.ImportIntervals(reply, now);
  rest_.Merge(Use::FromWire(reply.rest, now));
  inherited_ = Use::FromWire(reply.inherited, now);
  if (++answered_count_ == kLaneCountMax || !reply.source || inherited_.last() < since_)
    return End();
  source_ = *reply.source;
  guess_count_ = 0;
  Ask();
}

void UseRecall::GiveUp() {
  if (call_) caller_->Abandon(*std::exchange(call_, std::nullopt));
  has_given_up_ = true;
  End();
}

// A pause may have made the answers seem older than they are. So they count only once it would have
// been found.
void UseRecall::End() {
  patience_.Cancel();
  if (answered_count_ == 0) return Apply();
  lane_.lease_holder.lease_periods().AfterConfirming(lane_.loop.ExactNow(), lane_.loop,
                                                     lifetime_.Guard([this] { Apply(); }));
}

void UseRecall::Apply() {
  is_running_ = false;
  rest_.Merge(inherited_);
  if (answered_count_ > 0) past_.EndRecall(rest_, since_);
  if (has_given_up_) past_.DropSource();
}

}  // namespace weir::owner
