#include "commands/backup/secondary/phases.h"

#include <fmt/ranges.h>

#include <set>

#include "commands/backup/continuous/folder.h"
#include "common/base/check.h"
#include "control/etcd/registry.h"

namespace weir::backup {
namespace {

// What intervals leave out that are in order and apart.
std::string DescribeGaps(const std::vector<Bounds>& intervals) {
  std::vector<std::string> gaps;
  std::string start;
  for (const Bounds& keys : intervals) {
    if (start < keys.start) gaps.push_back(DescribeKeys({start, keys.start}));
    start = keys.end;
  }
  if (intervals.empty() || !start.empty()) gaps.push_back(DescribeKeys({start, ""}));
  return fmt::format("{}", fmt::join(gaps, ", "));
}

}  // namespace

absl::Status Phases::Propose(log::Phase next) {
  WEIR_CHECK(spread_ == phase().rank());
  WEIR_CHECK(phase().read_only() || phase().Then(next) == phase().Demoted());
  return Enter({.phase = phase().Then(std::move(next)), .after = phase().rank()});
}

absl::Status Phases::Demote(const std::string& primary, uint64_t folder) {
  const auto is_bound = [&] {
    return primary.empty() || (phase().primary == primary && phase().folder == folder);
  };
  do {
    WEIR_TRY(DemoteEach());
    WEIR_TRY(Refresh());
    // Some ranges may have logged any time up to now, and all must have the same.
    if (phase().read_only() && !is_bound()) {
      WEIR_TRY(Propose({.kind = log::Phase::Kind::kShown,
                        .primary = primary,
                        .folder = folder,
                        .expired = kEndOfTime}));
    }
  } while (!phase().read_only() || !is_bound());
  return absl::OkStatus();
}

absl::Status Phases::RecordRole() {
  for (Retries retries(target_, worker_pool_); recorded_term_ < phase().term;) {
    const absl::StatusOr<log::Phase> hint = control::RaisePhase(etcd_, phase());
    if (hint.ok()) {
      recorded_term_ = hint->term;
    } else {
      WEIR_TRY(retries.OnFailure("note in etcd that the cluster is read-only", Status::Code::kBusy,
                                 std::string(hint.status().message())));
    }
  }
  return absl::OkStatus();
}

// The first answer is enough to begin, so no range waits for one that is out of service.
absl::Status Phases::DemoteEach() {
  log::Phase carried;
  std::vector<Bounds> reached;
  client::Sweep<wire::EnterPhase> sweep(
      session_.reads(), [&] { session_.Finish(sweep.status()); },
      [&](const Bounds& keys, const wire::EnterPhase::Reply& reply) {
        session_.reads().locator().Confirm(keys.start, reply.route);
        const log::Phase& found = reply.state.phase;
        if (found.read_only()) log::Unite(reached, keys);
        log::Phase next = found.read_only() ? found : found.Demoted();
        if (next.rank() <= carried.rank()) return;
        carried = std::move(next);
        CoverEachRange(sweep, carried);
      });
  absl::Status status = session_.Insist("reach all ranges", [&] {
    sweep.Reset();
    CoverEachRange(sweep, carried);
  });
  if (!absl::IsUnavailable(status) || reached == std::vector{Bounds{}}) return status;
  // Only a phase that some range is in, or a promotion would find nothing to undo.
  const bool is_noted = !reached.empty() && control::RaisePhase(etcd_, carried).ok();
  return absl::UnavailableError(fmt::format(
      "{} may still take writes{}, and no others: {}", DescribeGaps(reached),
      is_noted ? " on a compute node that misses etcd" : "", std::string(status.message())));
}

absl::StatusOr<log::Phase> Phases::Peek() {
  std::optional<log::Phase> latest;
  client::Sweep<wire::EnterPhase> sweep(
      session_.reads(), [&] { session_.Finish(latest ? Status{} : sweep.status()); },
      [&](const Bounds& /*keys*/, const wire::EnterPhase::Reply& reply) {
        if (!latest || reply.state.phase.rank() > latest->rank()) latest = reply.state.phase;
      });
  WEIR_TRY(session_.Insist("reach any range", [&] {
    sweep.Reset();
    CoverEachRange(sweep, {});
  }));
  return *latest;
}

// A sweep by itself finds no range behind one that is not served.
void Phases::CoverEachRange(client::Sweep<wire::EnterPhase>& sweep, const log::Phase& phase) const {
  std::set<std::string> starts = {""};
  for (const control::RangeStatus& range : target_.ranges)
    starts.insert(range.route.range.bounds.start);
  const auto state = target_.mirror->state();
  for (const auto& [id, route] : state->routes) starts.insert(route.range.bounds.start);
  for (auto start = starts.begin(); start != starts.end(); ++start) {
    const auto end = std::next(start);
    sweep.Cover({*start, end == starts.end() ? "" : *end}, {.phase = phase});
  }
}

absl::Status Phases::Enter(const wire::EnterPhase& request) {
  WEIR_TRY(AskFirst(request));
  while (spread_ != phase().rank()) {
    const absl::StatusOr<log::Phase> latest = Spread();
    WEIR_TRY(latest.status());
    if (latest->rank() == phase().rank()) {
      spread_ = latest->rank();
    } else {
      // The first range has it already, unless it was recovered or has missed a demotion.
      WEIR_TRY(AskFirst({.phase = *latest}));
    }
  }
  return phase().follows() ? RecordRole() : absl::OkStatus();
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
  shows_point_ = true;
  client::Sweep<wire::EnterPhase> sweep(
      session_.reads(), [&] { session_.Finish(sweep.status()); },
      [&](const Bounds& keys, const wire::EnterPhase::Reply& reply) {
        session_.reads().locator().Confirm(keys.start, reply.route);
        if (reply.state.phase.rank() > latest.rank()) latest = reply.state.phase;
        spoiled_ = std::max(spoiled_, reply.state.spoiled);
        shows_point_ = shows_point_ && reply.shows;
      });
  WEIR_TRY(session_.Insist("reach all ranges", [&] {
    sweep.Reset();
    sweep.Cover(Bounds{}, {.phase = phase()});
  }));
  return latest;
}

}  // namespace weir::backup
