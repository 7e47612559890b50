#include "compute/owner/key_uses.h"

#include <algorithm>
#include <ranges>

#include "common/base/check.h"
#include "common/base/counter.h"
#include "common/base/fetch_ahead.h"

namespace weir::owner {
namespace {

// Longer than any lease. A deadline that is further off was meant for another clock.
constexpr Duration kReach = 2min;
constexpr uint64_t kOverdueUsMax = std::chrono::years(100) / 1us;
constexpr Duration kBequestLength = 1min;
constexpr Duration kPrepareDelayMax = 50ms;  // From the home to a part, as a rule.
// With more pending writes than this, a request is taken to meet one of them.
constexpr size_t kSearchedCountMax = 2048;
constexpr size_t kBurstSize = 16;
// Those who are kept off go on trying for a second.
constexpr Duration kReservationLength = 500ms;
constexpr Duration kDelayPeriod = 3ms;
constexpr Duration kPatience = 250ms;

Counter held_for_clocks("weir_owner_requests_held_for_clocks_total",
                        "Requests that waited for a round trip to rule out a pause of their owner");
Counter held_for_commits("weir_owner_reads_held_for_writes_total",
                         "Reads that waited for an overdue write to commit");

}  // namespace

KeyUses::Keys KeyUses::Keys::Of(const wire::Hold& hold) {
  Keys keys = Of(hold.keys.value);
  Reader reader(hold.listed.value);
  for (std::string_view key; !reader.done(); keys.hashes.push_back(Hash(key))) {
    if (keys.hashes.size() == wire::Hold::kListedCountMax || !reader(key))
      return Of(hold.keys.value);
  }
  return keys;
}

KeyUses::Keys KeyUses::Keys::Of(std::span<const Operation> steps, const HashedKey& first) {
  if (steps.front().kind == Operation::Kind::kEraseRange)
    return {KeySpan::UpTo(first.key, steps.front().value)};
  if (steps.size() == 1) return Of(first);
  const auto [lowest, highest] = std::ranges::minmax_element(steps, {}, &Operation::key);
  Keys keys{KeySpan::Through(lowest->key, highest->key)};
  for (const Operation& step : steps) keys.hashes.push_back(first.HashOf(step.key));
  return keys;
}

KeyUses::KeyUses(io::Loop& loop, Replies& replies, KeySlots& slots,
                 lease::LeasePeriods& lease_periods, size_t& held_size, size_t held_size_max,
                 size_t memory_size_max)
    : loop_(loop),
      replies_(replies),
      slots_(slots),
      lease_periods_(lease_periods),
      held_size_(held_size),
      held_size_max_(held_size_max),
      memory_(loop, memory_size_max) {}

void KeyUses::Bequeath(RangeId range, Epoch epoch, const Past& past) {
  const Instant now = loop_.now();
  std::erase_if(bequests_, [now](const auto& entry) { return entry.second.kept_until < now; });
  bequests_[{range, epoch}] = {now + kBequestLength, past};
}

// The next owner has fenced this lane, so all requests that it can have answered are noted.
std::optional<wire::RecallUses::Reply> KeyUses::Answer(const wire::RecallUses& request,
                                                       const Past* served) {
  const Past* past = served;
  if (past == nullptr) {
    const auto found = bequests_.find({request.range, request.epoch});
    if (found == bequests_.end()) return std::nullopt;
    past = &found->second.past;
  }
  const Instant now = loop_.ExactNow();
  const Instant since = now - static_cast<int64_t>(std::min(request.age_us, kOverdueUsMax)) * 1us;
  wire::RecallUses::Reply reply;
  Use rest;
  if (!memory_.Export(since, past->used_at(), request.known, reply, rest))
    past->Export(rest, now, reply);
  return reply;
}

void KeyUses::Remove(Pending& write) {
  for (const uint64_t hash : write.hashes) slots_.RemovePending(KeySlots::KeyOf(hash));
  if (List* list = write.list) {
    WEIR_CHECK((*list)[write.place] == &write);
    ((*list)[write.place] = list->back())->place = write.place;
    list->pop_back();
  }
  pending_.Remove(write.index);
}

bool KeyUses::Charge(const Held& request) {
  if (held_size_ >= held_size_max_) {
    replies_.FailAny(request.to, rpc::Code::kRetry, "too many requests wait at the owner");
    return false;
  }
  held_size_ += request.size;
  return true;
}

void KeyUses::AwaitWitnesses(Held request, RangeId range) {
  Enqueue({.request = std::move(request), .range = range});
}

void KeyUses::HoldWrite(Held request, RangeId range, const wire::Write& write, Place place,
                        bool meets) {
  Enqueue({.request = std::move(request),
           .range = range,
           .needs_witnesses = meets,
           .write = WriteId(write.client, write.number),
           .place = std::move(place)});
}

void KeyUses::Enqueue(Waiter waiter) {
  if (!Charge(waiter.request)) return;
  held_for_clocks.Add();
  waiter.since = loop_.ExactNow();
  if (waiter.write) held_writes_.insert(*waiter.write);
  if (waiters_.empty()) delay_timer_.After(kDelayPeriod);
  waiters_.Push(std::move(waiter));
  question_.Schedule();
}

KeyUses::Waiter KeyUses::Pop() {
  Waiter waiter = waiters_.Pop();
  held_size_ -= waiter.request.size;
  if (waiter.write) held_writes_.erase(*waiter.write);
  return waiter;
}

void KeyUses::AskWitnesses() {
  if (waiters_.empty() || std::exchange(asking_, true)) return;
  lease_periods_.AfterConfirming(waiters_.front().since, loop_, lifetime_.Guard([this] {
    asking_ = false;
    Release();
    AskWitnesses();
  }));
}

// A write that is held anew goes to the back, and so do those that follow it.
void KeyUses::Release() {
  const Instant confirmed = lease_periods_.confirmed();
  while (!waiters_.empty() &&
         (!waiters_.front().needs_witnesses || waiters_.front().since < confirmed)) {
    Pop().request.resume();
  }
}

// Only verbs show that this lane is deposed or stuck, and a request that is held posts none.
void KeyUses::OnDelay() {
  Release();
  const Instant now = loop_.now();
  const Instant confirmed = lease_periods_.confirmed();
  if (std::exchange(confirmed_, confirmed) != confirmed) progress_at_ = now;
  const auto is_hopeless = [&](const Waiter& waiter) {
    return now - std::max(waiter.since, progress_at_) >= kPatience;
  };
  const auto is_served = [this](const Waiter& waiter) {
    return waiter.range == 0 || probe_(waiter.range);
  };
  const auto is_late = [now](const Waiter& waiter) { return now - waiter.since >= kDelayPeriod; };
  while (!waiters_.empty() && is_late(waiters_.front()) &&
         (is_hopeless(waiters_.front()) || !is_served(waiters_.front()))) {
    replies_.FailAny(Pop().request.to, rpc::Code::kRetry,
                     "the node is out of touch with the memory nodes");
  }
  for (const Waiter& waiter : waiters_.items() | std::views::take_while(is_late)) is_served(waiter);
  if (!waiters_.empty()) delay_timer_.After(kDelayPeriod);
}

KeyUses::Range::Range(KeyUses& lane, Past past)
    : lane_(lane),
      began_(lane.loop_.ExactNow()),
      past_(std::move(past)),
      reads_(lane.loop_, kPatience, [&lane](Held& read) {
        lane.held_size_ -= read.size;
        lane.replies_.FailAny(read.to, rpc::Code::kRetry, "an earlier write has yet to commit");
      }) {}

// A write that is held may outlast its range.
KeyUses::Range::~Range() {
  for (const List* list : {&listed_, &spanning_}) {
    for (Pending* write : *list) write->list = nullptr;
  }
}

bool KeyUses::Range::KeepsOff(const Keys& keys, Sender sender, Instant now) {
  if (reservations_.front().sender == sender) return false;
  const auto overlaps = [&](const Reservation& one) { return one.span.view().Overlaps(keys.span); };
  // A single one costs little, and may yet serve a write that takes longer.
  const bool is_single = reservations_.size() == 1;
  std::erase_if(reservations_, [&](const Reservation& one) {
    return now >= one.since + kReservationLength && (!is_single || overlaps(one));
  });
  return std::ranges::any_of(reservations_, overlaps);
}

bool KeyUses::Range::Note(const Keys& keys, Sender sender, Instant now, const Place& place) {
  WEIR_CHECK(now >= began_);
  bool meets = HasPendingWrite(keys, sender);
  if (place != nullptr && !meets) {
    const Instant confirmed = lane_.lease_periods_.confirmed();
    meets = past_.worked_out_at() >= confirmed || WasUsed(*place, confirmed);
  }
  keys.hashes.empty() ? past_.NoteInterval(keys.span, now, sender, lane_.memory_)
                      : past_.NoteKeys(now, sender);
  for (const uint64_t hash : keys.hashes) lane_.memory_.Note(hash, now, sender);
  return meets;
}

bool KeyUses::Range::WasUsed(const Pending& write, Instant since) const {
  const Sender sender = write.sender;
  if (past_.any().LastNotBy(sender) < since) return false;
  // Hashes cannot be searched by a span.
  if (write.hashes.empty() ||
      past_.LastNotBy(write.span.view(), sender, since, lane_.memory_) >= since)
    return true;
  return std::ranges::any_of(write.hashes, [&](uint64_t hash) {
    return lane_.memory_.LastNotBy(hash, sender, since) >= since;
  });
}

Instant KeyUses::Range::LastUseNotBy(const Keys& keys, Sender sender) const {
  if (past_.worked_out_at() >= lane_.lease_periods_.confirmed()) return lane_.loop_.ExactNow();
  Instant last = past_.LastNotBy(keys.span, sender, Instant::min(), lane_.memory_);
  for (const uint64_t hash : keys.hashes)
    last = std::max(last, lane_.memory_.LastNotBy(hash, sender, last));
  return last;
}

bool KeyUses::Range::HasPendingWrite(const Keys& keys, Sender sender) const {
  const auto is_in_list = [&](const List& list) {
    if (list.size() > kSearchedCountMax) return true;
    for (size_t i = 0; i < list.size(); ++i) {
      if (i + kBurstSize < list.size()) PrefetchLine(&list[i + kBurstSize]->sender);
      if (list[i]->sender != sender && list[i]->span.view().Overlaps(keys.span)) return true;
    }
    return false;
  };
  const auto is_in_slot = [&](uint64_t hash) {
    return lane_.slots_.HasPendingNotBy(KeySlots::KeyOf(hash), sender);
  };
  return (!spanning_.empty() && is_in_list(spanning_)) ||
         (keys.hashes.empty() ? is_in_list(listed_) : std::ranges::any_of(keys.hashes, is_in_slot));
}

KeyUses::Place KeyUses::Range::Enter(const wire::Write& write, const Keys& keys) {
  const Sender sender = SenderOf(write);
  WEIR_CHECK(sender != kNobody);
  List& list = keys.hashes.empty() ? spanning_ : listed_;
  const auto index = lane_.pending_.Add(list, sender, keys);
  Pending& pending = lane_.pending_[index];
  pending.index = index;
  pending.place = static_cast<uint32_t>(list.size());
  PrefetchAhead(static_cast<const void*>(&list.emplace_back(&pending)));
  for (const uint64_t hash : keys.hashes) lane_.slots_.AddPending(KeySlots::KeyOf(hash), sender);
  const Instant now = lane_.loop_.now();
  const uint64_t pause_count = lane_.pause_count();
  const Duration left =
      lease::Distance(lane_.first_clock_.Restarted(pause_count).At(now), write.deadline);
  if (write.deadline != 0 && left > -kReach && left < kReach) {
    const auto overdue_us = static_cast<int64_t>(std::min(write.overdue_us.value, kOverdueUsMax));
    pending.due = now + left - overdue_us * 1us;
    pending.pause_count = pause_count;
  }
  return {&pending, Leave{&lane_}};
}

std::optional<Instant> KeyUses::Range::NeedsRecall(const Place& place) const {
  const bool may_help = place->pause_count.has_value() && !place->hashes.empty() &&
                        past_.SourceMayTell(place->sender, place->due);
  return may_help ? std::optional(place->due) : std::nullopt;
}

std::optional<Instant> KeyUses::Range::NeedsRecall(const wire::IntentCall& prepare) const {
  if (prepare.sender == kNobody) return std::nullopt;
  const auto span = [](uint64_t us) {
    return static_cast<int64_t>(std::min(us, kOverdueUsMax)) * 1us;
  };
  const Instant due =
      lane_.loop_.now() - kPrepareDelayMax + span(prepare.due_in_us) - span(prepare.overdue_us);
  // The next attempt's guess may be a little earlier, and must not need another recall.
  return past_.SourceMayTell(prepare.sender, due) ? std::optional(due - kPrepareDelayMax)
                                                  : std::nullopt;
}

KeyUses::Range::Verdict KeyUses::Range::Judge(const Pending& write) const {
  if (write.pause_count != lane_.pause_count()) return Verdict::kOtherClock;
  if (write.was_overtaken) return Verdict::kOvertaken;
  const bool was_used = WasUsed(write, std::max(write.due, write.unused_until));
  if (!was_used) write.unused_until = past_.used_at();
  const bool is_overtaken = was_used && !WasReservedInTime(write);
  return is_overtaken ? Verdict::kOvertaken : Verdict::kMayBeLogged;
}

bool KeyUses::Range::WasReservedInTime(const Pending& write) const {
  return std::ranges::any_of(reservations_, [&](const Reservation& one) {
    return one.IsFor(write.span.view(), write.sender) && one.since < write.due;
  });
}

uint64_t KeyUses::Range::ReservationOf(const KeySpan& keys, Sender sender) const {
  const auto found = std::ranges::find_if(
      reservations_, [&](const Reservation& one) { return one.IsFor(keys, sender); });
  return found != reservations_.end() ? found->id : 0;
}

uint64_t KeyUses::Range::Reserve(const KeySpan& keys, Sender sender) {
  const Instant now = lane_.loop_.ExactNow();
  std::erase_if(reservations_,
                [now](const Reservation& one) { return now >= one.since + kReservationLength; });
  const auto is_in_way = [&](const Reservation& one) {
    return one.sender != sender || one.span.view().Overlaps(keys);
  };
  if (reservations_.size() < kGroupCountMax && std::ranges::none_of(reservations_, is_in_way))
    reservations_.push_back({KeptKeySpan(keys), sender, now, lane_.loop_.Random() | 1});
  return ReservationOf(keys, sender);
}

uint64_t KeyUses::Range::EndReservation(const KeySpan& keys, Sender sender) {
  const uint64_t id = ReservationOf(keys, sender);
  std::erase_if(reservations_, [id](const Reservation& one) { return one.id == id; });
  return id;
}

void KeyUses::Range::OnLogged(Place place, Position mark) {
  if (place == nullptr) return;
  WEIR_CHECK(place->pause_count.has_value());
  if (!uncommitted_.empty()) WEIR_CHECK(uncommitted_.back().mark <= mark);
  if (has_reservations()) EndReservation(place->span.view(), place->sender);
  const KeySlots::Key first_key =
      place->hashes.empty() ? 0 : KeySlots::KeyOf(place->hashes.front());
  uncommitted_.Push({mark, place->due, *place->pause_count, first_key, std::move(place)});
  PrefetchAhead(&uncommitted_.back());
}

void KeyUses::Range::OnCommit(Position commit) {
  const std::span<Logged> writes = uncommitted_.items();
  const auto count = static_cast<size_t>(
      std::ranges::upper_bound(writes, commit, {}, &Logged::mark) - writes.begin());
  for (size_t i = 0; i < count; ++i) {
    if (i % kBurstSize == 0) {
      for (const Logged& write : writes.subspan(i, std::min(kBurstSize, count - i))) {
        PrefetchLine(write.place.get());
        lane_.slots_.Prefetch(write.first_key);
      }
    }
    writes[i].place = nullptr;
  }
  for (size_t i = 0; i < count; ++i) uncommitted_.Pop();
  reads_.Release(commit, [this](Held& read) {
    lane_.held_size_ -= read.size;
    read.resume();
  });
}

// It does not wait for what is logged after it came: that was due later, or has been refused.
bool KeyUses::Range::MissesOverdueWrite(const Keys& keys, Instant noted) const {
  WEIR_CHECK(HasNotedRead(noted));
  const bool is_lookup = !keys.hashes.empty();
  if (uncommitted_.empty() || (is_lookup && !HasPendingWrite(keys, kNobody))) return false;
  const uint64_t pause_count = lane_.pause_count();
  return std::ranges::any_of(uncommitted_.items(), [&](const Logged& write) {
    if (write.due > noted && write.pause_count == pause_count) return false;
    const Pending& written = *write.place;
    return written.span.view().Overlaps(keys.span) &&
           (!is_lookup || written.hashes.empty() ||
            std::ranges::find_first_of(written.hashes, keys.hashes) != written.hashes.end());
  });
}

void KeyUses::Range::AwaitCommit(Held read) {
  WEIR_CHECK(!uncommitted_.empty());
  if (!lane_.Charge(read)) return;
  held_for_commits.Add();
  reads_.Add(uncommitted_.back().mark, std::move(read));
}

}  // namespace weir::owner
