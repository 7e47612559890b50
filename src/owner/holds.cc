#include "owner/holds.h"

#include "base/histogram.h"

namespace weir::owner {
namespace {

constexpr Duration kFreezeMax = 20ms;

Histogram freezes("weir_owner_freeze_seconds", "Time for which a snapshot held a range's writes");

}  // namespace

uint64_t Holds::Begin(Bounds& bounds) {
  DropCommittedSplits();
  if (!splits_.empty()) bounds.end = splits_.front().end_before;
  if (holders_.empty()) {
    log_.Freeze(true);
    began_ = loop_.now();
    deadline_.After(kFreezeMax);
  }
  return holders_.emplace_back(loop_.Random());
}

bool Holds::End(uint64_t hold) {
  if (std::erase(holders_, hold) == 0) return false;
  if (holders_.empty()) Thaw();
  return true;
}

void Holds::OnSplit(const std::string& end) {
  DropCommittedSplits();
  splits_.push_back({log_.appended(), end});
  // The upper part copies the floor now, and so will not hear of the holds until its split commits.
  log_.KeepReadable(log_.commit());
}

void Holds::DropCommittedSplits() {
  std::erase_if(splits_, [this](const Split& split) { return split.mark <= log_.commit(); });
}

void Holds::Thaw() {
  freezes.Observe(loop_.now() - began_);
  holders_.clear();
  deadline_.Cancel();
  log_.Freeze(false);
}

}  // namespace weir::owner
