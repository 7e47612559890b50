#include "compute/owner/transactions/inquirer.h"

namespace weir::owner {

void Inquirer::Stop() {
  waiters_timer_.Cancel();
  age_timer_.Cancel();
}

void Inquirer::AskForWaiters() {
  if (loop_.now() < rests_until_) return waiters_timer_.After(rests_until_ - loop_.now());
  const std::optional<Duration> longest = locks_.LongestWait();
  if (!longest) return;
  if (*longest < kWaitMax) return waiters_timer_.After(kWaitMax - *longest);
  Duration rest{};
  for (const log::IntentId id : state_.intents.ids()) {
    if (asked_.contains(id)) continue;
    const log::Intent intent = state_.intents.At(id);
    if (const std::optional<Rank> rank = locks_.OldestBehind(intent)) Ask(intent, *rank);
    rest += kRestPerLock * std::ssize(intent.locks);
  }
  rests_until_ = loop_.now() + rest;
  waiters_timer_.After(std::max(kWaitMax, rest));
}

void Inquirer::AskAboutOld() {
  stuck_ = std::exchange(old_, state_.intents.ids());
  std::erase_if(stuck_, [this](log::IntentId id) { return !state_.intents.Has(id); });
  for (const log::IntentId id : stuck_) {
    if (!asked_.contains(id)) Ask(state_.intents.At(id), UINT64_MAX);
  }
  if (!old_.empty()) age_timer_.After(kAgePeriod);
}

void Inquirer::Ask(const log::Intent& intent, Rank rank) {
  asked_.insert(intent.id);
  messenger_.Send({.kind = wire::IntentCall::Kind::kAsk,
                   .intent = intent.id,
                   .operations = NamingOnly(intent.home),
                   .own_key = intent.key(),
                   .rank = rank},
                  *this);
}

void Inquirer::OnAnswer(const Messenger::Sent& call, rpc::Code /*code*/,
                        std::string_view /*body*/) {
  asked_.erase(call.intent);
}

}  // namespace weir::owner
