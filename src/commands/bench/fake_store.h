#pragma once

// An in-process store for the tests of the benchmark: right, however unpleasant, unless it is given
// a flaw.

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "commands/bench/driver.h"
#include "commands/bench/random.h"
#include "commands/bench/worker.h"
#include "common/base/check.h"
#include "common/base/hash.h"
#include "weir/client.h"

namespace weir::bench {

enum class Flaw : uint8_t {
  kNone,
  kStaleRead,
  kLostWrite,
  kLostDelete,
  kResurrectedKey,
  kRefusedYetApplied,
  kUnknownAppliedLate,
  kFlippedBit,
  kTruncatedValue,
  kOtherKeysValue,
  kMissingValue,
  kMissingRow,
  kRepeatedRow,
  kRowOutOfBounds,
  kSwappedRows,
  kStaleRow,
  kTornTransfer,  // One of unknown outcome lands without its fee.
  kLateLeg,
  kRepeatedTransfer,
  kIgnoredFloor,
  kFalseDecline,
};

struct FakeStore {
  Duration delay_max{};  // Before an operation takes effect, and again before its answer.
  double refused_share = 0;
  double unknown_share = 0;
  double stray_share = 0;  // Fail with kConnectionBroke, and take effect some time later.
  // Nothing happens during the pause, which begins with the first lookup.
  Duration pause{};
  Flaw flaw = Flaw::kNone;
  double flaw_share = 0.05;

  std::mutex mutex;
  std::map<std::string, std::string> data;
  std::map<std::string, std::string> replaced;  // Each key's value before its last write.
  std::set<std::string> expiring;  // No test lasts until one of these keys would expire.
  std::optional<Instant> pause_end;
  std::function<void(Kind, const std::string& key, bool present)> watch;
};

class FakeClient final : public Client {
 public:
  FakeClient(FakeStore& store, uint64_t seed) : store_(store), random_(Scramble(seed)) {}

  void Put(std::string_view key, std::string_view value, WriteCallback done) override {
    Write(std::string(key), std::string(value), done);
  }
  void Erase(std::string_view key, WriteCallback done) override {
    Write(std::string(key), std::nullopt, done);
  }

  void Get(std::string_view key, GetCallback done) override {
    At(Now() + Delay(), [this, done, key = std::string(key)] {
      if (!store_.pause_end) store_.pause_end = Now() + store_.pause;
      if (Chance(store_.refused_share)) return Answer([done] { done(kBusy, {}); });
      Answer([done, value = Read(key)] { done({}, value); });
    });
  }

  void Scan(const ScanQuery& query, ScanCallback done) override {
    At(Now() + Delay(), [this, done, start = std::string(query.start), end = std::string(query.end),
                         reverse = query.reverse] {
      if (Chance(store_.refused_share)) return Answer([done] { done(kBusy, {}); });
      Rows rows = ReadRows(start, end);
      if (reverse) std::ranges::reverse(rows);
      Answer([done, rows] {
        std::vector<Row> views;
        for (const auto& [key, value] : rows) views.push_back({key, value});
        done({}, views);
      });
    });
  }

  void Transact(std::span<const Operation> steps, TransactionCallback done) override {
    if (steps[0].kind == Operation::Kind::kAdd) return Pay(steps, done);
    WEIR_CHECK(steps[0].expiry == Operation::Expiry::kAfter);
    At(Now(), [this, key = std::string(steps[0].key)] { store_.expiring.insert(key); });
    Put(steps[0].key, steps[0].value, [done](Status status) { done(status, {}); });
  }
  void MultiGet(std::span<const std::string_view>, MultiGetCallback) override { WEIR_CHECK(false); }
  void OpenSnapshot(const SnapshotQuery&, OpenCallback) override { WEIR_CHECK(false); }
  void OpenFeed(const FeedQuery&, OpenCallback) override { WEIR_CHECK(false); }
  void ReadFeed(const FeedRead&, FeedCallback) override { WEIR_CHECK(false); }
  void CloseSnapshot(std::string_view, CloseCallback) override { WEIR_CHECK(false); }

  void Poll(std::chrono::nanoseconds timeout) override {
    const Instant next = events_.empty() ? Instant::max() : events_.begin()->first;
    std::this_thread::sleep_until(std::min(Now() + timeout, std::max(next, pause_end_)));
    const std::scoped_lock lock(store_.mutex);
    pause_end_ = store_.pause_end.value_or(Instant());
    const Instant now = Now();
    while (now >= pause_end_ && !events_.empty() && events_.begin()->first <= now) {
      events_.extract(events_.begin()).mapped()();
    }
  }
  void Drain() override {
    while (!events_.empty()) Poll(1ms);
  }

 private:
  using Rows = std::vector<std::pair<std::string, std::string>>;
  static constexpr Status kBusy = {Status::Code::kBusy, "BUSY"};

  bool Chance(double share) { return random_.Fraction() < share; }
  bool Shows(Flaw flaw) { return store_.flaw == flaw && Chance(store_.flaw_share); }
  Duration Delay() { return Duration(random_.Below(store_.delay_max.count())); }
  void At(Instant time, std::function<void()> event) { events_.emplace(time, std::move(event)); }
  void Answer(std::function<void()> answer) { At(Now() + Delay(), std::move(answer)); }

  // One key's writes take effect in order, but their answers need not come in order.
  void Write(const std::string& key, const std::optional<std::string>& value,
             const WriteCallback& done) {
    Instant& turn = write_turns_[Hash(key) % write_turns_.size()];
    turn = std::max(turn, Now() + Delay());
    At(turn, [=, this] {
      const auto apply = [=, this] { Apply(key, value); };
      Status status;
      if (Chance(store_.refused_share)) {
        status = kBusy;
        if (Shows(Flaw::kRefusedYetApplied)) apply();
      } else if (Chance(store_.unknown_share)) {
        status = {Status::Code::kUnknown, "UNKNOWN"};
        if (Shows(Flaw::kUnknownAppliedLate)) At(Now() + 20ms, apply);
        if (Chance(0.5)) apply();
      } else if (Chance(store_.stray_share)) {
        status = {Status::Code::kUnknown, kConnectionBroke};
        At(Now() + 10 * Delay(), apply);
      } else if (!Shows(value ? Flaw::kLostWrite : Flaw::kLostDelete)) {
        apply();
      }
      Answer([done, status] { done(status); });
    });
  }

  void Pay(std::span<const Operation> steps, const TransactionCallback& done) {
    std::vector<std::pair<std::string, int64_t>> legs;
    for (const Operation& step : steps) {
      if (step.kind == Operation::Kind::kAdd) legs.emplace_back(step.key, step.amount);
    }
    At(Now() + Delay(), [=, this] {
      const auto add = [legs, this](size_t first, size_t end) {
        for (const auto& [key, money] : std::span(legs).subspan(first, end - first))
          store_.data[key] = std::to_string(std::stoll(store_.data[key]) + money);
      };
      const bool is_short = std::stoll(store_.data[legs[0].first]) + legs[0].second < 0;
      Status status;
      if (Chance(store_.refused_share)) {
        status = kBusy;
        if (!is_short && Shows(Flaw::kRefusedYetApplied)) add(0, 3);
      } else if ((is_short && store_.flaw != Flaw::kIgnoredFloor) || Shows(Flaw::kFalseDecline)) {
        status = {Status::Code::kCheckFailed};
      } else if (Chance(store_.unknown_share)) {
        status = {Status::Code::kUnknown, "UNKNOWN"};
        if (Chance(0.5)) add(0, store_.flaw == Flaw::kTornTransfer ? 2 : 3);
      } else if (Shows(Flaw::kLateLeg)) {
        add(0, 2);
        return Answer([=] { add(2, 3), done(status, {}); });
      } else {
        for (int count = Shows(Flaw::kRepeatedTransfer) ? 2 : 1; count > 0; --count) add(0, 3);
      }
      Answer([done, status] { done(status, {}); });
    });
  }

  void Apply(const std::string& key, const std::optional<std::string>& value) {
    auto old = store_.data.extract(key);
    if (store_.watch) store_.watch(value ? kWrite : kDelete, key, !old.empty());
    if (old && store_.flaw != Flaw::kNone) store_.replaced[key] = old.mapped();
    if (value) store_.data[key] = *value;
  }

  std::optional<std::string> Read(const std::string& key) {
    const auto found = store_.data.find(key);
    const bool present = found != store_.data.end();
    if (store_.watch) store_.watch(kLookup, key, present);
    if (store_.replaced.contains(key) &&
        Shows(present ? Flaw::kStaleRead : Flaw::kResurrectedKey)) {
      return store_.replaced[key];
    }
    if (!present || Shows(Flaw::kMissingValue)) return std::nullopt;
    std::string value = found->second;
    if (Shows(Flaw::kFlippedBit)) value[random_.Below(value.size())] ^= 1 << random_.Below(8);
    if (Shows(Flaw::kTruncatedValue)) value.pop_back();
    if (Shows(Flaw::kOtherKeysValue)) value = store_.data.begin()->second;
    return value;
  }

  Rows ReadRows(const std::string& start, const std::string& end) {
    const auto last = store_.data.lower_bound(end);
    Rows rows(store_.data.lower_bound(start), last);
    if (rows.size() < 2) return rows;
    const auto row = rows.begin() + random_.Below(rows.size() - 1);
    if (store_.replaced.contains(row->first) && Shows(Flaw::kStaleRow)) {
      row->second = store_.replaced[row->first];
    } else if (Shows(Flaw::kSwappedRows)) {
      std::swap(row[0], row[1]);
    } else if (Shows(Flaw::kMissingRow)) {
      rows.erase(row + random_.Below(2));
    } else if (Shows(Flaw::kRepeatedRow)) {
      rows.insert(row, Rows::value_type(*row));
    } else if (last != store_.data.end() && Shows(Flaw::kRowOutOfBounds)) {
      rows.emplace_back(*last);
    }
    return rows;
  }

  FakeStore& store_;
  Random random_;
  std::multimap<Instant, std::function<void()>> events_;
  std::vector<Instant> write_turns_ = std::vector<Instant>(4096);
  Instant pause_end_;
};

}  // namespace weir::bench
