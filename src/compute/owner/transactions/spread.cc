#include "compute/owner/transactions/spread.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/keys.h"

namespace weir::owner {
namespace {

using Kind = Operation::Kind;

std::string_view GroupOfStep(const Operation& step) { return GroupOf(step.key); }

// Those of a list in the order of keys. A group's keys are adjacent, and its name sorts first.
template <class T, class KeyOf>
std::span<T> InGroup(std::span<T> all, std::string_view group, KeyOf key_of) {
  const auto first = std::ranges::lower_bound(all, group, {}, key_of);
  return {first, std::find_if(first, all.end(), [&](const T& one) {
            return GroupOf(std::invoke(key_of, one)) != group;
          })};
}

// A part needs no values to write. It must read a watched key, whose deadline the home judges.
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

Spread::Spread(std::string_view operations) : operations_(bytes_.Copy(operations)) {
  steps_.reserve(8);
  WEIR_CHECK(wire::DecodeOperations(operations_, steps_));
  may_skip_ = std::ranges::count(steps_, Kind::kIf, &Operation::kind) > 0;
  const std::string_view home = GroupOfStep(steps_.front());
  absl::InlinedVector<std::pair<std::string_view, const Operation*>, 8> others;
  by_group_.reserve(steps_.size());
  for (const Operation& step : steps_) {
    const std::string_view group = GroupOfStep(step);
    if (group == home) {
      by_group_.push_back(step);
    } else if (!IsIdle(step)) {
      others.emplace_back(group, &step);
    }
  }
  std::ranges::sort(others);
  for (size_t i = 0; i < others.size(); ++i) {
    if (i == 0 || others[i].first != others[i - 1].first) edges_.push_back(by_group_.size());
    by_group_.push_back(ForPart(*others[i].second));
  }
  edges_.push_back(by_group_.size());
  values_.Want(std::span(by_group_).subspan(edges_[0]));
  values_.Sort();
}

void Spread::PutPrepare(size_t part, Buffer& out) const {
  for (const Operation& step : StepsOf(part)) wire::EncodeOperation(out, step);
  // Any such step tells the part so.
  if (may_skip_) wire::EncodeOperation(out, {.kind = Kind::kIf, .key = KeyOf(part)});
}

bool Spread::TakeVote(size_t part, std::string_view keys) {
  Reader reader(keys);
  for (Values::Entry& entry :
       InGroup(values_.entries(), GroupOf(KeyOf(part)), &Values::Entry::key)) {
    wire::Vote::Key told;
    if (!reader(told) || told.key != entry.key()) return false;
    std::optional<Excerpt> value;
    if (told.size) value = {*told.size, told.offset, told.bytes, told.deadline};
    if (!entry.SetExcerpt(value)) return false;
    entry.foreign = {told.watch, told.is_shared};
  }
  return reader.done();
}

bool Spread::has_deadlines() const {
  return std::ranges::any_of(values_.entries(), [](const Values::Entry& entry) {
    return entry.Get().value_or(Excerpt{}).deadline != 0;
  });
}

void Spread::SortMutations(Effect& effect) {
  std::ranges::sort(effect.mutations, {}, &log::Mutation::key);
}

void Spread::PutFinish(size_t part, const Effect& effect, TimeSpan now, Buffer& out) const {
  const size_t size_before = out.size();
  const std::string_view group = GroupOf(KeyOf(part));
  const auto is_shared = [this](std::string_view key) {
    const Values::Entry* entry = values_.Find(key);
    return entry != nullptr && entry->foreign.is_shared;
  };
  // The home has seen these expire, so nobody may see them again. That holds if it fails too.
  for (const Values::Entry& entry : InGroup(values_.entries(), group, &Values::Entry::key)) {
    const UnixMs deadline = entry.Get().value_or(Excerpt{}).deadline;
    if (deadline != 0 && deadline <= now.earliest)
      wire::EncodeOperation(out, StepFor({entry.key()}));
  }
  const std::span mutations(effect.mutations.data(), effect.mutations.size());
  for (const log::Mutation& mutation : InGroup(mutations, group, &log::Mutation::key)) {
    if (!is_shared(mutation.key)) wire::EncodeOperation(out, StepFor(mutation));
  }
  for (const Operation& step : StepsOf(part)) {
    if (effect.failure == wire::Failure::kNone && step.kind == Kind::kAdd && is_shared(step.key))
      wire::EncodeOperation(out, step);
  }
  if (out.size() == size_before) wire::EncodeOperation(out, {.key = KeyOf(part)});
}

void Spread::DropParts(Effect& effect) const {
  const std::string_view home = GroupOfStep(steps_.front());
  const auto others = std::ranges::remove_if(
      effect.mutations, [&](const log::Mutation& one) { return GroupOf(one.key) != home; });
  effect.mutations.erase(others.begin(), others.end());
}

bool IsValid(const wire::IntentCall& call, std::span<const Operation> steps) {
  using enum wire::IntentCall::Kind;
  const auto fits = [&](const Operation& step) {
    if (step.key.size() > kKeySizeMax || step.value.size() > kValueSizeMax) return false;
    if (call.kind != kPrepare) {
      return IsIdle(step) || wire::IsBlind(step) ||
             (step.kind == Kind::kAdd && !wire::UsesWatch(step));
    }
    return !IsIdle(step) && step.kind != Kind::kEraseRange &&
           (!wire::UsesWatch(step) || wire::ReadsKey(step));
  };
  return call.kind <= kAsk && call.floor_distance <= call.number && !steps.empty() &&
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
