#include "compute/owner/scrub/comparer.h"

#include <spdlog/spdlog.h>

#include "common/base/counter.h"
#include "common/base/lists.h"

namespace weir::owner {
namespace {

// For each answer. Flushes keep overwritten values meanwhile.
constexpr Duration kPatience = 1s;
constexpr Duration kLagPause = 10ms;
constexpr Duration kPauseMin = 10ms;
constexpr Duration kRepeatPause = 5s;
constexpr Duration kPeriodMax = std::chrono::years(10);
constexpr size_t kDifferenceCountMax = 8;

Counter comparisons("weir_owner_comparisons_total",
                    "Pages of keys whose digests were compared between replicas");
Counter found_differences("weir_owner_differences_total",
                          "Pages of keys that were found to differ between replicas");

Duration FromMs(uint64_t ms) { return 1ms * std::min<int64_t>(ms % INT64_MAX, kPeriodMax / 1ms); }

bool CanBeCompared(const Follower& follower) { return follower.member() && follower.caught_up(); }

// All but those that have the digest of a majority.
std::vector<std::string> OddNodes(const std::map<std::string, uint64_t>& digests) {
  std::map<uint64_t, size_t> counts;
  for (const auto& [node, digest] : digests) ++counts[digest];
  std::vector<std::string> nodes;
  for (const auto& [node, digest] : digests) {
    if (counts[digest] <= digests.size() / 2) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace

Comparer::Comparer(Lane& lane, Replicator& log) : lane_(lane), log_(log) {
  After(lane.options.comparison_delay, [this] { ExchangeNotes(); });
}

std::vector<wire::Difference> Comparer::differences() const {
  std::vector<wire::Difference> differences;
  for (wire::Difference difference : note_.differences) {
    difference.keys = difference.keys.Intersect(log_.range().bounds);
    std::erase_if(difference.nodes,
                  [this](const std::string& node) { return !Has(log_.range().replicas, node); });
    if (!difference.keys.empty() && !difference.nodes.empty()) {
      differences.push_back(std::move(difference));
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
  for (const Follower& follower : log_.followers()) {
    if (!CanBeCompared(follower)) continue;
    ++*unanswered;
    follower.peer().calls().Call(wire::NoteComparison{follower.ticket(), note_},
                                 calls_.Guard([this, unanswered](const auto& result) {
                                   if (result.ok()) Hear(result.reply);
                                   if (--*unanswered == 0) AwaitTurn();
                                 }));
  }
}

void Comparer::Hear(const wire::NoteComparison::Reply& reply) {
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
  if (note_.serial == 0) page_due_ = now + Duration(lane_.loop.Random() % Pause().count());
  page_due_ = std::min(page_due_, now + Pause());
  const Instant due = differences().empty() ? page_due_ : std::min(page_due_, repeat_due_);
  After(due - now, [this] { Begin(); });
}

void Comparer::Begin() {
  if (log_.state().sealed != 0) return;
  if (!log_.serving()) return After(kPatience, [this] { Begin(); });
  const Bounds& bounds = log_.range().bounds;
  note_.differences = differences();
  comparison_ = {log_.commit(), bounds};
  comparison_.is_repeat = !note_.differences.empty() && repeat_due_ <= page_due_;
  if (comparison_.is_repeat) {
    comparison_.keys = note_.differences.front().keys;
  } else if (bounds.Contains(note_.next_key)) {
    comparison_.keys.start = note_.next_key;
  }
  for (const Follower& follower : log_.followers()) comparison_.unasked.push_back(&follower);
  log_.floor().BeginRead(comparison_.at);
  AskNextMember();
}

void Comparer::AskNextMember() {
  calls_.Renew();
  if (comparison_.unasked.empty()) return End();
  const Follower& follower = *comparison_.unasked.back();
  comparison_.unasked.pop_back();
  AskWhenReady(follower, lane_.loop.now() + kPatience);
}

void Comparer::AskWhenReady(const Follower& follower, Instant deadline) {
  if (CanBeCompared(follower) && follower.written() < comparison_.at &&
      lane_.loop.now() < deadline) {
    return After(kLagPause, [this, &follower, deadline] { AskWhenReady(follower, deadline); });
  }
  ReadPage(follower, comparison_.keys, 0);
}

void Comparer::ReadPage(const Follower& follower, const Bounds& rest, uint64_t sum) {
  if (!CanBeCompared(follower) || follower.written() < comparison_.at) return AskNextMember();
  After(kPatience, [this] { AskNextMember(); });
  const auto on_page = [this, &follower, sum](const rpc::Result<wire::Digest::Reply>& page) {
    if (!page.ok()) return AskNextMember();
    if (page.reply.rest) {
      if (comparison_.is_repeat || !comparison_.digests.empty()) {
        return ReadPage(follower, *page.reply.rest, sum + page.reply.sum);
      }
      comparison_.keys.end = page.reply.rest->start;
    }
    comparison_.digests[follower.peer().name()] = sum + page.reply.sum;
    AskNextMember();
  };
  const wire::ReadPoint point{follower.ticket(), comparison_.at, comparison_.at};
  follower.peer().calls().Call(wire::Digest{point, rest, lane_.options.comparison_page_size},
                               calls_.Guard(on_page));
}

void Comparer::End() {
  log_.floor().EndRead(comparison_.at);
  const Instant now = lane_.loop.now();
  if (comparison_.is_repeat) {
    std::ranges::rotate(note_.differences, note_.differences.begin() + 1);
    repeat_due_ = now + kRepeatPause;
  } else {
    page_due_ = now + Pause();
  }
  if (comparison_.digests.size() >= 2) Record(comparison_);
  ++note_.serial;
  ExchangeNotes();
}

void Comparer::Record(const Comparison& comparison) {
  comparisons.Add();
  std::vector<wire::Difference>& known = note_.differences;
  std::vector<std::string> odd = OddNodes(comparison.digests);
  if (comparison.is_repeat) {
    if (comparison.digests.size() < log_.range().replicas.size()) return;
    known.back().nodes = std::move(odd);
    if (known.back().nodes.empty()) repeat_due_ = lane_.loop.now();
    return;
  }
  note_.next_key = comparison.keys.end;
  const auto is_same = [&](const wire::Difference& difference) {
    return difference.nodes == odd && !difference.keys.Intersect(comparison.keys).empty();
  };
  if (odd.empty() || std::ranges::any_of(known, is_same)) return;
  found_differences.Add();
  if (known.size() >= kDifferenceCountMax) return;
  spdlog::error("range {:016x}: at position {}, the rows from {} to {} differ on {}",
                log_.range().id, comparison.at, Printable(comparison.keys.start),
                Printable(comparison.keys.end), fmt::join(odd, " and "));
  known.push_back({comparison.keys, std::move(odd)});
}

}  // namespace weir::owner
