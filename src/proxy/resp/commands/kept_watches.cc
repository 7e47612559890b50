#include "proxy/resp/commands/kept_watches.h"

#include <algorithm>

#include "common/base/hash.h"
#include "protocol/wire/operations.h"

namespace weir::resp {
namespace {

constexpr size_t kEntryCountMax = 64;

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

void TransactionOutline::Add(std::string_view name) {
  if (names) names = Hash(name, *names);
}

void TransactionOutline::AddUnread(std::string_view name) {
  is_whole = false;
  if (name.empty()) names.reset();
  Add(name);
}

TransactionPrint::TransactionPrint(std::span<const Operation> steps, TransactionOutline outline,
                                   std::optional<std::span<const Operation>> conditions)
    : outline_(outline) {
  Buffer scratch;
  steps_.reserve(steps.size());
  for (const Operation& step : steps) steps_.push_back(HashOf(step, scratch));
  if (!steps.empty()) group_ = Hash(GroupOf(steps.front().key));
  if (!conditions) return;
  conditions_ = 0;
  for (const Operation& check : *conditions) *conditions_ += HashOf(check, scratch);
}

bool TransactionPrint::MayRepeat(const TransactionPrint& earlier,
                                 const WatchList& its_watches) const {
  if (conditions_.value_or(0) != 0 && earlier.conditions_ && conditions_ != earlier.conditions_)
    return false;
  if (earlier.outline_.is_whole) return steps_ == earlier.steps_;
  if (earlier.outline_.names && outline_.names != earlier.outline_.names) return false;
  return group_ == Hash(its_watches.group()) && IsSubsequence(earlier.steps_, steps_);
}

void KeptWatches::Keep(TransactionPrint print, std::shared_ptr<WatchList> watches) {
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.watches->spent() || print.MayRepeat(entry.print, *entry.watches);
  });
  entries_.push_back({std::move(print), std::move(watches)});
  size_ = 0;
  for (const Entry& entry : entries_) size_ += entry.size();
  while (entries_.size() > (size_ > kTransactionSizeMax ? 1 : kEntryCountMax)) {
    size_ -= entries_.front().size();
    entries_.erase(entries_.begin());
  }
}

std::shared_ptr<WatchList> KeptWatches::Find(const TransactionPrint& print) const {
  const auto found = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.watches->expects_resend() && print.MayRepeat(entry.print, *entry.watches);
  });
  return found != entries_.end() ? found->watches : nullptr;
}

bool KeptWatches::ExpectsResend() const {
  return std::ranges::any_of(entries_,
                             [](const Entry& entry) { return entry.watches->expects_resend(); });
}

}  // namespace weir::resp
