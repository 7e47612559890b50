#include "compute/owner/scrub/agreement_check.h"

#include "compute/owner/scrub/findings.h"

namespace weir::owner {
namespace {

// A member that takes longer is left out.
constexpr Duration kPatience = 500ms;

}  // namespace

AgreementCheck::AgreementCheck(Lane& lane, Replicator& log, Replicator::Waiter done)
    : AgreementCheck(lane, log, log.range().bounds, /*presence_only=*/false,
                     [done = std::move(done)](std::optional<bool> has_rows) mutable {
                       done(has_rows.has_value());
                     }) {}

AgreementCheck::AgreementCheck(Lane& lane, Replicator& log, std::string_view key, Done done)
    : AgreementCheck(lane, log, {std::string(key), std::string(key) + '\0'}, /*presence_only=*/true,
                     std::move(done)) {}

AgreementCheck::AgreementCheck(Lane& lane, Replicator& log, const Bounds& keys, bool presence_only,
                               Done done)
    : log_(log),
      at_(log.commit()),
      presence_only_(presence_only),
      done_(std::move(done)),
      timer_(lane.loop, [this] { End(); }) {
  log.KeepReadable(at_);
  for (const Follower& follower : log.followers()) {
    if (!follower.member() || !follower.caught_up() || follower.written() < at_) continue;
    ++unanswered_count_;
    ReadPage(follower, keys, 0);
  }
  timer_.After(unanswered_count_ > 0 ? kPatience : Duration());
}

AgreementCheck::~AgreementCheck() {
  if (!ended()) done_(std::nullopt);
}

void AgreementCheck::ReadPage(const Follower& follower, const Bounds& rest, uint64_t sum) {
  const auto on_page = [this, &follower, sum](const rpc::Result<wire::Digest::Reply>& page) {
    const uint64_t total = sum + page.reply.sum;
    if (page.ok() && page.reply.rest) return ReadPage(follower, *page.reply.rest, total);
    const uint64_t digest = presence_only_ ? std::min<uint64_t>(total, 1) : total;
    if (page.ok()) digests_.push_back({.sum = digest, .credence = page.reply.credence});
    if (--unanswered_count_ == 0) End();
  };
  follower.peer().calls().Call(wire::Digest{{follower.ticket(), at_, at_}, rest, kMiB},
                               calls_.Guard(on_page));
}

void AgreementCheck::End() {
  calls_.Renew();
  timer_.Cancel();
  const auto findings = WeighDigests(digests_, log_.range().replicas.size() - log_.CountLost());
  const auto right = std::ranges::find(findings, wire::JudgeRows::Finding::kConfirmed);
  std::optional<bool> has_rows;
  if (right != findings.end()) has_rows = digests_[right - findings.begin()].sum != 0;
  std::exchange(done_, nullptr)(has_rows);
}

}  // namespace weir::owner
