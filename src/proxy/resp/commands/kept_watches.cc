#include "proxy/resp/commands/kept_watches.h"

#include <algorithm>

#include "common/base/hash.h"
#include "protocol/wire/operations.h"
#include "proxy/resp/syntax/argument_hash.h"

namespace weir::resp {
namespace {

constexpr size_t kFailedCountMax = 64;

uint64_t HashOf(const Operation& step, Buffer& scratch) {
  scratch.Clear();
  wire::EncodeOperation(scratch, step);
  return Hash(scratch.view());
}

bool IsSubsequence(std::span<const uint64_t> part, std::span<const uint64_t> whole) {
  for (const uint64_t item : whole) {
    if (!part.empty() && part.front() == item) part = part.subspan(1);
  }
  return part.empty();
}

}  // namespace

void TransactionOutline::Add(std::string_view name,
                             std::span<const std::string_view> its_arguments) {
  if (names) names = Hash(name, *names);
  ArgumentHash hash;
  for (const std::string_view argument : its_arguments) hash.Add(argument);
  AddArguments(hash.value());
}

void TransactionOutline::AddUnread(std::string_view name) {
  is_whole = false;
  names = names && !name.empty() ? std::optional(Hash(name, *names)) : std::nullopt;
}

void TransactionOutline::AddArguments(uint64_t hash) {
  arguments = Hash({reinterpret_cast<const char*>(&hash), sizeof hash}, arguments);
}

TransactionPrint::TransactionPrint(std::span<const Operation> steps, TransactionOutline outline,
                                   std::optional<std::span<const Operation>> conditions)
    : outline_(outline) {
  Buffer scratch;
  steps_.reserve(steps.size());
  for (const Operation& step : steps) steps_.push_back(HashOf(step, scratch));
  if (!conditions) return;
  conditions_ = 0;
  for (const Operation& check : *conditions) *conditions_ += HashOf(check, scratch);
}

bool TransactionPrint::HasOtherConditions(const TransactionPrint& earlier) const {
  return conditions_.value_or(0) != 0 && earlier.conditions_ && conditions_ != earlier.conditions_;
}

bool TransactionPrint::HasOtherNames(const TransactionPrint& earlier) const {
  return earlier.outline_.names && outline_.names != earlier.outline_.names;
}

bool TransactionPrint::Repeats(const TransactionPrint& earlier) const {
  if (HasOtherConditions(earlier)) return false;
  if (earlier.outline_.is_whole) return steps_ == earlier.steps_;
  return !HasOtherNames(earlier) && outline_.arguments == earlier.outline_.arguments;
}

bool TransactionPrint::MayRepeat(const TransactionPrint& earlier) const {
  return !earlier.outline_.is_whole && !HasOtherConditions(earlier) && !HasOtherNames(earlier) &&
         IsSubsequence(earlier.steps_, steps_);
}

void KeptWatches::Keep(TransactionPrint print, std::shared_ptr<WatchList> watches) {
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.watches->spent() || print.Repeats(entry.print);
  });
  for (Entry& entry : entries_) {
    if (print.MayRepeat(entry.print)) entry.lends = false;
  }
  entries_.push_back({std::move(print), std::move(watches)});
  size_ = 0;
  // Those in flight may all succeed, and the pipeline bounds their number.
  size_t failed_count = 0;
  for (const Entry& entry : entries_) {
    size_ += entry.size();
    failed_count += entry.watches->exec_ended();
  }
  while (failed_count > kFailedCountMax || (size_ > kTransactionSizeMax && entries_.size() > 1)) {
    size_ -= entries_.front().size();
    failed_count -= entries_.front().watches->exec_ended();
    entries_.erase(entries_.begin());
  }
}

std::shared_ptr<WatchList> KeptWatches::Find(const TransactionPrint& print) {
  for (const Entry& entry : entries_) {
    if (entry.watches->expects_resend() && print.Repeats(entry.print)) return entry.watches;
  }
  for (Entry& entry : entries_) {
    if (!entry.lends || !entry.watches->expects_resend() || !print.MayRepeat(entry.print)) {
      continue;
    }
    if (!entry.lent) entry.lent = std::make_shared<WatchList>(*entry.watches);
    if (entry.lent->expects_resend()) return entry.lent;
  }
  return nullptr;
}

bool KeptWatches::ExpectsResend() const {
  return std::ranges::any_of(entries_,
                             [](const Entry& entry) { return entry.watches->expects_resend(); });
}

}  // namespace weir::resp
