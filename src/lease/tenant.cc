#include "lease/tenant.h"

#include <algorithm>

namespace weir::lease {
namespace {

constexpr int kBeatsPerTimeout = 4;
// After a partition, TCP alone would take about as long again to resend.
constexpr size_t kEchoesOwedMax = 6;
constexpr Duration kDialSpacing = 20ms;

bool MostAreIn(const std::vector<std::string>& nodes, const auto& set) {
  const size_t count =
      std::ranges::count_if(nodes, [&](const std::string& node) { return set.contains(node); });
  return count > nodes.size() / 2;
}

}  // namespace

bool Tenant::Link::OnFrame(std::string_view frame) {
  return wire::DispatchLeaseMessage<wire::Echo, wire::Nudge, wire::Served, wire::Vacancy>(
      frame, [this](const auto& message) { tenant.Handle(*this, message); });
}

void Tenant::Link::OnClose(const absl::Status& /*reason*/) {
  channel.reset();
  if (!answered) return;
  tenant.SetAnswered(*this, false);
  heard_at.reset();
  tenant.timer_.Within(0ns);
}

Tenant::Tenant(io::Loop& loop, Directory& directory, std::string node, Duration timeout)
    : loop_(loop),
      directory_(directory),
      node_(std::move(node)),
      timeout_(timeout),
      timer_(loop, [this] { Tick(); }) {
  timer_.After(0ns);
}

template <class Call>
void Tenant::Tell(const Seated& seated, Call call) {
  seated.loop->Post([lane = seated.lane, call = std::move(call)] { call(*lane); });
}

void Tenant::Claim(const wire::Claim& claim) {
  loop_.Post([this, claim] { Record(claim); });
}

void Tenant::Announce(const Route& route) {
  loop_.Post([this, route] {
    Record({route.range.id, route.owner.lane, route.epoch});
    for (const std::string& node : route.range.replicas) LinkTo(node).Send(wire::Served{route});
    TellRivals(route);
  });
}

void Tenant::Touch(const std::string& node) {
  loop_.Post([this, node] {
    const Instant now = loop_.now();
    if (std::exchange(LinkTo(node).brisk_until, now + kBriskTime) <= now) timer_.Within(0ns);
  });
}

bool Tenant::InTouch(const std::vector<std::string>& nodes) {
  loop_.Post([this, nodes] {
    for (const std::string& node : nodes) LinkTo(node);
  });
  const std::lock_guard lock(mutex_);
  return MostAreIn(nodes, in_touch_);
}

void Tenant::Doubt(const Route& route) {
  loop_.Post([this, route] {
    for (const std::string& node : route.range.replicas) {
      LinkTo(node).Send(wire::Doubt{route.owner.node});
    }
  });
}

Tenant::Link& Tenant::LinkTo(const std::string& node) {
  const auto [link, is_new] = links_.try_emplace(node, *this, node);
  if (is_new) Dial(link->second);
  return link->second;
}

void Tenant::SetAnswered(Link& link, bool answered) {
  link.answered = answered;
  const std::lock_guard lock(mutex_);
  answered ? void(in_touch_.insert(link.node)) : void(in_touch_.erase(link.node));
}

void Tenant::Tick() {
  const Instant now = loop_.now();
  if (now >= next_chores_) {
    next_chores_ = now + wire::kIdleBeatPeriod;
    for (const std::string& node : directory_.MemoryNodes()) LinkTo(node);
    std::erase_if(offers_, [&](const auto& range) {
      return std::ranges::all_of(range.second,
                                 [&](const auto& offer) { return offer.second.expiry < now; });
    });
  }
  timer_.At(next_chores_);
  for (auto& [node, link] : links_) {
    if (link.answered && link.echoes_owed > 1) SetAnswered(link, false);
    if (link.echoes_owed >= kEchoesOwedMax) link.channel.reset();
    if (!link.channel) {
      Dial(link);
    } else if (link.brisk || now < link.brisk_until || now >= link.next_echo) {
      Beat(link);
    }
    if (link.channel) timer_.NoLaterThan(link.next_echo);
  }
}

void Tenant::Dial(Link& link) {
  if (loop_.now() < link.next_dial) return;
  link.next_dial = loop_.now() + kDialSpacing;
  link.channel.emplace(loop_.Dial({directory_.AddressOf(link.node), io::Service::kLease}),
                       rpc::Channel::Role::kAsks, link);
  link.echoes_owed = 0;
  link.next_echo = {};
  link.Send(wire::Hello{node_, static_cast<uint32_t>(timeout_ / 1us)});
  for (const auto& [place, claim] : claims_.all()) link.Send(claim);
  Beat(link);
}

void Tenant::Beat(Link& link) {
  const Instant now = loop_.now();
  const wire::Beat beat{.brisk = now < link.brisk_until, .wants_echo = now >= link.next_echo};
  link.Send(beat);
  link.brisk = beat.brisk;
  if (beat.brisk) timer_.Within(timeout_ / kBeatsPerTimeout);
  if (!beat.wants_echo) return;
  ++link.echoes_owed;
  link.next_echo = now + wire::kIdleBeatPeriod;
}

void Tenant::Record(const wire::Claim& claim) {
  const size_t count = claims_.all().size();
  claims_.Apply(claim);
  lanes_[claim.lane].claim_count += claims_.all().size() - count;
  for (auto& [node, link] : links_) link.Send(claim);
}

void Tenant::Handle(Link& link, const wire::Echo& /*echo*/) {
  link.echoes_owed = 0;
  const std::optional<Instant> silent_since = std::exchange(link.heard_at, loop_.now());
  if (link.answered) return;
  SetAnswered(link, true);
  for (const Seated& seated : lanes_) {
    Tell(seated,
         [node = link.node, silent_since](Lane& lane) { lane.OnReachable(node, silent_since); });
  }
}

void Tenant::Handle(Link& link, const wire::Nudge& /*nudge*/) { Beat(link); }

void Tenant::Handle(Link& /*link*/, const wire::Served& served) {
  const Route& route = served.route;
  directory_.Learn(route);
  offers_.erase(route.range.id);
  TellRivals(route);
}

void Tenant::TellRivals(const Route& route) {
  for (uint32_t number = 0; number < lanes_.size(); ++number) {
    const bool serves = route.owner.node == node_ && route.owner.lane == number;
    if (serves || !claims_.Has(route.range.id, number)) continue;
    Tell(lanes_[number], [route](Lane& lane) { lane.OnRival(route); });
  }
}

// One replica's word is not enough: it may be the one that is cut off.
void Tenant::Handle(Link& link, const wire::Vacancy& vacancy) {
  const RangeId id = vacancy.range.id;
  const wire::Claim* claim = claims_.Find(id);
  if (claim != nullptr && claim->epoch > vacancy.promised) return;
  const Instant now = loop_.now();
  std::map<std::string, Offer>& offers = offers_[id];
  offers[link.node] = {vacancy, now + vacancy.valid_us * 1us};
  std::erase_if(offers, [&](const auto& offer) { return offer.second.expiry < now; });

  if (MostAreIn(vacancy.range.replicas, offers)) {
    Epoch promised = 0;
    for (const auto& [node, offer] : offers) promised = std::max(promised, offer.vacancy.promised);
    offers_.erase(id);
    return Succeed(vacancy.range, promised);
  }
  if (vacancy.seconded) return;
  for (const std::string& node : vacancy.range.replicas) {
    if (!offers.contains(node)) LinkTo(node).Send(vacancy);
  }
}

void Tenant::Succeed(const Descriptor& range, Epoch promised) {
  const wire::Claim* claim = claims_.Find(range.id);
  const uint32_t number =
      claim != nullptr
          ? claim->lane
          : std::ranges::min_element(lanes_, {}, &Seated::claim_count) - lanes_.begin();
  // At once, so that the next range goes to another lane.
  if (claim == nullptr) Record({range.id, number, promised + 1});
  Tell(lanes_[number], [range, promised](Lane& lane) { lane.OnVacancy(range, promised); });
}

}  // namespace weir::lease
