#include "testing/sim/checks/recorder.h"
#include "testing/sim/checks/clock_refusals.h"

#include <algorithm>
#include <charconv>
#include <deque>
#include <set>

#include "client/router.h"
#include "common/base/check.h"
#include "common/base/counter.h"
#include "testing/sim/checks/checker.h"
#include "testing/sim/scenarios/tally.h"

namespace weir::sim {
namespace {

Counter done_calls("weir_sim_calls_done_total", "Simulated calls that succeeded.");
Counter busy_calls("weir_sim_calls_busy_total", "Simulated calls that were refused.");
Counter unknown_calls("weir_sim_calls_unknown_total", "Simulated writes of unknown outcome.");
Counter given_up_calls("weir_sim_calls_given_up_total",
                       "Simulated writes that were still open when they were due.");
Counter additions("weir_sim_additions_total",
                  "Simulated increments, appends and overwrites that were done.");
Counter payments("weir_sim_payments_total", "Simulated additions to wallets that were done.");
Counter failed_bounds("weir_sim_bounds_failed_total",
                      "Simulated transactions that a wallet's floor or ceiling stopped.");
Counter spanning_calls("weir_sim_calls_across_groups_total",
                       "Simulated transactions across groups that were applied.");
Counter failed_checks("weir_sim_checks_failed_total", "Simulated transactions whose check failed.");
Counter passed_watches("weir_sim_watches_passed_total",
                       "Simulated checks that found a watched key unchanged.");
Counter pages("weir_sim_snapshot_pages_total", "Simulated reads of lasting snapshots.");
Counter expired_calls("weir_sim_calls_expired_total", "Simulated calls whose snapshot was gone.");

// Enough of a value to tell which it is.
constexpr int32_t kStartSize = 12;

}  // namespace

Recorder::Recorder(World& world, std::vector<std::string> keys)
    : world_(world),
      history_{.keys = std::move(keys)},
      last_seen_(history_.keys.size()),
      addition_counts_(history_.keys.size()),
      last_watches_(history_.keys.size()) {}

ValueId Recorder::NewValue(size_t size) {
  value_sizes_.push_back(size);
  return value_sizes_.size() - 1;
}

ValueId Recorder::NewAddition(KeyId tally, int count_max) {
  int& count = addition_counts_[tally];
  return count < count_max ? TallyValue(tally, uint64_t{1} << count++) : kNoValue;
}

ValueId Recorder::NewPayment(KeyId wallet, int64_t money) {
  const ValueId value = NewAddition(wallet, kTallyBitCount);
  WEIR_CHECK(value != kNoValue);
  history_.payments[value] = money;
  return value;
}

Step Recorder::CheckOfLastWatch(KeyId key) const {
  const auto [began, id] = last_watches_[key];
  return {.kind = Operation::Kind::kCheck,
          .key = key,
          .condition = Operation::Condition::kUnchanged,
          .watched = began,
          .watch = id};
}

void Recorder::AcceptLoss(const Bounds& keys, const ReadCopies& read_copies) {
  lost_ranges_.push_back(keys);
  if (loss_.keys.empty()) {
    before_loss_ = history_;
    loss_.keys.resize(history_.keys.size());
  }
  const std::vector<KeyId> sets = history_.LinkedSets();
  std::set<KeyId> lost_sets;
  for (KeyId key = 0; key < history_.keys.size(); ++key) {
    if (keys.Contains(history_.keys[key])) lost_sets.insert(sets[key]);
  }
  for (KeyId key = 0; key < history_.keys.size(); ++key) {
    if (!lost_sets.contains(sets[key]) || loss_.keys[key]) continue;
    loss_.keys[key] = true;
    if (TallyKind(history_.keys[key])) continue;  // No single write leaves its value.
    for (const std::string& value : read_copies(history_.keys[key])) {
      loss_.held.emplace(key, Identify(key, value));
    }
  }
}

void Recorder::EndLoss() {
  loss_.until = tick_ + 1;
  tick_ += 2;
}

absl::Status Recorder::Judge() const {
  // Only two wrong clocks may make a key expire early.
  const auto by_the_clocks = [this](History history) {
    for (auto& [value, deadline] : history.deadlines) {
      if (world_.clock_fault_count() > 1) deadline = {};
    }
    return history;
  };
  WEIR_TRY(CheckTwins(loss_.keys.empty() ? history_ : before_loss_));
  if (loss_.keys.empty()) return Check(by_the_clocks(history_));
  WEIR_TRY(Check(by_the_clocks(before_loss_)));
  const absl::StatusOr<History> left = Forgive(by_the_clocks(history_), loss_);
  return left.ok() ? Check(*left) : left.status();
}

// The id again and again, so that no part of one value can pass for part of another.
std::string Recorder::Bytes(ValueId value) const {
  if (value == kNoValue) return {};
  std::string bytes = fmt::format("{},", value);
  const size_t size = std::max(bytes.size(), value_sizes_[value]);
  while (bytes.size() < size) bytes.append(bytes, 0, size - bytes.size());
  return bytes;
}

ValueId Recorder::Identify(KeyId key, Value bytes) {
  if (!bytes) return kNoValue;
  if (const std::optional<Operation::Kind> kind = TallyKind(history_.keys[key])) {
    const std::optional<uint64_t> bits = ReadTally(*kind, *bytes);
    const ValueId tally = TallyValue(key, bits.value_or(0));
    if (bits && (kind != Operation::Kind::kAdd ||
                 *bytes == std::to_string(WalletNumber(history_.MoneyIn(tally), tally)))) {
      return tally;
    }
  }
  ValueId value = kNoValue;
  std::from_chars(bytes->data(), bytes->data() + bytes->size(), value);
  if (value != kNoValue && value < value_sizes_.size() && Bytes(value) == *bytes) return value;
  world_.Fail("a client read a value that nobody wrote: " + Printable(*bytes));
  return kNoValue;
}

ValueId Recorder::IdentifyByStart(std::string_view start, size_t size) {
  ValueId value = kNoValue;
  std::from_chars(start.data(), start.data() + start.size(), value);
  const std::string bytes = value < value_sizes_.size() ? Bytes(value) : "";
  if (value != kNoValue && bytes.size() == size && bytes.substr(0, kStartSize) == start)
    return value;
  world_.Fail(fmt::format("no value of {} bytes starts with {}", size, Printable(start)));
  return kNoValue;
}

size_t Recorder::Begin(const Caller& caller, std::vector<Step> steps) {
  for (const Step& step : steps) {
    if (step.ttl == 0ms) continue;
    Duration& deadline =
        history_.deadlines.try_emplace(step.writes() ? step.value : step.expected, Duration::max())
            .first->second;
    deadline = std::min(deadline, world_.now() + step.ttl);
  }
  const bool spans_groups = std::ranges::any_of(steps, [&](const Step& step) {
    return GroupOf(history_.keys[step.key]) != GroupOf(history_.keys[steps.front().key]);
  });
  std::erase_if(taking_turns_,
                [this](size_t index) { return history_.calls[index].end != Call::End::kUnknown; });
  const auto is_own = [&](size_t index) {
    return history_.calls[index].client == caller.client &&
           history_.calls[index].party == caller.party;
  };
  const bool takes_turns = std::ranges::any_of(steps, &Step::is_logged) &&
                           (spans_groups || std::ranges::any_of(taking_turns_, is_own));
  if (takes_turns) taking_turns_.push_back(history_.calls.size());
  history_.calls.push_back({.client = caller.client,
                            .began = ++tick_,
                            .steps = std::move(steps),
                            .party = caller.party,
                            .spans_groups = spans_groups,
                            .takes_turns = takes_turns});
  answered_.push_back(false);
  if (world_.trace() != Trace::kNothing) {
    world_.Note("{}", history_.Describe(history_.calls.back()));
  }
  return history_.calls.size() - 1;
}

void Recorder::End(size_t index, Status status, const Reply& read_reply) {
  Call& call = history_.calls[index];
  if (answered_[index]) return world_.Fail("answered twice: " + history_.Describe(call));
  answered_[index] = true;
  bool allowed = call.began < must_succeed_from_;
  if (status.ok() || status.code == Status::Code::kCheckFailed) {
    done_calls.Add();
    allowed = true;
    call.end = Call::End::kDone;
    call.ended = ++tick_;
    call.end_time = world_.now();
    read_reply(call);
    for (const Step& step : call.steps) {
      if (step.report == Operation::Report::kValue) last_seen_[step.key] = step.old_value;
      if (!step.applied || !step.writes()) continue;
      last_seen_[step.key] = step.value | (IsTally(step.value) ? last_seen_[step.key] : kNoValue);
    }
  } else if (status.code == Status::Code::kBusy) {
    busy_calls.Add();
    call.end = Call::End::kRefused;
    allowed = allowed || (std::ranges::any_of(call.steps, &Step::is_logged) && overloaded_());
    const bool writes = std::ranges::any_of(call.steps, &Step::is_logged);
    const auto due = earliest_due_times_.find(index);
    const bool is_overdue = due != earliest_due_times_.end() && world_.now() >= due->second;
    if (status.message.starts_with("the memory nodes' clocks disagree")) {
      const bool all_are_up = call.began >= must_succeed_from_ && !has_exile_;
      allowed = (writes ? ClocksMayRefuseWrite : ClocksMayRefuseRead)(world_, all_are_up);
      if (writes) refused_for_clocks_[call.client] = tick_;
    } else if (status.message.starts_with("wrong clocks have moved the range's time")) {
      // Calls name no Unix times, so the deadline must be that of a key in another group.
      allowed = allowed || (call.spans_groups && ClocksMayHaveMovedTime(world_));
      refused_for_clocks_[call.client] = tick_;
    } else if (status.message == wire::Write::kOvertaken) {
      // Slow disks can hold a write at a hot key for that long in a healthy cluster too.
      allowed = allowed || is_overdue;
      overtaken_[call.client] = tick_;
    } else if (writes && (call.began <= refused_for_clocks_[call.client] ||
                          (is_overdue && call.began <= overtaken_[call.client]))) {
      allowed = true;  // A client sheds the writes that wait behind a refused one.
    }
  } else {
    unknown_calls.Add();
    allowed = allowed && status.code == Status::Code::kUnknown &&
              std::ranges::any_of(call.steps, &Step::is_logged);
  }
  // A write that cannot read its keys does not say why, nor does a read that awaits a third copy.
  const bool met_damage = status.message.find(" is damaged: ") != std::string_view::npos ||
                          status.message == "the keys could not be read" ||
                          status.message.starts_with("no replica of the range answers");
  allowed = allowed || (allows_damage_ && met_damage);
  if (allowed && world_.trace() == Trace::kNothing) return;
  const std::string text = fmt::format("{} status {} {}", history_.Describe(call),
                                       static_cast<int>(status.code), status.message);
  allowed ? world_.Note("{}", text) : world_.Fail("a call must not fail so: " + text);
}

void Recorder::GiveUp(size_t index) {
  Call& call = history_.calls[index];
  if (call.end != Call::End::kUnknown) return;
  world_.Note("call {} is given up", call.began);
  call.given_up = ++tick_;
  given_up_calls.Add();
}

// The Redis port orders a connection's lookups of one key by their stamps.
void Recorder::CheckStamp(KeyId key, ValueId value, const wire::Stamp& at, Tick began) {
  auto& reads = stamped_reads_[{key, at.epoch}];
  for (const StampedRead& other : reads) {
    if (other.value == value || other.position < at.position) continue;
    if (other.position == at.position || other.ended < began)
      return world_.Fail("a lookup's stamp is out of order: " + Printable(history_.keys[key]));
  }
  reads.push_back({at.position, value, tick_});
}

void Recorder::Run(const Caller& caller, std::vector<Step> steps, bool plain) {
  const Step step = steps.front();
  const size_t index = Begin(caller, std::move(steps));
  const std::vector<Step>& begun = history_.calls[index].steps;
  // A step that only sets a time to live is a write to its owner, and so can be overtaken too.
  const auto is_dated = [](const Step& one) { return one.writes() || one.ttl != 0ms; };
  if (caller.patience && std::ranges::any_of(begun, is_dated))
    earliest_due_times_[index] = world_.now() + *caller.patience / 2;
  if (caller.patience && std::ranges::any_of(begun, &Step::writes))
    world_.After(*caller.patience, [this, index] { GiveUp(index); });
  if (step.by_range) return EraseRange(caller, index);
  if (!plain) return Transact(caller, index);
  const std::string& key = history_.keys[step.key];
  if (!step.writes()) {
    const auto* router = dynamic_cast<const client::Router*>(&caller.store);
    return caller.store.Get(
        key, [=, this, then = caller.then, began = tick_](Status status, Value value) {
          if (status.ok() && router != nullptr)
            CheckStamp(step.key, Identify(step.key, value), router->read_at(), began);
          End(index, status,
              [&](Call& call) { call.steps[0] = Step::Read(step.key, Identify(step.key, value)); });
          then();
        });
  }
  const auto done = [=, this, then = caller.then](Status status) {
    End(index, status, [](Call& call) { call.steps[0].applied = true; });
    then();
  };
  if (step.kind == Operation::Kind::kErase) return caller.store.Erase(key, done);
  caller.store.Put(key, Bytes(step.value), done);
}

void Recorder::EraseRange(const Caller& caller, size_t index) {
  const std::vector<Step>& steps = history_.calls[index].steps;
  caller.store.EraseRange(history_.keys[steps.front().key], history_.keys[steps.back().key] + '\0',
                          [=, this, then = caller.then](Status status) {
                            End(index, status, [](Call& call) {
                              for (Step& step : call.steps) step.applied = true;
                            });
                            then();
                          });
}

void Recorder::Transact(const Caller& caller, size_t index) {
  std::deque<std::string> values;
  std::vector<Operation> operations;
  for (const Step& step : history_.calls[index].steps) {
    const bool adds = IsTally(step.value);
    operations.push_back({.kind = step.kind,
                          .key = history_.keys[step.key],
                          .value = values.emplace_back(adds ? "" : Bytes(step.value)),
                          .condition = step.condition,
                          .expected = values.emplace_back(Bytes(step.expected)),
                          .report = step.report,
                          .last = step.report == Operation::Report::kPart ? kStartSize - 1 : 0,
                          .amount = step.skip_count,
                          .watch = step.watch});
    if (step.ttl != 0ms) {
      if (!step.writes()) operations.back().kind = Operation::Kind::kExpire;
      operations.back().expiry = Operation::Expiry::kAfter;
      operations.back().expiry_ms = step.ttl.count();
    }
    if (adds) ExpressAddition(BitsOf(step.value), operations.back(), values.emplace_back());
    ExpressMoney(step, operations.back(), values.emplace_back());
  }
  caller.store.Transact(
      operations, [=, this, then = caller.then](Status status, std::span<const Outcome> outcomes) {
        End(index, status, [&](Call& call) {
          const bool fits =
              status.ok() ? outcomes.size() == call.steps.size()
                          : !outcomes.empty() && outcomes.size() <= call.steps.size() &&
                                call.steps[outcomes.size() - 1].kind == Operation::Kind::kCheck;
          if (!fits) return world_.Fail("wrong number of outcomes");
          call.steps.resize(outcomes.size());
          if (status.ok()) return ReadOutcomes(call, outcomes);
          failed_checks.Add();
          if (wire::ComparesIntegers(call.steps.back().condition)) failed_bounds.Add();
          for (Step& step : call.steps) {
            step.applied = step.kind == Operation::Kind::kCheck && &step != &call.steps.back();
            step.report = Operation::Report::kNothing;
          }
        });
        then();
      });
}

void Recorder::ExpressMoney(const Step& step, Operation& operation, std::string& text) const {
  if (const auto payment = history_.payments.find(step.value); payment != history_.payments.end())
    operation.amount = WalletNumber(payment->second, step.value);
  if (!wire::ComparesIntegers(step.condition)) return;
  const bool is_ceiling = step.condition == Operation::Condition::kAtMost;
  text = std::to_string(WalletNumber(step.bound, is_ceiling ? ~ValueId{0} : kNoValue));
  operation.expected = text;
}

bool Recorder::SumIsRight(const Step& step, const Outcome& outcome) const {
  if (!history_.payments.contains(step.value))
    return ResultIsRight(step.kind, BitsOf(step.value), outcome);
  const ValueId sum = step.old_value | step.value;
  return step.kind == Operation::Kind::kAdd ||
         outcome.number == WalletNumber(history_.MoneyIn(sum), sum);
}

// A read of a part is followed by one of the size, and the two count as a read of the value.
void Recorder::ReadOutcomes(Call& call, std::span<const Outcome> outcomes) {
  if (call.spans_groups) spanning_calls.Add();
  for (size_t i = 0; i < outcomes.size(); ++i) {
    Step& step = call.steps[i];
    const Outcome& outcome = outcomes[i];
    step.applied = step.is_logged() && outcome.applied;
    step.was_present = outcome.was_present;
    if (step.report == Operation::Report::kValue && step.was_present) {
      step.old_value = Identify(step.key, outcome.old_value);
    }
    if (step.report == Operation::Report::kPart) {
      step.report = Operation::Report::kValue;
      if (step.was_present)
        step.old_value = IdentifyByStart(outcome.old_value, outcomes[i + 1].old_size);
    }
    if (step.kind == Operation::Kind::kWatch) last_watches_[step.key] = {call.began, outcome.watch};
    if (step.condition == Operation::Condition::kUnchanged) passed_watches.Add();
    if (!IsTally(step.value)) continue;
    (history_.payments.contains(step.value) ? payments : additions).Add();
    if (!SumIsRight(step, outcome)) {
      world_.Fail("an addition has a wrong result: " + history_.Describe(call));
    }
  }
}

void Recorder::MultiGet(const Caller& caller, std::span<const KeyId> keys) {
  std::vector<std::string_view> names;
  std::vector<Step> steps;
  for (const KeyId key : keys) {
    names.push_back(history_.keys[key]);
    steps.push_back({.key = key});
  }
  const size_t index = Begin(caller, std::move(steps));
  caller.store.MultiGet(
      names, [=, this, then = caller.then](Status status, std::span<const Value> values) {
        End(index, status, [&](Call& call) {
          if (values.size() != call.steps.size()) return world_.Fail("wrong number of values");
          for (size_t i = 0; i < values.size(); ++i) {
            call.steps[i] = Step::Read(call.steps[i].key, Identify(call.steps[i].key, values[i]));
          }
          std::ranges::sort(call.steps, {}, &Step::key);
        });
        then();
      });
}

ScanQuery Recorder::Express(const Query& query) const {
  ScanQuery scan = {.limit = query.limit, .reverse = query.reverse};
  if (query.keys.first > 0) scan.start = history_.keys[query.keys.first];
  if (query.keys.end < history_.keys.size()) scan.end = history_.keys[query.keys.end];
  world_.Note("on [{}, {}), for {} rows{}", scan.start, scan.end, scan.limit,
              scan.reverse ? " in reverse" : "");
  return scan;
}

void Recorder::Scan(const Caller& caller, Query query) {
  const size_t index = Begin(caller, {});
  caller.store.Scan(
      Express(query), [=, this, then = caller.then](Status status, std::span<const Row> rows) {
        End(index, status, [&](Call& call) { call.steps = ReadRows(call, query, rows); });
        then();
      });
}

// Walks the interval as the scan did. Each key that it passed without a row was absent.
std::vector<Step> Recorder::ReadRows(const Call& call, const Query& query,
                                     std::span<const Row> rows) {
  const auto [first, end] = query.keys;
  std::vector<Step> steps;
  size_t used = 0;
  for (KeyId passed = 0; passed < end - first && used < query.limit; ++passed) {
    const KeyId key = query.reverse ? end - 1 - passed : first + passed;
    const bool found = used < rows.size() && rows[used].key == history_.keys[key];
    steps.push_back(Step::Read(key, found ? Identify(key, rows[used++].value) : kNoValue));
  }
  if (query.reverse) std::ranges::reverse(steps);
  if (used < rows.size()) {
    world_.Fail(fmt::format("call {}, a scan, has the row {} out of order, bounds or limit",
                            call.began, Printable(rows[used].key)));
  }
  return steps;
}

void Recorder::Open(const Caller& caller, Interval keys, std::chrono::milliseconds ttl) {
  const size_t index = Begin(caller, {});
  world_.Note("opens a snapshot for {} ms", ttl.count());
  const ScanQuery bounds = Express({keys});
  const Bounds covered{std::string(bounds.start), std::string(bounds.end)};
  caller.store.OpenSnapshot(
      {bounds.start, bounds.end, ttl},
      [=, this, end = world_.now() + ttl, then = caller.then](Status status, std::string_view id) {
        End(index, status, [&](Call& /*call*/) {
          snapshots_.push_back({std::string(id), keys, covered, index, end});
        });
        then();
      });
}

void Recorder::ReadPage(const Caller& caller, size_t snapshot, Query query) {
  const size_t index = Begin(caller, {});
  world_.Note("reads the snapshot of call {}", history_.calls[snapshots_[snapshot].call].began);
  ScanQuery scan = Express(query);
  scan.snapshot = snapshots_[snapshot].id;
  caller.store.Scan(scan, [=, this, then = caller.then](Status status, std::span<const Row> rows) {
    EndUseOf(snapshot, index, status, [&](Call& call) {
      pages.Add();
      if (call.began > snapshots_[snapshot].closed && !IsGivenUp(snapshots_[snapshot])) {
        world_.Fail(fmt::format("call {} has read the snapshot of call {} after its close",
                                call.began, history_.calls[snapshots_[snapshot].call].began));
      }
      for (const Step& read : ReadRows(call, query, rows))
        AddToSnapshot(snapshots_[snapshot], read);
    });
    then();
  });
}

void Recorder::AddToSnapshot(const Snapshot& snapshot, const Step& read) {
  Call& call = history_.calls[snapshot.call];
  const auto place = std::ranges::lower_bound(call.steps, read.key, {}, &Step::key);
  if (place == call.steps.end() || place->key != read.key) {
    call.steps.insert(place, read);
  } else if (place->old_value != read.old_value) {
    world_.Fail(fmt::format("a page has v{} for {}, but earlier pages of its snapshot were {}",
                            read.old_value, history_.keys[read.key], history_.Describe(call)));
  }
}

void Recorder::Close(const Caller& caller, size_t snapshot) {
  const size_t index = Begin(caller, {});
  world_.Note("closes the snapshot of call {}", history_.calls[snapshots_[snapshot].call].began);
  snapshots_[snapshot].end = {};
  caller.store.CloseSnapshot(snapshots_[snapshot].id, [=, this, then = caller.then](Status status) {
    EndUseOf(snapshot, index, status, [](Call& /*call*/) {});
    Tick& closed = snapshots_[snapshot].closed;
    closed = std::min(closed, history_.calls[index].ended);
    then();
  });
}

// Its pin, or the end of that, may be among the writes that were lost.
bool Recorder::IsGivenUp(const Snapshot& snapshot) const {
  return history_.calls[snapshot.call].began < loss_.until &&
         std::ranges::any_of(
             lost_ranges_,
             [&](const Bounds& lost) { return !lost.Intersect(snapshot.bounds).empty(); });
}

void Recorder::EndUseOf(size_t snapshot, size_t index, Status status, const Reply& read_reply) {
  if (status.code != Status::Code::kExpired) return End(index, status, read_reply);
  expired_calls.Add();
  world_.Note("the snapshot has expired");
  if (world_.now() < snapshots_[snapshot].end && world_.clocks_are_right() &&
      !IsGivenUp(snapshots_[snapshot])) {
    world_.Fail(fmt::format("the snapshot of call {} expired early, for call {}: {}",
                            history_.calls[snapshots_[snapshot].call].began,
                            history_.calls[index].began, status.message));
  }
  End(index, {}, [](Call& /*call*/) {});
}

}  // namespace weir::sim
