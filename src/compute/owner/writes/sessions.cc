#include "compute/owner/writes/sessions.h"

#include <map>

#include "common/base/counter.h"
#include "compute/owner/writes/senders.h"
#include "protocol/topology/votes.h"

namespace weir::owner {
namespace {

// Longer than any lease. A deadline that is further off was meant for another clock.
constexpr Duration kReach = 2min;
constexpr Duration kPatience = 250ms;
constexpr Duration kSweepPeriod = 25ms;
constexpr size_t kParkedBytesMax = 32 * kMiB;
constexpr size_t kSessionCountMax = 65536;

Counter late("weir_owner_writes_past_deadline_total",
             "Write attempts turned down because their sender's lease may have run out");

}  // namespace

Sessions::Sessions(io::Loop& loop, rpc::Server& server, const lease::LeasePeriods& own_lease)
    : loop_(loop),
      server_(server),
      own_lease_(own_lease),
      first_clock_(loop),
      sweep_timer_(loop, [this] { Sweep(); }) {}

bool Sessions::IsAhead(uint64_t deadline, Instant now) const {
  const Duration left = lease::Distance(clock().At(now), deadline);
  return deadline != 0 && left > 0ns && left < kReach;
}

bool Sessions::IsLiveAt(const wire::Write& write, Instant now) const {
  if (IsAhead(write.deadline, now)) return true;
  const auto session = sessions_.find(Key(write.client, write.lease_period));
  return session != sessions_.end() && IsAhead(session->second.deadline, now);
}

Instant Sessions::LiveUntil(Key key, uint64_t deadline) const {
  const Instant now = loop_.now();
  const auto end_of = [&](uint64_t named) {
    return IsAhead(named, now) ? now + lease::Distance(clock().At(now), named) : now;
  };
  const auto session = sessions_.find(key);
  return std::max(end_of(deadline),
                  session != sessions_.end() ? end_of(session->second.deadline) : now);
}

bool Sessions::Covers(const wire::Write& write, std::span<const std::string> replicas) {
  return write.unreached.empty() ||
         Votes::Presumed(replicas).QuorumPasses([&](const std::string& node) {
           return std::ranges::count(write.unreached, node) == 0;
         });
}

bool Sessions::HasParked(const wire::Write& write) const {
  if (parked_bytes_ == 0) return false;
  const auto session = sessions_.find(Key(write.client, write.lease_period));
  return session != sessions_.end() && !session->second.parked.empty();
}

void Sessions::Park(rpc::ReplyTo to, const wire::Write& write, size_t size, Task resume) {
  const Duration left = lease::Distance(clock().Read(), write.deadline);
  const bool foreign = write.deadline != 0 && (left >= kReach || left <= -kReach);
  if (foreign || parked_bytes_ >= kParkedBytesMax) return Refuse(to);
  const Key key(write.client, write.lease_period);
  const uint64_t deadline = write.deadline;
  parked_bytes_ += size;
  sessions_[key].parked.Push({to, size, loop_.now(), std::move(resume)});
  sweep_timer_.Within(kSweepPeriod);
  Extend(key, deadline);
}

void Sessions::Refuse(rpc::ReplyTo to) {
  late.Add();
  server_.Fail(to, rpc::Code::kRetry, "the write's deadline has passed");
}

void Sessions::Serve(rpc::ReplyTo to, const wire::Extend& request) {
  const Key key(request.client, request.lease_period);
  const bool has_uncommitted =
      request.asks_for_uncommitted.value &&
      std::ranges::any_of(senders_, [&](const Senders* senders) { return senders->Contains(key); });
  server_.Reply(to, wire::Extend::Reply{clock().Read(), {has_uncommitted}});
  if (sessions_.size() < kSessionCountMax || sessions_.contains(key)) Extend(key, request.deadline);
}

void Sessions::Extend(Key key, uint64_t deadline) {
  if (!IsAhead(deadline, loop_.now())) return;
  Session& session = sessions_[key];
  if (!IsAhead(session.deadline, loop_.now()) ||
      lease::Distance(session.deadline, deadline) > 0ns) {
    session.deadline = deadline;
  }
  sweep_timer_.Within(kSweepPeriod);
  for (Fifo<Parked> parked = std::exchange(session.parked, {}); !parked.empty();) {
    Parked write = parked.Pop();
    parked_bytes_ -= write.size;
    write.resume();
  }
}

void Sessions::Sweep() {
  // The hash table's order depends on addresses, and a simulated run must replay.
  std::multimap<Key, rpc::ReplyTo> refused;
  for (auto it = sessions_.begin(); it != sessions_.end();) {
    Fifo<Parked>& parked = it->second.parked;
    while (!parked.empty() && loop_.now() - parked.front().since >= kPatience) {
      const Parked write = parked.Pop();
      parked_bytes_ -= write.size;
      refused.emplace(it->first, write.to);
    }
    const bool over = parked.empty() && !IsAhead(it->second.deadline, loop_.now());
    over ? sessions_.erase(it++) : void(++it);
  }
  for (const auto& [key, to] : refused) Refuse(to);
  if (!sessions_.empty()) sweep_timer_.After(kSweepPeriod);
}

}  // namespace weir::owner
