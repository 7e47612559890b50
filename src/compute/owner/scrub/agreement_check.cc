#include "compute/owner/scrub/agreement_check.h"

#include "common/base/lists.h"
#include "compute/owner/scrub/findings.h"

namespace weir::owner {
namespace {

// A member that takes longer is left out.
constexpr Duration kPatience = 500ms;

}  // namespace

AgreementCheck::AgreementCheck(Lane& lane, Replicator& log, Replicator::Waiter done)
    : log_(log), at_(log.commit()), done_(std::move(done)), timer_(lane.loop, [this] { End(); }) {
  log.KeepReadable(at_);
  for (const Follower& follower : log.followers()) {
    if (!follower.member() || !follower.caught_up() || follower.written() < at_) continue;
    ++unanswered_count_;
    ReadPage(follower, log.range().bounds, 0);
  }
  timer_.After(unanswered_count_ > 0 ? kPatience : Duration());
}

AgreementCheck::~AgreementCheck() {
  if (!ended()) done_(false);
}

void AgreementCheck::ReadPage(const Follower& follower, const Bounds& rest, uint64_t sum) {
  const auto on_page = [this, &follower, sum](const rpc::Result<wire::Digest::Reply>& page) {
    const uint64_t total = sum + page.reply.sum;
    if (page.ok() && page.reply.rest) return ReadPage(follower, *page.reply.rest, total);
    if (page.ok()) digests_.push_back({.sum = total, .credence = page.reply.credence});
    if (--unanswered_count_ == 0) End();
  };
  follower.peer().calls().Call(wire::Digest{{follower.ticket(), at_, at_}, rest, kMiB},
                               calls_.Guard(on_page));
}

void AgreementCheck::End() {
  calls_.Renew();
  timer_.Cancel();
  const auto findings = WeighDigests(digests_, log_.range().replicas.size() - log_.CountLost());
  std::exchange(done_, nullptr)(Has(findings, wire::JudgeRows::Finding::kConfirmed));
}

}  // namespace weir::owner
