#include "compute/owner/transactions/spread.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/keys.h"

namespace weir::owner {
namespace {

using Kind = Operation::Kind;

// A part needs no values to write. It must read a watched key, which may have expired.
Operation ForPart(Operation step) {
  step.value = {};
  if (wire::UsesWatch(step) && !wire::ReadsKey(step)) step.report = Operation::Report::kPresence;
  return step;
}

Operation StepFor(const log::Mutation& mutation) {
  if (!mutation.value) return {.kind = Kind::kErase, .key = mutation.key};
  return {.kind = Kind::kPut,
          .key = mutation.key,
          .value = *mutation.value,
          .expiry = mutation.deadline != 0 ? Operation::Expiry::kAt : Operation::Expiry::kUsual,
          .expiry_ms = static_cast<int64_t>(mutation.deadline)};
}

}  // namespace

Spread::Spread(std::string_view operations, std::span<const Operation> steps)
    : step_count_(static_cast<uint32_t>(steps.size())) {
  WEIR_CHECK(steps.size() <= UINT16_MAX);
  const std::string_view home = GroupOf(steps.front().key);
  absl::InlinedVector<uint32_t, 8> own;
  absl::InlinedVector<std::pair<std::string_view, uint32_t>, 8> others;
  for (uint32_t index = 0; index < step_count_; ++index) {
    may_skip_ = may_skip_ || steps[index].kind == Kind::kIf;
    if (const std::string_view group = GroupOf(steps[index].key); group == home) {
      own.push_back(index);
    } else if (!IsIdle(steps[index])) {
      others.emplace_back(group, index);
    }
  }
  operations_ = bytes_.Copy(operations);
  steps_.reserve(steps.size() + own.size());
  steps_.assign(steps.begin(), steps.end());
  wire::Repoint(steps_, operations, operations_);
  for (const uint32_t index : own) steps_.push_back(steps_[index]);

  // Groups are in the order of their keys.
  std::ranges::sort(others);
  values_.Reserve(others.size());
  for (size_t i = 0; i < others.size(); ++i) {
    const Operation step = ForPart(*by_part_.emplace_back(&steps_[others[i].second]));
    values_.Want({&step, 1});
    if (i + 1 < others.size() && others[i + 1].first == others[i].first) continue;
    values_.SortFrom(Before(parts_.size()).values_end);
    parts_.push_back(
        {static_cast<uint16_t>(i + 1), static_cast<uint16_t>(values_.entries().size())});
  }
}

void Spread::PutPrepare(size_t part, Buffer& out) const {
  for (const Operation* step : StepsOf(part)) wire::EncodeOperation(out, ForPart(*step));
  // Any such step tells the part so.
  if (may_skip_) wire::EncodeOperation(out, {.kind = Kind::kIf, .key = KeyOf(part)});
}

void Spread::PutEnds(size_t part, Buffer& out) const {
  const auto [lowest, highest] = std::ranges::minmax(StepsOf(part), {}, &Operation::key);
  for (const Operation* step : {lowest, highest}) wire::EncodeOperation(out, {.key = step->key});
}

bool Spread::TakeVote(size_t part, const wire::Vote& vote) {
  parts_[part].time = vote.time;
  Reader reader(vote.keys);
  for (Values::Entry& entry : ValuesOf(part, values_.entries())) {
    wire::Vote::Key told;
    if (!reader(told) || told.key != entry.key()) return false;
    std::optional<Excerpt> value;
    if (told.size) value = {*told.size, told.offset, told.bytes, told.deadline};
    if (!entry.SetExcerpt(value)) return false;
    entry.foreign = {told.watch, told.is_shared};
    has_deadlines_ = has_deadlines_ || told.deadline != 0;
  }
  return reader.done();
}

UnixMs Spread::LastPassedDeadline(size_t part, TimeSpan now) const {
  UnixMs last = 0;
  if (!has_deadlines_) return last;
  for (const Values::Entry& entry : ValuesOf(part, values_.entries())) {
    const UnixMs deadline = entry.Get().value_or(Excerpt{}).deadline;
    if (deadline <= now.earliest) last = std::max(last, deadline);
  }
  return last;
}

UnixMs Spread::LeadOverParts(TimeSpan now) const {
  UnixMs lead = 0;
  for (size_t part = 0; part < parts_.size(); ++part) {
    const UnixMs passed = LastPassedDeadline(part, now);
    lead = std::max(lead, passed - std::min(passed, parts_[part].time));
  }
  return lead;
}

bool Spread::EndsAtOnce(const Effect& effect, TimeSpan clocks) const {
  UnixMs parts_time = 0;
  for (const Part& part : parts_) parts_time = std::max(parts_time, part.time);
  return std::ranges::any_of(effect.mutations, [&](const log::Mutation& mutation) {
    return clocks.latest < mutation.deadline && mutation.deadline <= parts_time &&
           GroupOf(mutation.key) != GroupOf(steps_.front().key);
  });
}

void Spread::SortMutations(Effect& effect) {
  std::ranges::sort(effect.mutations, {}, &log::Mutation::key);
}

void Spread::PutFinish(size_t part, const Effect& effect, TimeSpan now, Buffer& out) const {
  const size_t size_before = out.size();
  const std::span<const Values::Entry> values = ValuesOf(part, values_.entries());
  const auto entry_of = [&](std::string_view key) {
    return std::ranges::lower_bound(values, key, {}, &Values::Entry::key);
  };
  const auto is_shared = [&](std::string_view key) {
    const auto entry = entry_of(key);
    return entry != values.end() && entry->foreign.is_shared && entry->key() == key;
  };
  // The home has seen that pass, so nobody may see those keys again. That holds if it fails too.
  if (const UnixMs passed = LastPassedDeadline(part, now); passed != 0) {
    wire::EncodeOperation(out, {.kind = Kind::kExpire,
                                .key = KeyOf(part),
                                .expiry = Operation::Expiry::kAt,
                                .expiry_ms = static_cast<int64_t>(passed)});
  }
  // A group's keys are adjacent, and its name sorts first.
  const std::string_view group = GroupOf(KeyOf(part));
  for (auto next = std::ranges::lower_bound(effect.mutations, group, {}, &log::Mutation::key);
       next != effect.mutations.end() && GroupOf(next->key) == group; ++next) {
    if (!is_shared(next->key)) wire::EncodeOperation(out, StepFor(*next));
  }
  for (const Operation* step : StepsOf(part)) {
    if (effect.failure != wire::Failure::kNone || step->kind != Kind::kAdd || !is_shared(step->key))
      continue;
    Operation addition = *step;
    addition.value = entry_of(step->key)->Get().value_or(Excerpt{}).bytes;
    wire::EncodeOperation(out, addition);
  }
  if (out.size() == size_before || sent_at_ != 0)
    wire::EncodeOperation(out, {.key = KeyOf(part), .watch = sent_at_});
}

void Spread::DropParts(Effect& effect) const {
  const std::string_view home = GroupOf(steps_.front().key);
  const auto others = std::ranges::remove_if(
      effect.mutations, [&](const log::Mutation& one) { return GroupOf(one.key) != home; });
  effect.mutations.erase(others.begin(), others.end());
}

bool IsValid(const wire::IntentCall& call, std::span<const Operation> steps) {
  using enum wire::IntentCall::Kind;
  const auto fits = [&](const Operation& step) {
    if (step.key.size() > kKeySizeMax || step.value.size() > kValueSizeMax) return false;
    if (call.kind != kPrepare) {
      const bool tells_time =
          step.kind == Kind::kExpire && &step == &steps.front() && step.expiry_ms > 0;
      return IsIdle(step) || wire::IsBlind(step) || tells_time ||
             (step.kind == Kind::kAdd && !wire::UsesWatch(step));
    }
    return !IsIdle(step) && step.kind != Kind::kEraseRange &&
           (!wire::UsesWatch(step) || wire::ReadsKey(step));
  };
  return call.floor_distance <= call.number && !steps.empty() &&
         call.own_key.size() <= kKeySizeMax && !wire::SpansGroups(steps) &&
         std::ranges::all_of(steps, fits);
}

void PutVote(std::span<const Operation> steps, const Values& values, const Demand& demand,
             Watches& watches, UnixMs logged_time, Buffer& out) {
  const auto get = [&](std::string_view key) {
    const std::optional<Excerpt> value = values.Find(key)->Get();
    return value && value->deadline != 0 && value->deadline <= logged_time ? std::nullopt : value;
  };
  bool uses_watches = false;
  for (const Operation& step : steps) {
    uses_watches = uses_watches || wire::UsesWatch(step);
    if (step.kind == Kind::kWatch)
      watches.Begin(step.key, get(step.key).value_or(Excerpt{}).deadline);
  }
  // The batch may have read more than these steps need.
  Values wanted;
  wanted.Want(steps);
  wanted.Sort();
  for (const Values::Entry& entry : wanted.entries()) {
    wire::Vote::Key told{.key = entry.key()};
    if (const std::optional<Excerpt> value = get(told.key)) {
      told.size = value->size;
      told.deadline = value->deadline;
      if (entry.needs_bytes())
        std::tie(told.offset, told.bytes) = std::pair(value->offset, value->bytes);
    }
    if (uses_watches) told.watch = watches.IdOf(told.key, told.deadline);
    told.is_shared = std::ranges::lower_bound(demand.keys, told.key, {}, &Demand::Key::key)->mode ==
                     log::Lock::Mode::kAdd;
    Encode(out, told);
  }
}

}  // namespace weir::owner
