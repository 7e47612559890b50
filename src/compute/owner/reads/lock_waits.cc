#include "compute/owner/reads/lock_waits.h"

#include <algorithm>

#include "protocol/wire/operations.h"

namespace weir::owner {
namespace {

using rpc::Code;

// Older than any transaction. So none can lock a key behind the drain's back, whatever the clocks.
constexpr Rank kDrainRank = 1;

}  // namespace

Demand LockWaits::KeysOf(const wire::Hold& hold) {
  Demand demand;
  Reader reader(hold.listed.value);
  for (std::string_view key; !reader.done();) {
    if (demand.keys.size() == wire::Hold::kListedCountMax || !reader(key) ||
        key.size() > kKeySizeMax) {
      return {.interval = Bounds()};
    }
    demand.keys.push_back({.key = key});
  }
  if (!demand.keys.empty()) return demand;
  const auto& [start, end] = hold.keys.value;
  return {.interval =
              Bounds{start.substr(0, wire::kBoundSizeMax), end.substr(0, wire::kBoundSizeMax)}};
}

void LockWaits::Await(Demand keys, const wire::Drain& drain, Done done) {
  const auto wait = waits_.emplace(waits_.end());
  wait->drain = drain.id;
  wait->began = loop_.now();
  wait->done = std::move(done);
  if (drain.id != 0) {
    wait->lapse.emplace(loop_, [this, wait] { End(wait, Code::kRetry); });
    wait->lapse->After(std::min<Duration>(drain.length_ms * 1ms, wire::Hold::kLengthMax));
  }
  keys.rank = drain.id != 0 ? kDrainRank : loop_.WallTime();
  wait->ticket = locks_.Await(keys, [this, wait](bool is_free) { OnWoken(wait, is_free); });
}

void LockWaits::EndDrain(uint64_t id) {
  if (id == 0) return;
  for (auto next = waits_.begin(); next != waits_.end();) {
    if (const auto wait = next++; wait->drain == id) End(wait, Code::kRetry);
  }
}

void LockWaits::OnWoken(Place wait, bool is_free) {
  if (!is_free)
    return End(wait, loop_.now() - wait->began >= Locks::kPatience ? Code::kBusy : Code::kRetry);
  wait->drain != 0 ? std::exchange(wait->done, nullptr)(Code::kOk) : End(wait, Code::kOk);
}

void LockWaits::End(Place wait, Code code) {
  Done done = std::exchange(wait->done, nullptr);
  waits_.erase(wait);
  if (done != nullptr) done(code);
}

}  // namespace weir::owner
