#include "protocol/lease/lease_holder.h"

#include <algorithm>

#include "common/base/hash.h"
#include "protocol/topology/votes.h"

namespace weir::lease {
namespace {

// One may fail together with this node, and another be cut off from it.
constexpr size_t kWatcherCount = 3;
// One may share this node's machine, and be paused with it.
constexpr size_t kClockWitnessCount = 2;
constexpr Duration kContactPatience = 250ms;
// Each doubt wakes the doubted node, and overloaded clients doubt all the time.
constexpr Duration kDoubtSpacing = 100ms;
// A new route is repeated after so many steps of a fail-over.
constexpr int kStepsToRepeat = 4;
// After a partition, TCP alone would take about as long again to resend.
constexpr size_t kChecksOwedMax = 6;
// With more memory nodes than this, the rare beats grow rarer.
constexpr size_t kRareLinkCountMax = 40;
constexpr uint16_t kBeatDelayWireVersion = 14;
// More than the usual age of etcd's last word. It leaves the memory nodes time to answer.
constexpr Duration kEtcdPatience = Isolation::kPatience - 6 * wire::kSlowBeatPeriod;
// etcd has a range's new set within this time.
constexpr Duration kRouteDelayMax = 3s;
// Twice the longest time between roll calls. A longer silence may hide a move, even if the lease
// outlasts it.
constexpr Duration kSilenceMax = 500ms;
// An idle node's slow beats bring the next answers before this is over.
constexpr Duration kRestLength = wire::kSlowBeatPeriod * 6 / 5;
constexpr Duration kDialSpacing = 20ms;
// A node that has only stalled answers on its other connections by then, so they are not reset.
constexpr Duration kRegainDelay = 20ms;

bool MostAreIn(const std::vector<std::string>& nodes, const auto& set) {
  return Votes::Presumed(nodes).QuorumPasses([&](const auto& node) { return set.contains(node); });
}

// True at most once in each `spacing`.
bool Due(Instant& next, Instant now, Duration spacing) {
  if (now < next) return false;
  next = now + spacing;
  return true;
}

}  // namespace

bool LeaseHolder::Link::OnFrame(std::string_view frame) {
  heard_at = lease_holder.loop_.now();
  return wire::DispatchLeaseMessage<wire::Nudge, wire::Alarm, wire::Served, wire::Vacancy,
                                    wire::Renewed>(
      frame, [this](const auto& message) { lease_holder.Handle(*this, message); });
}

void LeaseHolder::Link::SendClaims() {
  for (const wire::Claim& claim : std::exchange(unsent_claims, {})) Send(claim);
}

void LeaseHolder::Link::OnClose(const absl::Status& /*reason*/) {
  channel.reset();
  if (!answered) return;
  lease_holder.SetAnswered(*this, false);
  silent_since.reset();
  lease_holder.background_tasks_timer_.Within(0ns);
}

LeaseHolder::LeaseHolder(io::Loop& loop, Directory& directory, std::string node, Duration timeout)
    : loop_(loop),
      directory_(directory),
      node_(std::move(node)),
      timeout_(timeout),
      background_tasks_timer_(loop, [this] { DoBackgroundTasks(); }),
      brisk_timer_(loop, [this] { BeatBriskly(); }),
      repeat_timer_(loop, [this] { RepeatAnnouncements(); }),
      lease_periods_(
          loop, LeasePeriods::LengthFor(timeout),
          [this](Instant asked, auto urgency) { AskForRenewal(asked, urgency); },
          kClockWitnessCount) {
  background_tasks_timer_.After(0ns);
}

template <class Call>
void LeaseHolder::Tell(const LaneEntry& entry, Call call) {
  entry.loop->Post([lane = entry.lane, call = std::move(call)] { call(*lane); });
}

void LeaseHolder::AwaitContact(io::Loop& lane, bool at_once, OnContact then) {
  loop_.Post([this, &lane, at_once, then = std::move(then)]() mutable {
    lease_periods_.NeedContacts(loop_.now());
    if (at_once && last_contact_.at >= loop_.now() - LeasePeriods::kBriskSpacing) {
      return lane.Post(std::bind_front(std::move(then), last_contact_));
    }
    contact_waiters_.push_back({&lane, std::move(then)});
    no_contact_timer_.Within(kContactPatience);
    // The proxy's lease may be shorter than this node's.
    lease_periods_.AskBriskly();
  });
}

void LeaseHolder::TellWaiters(const std::optional<Contact>& contact) {
  no_contact_timer_.Cancel();
  for (ContactWaiter& waiter : std::exchange(contact_waiters_, {})) {
    waiter.lane->Post(std::bind_front(std::move(waiter.then), contact));
  }
}

void LeaseHolder::Claim(const wire::Claim& claim, std::vector<std::string> replicas) {
  loop_.Post([this, claim, replicas = std::move(replicas)] { Broadcast(claim, replicas); });
}

void LeaseHolder::NoteReplicas(const Descriptor& range) {
  loop_.Post(
      [this, id = range.id, nodes = range.replicas] { SendClaimsTo(replicas_[id] = nodes); });
}

void LeaseHolder::Announce(const Route& route) {
  loop_.Post([this, route] {
    Broadcast({route.range.id, route.owner.lane, route.epoch}, route.range.replicas);
    replicas_[route.range.id] = route.range.replicas;
    if (Link* herald = Herald()) {
      herald->Send(wire::Served{route});
      announcements_.push_back({route, herald, loop_.ExactNow()});
      repeat_timer_.Within(kStepsToRepeat * wire::FailoverStep(timeout_));
    }
    TellRivals(route);
  });
}

void LeaseHolder::Touch(const std::string& node) {
  loop_.Post([this, node] {
    const Instant now = loop_.now();
    Link& link = LinkTo(node);
    link.used_until = now + kBusyTime;
    link.SendClaims();
    lease_periods_.RestUntil(Instant::min());
    if (std::exchange(busy_until_, now + kBusyTime) <= now) BeatBriskly();
  });
}

bool LeaseHolder::InTouch(const std::vector<std::string>& nodes) {
  loop_.Post([this, nodes] {
    for (const std::string& node : nodes) LinkTo(node);
  });
  const std::lock_guard lock(mutex_);
  return MostAreIn(nodes, in_touch_);
}

void LeaseHolder::Doubt(const Route& route) {
  loop_.Post([this, route] {
    for (const std::string& node : route.range.replicas) {
      Link& link = LinkTo(node);
      if (!Due(link.next_doubts[route.owner.node], loop_.now(), kDoubtSpacing)) continue;
      link.Send(wire::Doubt{route.owner.node});
    }
  });
}

void LeaseHolder::SetReluctant(bool reluctant) {
  if (reluctant_.exchange(reluctant) == reluctant) return;
  loop_.Post([this] {
    for (auto& [node, link] : links_) Beat(link);
  });
}

void LeaseHolder::Leave() {
  loop_.Post([this] {
    left_ = true;
    for (auto& [node, link] : links_) link.channel.reset();
  });
}

LeaseHolder::Link& LeaseHolder::LinkTo(const std::string& node) {
  const auto [link, is_new] = links_.try_emplace(node, *this, node);
  if (is_new) {
    Dial(link->second);
    background_tasks_timer_.Within(0ns);
  }
  return link->second;
}

void LeaseHolder::LinkToAll() {
  for (const std::string& node : directory_.MemoryNodes()) LinkTo(node);
}

void LeaseHolder::SetAnswered(Link& link, bool answered) {
  link.answered = answered;
  const std::lock_guard lock(mutex_);
  answered ? void(in_touch_.insert(link.node)) : void(in_touch_.erase(link.node));
}

void LeaseHolder::DoBackgroundTasks() {
  const Instant now = loop_.now();
  background_tasks_timer_.After(wire::kSlowBeatPeriod);
  std::erase_if(offers_, [&](const auto& range) {
    return std::ranges::all_of(range.second,
                               [&](const auto& offer) { return offer.second.expiry < now; });
  });
  LinkToAll();
  for (auto& [node, link] : links_) {
    if (link.answered && link.checks_owed > 1) SetAnswered(link, false);
    if (link.checks_owed >= kChecksOwedMax) link.channel.reset();
  }
  const bool misses_two = in_touch_.size() + 1 < links_.size();
  if (misses_two) FollowRoutes();
  is_stranded_ = misses_two && roll_call_.IsStrandedWith(in_touch_);
  CountAnswers();
  roll_call_.ForgetMissedBefore(EtcdHeardAt() - kRouteDelayMax);
  WithholdStrandedClaims();
  ChooseWatchers();
  for (auto& [node, link] : links_) {
    const wire::Beat next = NextBeat(link);
    const bool is_rare = next.pace == wire::Pace::kRare && link.checks_owed == 0 && !link.stands_by;
    const Duration period =
        is_rare ? wire::kRareBeatPeriod +
                      std::min(next.delay_ms.value, link.last_beat.delay_ms.value) * 1ms
                : wire::kSlowBeatPeriod;
    if (!link.channel) {
      Dial(link);
    } else if (now + wire::kSlowBeatPeriod / 2 >= link.checked_at + period) {
      Check(link);
    } else if (next.pace != link.last_beat.pace || next.watch != link.last_beat.watch) {
      Beat(link);
    }
  }
}

// A node that etcd has forgotten cannot be declared lost, so it counts only while a set names it.
void LeaseHolder::CountAnswers() {
  std::vector<Instant> times;
  for (auto& [node, link] : links_) {
    const bool is_forgotten = directory_.isolation().IsForgotten(node);
    if (is_forgotten) FollowRoutes();
    link.is_gone = directory_.IsLost(node) || (is_forgotten && !roll_call_.HoldsReplicas(node));
    link.is_gone ? roll_call_.Forget(node) : times.push_back(link.answered_at);
  }
  directory_.isolation().HearMemoryNodes(std::move(times));
}

Instant LeaseHolder::EtcdHeardAt() const {
  return std::max(directory_.isolation().etcd_heard_at(), Instant());
}

bool LeaseHolder::MissesEtcd() const { return loop_.now() >= EtcdHeardAt() + kEtcdPatience; }

void LeaseHolder::FollowRoutes() {
  const uint64_t placement = directory_.placement_version();
  if (std::exchange(placement_version_, placement) != placement) {
    roll_call_.SetReplicaSets(directory_.ReplicaSets());
    LinkToAll();
  }
  // Owners count a range that has moved lately as an exception, until the exceptions date from
  // later. That holds all connections up for a moment, so it happens only after a move.
  const uint64_t routes = directory_.route_version();
  if (std::exchange(route_version_, routes) != routes)
    rerouted_at_ = loop_.ExactNow() + lease_periods_.length();
  if (const Instant heard_at = EtcdHeardAt(); informed_at_ < std::min(rerouted_at_, heard_at)) {
    LinkToAll();
    informed_at_ = heard_at;
  }
}

// An owner that is isolated, or has lost most of a range's replicas, must not keep the rest from
// offering it to a node that reaches more. One that comes back gets the claim as ever, since this
// node may be the only one to know how far the log had committed.
void LeaseHolder::WithholdStrandedClaims() {
  std::erase_if(replicas_, [&](const auto& range) { return claims_.Find(range.first) == nullptr; });
  for (const auto& [range, nodes] : replicas_) {
    const wire::Claim& claim = *claims_.Find(range);
    const bool stranded = IsIsolated() || !MostAreIn(nodes, in_touch_);
    for (const std::string& node : nodes) {
      Link& link = LinkTo(node);
      if (!stranded) {
        if (link.withheld.erase(range) > 0) link.Send(claim);
      } else if (link.answered && link.withheld.insert(range).second) {
        link.SendClaims();
        link.Send(wire::Claim{range, claim.lane, 0});
      }
    }
  }
}

void LeaseHolder::ChooseWatchers() {
  struct Ranked {
    Link* link;
    uint64_t order;
  };
  std::vector<Ranked> ranking;
  ranking.reserve(links_.size());
  const uint64_t seed = Hash(node_);
  for (auto& [node, link] : links_) ranking.push_back({&link, Hash(node, seed)});
  const auto rank_of = [](const Ranked& one) { return std::pair(!one.link->answered, one.order); };
  std::ranges::sort(ranking, {}, rank_of);
  // The zones take turns, so that the loss of one leaves enough witnesses.
  std::map<std::string, size_t> zone_counts;
  for (auto& [link, turn] : ranking) turn = zone_counts[directory_.ZoneOf(link->node)]++;
  std::ranges::stable_sort(ranking, {}, rank_of);
  std::vector<std::string> regulars;
  for (size_t rank = 0; rank < ranking.size(); ++rank) {
    Link& link = *ranking[rank].link;
    link.watches = rank < kWatcherCount;
    link.stands_by = rank < 2 * kWatcherCount;
    if (link.watches && link.answered) regulars.push_back(link.node);
  }
  lease_periods_.SetRegulars(std::move(regulars));
}

// All nodes tend to choose the same, so that a fail-over's routes travel in few sends.
LeaseHolder::Link* LeaseHolder::Herald() {
  const auto freshness = [&](const auto& entry) {
    const Link& link = entry.second;
    return std::pair(link.answered,
                     std::min(link.heard_at, loop_.now() - wire::FailoverStep(timeout_) / 2));
  };
  return links_.empty() ? nullptr : &std::ranges::max_element(links_, {}, freshness)->second;
}

void LeaseHolder::BeatBriskly() {
  for (auto& [node, link] : links_) {
    if (!link.watches) continue;
    link.channel ? Beat(link) : Dial(link);
  }
}

void LeaseHolder::AskForRenewal(Instant asked, LeasePeriods::Urgency urgency) {
  const bool overdue = urgency == LeasePeriods::Urgency::kOverdue;
  const bool calls_roll = lease_periods_.NeedsContacts(asked);
  calling_since_ = calls_roll ? std::min(calling_since_, asked) : Instant::max();
  if (calls_roll) FollowRoutes();
  if (overdue) LinkToAll();
  // These beats take the place of its next.
  brisk_timer_.Cancel();
  for (auto& [node, link] : links_) {
    const bool is_peer = link.watches || (overdue && link.stands_by);
    // Haste is only for a reading of some clock.
    const bool is_called = calls_roll && urgency != LeasePeriods::Urgency::kHastened &&
                           (!link.is_gone || roll_call_.HoldsReplicas(node));
    if (!is_peer && !is_called) continue;
    if (!link.channel && (overdue || (calls_roll && !last_contact_.unreached.empty())) &&
        (is_peer || roll_call_.HoldsReplicas(node))) {
      Dial(link);
    }
    if (link.watches) Beat(link);
    Ask(link, asked, /*is_brief=*/!calls_roll);
  }
}

void LeaseHolder::Ask(Link& link, Instant asked, bool is_brief) {
  is_brief ? void(link.brief_at = asked) : roll_call_.OnAsked(link.node, asked);
  link.Send(wire::Renewal{static_cast<uint64_t>(asked.time_since_epoch().count()), {is_brief}});
}

wire::Beat LeaseHolder::NextBeat(const Link& link) const {
  wire::Beat beat{.pace = wire::Pace::kRare, .watch = link.watches, .reluctant = reluctant_};
  if (link.watches || loop_.now() < link.used_until) beat.pace = wire::Pace::kSlow;
  if (link.watches && loop_.now() < busy_until_) beat.pace = wire::Pace::kBrisk;
  if (beat.pace == wire::Pace::kRare && links_.size() > kRareLinkCountMax && link.answered &&
      link.channel && link.channel->stream().wire_version() >= kBeatDelayWireVersion &&
      !MissesEtcd()) {
    beat.delay_ms.value =
        wire::kRareBeatPeriod / 1ms * (links_.size() - kRareLinkCountMax) / kRareLinkCountMax;
  }
  return beat;
}

void LeaseHolder::Dial(Link& link) {
  if (left_ || !Due(link.next_dial, loop_.now(), kDialSpacing)) return;
  link.channel.emplace(
      loop_.Dial({directory_.AddressOf(link.node), io::Service::kLease, 0, link.node}),
      rpc::Channel::Role::kAsks, link);
  link.checks_owed = 0;
  link.withheld.clear();
  link.unsent_claims.clear();
  link.Send(wire::Hello{node_, static_cast<uint32_t>(timeout_ / 1us)});
  for (const auto& [place, claim] : claims_.all()) link.Send(claim);
  Check(link);
}

void LeaseHolder::Beat(Link& link) {
  link.SendClaims();
  link.last_beat = NextBeat(link);
  link.Send(link.last_beat);
  if (link.last_beat.pace == wire::Pace::kBrisk) {
    brisk_timer_.Within(wire::BeatPeriod(wire::Pace::kBrisk, timeout_));
  }
}

// Without etcd, the sets that the nodes name show which of them count.
void LeaseHolder::Check(Link& link) {
  const Instant now = link.checked_at = loop_.now();
  Beat(link);
  Ask(link, now, /*is_brief=*/!lease_periods_.NeedsContacts(now) && !MissesEtcd());
  if (link.checks_owed++ == 0 && link.answered) link.silent_since = now;
}

bool LeaseHolder::Record(const wire::Claim& claim) {
  const size_t count = claims_.all().size();
  const bool is_news = claims_.Apply(claim);
  lanes_[claim.lane].claim_count += claims_.all().size() - count;
  return is_news;
}

void LeaseHolder::Broadcast(const wire::Claim& claim, const std::vector<std::string>& replicas) {
  if (Record(claim)) {
    for (auto& [node, link] : links_) {
      link.withheld.erase(claim.range);
      if (link.channel) link.unsent_claims.push_back(claim);
      if (link.stands_by) link.SendClaims();
    }
  }
  SendClaimsTo(replicas);
  if (const auto known = replicas_.find(claim.range); known != replicas_.end())
    SendClaimsTo(known->second);
}

void LeaseHolder::SendClaimsTo(const std::vector<std::string>& nodes) {
  for (const std::string& node : nodes) LinkTo(node).SendClaims();
}

// Each repeat goes to all compute nodes. So few are made once the herald has shown that it lives.
void LeaseHolder::RepeatAnnouncements() {
  for (const auto& [route, herald, at] : std::exchange(announcements_, {})) {
    for (const std::string& node : route.range.replicas) {
      Link& link = LinkTo(node);
      if (&link != herald && (link.stands_by || herald->answered_at <= at))
        link.Send(wire::Served{route});
    }
  }
}

void LeaseHolder::Regain(Link& link) {
  if (!link.channel) return;
  SetAnswered(link, true);
  for (const LaneEntry& entry : lanes_) {
    Tell(entry, [node = link.node, since = link.silent_since](Lane& lane) {
      lane.OnReachable(node, since);
    });
  }
}

void LeaseHolder::Handle(Link& link, const wire::Renewed& renewed) {
  const Instant asked(Duration(static_cast<int64_t>(renewed.asked)));
  const Instant now = loop_.ExactNow();
  if (asked > now || asked < Instant()) return;
  link.answered_at = std::max(link.answered_at, asked);
  link.checks_owed = 0;
  // Otherwise the next background task is soon enough.
  if (directory_.isolation().HoldsAt(now + 2 * wire::kSlowBeatPeriod)) CountAnswers();
  if (!link.answered) link.silent_since ? link.regain_timer.Within(kRegainDelay) : Regain(link);

  const bool calls_roll = lease_periods_.NeedsContacts(now);
  // Readings that lie seconds apart would add small pauses up.
  calls_roll || link.stands_by ? lease_periods_.OnReading(link.node, {renewed.clock, asked, now})
                               : lease_periods_.ForgetWitness(link.node);
  OnRollAnswer(link, renewed, asked);
  if (!calls_roll) OnSignOfLife(link, asked);
}

// It takes two nodes, as a commit does.
void LeaseHolder::OnSignOfLife(const Link& link, Instant asked) {
  const Link* other = latest_link_;
  if (other == nullptr || asked > other->answered_at) latest_link_ = &link;
  if (other == nullptr || other == &link) return;
  const Instant at = std::min(asked, other->answered_at);
  calling_since_ = Instant::max();
  lease_periods_.OnSignOfLife(at, is_stranded_);
  if (loop_.now() >= busy_until_) lease_periods_.RestUntil(at + kRestLength);
}

void LeaseHolder::OnRollAnswer(Link& link, const wire::Renewed& renewed, Instant asked) {
  const auto& sets = renewed.replica_sets.value;
  if (sets) {
    roll_call_.OnNamed(link.node, *sets);
    for (const RollCall::Members& members : *sets) {
      for (const std::string& node : members) LinkTo(node);
    }
  }
  if (sets || asked > link.brief_at) NoteMissedSets(link, renewed);
  if (asked <= link.brief_at) return roll_call_.OnHeard(link.node);
  std::optional<Contact> contact = roll_call_.OnAnswer(link.node, asked);
  // The routes are followed only while the roll is called.
  if (!contact || asked < calling_since_) return;
  contact->informed_at = informed_at_;
  last_contact_ = *contact;
  lease_periods_.OnContact(*contact);
  TellWaiters(contact);
}

// The gap is timed by the other clock, as this one may have stood still. One that has started anew
// is far from its last reading.
void LeaseHolder::NoteMissedSets(Link& link, const wire::Renewed& renewed) {
  const Instant now = loop_.ExactNow();
  const std::optional<uint64_t> last = std::exchange(link.clock, renewed.clock);
  const uint64_t gap = last ? renewed.clock - *last : (now - started_).count();
  const Duration gap_max = std::min(LeasePeriods::LengthFor(timeout_), kSilenceMax);
  if (gap < static_cast<uint64_t>(gap_max.count())) return;
  const bool reaches_all = last_contact_.unreached.empty() && last_contact_.at > now - kSilenceMax;
  for (const wire::FreedSet& set : renewed.freed_sets.value) {
    if (set.age >= std::min<uint64_t>(gap, INT64_MAX)) continue;
    const Instant freed_at = now - Duration(set.age);
    const bool was_watched = reaches_all && calling_since_ <= freed_at &&
                             lease_periods_.UnbrokenSince(freed_at) != kNoLeasePeriod;
    if (was_watched || freed_at < EtcdHeardAt() - kRouteDelayMax) continue;
    roll_call_.OnMissed(set.members, now);
    for (const std::string& node : set.members) LinkTo(node);
  }
}

void LeaseHolder::Handle(Link& link, const wire::Nudge& /*nudge*/) { Beat(link); }

void LeaseHolder::Handle(Link& /*link*/, const wire::Alarm& alarm) {
  if (!Due(next_alarms_[alarm.node], loop_.now(), timeout_ / 4)) return;
  for (auto& [node, link] : links_) link.Send(alarm);
}

void LeaseHolder::Handle(Link& /*link*/, const wire::Served& served) {
  const Route& route = served.route;
  directory_.Learn(route);
  offers_.erase(route.range.id);
  TellRivals(route);
}

void LeaseHolder::TellRivals(const Route& route) {
  for (uint32_t number = 0; number < lanes_.size(); ++number) {
    const bool serves = route.owner.node == node_ && route.owner.lane == number;
    if (serves || !claims_.Has(route.range.id, number)) continue;
    Tell(lanes_[number], [route](Lane& lane) { lane.OnRival(route); });
  }
}

// One replica's word is not enough: it may be the one that is cut off.
void LeaseHolder::Handle(Link& link, const wire::Vacancy& vacancy) {
  link.SendClaims();
  if (IsIsolated()) return;
  const RangeId id = vacancy.range.id;
  const wire::Claim* claim = claims_.Find(id);
  if (claim != nullptr && claim->epoch > vacancy.promised) return;
  const Instant now = loop_.now();
  std::map<std::string, Offer>& offers = offers_[id];
  offers[link.node] = {vacancy, now + vacancy.valid_us * 1us};
  std::erase_if(offers, [&](const auto& offer) { return offer.second.expiry < now; });

  // The peers of a copy that a join or a recovery has left over may be gone for good.
  const std::optional<Route> route = directory_.Find(vacancy.range.bounds.start);
  const bool left_over =
      route && route->range.id != id && route->range.joined > vacancy.range.joined;
  if (left_over || MostAreIn(vacancy.range.replicas, offers)) {
    Epoch promised = 0;
    for (const auto& [node, offer] : offers) promised = std::max(promised, offer.vacancy.promised);
    offers_.erase(id);
    return HandToLane(vacancy.range, promised);
  }
  if (vacancy.seconded) return;
  for (const std::string& node : vacancy.range.replicas) {
    if (!offers.contains(node)) LinkTo(node).Send(vacancy);
  }
}

void LeaseHolder::HandToLane(const Descriptor& range, Epoch promised) {
  const wire::Claim* claim = claims_.Find(range.id);
  const uint32_t number =
      claim != nullptr
          ? claim->lane
          : std::ranges::min_element(lanes_, {}, &LaneEntry::claim_count) - lanes_.begin();
  // At once, so that the next range goes to another lane.
  if (claim == nullptr) Broadcast({range.id, number, promised + 1}, range.replicas);
  Tell(lanes_[number], [range, promised](Lane& lane) { lane.OnVacancy(range, promised); });
}

}  // namespace weir::lease
