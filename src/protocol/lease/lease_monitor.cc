#include "protocol/lease/lease_monitor.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "common/base/counter.h"
#include "common/base/hash.h"
#include "common/base/level.h"

namespace weir::lease {
namespace {

// Once one compute node has found this one, the others that are running do within this time.
constexpr Duration kGatheringTime = 2 * wire::kSlowBeatPeriod;
constexpr Duration kPeriodMax = 1s;
constexpr Duration kSurveyPeriodMax = 10s;
constexpr Duration kTimeoutMin = 1ms;
constexpr size_t kUnsentMax = 4 * kMiB;
// One of them may have failed too.
constexpr size_t kAlarmRelayCount = 2;

// A Hello does not name the highest level that its node knows, but the wire version bounds it.
uint32_t LevelMaxOf(uint16_t wire_version) {
  constexpr uint16_t kFirstWithLevel3 = 14;
  constexpr uint16_t kFirstWithLevel4 = 15;
  static_assert(kKnownLevel == 4, "add the first wire version that has the new level");
  if (wire_version < kFirstWithLevel3) return 2;
  return wire_version < kFirstWithLevel4 ? 3 : UINT32_MAX;
}

Counter lapses("weir_lease_lapses_total", "Times that a compute node's beat stopped");
Counter alarms("weir_lease_alarms_total", "Times that a watched beat was overdue");
Counter offers("weir_lease_offers_total", "Vacant ranges offered to a successor");

}  // namespace

template <class Message>
bool LeaseMonitor::Session::Send(const Message& message) {
  if (channel->stream().unsent() >= kUnsentMax) return false;
  channel->Send(Message::kType, message);
  return true;
}

bool LeaseMonitor::Session::OnFrame(std::string_view frame) {
  const auto handle = [this](const auto& message) { lease_monitor.Handle(*this, message); };
  if (!failure_detector) return wire::DispatchLeaseMessage<wire::Hello>(frame, handle);
  return wire::DispatchLeaseMessage<wire::Beat, wire::Claim, wire::Doubt, wire::Alarm, wire::Served,
                                    wire::Vacancy, wire::Renewal>(frame, handle);
}

LeaseMonitor::LeaseMonitor(io::Loop& loop, const ReplicaSets& replica_sets,
                           VisitReplicas visit_replicas, Level level, MemoryNodes memory_nodes,
                           bool has_run_before)
    : loop_(loop),
      replica_sets_(replica_sets),
      visit_replicas_(std::move(visit_replicas)),
      level_(std::move(level)),
      memory_nodes_(std::move(memory_nodes)),
      has_run_before_(has_run_before),
      survey_timer_(loop, [this] { Survey(); }) {}

void LeaseMonitor::Accept(std::unique_ptr<io::Stream> stream) {
  const uint64_t id = sessions_.Add(*this);
  Session& session = *sessions_.Find(id);
  session.id = id;
  session.channel.emplace(std::move(stream), rpc::Channel::Role::kServes, session);
}

void LeaseMonitor::Handle(Session& session, const wire::Hello& hello) {
  if (const auto old = leases_.find(hello.node); old != leases_.end()) Close(*old->second);
  session.node = hello.node;
  session.level_max = LevelMaxOf(session.channel->stream().wire_version());
  session.failure_detector.emplace(loop_.now(),
                                   std::max<Duration>(hello.timeout_us * 1us, kTimeoutMin));
  leases_[hello.node] = &session;
  departed_.erase(hello.node);
  step_ = kPeriodMax;
  for (const auto& [node, lease] : leases_)
    step_ = std::min(step_, wire::FailoverStep(lease->failure_detector->timeout()));
  if (!gathered_at_) gathered_at_ = loop_.now() + kGatheringTime;
  session.look_timer.After(session.failure_detector->look_period());
  SurveyWithin(0ns);
}

void LeaseMonitor::Handle(Session& session, const wire::Beat& beat) {
  if (session.failure_detector->lapsed()) SurveyWithin(0ns);
  session.failure_detector->Hear(loop_.now(), beat.pace, beat.delay_ms.value * 1ms);
  session.last_beat = beat;
  session.look_timer.After(session.failure_detector->look_period());
  if (beat.wants_echo) session.Send(wire::Echo{});
}

std::vector<wire::FreedSet> LeaseMonitor::FreedSets() {
  const Instant now = loop_.ExactNow();
  const std::map<uint64_t, Instant> known = std::exchange(freed_at_, {});
  std::vector<wire::FreedSet> sets;
  for (const auto& [members, version] : replica_sets_.Freed()) {
    if (version == ReplicaSets::kVersionAtStart && !has_run_before_) continue;
    const Instant at = freed_at_[version] = known.contains(version) ? known.at(version) : now;
    sets.push_back({members, static_cast<uint64_t>((now - at).count())});
    if (!members.empty()) continue;
    // A copy that is forgotten may have gone to any nodes.
    for (const auto& [node, address] : memory_nodes_()) sets.back().members.push_back(node);
  }
  return sets;
}

void LeaseMonitor::Handle(Session& session, const wire::Renewal& renewal) {
  wire::Renewed renewed;
  renewed.asked = renewal.asked;
  renewed.clock = clock_.Read();
  const uint64_t version = replica_sets_.version();
  if (renewal.is_brief.value) {
    if (std::exchange(dated_version_, version) != version) FreedSets();
    session.Send(renewed);
    return;
  }
  if (session.told_version != version) {
    // In this order, a copy that goes meanwhile is in at least one.
    renewed.replica_sets.value = replica_sets_.All();
    renewed.freed_sets.value = FreedSets();
  }
  if (session.Send(renewed)) session.told_version = version;
}

void LeaseMonitor::Handle(Session& session, const wire::Claim& claim) {
  session.claims.Apply(claim);
  if (surveyed_.contains(claim.range)) SurveyWithin(step_);
}

void LeaseMonitor::Handle(Session& /*session*/, const wire::Doubt& doubt) {
  Hurry(doubt.node, /*is_overdue=*/false);
}

// The node has been silent for half its time-out already.
void LeaseMonitor::Handle(Session& /*session*/, const wire::Alarm& alarm) {
  Hurry(alarm.node, /*is_overdue=*/true);
}

void LeaseMonitor::Handle(Session& session, const wire::Served& served) {
  SurveyWithin(step_);
  for (const auto& [node, lease] : leases_) {
    if (lease != &session) lease->Send(served);
  }
}

void LeaseMonitor::Handle(Session& session, wire::Vacancy vacancy) {
  // A left-over copy offers its range with an old epoch, with which no successor could win it.
  if (const auto own = vacancies_.find(vacancy.range.id); own != vacancies_.end()) {
    vacancy.promised = std::max(vacancy.promised, own->second.promised);
  } else if (!surveyed_.contains(vacancy.range.id)) {
    visit_replicas_(vacancy.range.id,
                    [&](const Descriptor& empty, Epoch promised, const LaneId& holder) {
                      if (!Covered(empty.id, promised, holder))
                        vacancy.promised = std::max(vacancy.promised, promised);
                    });
  }
  if (loop_.now() < *gathered_at_ || Covered(vacancy.range.id, vacancy.promised, {})) return;
  vacancy.seconded = true;
  session.Send(vacancy);
}

void LeaseMonitor::Close(Session& session) {
  if (session.failure_detector) {
    leases_.erase(session.node);
    departed_[session.node] = std::move(session.claims);
    SurveyWithin(0ns);
  }
  sessions_.Remove(session.id);
}

void LeaseMonitor::Hurry(const std::string& node, bool is_overdue) {
  const auto found = leases_.find(node);
  if (found == leases_.end() || found->second->failure_detector->lapsed()) return;
  Session& lease = *found->second;
  // No standby watches an idle node, and no load delays its beat.
  const bool is_idle =
      lease.last_beat.pace == (lease.last_beat.watch ? wire::Pace::kSlow : wire::Pace::kRare);
  const Duration timeout = lease.failure_detector->timeout();
  const Duration when_doubted = is_idle ? wire::FailoverStep(timeout) * 4 / 5 : timeout;
  if (lease.failure_detector->Hurry(loop_.now(), is_overdue ? timeout / 2 : when_doubted)) {
    lease.Send(wire::Nudge{});
  }
  lease.look_timer.Within(lease.failure_detector->look_period());
}

void LeaseMonitor::Look(Session& lease) {
  FailureDetector& failure_detector = *lease.failure_detector;
  const bool was_overdue = failure_detector.overdue();
  failure_detector.Count(loop_.now());
  if (failure_detector.overdue() && !was_overdue) {
    // Its clock may just be slow.
    lease.Send(wire::Nudge{});
    if (lease.last_beat.watch) RaiseAlarm(lease);
  }
  if (!failure_detector.lapsed()) return lease.look_timer.After(failure_detector.look_period());
  lapses.Add();
  spdlog::info("the beat of {} has stopped", Printable(lease.node));
  SurveyWithin(0ns);
}

void LeaseMonitor::RaiseAlarm(const Session& late) {
  alarms.Add();
  std::vector<Session*> relays = Ranking(Hash(late.node));
  std::erase(relays, &late);
  for (Session* relay : relays | std::views::take(kAlarmRelayCount)) {
    relay->Send(wire::Alarm{late.node});
  }
}

void LeaseMonitor::SurveyWithin(Duration delay) {
  changed_at_ = loop_.now();
  survey_timer_.Within(delay);
}

void LeaseMonitor::Survey() {
  const Instant now = loop_.now();
  // A successor's start record may apply a split, whose upper part nobody has claimed.
  survey_timer_.After(std::clamp((now - changed_at_) / 2, step_, kSurveyPeriodMax));
  std::map<RangeId, Vacancy> earlier = std::exchange(vacancies_, {});
  surveyed_.clear();
  visit_replicas_(std::nullopt, [&](const Descriptor& range, Epoch promised, const LaneId& holder) {
    surveyed_.insert(range.id);
    if (Covered(range.id, promised, holder)) return;
    Vacancy& vacancy = vacancies_[range.id];
    const auto known = earlier.find(range.id);
    vacancy = known != earlier.end() && known->second.promised == promised ? known->second
                                                                           : Vacancy{promised, now};
    const Instant due = std::max(vacancy.next_offer, FirstOffer(range.id, vacancy, holder));
    if (now >= due) Offer(range, vacancy);
    survey_timer_.NoLaterThan(std::max(due, vacancy.next_offer));
  });
}

bool LeaseMonitor::CanServe(const Session& lease) const {
  return !lease.failure_detector->lapsed() && lease.level_max >= level_();
}

// An owner that was deposed without noticing still claims the range, but with an old epoch. The
// holder's claim may be old too, since it does not report each attempt of a take-over.
bool LeaseMonitor::Covered(RangeId range, Epoch promised, const LaneId& holder) const {
  const auto covers = [&](const auto& entry) {
    const auto& [node, lease] = entry;
    const wire::Claim* claim = lease->claims.Find(range);
    return claim != nullptr && CanServe(*lease) &&
           (claim->epoch >= promised || node == holder.node);
  };
  const auto likeliest = leases_.find(holder.node);
  return (likeliest != leases_.end() && covers(*likeliest)) || std::ranges::any_of(leases_, covers);
}

// Unless the lease that covered it has failed, a range may seem vacant only because a claim is on
// its way.
Instant LeaseMonitor::FirstOffer(RangeId range, const Vacancy& vacancy,
                                 const LaneId& holder) const {
  const wire::Claim* failed = nullptr;
  if (const auto lease = leases_.find(holder.node); lease != leases_.end()) {
    failed = lease->second->claims.Find(range);
  } else if (const auto claims = departed_.find(holder.node); claims != departed_.end()) {
    failed = claims->second.Find(range);
  }
  if (failed != nullptr && failed->epoch >= vacancy.promised) return vacancy.since;
  return std::max(*gathered_at_, vacancy.since + (holder.node.empty() ? step_ / 4 : 4 * step_));
}

std::vector<LeaseMonitor::Session*> LeaseMonitor::Ranking(uint64_t seed) const {
  std::vector<Session*> ranking;
  for (const auto& [node, lease] : leases_) {
    if (CanServe(*lease)) ranking.push_back(lease);
  }
  std::ranges::sort(ranking, {}, [seed](const Session* lease) {
    return std::pair(lease->last_beat.reluctant, Hash(lease->node, seed));
  });
  return ranking;
}

void LeaseMonitor::Offer(const Descriptor& range, Vacancy& vacancy) {
  const std::vector<Session*> successors = Ranking(range.id);
  const Duration pause = std::clamp((loop_.now() - vacancy.since) / 4, step_, kPeriodMax);
  vacancy.next_offer = loop_.now() + pause;
  if (!successors.empty()) ++vacancy.offer_count;
  for (Session* successor : successors | std::views::take(vacancy.offer_count)) {
    offers.Add();
    successor->Send(wire::Vacancy{range, vacancy.promised, static_cast<uint32_t>(2 * pause / 1us)});
  }
}

}  // namespace weir::lease
