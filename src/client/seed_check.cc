#include "client/seed_check.h"

#include "io/handshake.h"

namespace weir::client {
namespace {

// From the first answer.
constexpr Duration kMinorityWait = 250ms;

}  // namespace

SeedCheck::Verdict SeedCheck::Note(const Link& seed, rpc::Code code) {
  const bool answered = rpc::IsReply(code);
  if (answered && !first_answer_) first_answer_ = loop_.now();
  if (answered) answered_.insert(&seed);
  if (!answered && io::IsOtherCluster(seed.close_reason())) {
    return std::erase(unheard_, &seed) > 0 ? Verdict::kMixed : Verdict::kOpen;
  }
  // One that was away before the first answer may have started since.
  if (first_answer_ || seed.denied()) std::erase(unheard_, &seed);
  if (!first_answer_) return Verdict::kOpen;
  const bool over = unheard_.empty() || (answered_.size() > unheard_.size() &&
                                         loop_.now() >= *first_answer_ + kMinorityWait);
  return over ? Verdict::kPassed : Verdict::kOpen;
}

}  // namespace weir::client
