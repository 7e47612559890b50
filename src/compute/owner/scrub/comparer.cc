#include "compute/owner/scrub/comparer.h"

#include <spdlog/spdlog.h>

#include "common/base/counter.h"
#include "common/base/lists.h"
#include "compute/owner/scrub/findings.h"

namespace weir::owner {
namespace {

using Finding = wire::JudgeRows::Finding;

// For each answer. Flushes keep overwritten values meanwhile.
constexpr Duration kPatience = 1s;
constexpr Duration kLagPause = 10ms;
constexpr Duration kPauseMin = 10ms;
constexpr Duration kRepeatPause = 5s;
constexpr Duration kPeriodMax = std::chrono::years(10);
constexpr size_t kPageSizeStep = 4;

Counter comparisons("weir_owner_comparisons_total",
                    "Pages of keys whose digests were compared between replicas");
Counter found_differences("weir_owner_differences_total",
                          "Pages of keys that were found to differ between replicas");

Duration FromMs(uint64_t ms) { return 1ms * std::min<int64_t>(ms % INT64_MAX, kPeriodMax / 1ms); }

bool CanBeCompared(const Follower& follower) { return follower.member() && follower.caught_up(); }

}  // namespace

Comparer::Comparer(Lane& lane, Replicator& log) : lane_(lane), log_(log) {
  After(lane.options.comparison_delay, [this] { ExchangeNotes(); });
}

std::vector<wire::Difference> Comparer::differences() const {
  std::vector<wire::Difference> differences;
  for (const auto& [node, parts] : disputed_) {
    for (const Bounds& part : parts) {
      const Bounds keys = part.Intersect(log_.range().bounds);
      if (!keys.empty() && Has(log_.range().replicas, node)) differences.push_back({keys, {node}});
    }
  }
  return differences;
}

void Comparer::After(Duration delay, Task step) {
  step_ = std::move(step);
  timer_.After(delay);
}

void Comparer::ExchangeNotes() {
  note_.wait_ms = std::max(page_due_ - lane_.loop.now(), Duration()) / 1ms;
  period_ = {};
  bytes_ = 0;
  After(kPatience, [this] { AwaitTurn(); });
  const auto unanswered = std::make_shared<size_t>();
  unheard_count_ = 0;
  for (const Follower& follower : log_.followers()) {
    if (follower.role() != Follower::Role::kRetired) ++unheard_count_;
    if (!CanBeCompared(follower)) continue;
    ++*unanswered;
    follower.peer().calls().Call(wire::NoteComparison{follower.ticket(), note_},
                                 calls_.Guard([this, &follower, unanswered](const auto& result) {
                                   if (result.ok()) Hear(follower.peer().name(), result.reply);
                                   if (--*unanswered == 0) AwaitTurn();
                                 }));
  }
}

void Comparer::Hear(const std::string& node, const wire::NoteComparison::Reply& reply) {
  --unheard_count_;
  disputed_[node] = reply.disputed;
  period_ = std::max(period_, FromMs(reply.scrub_period_ms));
  bytes_ = std::max(bytes_, reply.bytes);
  if (reply.note.serial <= note_.serial) return;
  note_ = reply.note;
  page_due_ = lane_.loop.now() + FromMs(note_.wait_ms);
}

Duration Comparer::Pause() const {
  const uint64_t page_count = bytes_ / lane_.options.comparison_page_size + 1;
  return std::max(Duration(period_.count() / page_count), kPauseMin);
}

void Comparer::AwaitTurn() {
  calls_.Renew();
  if (period_ == 0s) return After(lane_.options.comparison_delay, [this] { ExchangeNotes(); });
  const Instant now = lane_.loop.now();
  // Ranges that start together must not take their turns together.
  if (page_due_ == Instant()) page_due_ = now + Duration(lane_.loop.Random() % Pause().count());
  page_due_ = std::min(page_due_, now + Pause());
  const Instant due = DisputedFrom("") ? std::min(page_due_, repeat_due_) : page_due_;
  // A copy that is away or being filled may come with disputed keys.
  if (unheard_count_ > 0 && due > now + kRepeatPause) {
    return After(kRepeatPause, [this] { ExchangeNotes(); });
  }
  After(due - now, [this] { Begin(); });
}

std::optional<Bounds> Comparer::DisputedFrom(const std::string& key) const {
  std::optional<Bounds> first;
  for (const wire::Difference& difference : differences()) {
    const Bounds keys = difference.keys.Intersect({key, ""});
    if (!keys.empty() && (!first || keys.start < first->start)) first = keys;
  }
  return first;
}

void Comparer::Begin() {
  if (log_.state().sealed != 0) return;
  if (!log_.serving()) return After(kPatience, [this] { Begin(); });
  const Bounds& bounds = log_.range().bounds;
  comparison_ = {log_.commit(), bounds};
  if (!DisputedFrom(repeat_from_)) repeat_from_.clear();
  const std::optional<Bounds> disputed = DisputedFrom(repeat_from_);
  if (disputed && repeat_due_ <= page_due_) {
    comparison_.is_repeat = true;
    comparison_.keys = *disputed;
  } else if (bounds.Contains(note_.next_key)) {
    comparison_.keys.start = note_.next_key;
  }
  comparison_.positions = {comparison_.at};
  for (const wire::Difference& difference : differences()) {
    const Bounds keys = difference.keys.Intersect(comparison_.keys);
    for (const log::Pin& pin : log_.state().pins) {
      if (!keys.empty() && !keys.Intersect(pin.bounds).empty() &&
          !Has(comparison_.positions, pin.position)) {
        comparison_.positions.push_back(pin.position);
      }
    }
  }
  // The dispute may end without a look at any other position.
  if (DisputedFrom("")) log_.floor().ended_pins().BarUpTo(comparison_.at - 1);
  for (const Follower& follower : log_.followers()) comparison_.unasked.push_back(&follower);
  log_.floor().BeginRead(comparison_.at);
  AskNextMember();
}

void Comparer::AskNextMember() {
  calls_.Renew();
  if (comparison_.unasked.empty()) return TellFindings();
  const Follower& follower = *comparison_.unasked.back();
  comparison_.unasked.pop_back();
  AskWhenReady(follower, lane_.loop.now() + kPatience);
}

void Comparer::AskWhenReady(const Follower& follower, Instant deadline) {
  if (CanBeCompared(follower) && follower.written() < comparison_.at &&
      lane_.loop.now() < deadline) {
    return After(kLagPause, [this, &follower, deadline] { AskWhenReady(follower, deadline); });
  }
  ReadPage(follower, 0, comparison_.keys, 0);
}

void Comparer::ReadPage(const Follower& follower, size_t position_index, const Bounds& rest,
                        uint64_t sum) {
  if (!CanBeCompared(follower) || follower.written() < comparison_.at) return AskNextMember();
  After(kPatience, [this] { AskNextMember(); });
  const bool sets_keys = comparison_.digests.empty() && position_index == 0;
  const auto on_page = [=, this, &follower](const rpc::Result<wire::Digest::Reply>& page) {
    if (!page.ok()) return AskNextMember();
    const uint64_t total = sum + page.reply.sum;
    if (page.reply.rest) {
      if (!sets_keys) return ReadPage(follower, position_index, *page.reply.rest, total);
      comparison_.keys.end = page.reply.rest->start;
    }
    if (position_index + 1 < comparison_.positions.size()) {
      return ReadPage(follower, position_index + 1, comparison_.keys, total);
    }
    comparison_.answered.push_back(&follower);
    comparison_.tickets.push_back(follower.ticket());
    comparison_.digests.push_back({.sum = total, .credence = page.reply.credence});
    AskNextMember();
  };
  const wire::ReadPoint point{follower.ticket(), comparison_.at,
                              comparison_.positions[position_index]};
  const bool sets_repeat = comparison_.is_repeat && sets_keys;
  const size_t size = sets_repeat ? repeat_page_size_ : lane_.options.comparison_page_size;
  follower.peer().calls().Call(wire::Digest{point, rest, size}, calls_.Guard(on_page));
}

void Comparer::TellFindings() {
  log_.floor().EndRead(comparison_.at);
  const std::vector<Finding> findings =
      WeighDigests(comparison_.digests, log_.range().replicas.size());
  for (size_t i = 0; i < findings.size(); ++i) {
    const bool is_against = findings[i] != Finding::kConfirmed;
    Peer& peer = comparison_.answered[i]->peer();
    if (is_against) {
      ++comparison_.untold_count;
      disputed_[peer.name()] = {comparison_.keys};  // Until it answers a note.
    }
    peer.calls().Call(wire::JudgeRows{comparison_.tickets[i], comparison_.keys, findings[i]},
                      calls_.Guard([this, is_against](const auto& result) {
                        if (is_against && result.ok() && --comparison_.untold_count == 0) End();
                      }));
  }
  comparison_.differs = comparison_.untold_count > 0;
  if (!comparison_.differs) return End();
  LogDifference(findings);
  // One that was not compared, such as a learner, may have been filled from a wrong copy.
  for (const Follower& follower : log_.followers()) {
    if (!follower.attached() || Has(comparison_.answered, &follower)) continue;
    follower.peer().calls().Call(
        wire::JudgeRows{follower.ticket(), comparison_.keys, Finding::kDisputed},
        [](const auto& /*result*/) {});
  }
  After(kPatience, [this] { End(); });
}

void Comparer::LogDifference(std::span<const Finding> findings) const {
  if (comparison_.is_repeat && !Has(findings, Finding::kOutvoted)) return;
  std::vector<std::string> odd;
  for (size_t i = 0; i < findings.size(); ++i) {
    if (findings[i] != Finding::kConfirmed) odd.push_back(comparison_.answered[i]->peer().name());
  }
  found_differences.Add();
  spdlog::error("range {:016x}: at position {}, the rows from {} to {} differ on {}",
                log_.range().id, comparison_.at, Printable(comparison_.keys.start),
                Printable(comparison_.keys.end), fmt::join(odd, " and "));
}

void Comparer::End() {
  calls_.Renew();
  // An idle range would not notice that an outvoted replica has revoked its ticket.
  if (comparison_.differs) log_.NextRound();
  const bool compared = comparison_.digests.size() >= 2;
  comparisons.Add(compared ? 1 : 0);
  if (comparison_.is_repeat) {
    EndRepeat();
  } else if (comparison_.untold_count == 0) {
    page_due_ = lane_.loop.now() + Pause();
    if (compared) note_.next_key = comparison_.keys.end;
  }
  ++note_.serial;
  ExchangeNotes();
}

void Comparer::EndRepeat() {
  repeat_due_ = lane_.loop.now() + kPauseMin;
  if (comparison_.differs && repeat_page_size_ >= kPageSizeStep) {
    repeat_page_size_ /= kPageSizeStep;
    return;
  }
  const size_t size_max = lane_.options.comparison_page_size;
  repeat_page_size_ = std::min(repeat_page_size_ * kPageSizeStep, size_max);
  repeat_from_ = comparison_.keys.end;
  if (repeat_from_.empty() || !DisputedFrom(repeat_from_)) {
    repeat_due_ = lane_.loop.now() + kRepeatPause;
  }
}

}  // namespace weir::owner
