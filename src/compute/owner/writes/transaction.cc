#include "compute/owner/writes/transaction.h"

#include <cmath>
#include <map>

#include "common/base/check.h"
#include "common/base/numbers.h"
#include "protocol/wire/operations.h"

namespace weir::owner {
namespace {

using Condition = Operation::Condition;
using Kind = Operation::Kind;
using Report = Operation::Report;
using wire::Failure;

// Clocks that disagree may lengthen a time to live by this, or by one part in so many.
constexpr UnixMs kExcessAllowed = 2000;
constexpr UnixMs kExcessDivisor = 100;

UnixMs OrForEver(UnixMs deadline) { return deadline != 0 ? deadline : UINT64_MAX; }

bool MayBeTooLong(UnixMs life, TimeSpan now) {
  return now.disputed > std::max(kExcessAllowed, life / kExcessDivisor);
}

std::optional<int64_t> IntegerOf(const std::optional<Excerpt>& value) {
  return value ? ParseInteger(value->bytes) : 0;
}

class Evaluation {
 public:
  Evaluation(const Values& values, const Values* foreign, Watches& watches, TimeSpan now,
             Effect& effect)
      : values_(values), foreign_(foreign), watches_(watches), now_(now), effect_(effect) {}

  void Run(std::span<const Operation> steps) && {
    uint64_t skip_count = 0;
    for (const Operation& step : steps) {
      is_last_ = &step == &steps.back();
      written_size_ += wire::kStepOverhead + step.key.size();
      Failure failure = Failure::kNone;
      if (skip_count > 0) {
        --skip_count;
        wire::EncodeOutcome(effect_.outcomes, {});
      } else {
        failure = Take(step, skip_count);
      }
      if (failure == Failure::kNone && written_size_ > kTransactionSizeMax) {
        failure = Failure::kTransactionSize;
      }
      if (failure != Failure::kNone) return Fail(failure, steps.first(&step - steps.data() + 1));
    }
  }

 private:
  // A key that an earlier step wrote.
  struct Written {
    size_t mutation = 0;
    std::string* made_value = nullptr;  // Unless the value is a put's own.
  };

  // For the last of those steps. After a check, they still tell what they saw.
  void Fail(Failure failure, std::span<const Operation> steps) {
    effect_.failure = failure;
    effect_.mutations.clear();
    const Buffer taken = std::exchange(effect_.outcomes, {});
    wire::EncodeFailure(effect_.outcomes, failure, steps.size() - 1);
    if (failure != Failure::kCheck) return;
    std::vector<Outcome> outcomes;
    WEIR_CHECK(wire::DecodeOutcomes(taken.view(), steps.size(), outcomes).has_value());
    for (size_t i = 0; i < steps.size(); ++i) {
      Outcome& outcome = outcomes[i];
      outcome.applied &= steps[i].kind == Kind::kCheck || steps[i].kind == Kind::kIf;
      outcome.number = 0;
      outcome.new_value = {};
      outcome.watch = 0;
      wire::EncodeOutcome(effect_.outcomes, outcome);
    }
  }

  Failure Take(const Operation& step, uint64_t& skip_count) {
    const auto found = written_.find(step.key);
    std::optional<Written> written;
    if (found != written_.end()) written = found->second;
    const bool reads = wire::ReadsKey(step) || (step.kind == Kind::kWatch && Find(step.key));
    std::optional<Excerpt> old = reads ? Current(step, written) : std::nullopt;
    if (old && HasPassed(old->deadline)) old.reset();

    if (wire::ComparesIntegers(step.condition) && !IntegerOf(old)) return Failure::kNotAnInteger;
    deadline_ = DeadlineAfter(step, old ? old->deadline : 0, now_);
    Outcome outcome = Reported(step, old);
    outcome.applied = step.kind != Kind::kRead && Meets(step, old);
    if (step.kind == Kind::kIf && !outcome.applied) skip_count = step.amount;
    if (step.kind == Kind::kWatch && outcome.applied) {
      const Values::Entry* entry = FindForeign(step.key);
      outcome.watch =
          entry ? entry->foreign.watch : watches_.Begin(step.key, old ? old->deadline : 0);
    }

    std::string old_value;  // A change in place would spoil the view.
    if (wire::Modifies(step)) outcome.old_value = old_value = outcome.old_value;
    const Failure failure = outcome.applied ? Apply(step, old, written, outcome) : Failure::kNone;
    if (failure != Failure::kNone) return failure;
    if (outcome.applied && step.expiry == Operation::Expiry::kAfter && step.expiry_ms > 0) {
      effect_.lengthens_life |= MayBeTooLong(static_cast<UnixMs>(step.expiry_ms), now_);
    }
    if (written && !is_last_) written_[step.key] = *written;
    reported_size_ += outcome.old_value.size() + outcome.new_value.size();
    if (wire::ReportsNumber(step)) reported_size_ += wire::kStepOverhead;
    if (reported_size_ > kTransactionSizeMax) return Failure::kAnswerSize;
    wire::EncodeOutcome(effect_.outcomes, outcome);
    return step.kind == Kind::kCheck && !outcome.applied ? Failure::kCheck : Failure::kNone;
  }

  const Values::Entry* FindForeign(std::string_view key) const {
    return foreign_ != nullptr ? foreign_->Find(key) : nullptr;
  }

  const Values::Entry* Find(std::string_view key) const {
    const Values::Entry* own = values_.Find(key);
    return own != nullptr ? own : FindForeign(key);
  }

  bool IsUnchanged(const Operation& step) {
    const Values::Entry* entry = FindForeign(step.key);
    if (entry == nullptr) {
      return watches_.IsUnchanged(step.key, step.watch) &&
             !HasPassed(watches_.DeadlineOf(step.key));
    }
    return step.watch != 0 && step.watch == entry->foreign.watch &&
           !HasPassed(entry->Get().value_or(Excerpt{}).deadline);
  }

  std::optional<Excerpt> Current(const Operation& step, std::optional<Written> written) const {
    if (written) {
      const auto& [key, value, deadline] = effect_.mutations[written->mutation];
      return value ? std::optional(Excerpt{value->size(), 0, *value, deadline}) : std::nullopt;
    }
    const Values::Entry* read = Find(step.key);
    WEIR_CHECK(read != nullptr);
    return read->Get();
  }

  bool HasPassed(UnixMs deadline) {
    if (deadline > now_.earliest) effect_.pending = std::min(effect_.pending, deadline);
    if (deadline == 0 || deadline > now_.earliest) return false;
    effect_.passed = std::max(effect_.passed, deadline);
    return true;
  }

  Outcome Reported(const Operation& step, const std::optional<Excerpt>& old) const {
    Outcome outcome{.was_present = old && step.report != Report::kNothing};
    if (!outcome.was_present) return outcome;
    if (step.report == Report::kValue) outcome.old_value = old->bytes;
    if (step.report == Report::kSize) outcome.old_size = old->size;
    if (step.report == Report::kExpiry) {
      outcome.expires_at_ms = static_cast<int64_t>(old->deadline);
      outcome.expires_in_ms =
          static_cast<int64_t>(old->deadline - std::min(old->deadline, now_.latest));
    }
    if (step.report != Report::kPart) return outcome;
    const wire::Extent part = wire::PartOf(step.first, step.last, old->size);
    if (part.size > 0) outcome.old_value = old->bytes.substr(part.offset - old->offset, part.size);
    return outcome;
  }

  bool Meets(const Operation& step, const std::optional<Excerpt>& old) {
    switch (step.condition) {
      case Condition::kAlways:
        return true;
      case Condition::kAbsent:
        return !old;
      case Condition::kPresent:
        return old.has_value();
      case Condition::kEquals:
        return old && old->bytes == step.expected;
      case Condition::kNotEquals:
        return !old || old->bytes != step.expected;
      case Condition::kUnchanged:
        return IsUnchanged(step);
      case Condition::kExpires:
        return old && old->deadline != 0;
      case Condition::kNeverExpires:
        return old && old->deadline == 0;
      case Condition::kExpiresSooner:
        return old && OrForEver(old->deadline) < OrForEver(deadline_);
      case Condition::kExpiresLater:
        return old && OrForEver(old->deadline) > OrForEver(deadline_);
      case Condition::kAtLeast:
        return IntegerOf(old) >= ParseInteger(step.expected);
      case Condition::kAtMost:
        return IntegerOf(old) <= ParseInteger(step.expected);
    }
    return false;
  }

  Failure Apply(const Operation& step, const std::optional<Excerpt>& old,
                std::optional<Written>& written, Outcome& outcome) {
    switch (step.kind) {
      case Kind::kErase:
        // Erasing what is known to be absent is no change, for the log or for a watcher.
        if (!old && wire::ReadsKey(step)) return Failure::kNone;
        [[fallthrough]];
      case Kind::kPut:
        written_size_ += step.value.size();
        Write(MutationOf(step, now_), written, nullptr);
        return Failure::kNone;
      case Kind::kIncrement:
      case Kind::kAdd:
        return Increment(step, IntegerOf(old), written, outcome);
      case Kind::kIncrementFloat:
        return IncrementFloat(step, old ? old->bytes : "0", written, outcome);
      case Kind::kAppend:
      case Kind::kOverwrite:
        return Overwrite(step, old ? old->bytes : "", written, outcome);
      case Kind::kExpire:
        outcome.applied = old.has_value();
        if (old) Rewrite(step, old->bytes, written);
        break;
      case Kind::kEraseRange:
      case Kind::kRead:
      case Kind::kCheck:
      case Kind::kIf:
      case Kind::kWatch:
        break;
    }
    return Failure::kNone;
  }

  Failure Increment(const Operation& step, std::optional<int64_t> number,
                    std::optional<Written>& written, Outcome& outcome) {
    if (!number) return Failure::kNotAnInteger;
    if (__builtin_add_overflow(*number, step.amount, &*number)) return Failure::kOverflow;
    if (step.kind == Kind::kIncrement) outcome.number = *number;
    std::string& sum = MakeValue(std::to_string(*number));
    Write({step.key, sum}, written, &sum);
    return Failure::kNone;
  }

  Failure IncrementFloat(const Operation& step, std::string_view old,
                         std::optional<Written>& written, Outcome& outcome) {
    const std::optional<long double> number = ParseFloat(old);
    const std::optional<long double> amount = ParseFloat(step.value);
    if (!number || !amount) return Failure::kNotAFloat;
    if (!std::isfinite(*number + *amount)) return Failure::kNotFinite;
    std::string& sum = MakeValue(FormatFloat(*number + *amount));
    outcome.new_value = sum;
    written_size_ += sum.size() * sum.size() / 64;  // Thousands of digits take a millisecond.
    Write({step.key, sum}, written, &sum);
    return Failure::kNone;
  }

  // A value is copied only once, however many steps change it.
  Failure Overwrite(const Operation& step, std::string_view old, std::optional<Written>& written,
                    Outcome& outcome) {
    outcome.number = std::ssize(old);
    if (step.kind == Kind::kOverwrite && step.value.empty()) return Failure::kNone;
    const size_t offset = step.kind == Kind::kAppend ? old.size() : static_cast<size_t>(step.first);
    const size_t size = std::max(old.size(), offset + step.value.size());
    if (size > kValueSizeMax) return Failure::kValueSize;
    std::string& value =
        written && written->made_value ? *written->made_value : MakeValue(std::string(old));
    written_size_ += size - value.size();
    value.resize(size);
    value.replace(offset, step.value.size(), step.value);
    outcome.number = std::ssize(value);
    Write({step.key, value}, written, &value);
    return Failure::kNone;
  }

  // A value that was read is copied, since the write replaces what the view points into.
  void Rewrite(const Operation& step, std::string_view old, std::optional<Written>& written) {
    if (written) return Write({step.key, old}, written, written->made_value);
    std::string& value = MakeValue(std::string(old));
    Write({step.key, value}, written, &value);
  }

  std::string& MakeValue(std::string value) {
    written_size_ += value.size();
    return effect_.made_values.emplace_front(std::move(value));
  }

  void Write(log::Mutation mutation, std::optional<Written>& written, std::string* made_value) {
    if (mutation.value && deadline_ != 0 && deadline_ <= now_.earliest) {
      mutation.value.reset();
      made_value = nullptr;
    }
    mutation.deadline = mutation.value ? deadline_ : 0;
    written = {written ? written->mutation : effect_.mutations.size(), made_value};
    if (written->mutation == effect_.mutations.size()) effect_.mutations.emplace_back();
    effect_.mutations[written->mutation] = mutation;
  }

  const Values& values_;
  const Values* const foreign_;
  Watches& watches_;
  const TimeSpan now_;
  UnixMs deadline_ = 0;  // Of whatever the present step writes.
  Effect& effect_;
  std::map<std::string_view, Written> written_;
  bool is_last_ = false;
  size_t written_size_ = 0;  // Also bounds the work, as it counts what later steps replace.
  size_t reported_size_ = 0;
};

}  // namespace

Effect Evaluate(std::span<const Operation> operations, const Values& values, Watches& watches,
                TimeSpan now, Buffer spare, const Values* foreign) {
  spare.Clear();
  Effect effect{.outcomes = std::move(spare)};
  Evaluation(values, foreign, watches, now, effect).Run(operations);
  return effect;
}

Effect EvaluateClear(const Operation& step, const Bounds& range) {
  Effect effect{.cleared = range.Intersect({std::string(step.key), std::string(step.value)})};
  Outcome outcome{.applied = true};
  if (range.EndsBefore(step.value)) outcome.new_value = range.end;
  wire::EncodeOutcome(effect.outcomes, outcome);
  if (effect.cleared->empty()) effect.cleared.reset();
  return effect;
}

}  // namespace weir::owner
