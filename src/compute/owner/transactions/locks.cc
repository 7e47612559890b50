#include "compute/owner/transactions/locks.h"

#include <algorithm>

#include "common/base/check.h"

namespace weir::owner {
namespace {

using Mode = log::Lock::Mode;

constexpr Rank kNoRank = UINT64_MAX;
constexpr Duration kExpiryPeriod = 100ms;

bool Conflict(Mode a, Mode b) { return a != b || a == Mode::kWrite; }

bool HasAnyIn(const absl::btree_set<std::string_view>& keys, const Bounds& interval) {
  const auto first = keys.lower_bound(std::string_view(interval.start));
  return first != keys.end() && interval.Contains(*first);
}

}  // namespace

struct Locks::Waiter {
  Waiter(Locks& its_locks, Demand its_demand) : locks(&its_locks), demand(std::move(its_demand)) {}
  Waiter(const Waiter&) = delete;
  Waiter& operator=(const Waiter&) = delete;
  ~Waiter() {
    if (locks != nullptr) locks->Remove(*this);
  }

  Locks* locks;
  Demand demand;  // Its keys point into the table.
  Place place;
  Rank barrier = 0;
  Instant since;
  size_t blocked_at = 0;  // Among its keys.
  bool is_free = false;   // At the last review.
  Wake wake;              // Null once it has run.
  Ticket self;
};

Locks::~Locks() {
  std::vector<Ticket> detached;
  for (const auto& [place, waiter] : waiters_) {
    waiter->locks = nullptr;
    detached.push_back(std::move(waiter->self));
  }
}

bool Locks::Key::IsHeldAgainst(Mode mode) const {
  return is_written || (reader_count > 0 && mode != Mode::kRead) ||
         (!adders.empty() && mode != Mode::kAdd);
}

bool Locks::Key::HasRoomFor(const Demand::Key& addition) const {
  const absl::int128 lowest = debits + addition.value + std::min<int64_t>(addition.amount, 0);
  const absl::int128 highest = credits + addition.value + std::max<int64_t>(addition.amount, 0);
  return lowest >= std::max(floor, addition.floor) &&
         highest <= std::min(ceiling, addition.ceiling);
}

const Locks::Key* Locks::Find(std::string_view key) const {
  const auto found = keys_.find(absl::string_view(key.data(), key.size()));
  return found != keys_.end() ? &found->second : nullptr;
}

bool Locks::HidesKnown(std::string_view key) const {
  const Key* found = Find(key);
  return found != nullptr && found->is_hidden();
}

bool Locks::Hides(const Bounds& keys) const { return HasAnyIn(hidden_keys_, keys); }

bool Locks::Admits(Demand& demand) const {
  if (size_t index = 0; !IsFreeFor(demand, index)) return false;
  bool fits = true;
  for (Demand::Key& key : demand.keys) {
    const Key* found = key.mode == Mode::kAdd ? Find(key.key) : nullptr;
    if (found == nullptr || found->HasRoomFor(key)) continue;
    key.mode = Mode::kWrite;
    demand.yields_to = loop_.WallTime();
    fits = false;
  }
  return fits;
}

bool Locks::IsFreeFor(const Demand& demand, size_t& index) const {
  if (const std::optional<Bounds>& keys = demand.interval)
    return !Hides(*keys) && (demand.kind == Demand::Kind::kRead || !HasAnyIn(read_keys_, *keys));
  const auto stands_in_way = [&](const Key& key, Mode mode) {
    if (demand.kind == Demand::Kind::kRead) return key.is_hidden();
    const auto own = key.adders.lower_bound({demand.client, 0});
    return key.IsHeldAgainst(mode) ||
           (own != key.adders.end() && *own < std::pair(demand.client, demand.floor));
  };
  for (size_t left = demand.keys.size(); left > 0; --left) {
    const log::Lock& lock = demand.keys[index];
    const Key* found = Find(lock.key);
    if ((found != nullptr && stands_in_way(*found, lock.mode)) ||
        (demand.kind == Demand::Kind::kPrepare &&
         OldestAgainst(lock, &Key::barriers) < std::max(demand.rank, demand.waits_for))) {
      return false;
    }
    if (++index == demand.keys.size()) index = 0;
  }
  return true;
}

Rank Locks::OldestAgainst(const log::Lock& lock, Ranks Key::* ranks) const {
  if (waiters_.empty()) return kNoRank;
  Rank oldest = (lock.mode == Mode::kRead ? written_intervals_ : intervals_).OldestAt(lock.key);
  if (const Key* found = Find(lock.key)) {
    const Ranks& waiters = found->*ranks;
    for (const Mode mode : {Mode::kRead, Mode::kAdd, Mode::kWrite}) {
      const auto first = waiters.lower_bound({mode, 0});
      if (first != waiters.end() && first->first == mode && Conflict(mode, lock.mode))
        oldest = std::min(oldest, first->second);
    }
  }
  return oldest;
}

std::optional<Rank> Locks::OldestBehind(const log::Intent& intent) const {
  Rank oldest = kNoRank;
  bool is_awaited = false;
  for (const log::Lock& lock : intent.locks) {
    oldest = std::min(oldest, OldestAgainst(lock, &Key::waiters));
    // An addition may wait for an earlier one of its client.
    is_awaited = is_awaited || !Find(lock.key)->waiters.empty();
  }
  return is_awaited || oldest != kNoRank ? std::optional(oldest) : std::nullopt;
}

std::optional<Duration> Locks::LongestWait() const {
  std::optional<Duration> longest;
  for (const auto& [place, waiter] : waiters_) {
    if (waiter->wake != nullptr) longest = std::max(longest, {loop_.now() - waiter->since});
  }
  return longest;
}

Locks::Named& Locks::FindOrAdd(std::string_view key) {
  return *keys_.try_emplace(absl::string_view(key.data(), key.size())).first;
}

void Locks::RemoveIfUnused(const Named& key) {
  if (!key.second.is_used()) keys_.erase(keys_.find(key.first));
}

Locks::Ticket Locks::Await(const Demand& demand, Wake wake) {
  auto waiter = std::make_shared<Waiter>(*this, demand);
  waiter->barrier = std::max({demand.rank, demand.yields_to, demand.waits_for});
  waiter->place = {demand.rank, ++last_serial_};
  waiter->since = loop_.now();
  waiter->wake = std::move(wake);
  for (Demand::Key& wanted : waiter->demand.keys) {
    auto& [name, key] = FindOrAdd(wanted.key);
    wanted.key = name;
    key.waiters.emplace(wanted.mode, demand.rank);
    key.barriers.emplace(wanted.mode, waiter->barrier);
  }
  waiters_.emplace(waiter->place, waiter.get());
  if (const std::optional<Bounds>& keys = waiter->demand.interval) {
    intervals_.Add(*keys, demand.rank);
    if (demand.kind != Demand::Kind::kRead) written_intervals_.Add(*keys, demand.rank);
  }
  if (IsFreeFor(waiter->demand, waiter->blocked_at)) ReviewSoon();
  expiry_timer_.Within(kExpiryPeriod);
  on_wait_();
  return waiter;
}

void Locks::Detach(Ticket ticket) { ticket->self = std::move(ticket); }

void Locks::Remove(Waiter& waiter) {
  for (const Demand::Key& wanted : waiter.demand.keys) {
    Named& key = FindOrAdd(wanted.key);
    Ranks& waiters = key.second.waiters;
    Ranks& barriers = key.second.barriers;
    waiters.erase(waiters.find({wanted.mode, waiter.demand.rank}));
    barriers.erase(barriers.find({wanted.mode, waiter.barrier}));
    RemoveIfUnused(key);
  }
  waiters_.erase(waiter.place);
  if (const std::optional<Bounds>& keys = waiter.demand.interval) {
    intervals_.Remove(*keys, waiter.demand.rank);
    if (waiter.demand.kind != Demand::Kind::kRead)
      written_intervals_.Remove(*keys, waiter.demand.rank);
  }
  ReviewSoon();
}

bool Locks::Take(const log::Lock& lock, const log::Intent& intent) {
  auto& [name, key] = FindOrAdd(lock.key);
  if (key.IsHeldAgainst(lock.mode)) return false;
  if (lock.mode != Mode::kRead && !key.is_hidden()) hidden_keys_.insert(name);
  if (lock.mode == Mode::kRead) {
    if (key.reader_count++ == 0) read_keys_.insert(name);
  } else if (lock.mode == Mode::kWrite) {
    key.is_written = true;
  } else {
    key.adders.emplace(intent.client, intent.number);
    (lock.amount < 0 ? key.debits : key.credits) += lock.amount;
    key.floor = std::max(key.floor, lock.floor);
    key.ceiling = std::min(key.ceiling, lock.ceiling);
  }
  return true;
}

bool Locks::CanHoldAll(io::Loop& loop, const log::Intents& intents) {
  Locks locks(loop, [] {});
  return std::ranges::all_of(intents.ids(), [&](log::IntentId id) {
    const log::Intent intent = intents.At(id);
    return std::ranges::all_of(intent.locks,
                               [&](const log::Lock& lock) { return locks.Take(lock, intent); });
  });
}

void Locks::OnOpened(const log::Intent& intent) {
  for (const log::Lock& lock : intent.locks) WEIR_CHECK(Take(lock, intent));
}

void Locks::OnClosed(const log::Intent& intent, Position mark) {
  for (const log::Lock& lock : intent.locks) {
    Named& found = FindOrAdd(lock.key);
    Key& key = found.second;
    WEIR_CHECK(key.IsHeldAgainst(Mode::kWrite));
    if (lock.mode == Mode::kRead) {
      WEIR_CHECK(key.reader_count-- > 0);
      if (key.reader_count == 0) read_keys_.erase(lock.key);
      RemoveIfUnused(found);
      continue;
    }
    if (lock.mode == Mode::kWrite) {
      WEIR_CHECK(std::exchange(key.is_written, false));
    } else {
      key.adders.erase(key.adders.find({intent.client, intent.number}));
      (lock.amount < 0 ? key.debits : key.credits) -= lock.amount;
      if (key.adders.empty()) std::tie(key.floor, key.ceiling) = std::pair(INT64_MIN, INT64_MAX);
    }
    ++key.closing_count;
    closing_.Push({mark, &found});
  }
  ReviewSoon();
}

void Locks::Uncover(Position commit) {
  while (!closing_.empty() && closing_.front().first <= commit) {
    Named& key = *closing_.Pop().second;
    --key.second.closing_count;
    if (!key.second.is_hidden()) hidden_keys_.erase(std::string_view(key.first));
    RemoveIfUnused(key);
    ReviewSoon();
  }
}

void Locks::ReviewSoon() {
  if (!waiters_.empty()) review_.Schedule();
}

// Oldest first. A callback may add and remove any waiters.
template <class Test>
void Locks::WakeIf(bool is_free, Test test) {
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    Waiter& waiter = *next->second;
    if (waiter.wake == nullptr || !test(waiter)) {
      ++next;
      continue;
    }
    const Place place = waiter.place;
    {
      const Ticket detached = std::move(waiter.self);
      std::exchange(waiter.wake, nullptr)(is_free);
    }
    next = waiters_.upper_bound(place);
  }
}

// No wait ends in the turn in which it began, so no order of wakes can keep a turn from ending.
// All are judged before any is woken, or the intervals would be sorted anew after each wake.
void Locks::Review() {
  for (const auto& [place, waiter] : waiters_) {
    waiter->is_free = waiter->wake != nullptr && IsFreeFor(waiter->demand, waiter->blocked_at);
    if (waiter->is_free && waiter->since == loop_.now()) {
      waiter->is_free = false;
      review_timer_.Within(1us);
    }
  }
  WakeIf(/*is_free=*/true, [](const Waiter& waiter) { return waiter.is_free; });
}

void Locks::Expire() {
  WakeIf(/*is_free=*/false,
         [this](const Waiter& waiter) { return loop_.now() - waiter.since >= kPatience; });
  if (!waiters_.empty()) expiry_timer_.Within(kExpiryPeriod);
}

void Locks::GiveUpWaiters() {
  WakeIf(/*is_free=*/false, [](const Waiter& /*waiter*/) { return true; });
}

}  // namespace weir::owner
