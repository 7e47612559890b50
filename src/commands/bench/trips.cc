#include "commands/bench/trips.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/base/check.h"
#include "common/base/codec.h"

namespace weir::bench {
namespace {

// The window never gets this far.
constexpr KeyNumber kFirstHot = Trips::kOriginSpacing / 4;
constexpr KeyNumber kFirstUnwritten = Trips::kOriginSpacing / 2;

constexpr Duration kCohortLength = 10ms;
// A SET may be issued late, and then be retried for some seconds.
constexpr Duration kExpiryDelayMax = 8s;

constexpr size_t kIdSize = 16;
constexpr std::string_view kStatusField = "status";

// Eight lower-case digits in the order of memory, computed side by side.
uint64_t Hex(uint32_t number) {
  uint64_t nibbles = number;
  nibbles = (nibbles | nibbles << 16) & 0x0000ffff0000ffff;
  nibbles = (nibbles | nibbles << 8) & 0x00ff00ff00ff00ff;
  nibbles = (nibbles | nibbles << 4) & 0x0f0f0f0f0f0f0f0f;
  const uint64_t letters = ((nibbles + 0x0606060606060606) >> 4) & 0x0101010101010101;
  return __builtin_bswap64(nibbles + 0x3030303030303030 + letters * ('a' - '0' - 10));
}

// A block is at most a quarter of the live keys, so a recent key's trip is never being deleted.
int OpenBits(const Shape& shape, uint64_t live_keys) {
  const uint64_t most = live_keys / shape.trip_keys / kLiveTripsMin;
  WEIR_CHECK(most > 0);
  return std::bit_width(std::min<uint64_t>(most, shape.open_trips)) - 1;
}

}  // namespace

Trips::Trips(const Shape& shape, const Options& options)
    : origin_(options.origin),
      live_keys_(options.live_keys),
      hot_keys_(options.hot_keys),
      trip_keys_(shape.trip_keys),
      open_bits_(OpenBits(shape, live_keys_)),
      recent_keys_(std::max(live_keys_ / 100, block_keys())),
      ring_slots_(live_keys_ + options.lingering_keys + (options.ttl > 0ms ? 2 * recent_keys_ : 0)),
      ordered_(shape.ordered),
      checker_(ring_slots_ + hot_keys_ + 1),
      ttl_(options.ttl) {
  name_ = (shape.ungrouped ? "ledger/trip:" : "ledger/{trip:") + options.id_prefix;
  if (ordered_) name_ += fmt::format("{:08x}", options.epoch_s);
  id_at_ = name_.size();
  name_.append(kIdSize, '0');
  if (ordered_) name_ += fmt::format("{:08x}", Scramble(origin_) >> 32);
  name_ += shape.ungrouped ? '/' : '}';
  field_at_ = name_.size();
  name_ += kStatusField;
}

std::string_view Trips::Name(KeyNumber key) {
  const uint64_t round = key >> open_bits_;
  const uint64_t trip = ((round / trip_keys_) << open_bits_) + (key - (round << open_bits_));
  const uint64_t id = ordered_ ? trip : Scramble(origin_ + trip);
  Save(&name_[id_at_], Hex(id >> 32));
  Save(&name_[id_at_ + kIdSize / 2], Hex(id));

  char* field = &name_[field_at_];
  if (const uint32_t index = round % trip_keys_; index == 0) {
    std::copy(kStatusField.begin(), kStatusField.end(), field);
  } else {
    const uint64_t last_digits = Hex(index) >> 24;
    field[0] = 't';
    std::memcpy(field + 1, &last_digits, kStatusField.size() - 1);
  }
  return name_;
}

Checker::Slot Trips::SlotOf(KeyNumber key) const {
  const Checker::Slot absent = ring_slots_ + hot_keys_;
  if (key >= kFirstUnwritten) return absent;
  if (key >= kFirstHot) return ring_slots_ + (key - kFirstHot) / block_keys();
  if (key + ring_slots_ <= newest()) return absent;
  const Checker::Slot slot = key % ring_slots_;
  // A key that is gone for good must not hold up its slot's next key.
  return key < oldest_ && checker_.Vacant(slot) ? absent : slot;
}

KeyNumber Trips::Sibling(KeyNumber key, uint32_t index) const {
  const uint64_t own_index = (key >> open_bits_) % trip_keys_;
  return key - (own_index << open_bits_) + (uint64_t{index} << open_bits_);
}

KeyNumber Trips::Live(uint64_t index) const {
  if (index < live_keys_) return oldest_ + index;
  return Sibling(kFirstHot + (index - live_keys_ + 1) * block_keys() - 1, 0);
}

bool Trips::Advance() {
  if (!checker_.Vacant((newest() + 1) % ring_slots_)) return false;
  ++oldest_;
  return true;
}

std::chrono::milliseconds Trips::TtlOf(KeyNumber key) const {
  return key >= live_keys_ && key < kFirstHot ? ttl_ : 0ms;
}

void Trips::OnNewKey(Instant due) {
  if (ttl_ > 0ms &&
      (cohorts_.size() == doubtful_cohort_count_ || due >= cohorts_.back().due + kCohortLength)) {
    cohorts_.push_back({newest(), due});
  }
}

// To the checker, expiry is a delete of unknown outcome, and later one that is acknowledged.
void Trips::AgeCohorts(Instant now) {
  const auto erase = [this](KeyNumber key, Checker::Fate fate) {
    const Checker::Slot slot = key % ring_slots_;
    checker_.EndWrite(slot, checker_.BeginWrite(slot, kAbsent), fate);
  };
  for (size_t& count = doubtful_cohort_count_;
       count < cohorts_.size() && now >= cohorts_[count].due + ttl_;) {
    const KeyNumber end = ++count < cohorts_.size() ? cohorts_[count].first : newest() + 1;
    while (first_sure_ < end) erase(first_sure_++, Checker::Fate::kUnknown);
  }
  for (; doubtful_cohort_count_ > 0 && now >= cohorts_.front().due + ttl_ + kExpiryDelayMax;
       --doubtful_cohort_count_, cohorts_.pop_front()) {
    // Recent keys were still being overwritten.
    while (first_doubtful_ + 2 * recent_keys_ < cohorts_.front().first)
      erase(first_doubtful_++, Checker::Fate::kAcknowledged);
  }
}

KeyNumber Trips::PickUniform(Random& random) {
  const KeyNumber key = std::max(next_uniform_, oldest_);
  next_uniform_ = oldest_ + random.Below(live_keys_);
  PrefetchSlot(next_uniform_);
  return key;
}

KeyNumber Trips::PickRecent(Random& random) {
  const KeyNumber key = TakeRecent(next_recent_, random);
  PrefetchSlot(next_recent_);
  return key;
}

KeyNumber Trips::PickRecentStatus(Random& random) {
  const KeyNumber key = TakeRecent(next_recent_for_status_, random);
  PrefetchSlot(Sibling(next_recent_for_status_, 0));
  return Sibling(key, 0);
}

KeyNumber Trips::TakeRecent(KeyNumber& next, Random& random) const {
  const auto pick = [&] { return newest() - random.Below(recent_keys_); };
  const KeyNumber key = std::exchange(next, pick());
  return newest() - key < recent_keys_ ? key : pick();
}

KeyNumber Trips::PickDeleted(Random& random) const {
  return oldest_ == 0 ? PickUnwritten(random) : random.Below(oldest_);
}

KeyNumber Trips::PickUnwritten(Random& random) {
  return kFirstUnwritten + random.Below(kFirstUnwritten);
}

KeyNumber Trips::InWholeTrip(KeyNumber key) const {
  return Sibling(key, trip_keys_ - 1) <= newest() ? key : key - block_keys();
}

}  // namespace weir::bench
