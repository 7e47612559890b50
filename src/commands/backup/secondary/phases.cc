#include "commands/backup/secondary/phases.h"

#include "client/reads/sweep.h"
#include "common/base/check.h"

namespace weir::backup {

absl::Status Phases::Propose(log::Phase next) {
  WEIR_CHECK(spread_number_ == phase().number);
  next.number = phase().number + 1;
  return Enter(std::move(next), std::nullopt);
}

absl::Status Phases::Demote(const std::string& primary) {
  while (!phase().read_only() || (!primary.empty() && phase().primary != primary))
    WEIR_TRY(Propose({.kind = log::Phase::Kind::kShown, .primary = primary}));
  return absl::OkStatus();
}

absl::Status Phases::Enter(log::Phase phase, std::optional<Bounds> loaded) {
  WEIR_TRY(AskFirst({.phase = std::move(phase), .loaded = std::move(loaded)}));
  while (spread_number_ != first_.phase.number) {
    const absl::StatusOr<log::Phase> latest = Spread();
    WEIR_TRY(latest.status());
    if (latest->number == first_.phase.number) {
      spread_number_ = latest->number;
    } else {
      // The first range has it already, unless a recovery has set that back.
      WEIR_TRY(AskFirst({.phase = *latest}));
    }
  }
  return absl::OkStatus();
}

absl::Status Phases::AskFirst(const wire::EnterPhase& request) {
  return session_.Insist("reach the first range", [&] {
    session_.reads().Ask("", request, [this](const auto& result, client::Link* /*link*/) {
      if (result.ok()) first_ = result.reply.state;
      session_.Finish(result.ok() ? Status{} : client::ToStatus(result.code, result.detail));
    });
  });
}

absl::StatusOr<log::Phase> Phases::Spread() {
  log::Phase latest = phase();
  spoiled_ = 0;
  client::Sweep<wire::EnterPhase> sweep(
      session_.reads(), [&] { session_.Finish(sweep.status()); },
      [&](const Bounds& keys, const wire::EnterPhase::Reply& reply) {
        session_.reads().locator().Confirm(keys.start, reply.route);
        if (reply.state.phase.number > latest.number) latest = reply.state.phase;
        spoiled_ = std::max(spoiled_, reply.state.spoiled);
      });
  WEIR_TRY(session_.Insist("reach all ranges", [&] {
    sweep.Reset();
    sweep.Cover(Bounds{}, {.phase = phase()});
  }));
  return latest;
}

}  // namespace weir::backup
