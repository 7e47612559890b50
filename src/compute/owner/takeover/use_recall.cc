#include "compute/owner/takeover/use_recall.h"

#include "compute/owner/takeover/last_owner.h"

namespace weir::owner {
namespace {

// The times that arrive are later than the true ones by the time that the calls take.
constexpr Duration kMargin = 100ms;

}  // namespace

UseRecall::UseRecall(Lane& lane, PastUses& past, PastUses::Source source, Instant since)
    : lane_(lane),
      past_(past),
      source_(std::move(source)),
      since_(since),
      known_(lane.key_uses.memory().VolumeIds()),
      caller_(CallerFor(lane, source_.lane)) {
  Ask();
}

UseRecall::~UseRecall() {
  if (call_) caller_.Abandon(*call_);
}

void UseRecall::Ask() {
  patience_.After(source_.patience);
  const Duration age = lane_.loop.ExactNow() - since_ + kMargin;
  const wire::RecallUses request{source_.range, source_.epoch,
                                 static_cast<uint64_t>(std::max<Duration>(age, 0ns) / 1us), known_};
  call_ = caller_.Call(request, [this](const auto& result) { OnAnswer(result); });
}

void UseRecall::OnAnswer(const rpc::Result<wire::RecallUses::Reply>& result) {
  call_.reset();
  if (!result.ok()) return GiveUp();
  if (result.reply.volume.value == 0) {
    patience_.Cancel();
    return past_.Import(result.reply, since_, lane_.loop.ExactNow());
  }
  lane_.key_uses.memory().Import(result.reply);
  known_.push_back(result.reply.volume);
  Ask();
}

void UseRecall::GiveUp() {
  if (call_) caller_.Abandon(*std::exchange(call_, std::nullopt));
  patience_.Cancel();
  past_.DropSource();
}

}  // namespace weir::owner
