#include "compute/owner/writes/values.h"

#include <algorithm>

#include "common/base/key_words.h"
#include "protocol/wire/operations.h"

namespace weir::owner {
namespace {

// Byte order without a call, as a long write makes millions of these comparisons.
constexpr auto kPrecedes = [](std::string_view a, std::string_view b) {
  const size_t shared = SharedPrefixSize(a, b);
  return shared < b.size() &&
         (shared == a.size() || static_cast<uint8_t>(a[shared]) < static_cast<uint8_t>(b[shared]));
};

}  // namespace
namespace {

// Of one value. More are not worth looking through after each write.
constexpr size_t kPartCountMax = 16;

}  // namespace

Values::Entry::Entry(const Operation& step)
    : key_(step.key),
      whole_(wire::Modifies(step) || step.report == Operation::Report::kValue ||
             wire::Compares(step.condition)),
      only_erased_(step.kind == Operation::Kind::kErase &&
                   step.condition == Operation::Condition::kAlways &&
                   step.report == Operation::Report::kPresence) {
  if (step.report == Operation::Report::kPart) parts_.emplace_back(step.first, step.last);
}

void Values::Entry::Set(Value value, UnixMs deadline) {
  SetSize(value ? std::optional(value->size()) : std::nullopt, deadline);
  if (!value) return;
  size_t begin = whole_ ? 0 : value->size();
  size_t end = whole_ ? value->size() : 0;
  for (const auto& [first, last] : parts_) {
    const wire::Extent part = wire::PartOf(first, last, value->size());
    if (part.size == 0) continue;
    begin = std::min(begin, part.offset);
    end = std::max(end, part.offset + part.size);
  }
  offset_ = begin;
  if (begin < end) bytes_ = value->substr(begin, end - begin);
}

void Values::Entry::SetSize(std::optional<size_t> size, UnixMs deadline) {
  deadline_ = deadline;
  known_ = true;
  size_ = size;
  bytes_.clear();
}

bool Values::Entry::SetExcerpt(const std::optional<Excerpt>& excerpt) {
  SetSize(std::nullopt);
  if (!excerpt) return true;
  SetSize(excerpt->size, excerpt->deadline);
  offset_ = excerpt->offset;
  bytes_ = excerpt->bytes;
  const auto has = [&](wire::Extent part) {
    return part.size == 0 ||
           (offset_ <= part.offset && part.offset + part.size <= offset_ + bytes_.size());
  };
  return *size_ <= kValueSizeMax && (!whole_ || has({0, *size_})) &&
         std::ranges::all_of(parts_, [&](const auto& part) {
           return has(wire::PartOf(part.first, part.second, *size_));
         });
}

std::optional<Excerpt> Values::Entry::Get() const {
  return size_ ? std::optional(Excerpt{*size_, offset_, bytes_, deadline_}) : std::nullopt;
}

void Values::Want(std::span<const Operation> steps, bool has_deadlines) {
  for (const Operation& step : steps) {
    if (wire::ReadsKey(step) || (has_deadlines && step.kind == Operation::Kind::kWatch))
      entries_.emplace_back(step);
  }
}

bool Values::KnowsAll(std::span<const Operation> steps) const {
  return std::ranges::all_of(steps, [this](const Operation& step) {
    const bool may_read = wire::ReadsKey(step) || step.kind == Operation::Kind::kWatch;
    const Entry* entry = may_read ? Find(step.key) : nullptr;
    return entry == nullptr || entry->known();
  });
}

void Values::SortFrom(size_t first) {
  const std::span<Entry> rest = entries().subspan(first);
  if (rest.size() < 2) return;
  if (!std::ranges::is_sorted(rest, kPrecedes, &Entry::key_))
    std::ranges::sort(rest, kPrecedes, &Entry::key_);
  Entry* kept = rest.data();
  for (Entry& entry : rest.subspan(1)) {
    if (entry.key_ == kept->key_) {
      kept->only_erased_ &= entry.only_erased_;
      kept->whole_ |= entry.whole_ || kept->parts_.size() > kPartCountMax;
      if (!kept->whole_)
        kept->parts_.insert(kept->parts_.end(), entry.parts_.begin(), entry.parts_.end());
    } else if (++kept != &entry) {
      *kept = std::move(entry);
    }
  }
  entries_.erase(kept + 1, entries_.end());
}

Values::Entry* Values::Find(std::string_view key) {
  const auto found = std::ranges::lower_bound(entries_, key, kPrecedes, &Entry::key_);
  return found != entries_.end() && found->key_ == key ? found : nullptr;
}

}  // namespace weir::owner
