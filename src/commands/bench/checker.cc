#include "commands/bench/checker.h"

#include <algorithm>

#include "common/base/huge_pages.h"

namespace weir::bench {
namespace {

constexpr std::string_view kRefusedYetRead = "a refused write took effect";

}  // namespace

// Uniform lookups would otherwise miss the TLB every time. All pages are touched before any run.
Checker::Checker(size_t slot_count) {
  words_.reserve(slot_count);
  PreferHugePages(words_.data(), slot_count * sizeof(uint32_t));
  words_.resize(slot_count);
}

Version Checker::NewVersion() {
  if (++last_version_ == kHasHistory) last_version_ = 1;
  return last_version_;
}

Checker::Ticket Checker::BeginWrite(Slot slot, Version version) {
  History& history = Open(slot);
  history.writes.emplace_back(version, Fate::kPending, 1);
  ++history.pins;
  return history.end() - 1;
}

Checker::Ticket Checker::BeginRead(Slot slot) {
  History& history = Open(slot);
  ++history.at(history.floor).pins;
  ++history.pins;
  return history.floor;
}

std::string_view Checker::EndWrite(Slot slot, Ticket ticket, Fate fate) {
  History& history = Open(slot);
  Write& write = history.at(ticket);
  write.fate = fate;
  if (fate == Fate::kAcknowledged) history.Raise(ticket);
  if (fate == Fate::kStray && write.version != kAbsent) strays_.insert(write.version);
  const bool wrong = fate == Fate::kRefused && write.seen;
  Unpin(slot, history, ticket);
  return wrong ? kRefusedYetRead : std::string_view();
}

std::string_view Checker::EndRead(Slot slot, Ticket ticket, Version seen) {
  History& history = Open(slot);
  const std::string_view wrong = Judge(history, ticket, seen);
  Unpin(slot, history, ticket);
  return wrong;
}

void Checker::CancelRead(Slot slot, Ticket ticket) { Unpin(slot, Open(slot), ticket); }

Checker::History& Checker::Open(Slot slot) {
  uint32_t& word = words_[slot];
  if (word & kHasHistory) return histories_[word - kHasHistory];
  const uint32_t index = histories_.Add();
  History& history = histories_[index];
  history.writes.emplace_back(word, Fate::kAcknowledged, 0);
  word = kHasHistory + index;
  return history;
}

// Only absence can match several writes. Taking the first assumes the least.
std::string_view Checker::Judge(History& history, Ticket ticket, Version seen) const {
  bool refused = false;
  for (Ticket candidate = ticket; candidate != history.end(); ++candidate) {
    Write& write = history.at(candidate);
    if (write.version != seen) continue;
    if (write.fate == Fate::kRefused) {
      refused = true;
      continue;
    }
    write.seen = true;
    history.Raise(candidate);
    return {};
  }
  if (strays_.contains(seen)) return {};
  if (refused) return kRefusedYetRead;
  if (seen == kAbsent) return "the key is missing";
  if (history.at(ticket).version == kAbsent) return "the key should be absent";
  return "the value is stale, or its write was refused";
}

void Checker::Unpin(Slot slot, History& history, Ticket ticket) {
  --history.at(ticket).pins;
  auto& writes = history.writes;
  const uint32_t floor_index = history.floor - history.first;
  const auto refused = [](const Write& write) { return write.fate == Fate::kRefused; };
  if (--history.pins == 0 && std::all_of(writes.begin() + floor_index + 1, writes.end(), refused)) {
    return histories_.Remove(std::exchange(words_[slot], writes[floor_index].version) -
                             kHasHistory);
  }
  while (history.unused < floor_index && writes[history.unused].pins == 0) ++history.unused;
  if (history.unused > writes.size() / 2) {
    writes.erase(writes.begin(), writes.begin() + history.unused);
    history.first += history.unused;
    history.unused = 0;
  }
}

}  // namespace weir::bench
