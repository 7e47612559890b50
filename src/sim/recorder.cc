#include "sim/recorder.h"

#include <algorithm>
#include <charconv>
#include <deque>

#include "base/counter.h"
#include "base/keys.h"

namespace weir::sim {
namespace {

Counter done_calls("weir_sim_calls_done_total", "Simulated calls that succeeded.");
Counter busy_calls("weir_sim_calls_busy_total", "Simulated calls that were refused.");
Counter unknown_calls("weir_sim_calls_unknown_total", "Simulated writes of unknown outcome.");

}  // namespace

Recorder::Recorder(World& world, std::vector<std::string> keys)
    : world_(world), history_{.keys = std::move(keys)}, last_seen_(history_.keys.size()) {}

ValueId Recorder::NewValue(size_t size) {
  value_sizes_.push_back(size);
  return value_sizes_.size() - 1;
}

// The id again and again, so that no part of one value can pass for part of another.
std::string Recorder::Bytes(ValueId value) const {
  if (value == kNoValue) return {};
  std::string bytes = fmt::format("{},", value);
  const size_t size = std::max(bytes.size(), value_sizes_[value]);
  while (bytes.size() < size) bytes.append(bytes, 0, size - bytes.size());
  return bytes;
}

ValueId Recorder::Identify(Value bytes) {
  if (!bytes) return kNoValue;
  ValueId value = kNoValue;
  std::from_chars(bytes->data(), bytes->data() + bytes->size(), value);
  if (value != kNoValue && value < value_sizes_.size() && Bytes(value) == *bytes) return value;
  world_.Fail("a client read a value that nobody wrote: " + Printable(*bytes));
  return kNoValue;
}

size_t Recorder::Begin(const Caller& caller, std::vector<Step> steps) {
  history_.calls.push_back({.client = caller.client, .began = ++tick_, .steps = std::move(steps)});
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
  if (status.ok()) {
    done_calls.Add();
    allowed = true;
    call.end = Call::End::kDone;
    call.ended = ++tick_;
    read_reply(call);
    for (const Step& step : call.steps) {
      if (step.applied || step.report == Operation::Report::kValue) {
        last_seen_[step.key] = step.applied ? step.value : step.old_value;
      }
    }
  } else if (status.code == Status::Code::kBusy) {
    busy_calls.Add();
    call.end = Call::End::kRefused;
  } else {
    unknown_calls.Add();
    allowed = allowed && status.code == Status::Code::kUnknown &&
              std::ranges::any_of(call.steps, &Step::writes);
  }
  if (allowed && world_.trace() == Trace::kNothing) return;
  const std::string text = fmt::format("{} status {} {}", history_.Describe(call),
                                       static_cast<int>(status.code), status.message);
  allowed ? world_.Note("{}", text) : world_.Fail("a call must not fail so: " + text);
}

void Recorder::Run(const Caller& caller, std::vector<Step> steps, bool plain) {
  const Step step = steps.front();
  const size_t index = Begin(caller, std::move(steps));
  if (!plain) return Transact(caller, index);
  const std::string& key = history_.keys[step.key];
  if (!step.writes()) {
    return caller.store.Get(key, [=, this, then = caller.then](Status status, Value value) {
      End(index, status,
          [&](Call& call) { call.steps[0] = Step::Read(step.key, Identify(value)); });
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

void Recorder::Transact(const Caller& caller, size_t index) {
  std::deque<std::string> values;
  std::vector<Operation> operations;
  for (const Step& step : history_.calls[index].steps) {
    operations.push_back({.kind = step.kind,
                          .key = history_.keys[step.key],
                          .value = values.emplace_back(Bytes(step.value)),
                          .condition = step.condition,
                          .expected = values.emplace_back(Bytes(step.expected)),
                          .report = step.report});
  }
  caller.store.Transact(
      operations, [=, this, then = caller.then](Status status, std::span<const Outcome> outcomes) {
        End(index, status, [&](Call& call) {
          if (outcomes.size() != call.steps.size()) return world_.Fail("wrong number of outcomes");
          for (size_t i = 0; i < outcomes.size(); ++i) {
            Step& step = call.steps[i];
            step.applied = step.writes() && outcomes[i].applied;
            step.was_present = outcomes[i].was_present;
            if (step.report == Operation::Report::kValue && step.was_present) {
              step.old_value = Identify(outcomes[i].old_value);
            }
          }
        });
        then();
      });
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
            call.steps[i] = Step::Read(call.steps[i].key, Identify(values[i]));
          }
          std::ranges::sort(call.steps, {}, &Step::key);
        });
        then();
      });
}

void Recorder::Scan(const Caller& caller, KeyId first, KeyId end, uint64_t limit, bool reverse) {
  ScanQuery query = {.limit = limit, .reverse = reverse};
  if (first > 0) query.start = history_.keys[first];
  if (end < history_.keys.size()) query.end = history_.keys[end];
  const size_t index = Begin(caller, {});
  world_.Note("scans [{}, {}) for {} rows{}", query.start, query.end, limit,
              reverse ? " in reverse" : "");
  caller.store.Scan(query, [=, this, then = caller.then](Status status, std::span<const Row> rows) {
    End(index, status, [&](Call& call) { ReadRows(call, rows, first, end, limit, reverse); });
    then();
  });
}

// Walks the interval as the scan did. Each key that it passed without a row was absent.
void Recorder::ReadRows(Call& call, std::span<const Row> rows, KeyId first, KeyId end,
                        uint64_t limit, bool reverse) {
  size_t used = 0;
  for (KeyId passed = 0; passed < end - first && used < limit; ++passed) {
    const KeyId key = reverse ? end - 1 - passed : first + passed;
    const bool found = used < rows.size() && rows[used].key == history_.keys[key];
    call.steps.push_back(Step::Read(key, found ? Identify(rows[used++].value) : kNoValue));
  }
  if (reverse) std::ranges::reverse(call.steps);
  if (used < rows.size()) {
    world_.Fail(fmt::format("call {}, a scan, has the row {} out of order, bounds or limit",
                            call.began, Printable(rows[used].key)));
  }
}

}  // namespace weir::sim
