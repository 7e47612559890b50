#include "testing/sim/actors/feed_reader.h"
#include "testing/sim/checks/clock_refusals.h"

#include <charconv>

#include "client/router.h"
#include "common/base/counter.h"
#include "testing/sim/scenarios/tally.h"

namespace weir::sim {
namespace {

Counter changes("weir_sim_feed_changes_total", "Changes that simulated readers of the feed got.");
Counter comparisons("weir_sim_feed_comparisons_total",
                    "Times that rows rebuilt from the feed were found equal to a snapshot's.");
Counter expiries("weir_sim_feed_expiries_total", "Simulated feeds that had to be opened anew.");

}  // namespace

FeedReader::FeedReader(Network& network, const Settings& settings, const Recorder& recorder,
                       std::function<bool()> may_expire)
    : Node(network, settings, "feed-reader"),
      recorder_(recorder),
      may_expire_(std::move(may_expire)),
      absence_max_(chance().Spread(settings.storm_length / 50, 4 * settings.storm_length)),
      // A snapshot keeps its ranges from being joined.
      comparison_odds_(chance().OneIn(2) ? 0 : chance().Spread(2, 32)),
      loop_(process_.emplace(network, host_).AddLoop()),
      timer_(loop_, [this] { Step(); }) {
  const History& history = recorder.history();
  const size_t first = chance().OneIn(3) ? chance().Below(history.keys.size() - 1) : 0;
  if (first > 0) got_.interval.start = history.keys[first];
  if (chance().OneIn(3)) {
    got_.interval.end = history.keys[chance().Between(first + 1, history.keys.size() - 1)];
  }
  loop_.Post([this] { Step(); });
}

void FeedReader::Finish() {
  finishing_ = true;
  got_.end_call = history_.calls.size();
  loop_.Post([this] {
    if (timer_.armed()) timer_.After(0s);
  });
}

std::vector<std::string> FeedReader::Addresses() const {
  std::vector<std::string> addresses(settings_.compute_count);
  for (size_t i = 0; i < addresses.size(); ++i) addresses[i] = fmt::format("compute-{}", i);
  return addresses;
}

void FeedReader::Step() {
  if (store_ == nullptr || chance().OneIn(16)) store_ = client::MakeRouter(loop_, Addresses());
  if (cursor_.empty() || finishing_ || chance().OneIn(comparison_odds_)) return OpenSnapshot();
  chance().OneIn(8) ? OpenCursor() : Read(std::nullopt);
}

void FeedReader::Pause() {
  if (!snapshot_.empty()) {
    return store_->CloseSnapshot(std::exchange(snapshot_, ""), [this](Status) { Pause(); });
  }
  if (done_) return;
  const Duration brief = settings_.storm_length / 100;
  timer_.After(cursor_.empty() || finishing_ ? brief : chance().Spread(brief, absence_max_));
}

bool FeedReader::GoesOn(Status status) {
  if (status.ok()) return true;
  last_failure_ = status.message;
  world().Note("the feed's reader is told: {}", status.message);
  if (status.code == Status::Code::kInvalid) world().Fail("the feed refuses: " + last_failure_);
  Pause();
  return false;
}

void FeedReader::OpenSnapshot() {
  is_last_snapshot_ = finishing_;
  const auto ttl = ceil<std::chrono::milliseconds>(finishing_ ? 20s : settings_.storm_length);
  const auto on_open = [this](Status status, std::string_view id) {
    if (status.message == client::kClocksApart.message) {
      if (!ClocksMayRefuseRead(world(), /*all_are_up=*/false))
        world().Fail("a snapshot is refused for clocks that are right");
      opener_.emplace(loop_, Addresses());
    }
    if (!GoesOn(status)) return;
    snapshot_ = id;
    OpenCursor();
  };
  if (!opener_) return store_->OpenSnapshot({got_.interval.start, got_.interval.end, ttl}, on_open);
  opener_->reads
      .Add<client::Opening>(got_.interval, ttl, opener_->allowance, on_open, client::KeepLog::kYes,
                            client::OneTime::kNo)
      .Start();
}

void FeedReader::OpenCursor() {
  FeedQuery query{got_.interval.start, got_.interval.end};
  if (!snapshot_.empty()) query.snapshot = snapshot_;
  store_->OpenFeed(query, [this](Status status, std::string_view cursor) {
    if (!GoesOn(status)) return;
    cursor_.empty() ? ScanSnapshot(std::string(cursor)) : Read(std::string(cursor));
  });
}

void FeedReader::Read(const std::optional<std::string>& until) {
  const uint64_t limit = finishing_ ? chance().Spread(64, 1024) : chance().Spread(1, 256);
  const std::chrono::milliseconds wait(chance().OneIn(4) ? chance().Spread(1, 64) : 0);
  store_->ReadFeed({cursor_, limit, wait, until}, [=, this](Status status, const FeedPage& page) {
    if (status.code == Status::Code::kExpired) {
      if (!may_expire_()) world().Fail("the feed has expired without cause");
      expiries.Add();
      cursor_.clear();
    }
    if (!GoesOn(status)) return;
    OnPage(page, limit);
    if (!page.caught_up && (until || !chance().OneIn(4))) return Read(until);
    snapshot_.empty() ? Pause() : ScanSnapshot(cursor_);
  });
}

void FeedReader::OnPage(const FeedPage& page, uint64_t limit) {
  world().Note("the feed gives {} changes", page.changes.size());
  const size_t count_before = got_.batches.size();
  for (const Change& change : page.changes) {
    if (std::exchange(is_between_batches_, change.ends_transaction)) got_.batches.emplace_back();
    Apply(change);
  }
  changes.Add(page.changes.size());
  if (!is_between_batches_ && (page.caught_up || settings_.linked_group_count == 1))
    world().Fail("a page of the feed ends inside a transaction");
  if (page.changes.empty() && !page.caught_up) world().Fail("an empty page is not at the end");
  if (page.changes.size() > limit && got_.batches.size() > count_before + 1) {
    world().Fail("a page of the feed is over its limit");
  }
  cursor_ = page.cursor;
}

void FeedReader::Apply(const Change& change) {
  const std::string key(change.key);
  if (!got_.interval.Contains(key)) world().Fail("the feed gave another interval's key " + key);
  if (change.kind == Change::Kind::kErase) {
    rows_.erase(key);
  } else if (change.kind == Change::Kind::kPut) {
    Keep(key, change.value, change.expires_at_ms);
    if (change.expires_at_ms != 0 || TallyKind(key)) return;
    std::from_chars(change.value.begin(), change.value.end(), got_.batches.back().emplace_back());
  } else {
    const Bounds keys{key, std::string(change.end)};
    for (auto row = rows_.lower_bound(key); row != rows_.end() && keys.Contains(row->first);) {
      Kept& kept = row->second;
      kept.may_be_gone = !kept.deadline;
      const bool is_gone = change.kind == Change::Kind::kEraseRange ||
                           (kept.deadline > 0 && kept.deadline <= change.expires_at_ms);
      row = is_gone ? rows_.erase(row) : std::next(row);
    }
  }
}

void FeedReader::Keep(const std::string& key, std::string_view value,
                      std::optional<int64_t> deadline) {
  const Kept old = std::exchange(rows_[key], {std::string(value), deadline});
  const std::optional<Operation::Kind> kind = TallyKind(key);
  if (!kind) return;
  const uint64_t old_bits = ReadTally(*kind, old.value).value_or(0);
  const uint64_t bits = ReadTally(*kind, value).value_or(0);
  if ((old_bits & ~bits) != 0) world().Fail("the feed takes an addition back from " + key);
  const KeyId id = std::ranges::lower_bound(history_.keys, key) - history_.keys.begin();
  for (const ValueId addition : WritesShownBy(TallyValue(id, bits & ~old_bits)))
    got_.batches.back().push_back(addition);
}

void FeedReader::ScanSnapshot(const std::string& cursor) {
  store_->Scan({.start = got_.interval.start, .end = got_.interval.end, .snapshot = snapshot_},
               [this, cursor](Status status, std::span<const Row> rows) {
                 if (!GoesOn(status)) return;
                 if (cursor_.empty()) {
                   cursor_ = cursor;
                   rows_.clear();
                   got_.batches = {{}};
                   is_between_batches_ = true;
                   for (const auto& [key, value] : rows)
                     Keep(std::string(key), value, std::nullopt);
                   got_.first_call = history_.calls.size();
                 } else {
                   Compare(rows);
                 }
                 Pause();
               });
}

void FeedReader::Compare(std::span<const Row> rows) {
  std::map<std::string_view, std::string_view> left;
  for (const auto& [key, value] : rows) left.emplace(key, value);
  for (const auto& [key, kept] : rows_) {
    const auto row = left.extract(key);
    if (row ? row.mapped() != kept.value : !kept.may_be_gone) {
      return world().Fail("the feed leads to another value than the snapshot has for " + key);
    }
  }
  if (!left.empty()) return world().Fail(fmt::format("the feed lacks {}", left.begin()->first));
  comparisons.Add();
  if (!is_last_snapshot_) return;
  done_ = true;
  got_.has_loss = recorder_.has_loss();
  if (const absl::Status status = CheckFeed(history_, got_); !status.ok()) {
    world().Fail(std::string(status.message()));
  }
}

}  // namespace weir::sim
