#include "client/witnesses.h"

#include <fmt/core.h>

#include <ranges>

#include "protocol/wire/owner_calls.h"

namespace weir::client {
namespace {

constexpr size_t kUsualCount = 2;
constexpr size_t kOverdueCount = 4;
constexpr Duration kLateAfter = 40ms;
// After a partition, TCP alone would take about as long again to resend.
constexpr Duration kSilenceMax = 1s;
// A witness that steps in can rule out a pause only if its clock was read before.
constexpr Duration kSpareReadingPeriod = 5s;
constexpr Duration kRosterPeriod = 1s;
// After so long, ranges are not missed just because their nodes have stalled.
constexpr Duration kMissPatience = 500ms;

Gauge known_nodes("weir_proxy_known_nodes", "Compute nodes that this proxy has heard of.");

bool IsSound(const wire::Vouch::Reply& reply) {
  const auto is_recent = [&](uint64_t time) {
    const Duration age = lease::Distance(time, reply.answered);
    return age >= 0ns && age < 24h;
  };
  return is_recent(reply.asked) && is_recent(reply.contact) &&
         std::ranges::is_sorted(reply.unreached);
}

}  // namespace

Witnesses::Witness::Witness(io::Loop& loop, const std::string& address)
    : caller(loop, {.address = address, .lane = static_cast<uint8_t>(loop.Random())}) {}

Witnesses::Witnesses(io::Loop& loop, const std::vector<std::string>& seeds, OnNodes on_roster)
    : loop_(loop), on_roster_(std::move(on_roster)), known_count_(known_nodes) {
  for (const std::string& address : seeds) seeds_.emplace_back(loop, address);
}

void Witnesses::Ask(Urgency urgency, const OnAnswer& on_answer) {
  const bool overdue = urgency == Urgency::kOverdue;
  const size_t count = overdue ? kOverdueCount : kUsualCount;
  const bool reads_spares = !nodes_.empty() && loop_.now() >= next_spare_reading_;
  if (reads_spares) next_spare_reading_ = loop_.now() + kSpareReadingPeriod;
  const size_t first_count = reads_spares ? kOverdueCount : count;
  AskFirst(nodes_, first_count, urgency, on_answer);
  const bool seeks = misses_since_ && loop_.now() >= *misses_since_ + kMissPatience &&
                     urgency != Urgency::kHastened && nodes_.size() > first_count;
  const size_t sought = seeks ? turn_++ % (nodes_.size() - first_count) : SIZE_MAX;
  size_t index = 0;
  for (Witness& witness : nodes_ | std::views::drop(first_count)) {
    if (index++ == sought || (reads_spares && witness.rank == 0)) Ask(witness, urgency, on_answer);
  }
  const auto has_served = [this](const Witness& witness) {
    return witness.whole_at > loop_.now() - kLateAfter;
  };
  const bool lacks_nodes =
      nodes_.size() < kUsualCount || (overdue && std::ranges::none_of(nodes_, has_served));
  if (lacks_nodes) seeds_count_until_ = loop_.now() + kSpareReadingPeriod;
  if (lacks_nodes || (overdue && loop_.now() < seeds_count_until_))
    AskFirst(seeds_, count, urgency, on_answer);
}

void Witnesses::AskFirst(std::list<Witness>& witnesses, size_t count, Urgency urgency,
                         const OnAnswer& on_answer) {
  auto next = witnesses.begin();
  for (size_t left = std::min(count, witnesses.size()); left > 0; --left) {
    const auto witness = next++;
    if (IsLate(*witness)) witnesses.splice(witnesses.end(), witnesses, witness);
  }
  for (Witness& witness : witnesses | std::views::take(count)) Ask(witness, urgency, on_answer);
}

void Witnesses::Ask(Witness& witness, Urgency urgency, const OnAnswer& on_answer) {
  if (SilenceOf(witness) >= kSilenceMax) witness.caller.Reset();
  if (witness.caller.waiting() == 0) witness.silent_since = loop_.now();
  const wire::Vouch question{.at_once = urgency != Urgency::kRoutine};
  const Instant asked = loop_.now();
  witness.caller.Call(question, [this, &witness, asked, on_answer](const auto& result) {
    const wire::Vouch::Reply& reply = result.reply;
    const bool in_touch = result.ok() && reply.in_touch && IsSound(reply);
    witness.silent_since = loop_.now();
    witness.failed = !in_touch;
    if (!in_touch) {
      const std::string cause = result.ok()
                                    ? witness.address() + " is out of touch with the memory nodes"
                                    : std::string(result.detail);
      obstacle_ = absl::IsUnauthenticated(witness.caller.close_reason())
                      ? absl::UnauthenticatedError(cause)
                      : absl::UnavailableError(cause);
      return;
    }
    if (reply.role.value.term > role_.term) role_ = reply.role.value;
    const lease::Reading reading{reply.answered, asked, loop_.ExactNow(),
                                 lease::Distance(reply.asked, reply.answered)};
    // As if the question had taken no time on its way, which errs early.
    const Instant at = asked + lease::Distance(reply.asked, reply.contact);
    lease::Contact contact{std::min(at, reading.answered), reply.unreached, reply.stranded};
    if (const auto& informed = reply.informed.value) {
      contact.informed_at =
          asked - std::clamp<Duration>(lease::Distance(*informed, reply.asked), 0ns, 24h * 365);
    }
    const bool is_whole = reply.unreached.empty();
    witness.whole_at = is_whole ? loop_.now() : Instant::min();
    const bool was_sought = misses_since_.has_value() && is_whole;
    misses_since_ = is_whole ? std::nullopt : std::optional(misses_since_.value_or(loop_.now()));
    if (was_sought) Sort();
    // Each lane has a clock of its own.
    on_answer(fmt::format("{}/{}", witness.address(), witness.caller.endpoint().lane), reading,
              contact);
    AskForRoster(witness);
  });
}

Duration Witnesses::SilenceOf(const Witness& witness) const {
  return witness.caller.waiting() > 0 ? loop_.now() - witness.silent_since : 0ns;
}

bool Witnesses::IsLate(const Witness& witness) const {
  return witness.failed || SilenceOf(witness) >= kLateAfter;
}

// Those that have answered lately come first, as only they can rule out a pause.
void Witnesses::Sort() {
  const auto rank = [this](const Witness& witness) {
    const bool is_whole = witness.whole_at > loop_.now() - 2 * kSpareReadingPeriod;
    return std::tuple(IsLate(witness), !is_whole, witness.rank);
  };
  nodes_.sort([&](const Witness& one, const Witness& other) { return rank(one) < rank(other); });
}

void Witnesses::AskForRoster(Witness& witness) {
  if (loop_.now() < next_roster_) return;
  next_roster_ = loop_.now() + kRosterPeriod;
  witness.caller.Call(wire::Roster{}, [this](const auto& result) {
    if (result.ok() && !result.reply.nodes.empty()) TakeRoster(result.reply.nodes);
  });
}

void Witnesses::TakeRoster(const std::vector<RunningNode>& nodes) {
  for (const RunningNode& node : nodes) {
    if (std::ranges::count(nodes_, node.address, &Witness::address) > 0) continue;
    // At a random place, so that many processes spread their questions.
    const auto place = static_cast<ptrdiff_t>(loop_.Random() % (nodes_.size() + 1));
    nodes_.emplace(std::next(nodes_.begin(), place), loop_, node.address);
  }
  for (Witness& witness : nodes_) {
    const auto found = std::ranges::find(nodes, witness.address(), &RunningNode::address);
    const auto place = static_cast<size_t>(found - nodes.begin());
    witness.rank = found == nodes.end() ? SIZE_MAX : place < kOverdueCount ? 0 : place;
  }
  Sort();
  on_roster_(nodes);
  // One that still answers may only have lost etcd.
  nodes_.remove_if([&](const Witness& witness) {
    return witness.failed &&
           std::ranges::count(nodes, witness.address(), &RunningNode::address) == 0;
  });
  known_count_.Set(std::ssize(nodes_));
}

}  // namespace weir::client
