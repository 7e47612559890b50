// When a command that has predecessors may go, and whether its answer stands. The rules are at the
// top of pipeline.h.

#include <algorithm>

#include "client/routing/locator.h"
#include "common/base/check.h"
#include "common/base/counter.h"
#include "common/base/quota.h"
#include "protocol/wire/ordered_calls.h"
#include "proxy/resp/connection/pipeline.h"
#include "proxy/resp/metrics.h"

namespace weir::resp {
namespace {

using Kind = Request::Kind;
using Reply = Slot::Reply;
using State = Slot::State;

// Reading again costs more than the wait that a mark saves. Where keys expire it is the rule, as
// the owner holds marked writes for the time.
constexpr Duration kMarkPause = 1s;

Counter repeated_reads("weir_resp_repeated_lookups_total",
                       "Reads sent again, as their answers may have been out of order.");

bool IsNoEarlier(wire::Stamp stamp, wire::Stamp other) {
  return other.position != 0 && stamp.epoch == other.epoch && stamp.position >= other.position;
}

// A GET's answer is kept only as its reply, so another can take it only if it looks the same.
bool ReplyAlike(const Slot& one, const Slot& other) {
  return one.is_lookup() && other.is_lookup() && one.shape == Part::Shape::kValue &&
         other.shape == Part::Shape::kValue && one.protocol == other.protocol;
}

bool IsUnderWay(const Slot& read) {
  return read.state == State::kSent || read.state == State::kRead;
}

// It finds no lock on its key, and counts as a use of it. So its mark is a place to read that key.
bool MayBeMarked(const Slot& write) {
  return write.simple && write.request->plan.steps.front().kind <= Operation::Kind::kErase;
}

}  // namespace

bool Pipeline::ReviewFollowers() {
  const size_t held_size_max = window_.held_size() + kTurnCopySizeMax;
  for (size_t index = 0; index < followers_.size(); ++index) {
    if (index + kLookahead < followers_.size())
      window_.Prefetch(followers_[index + kLookahead].number);
    if (window_.held_size() > held_size_max) return false;
    Review(followers_[index]);
  }
  std::erase_if(followers_, [this](const Follower& follower) {
    if (!follower.predecessors.empty()) return false;
    const Slot& slot = window_.at(follower.number);
    return !slot.sent_early && slot.state != State::kRead;
  });
  return true;
}

void Pipeline::Review(Follower& follower) {
  const Number number = follower.number;
  const Window::Numbers& predecessors = follower.predecessors;
  Slot& slot = window_.at(number);
  if (slot.state == State::kRiding && window_.at(LeaderOf(number)).state == State::kDone)
    FinishRide(number);
  DropSettledPredecessors(follower);
  if (slot.state == State::kRead && predecessors.empty()) Judge(follower);
  if (slot.settled()) CountMemory(slot);
  if (slot.state != State::kWaiting) return;
  if (predecessors.empty()) return BeginOrRefuse(number);
  if (RefusalOf(slot)) return;
  if (slot.is_write()) return TryToPass(number, predecessors);
  const bool may_ride = slot.kind == Kind::kGet || (slot.kind == Kind::kExists && slot.simple);
  if (!may_ride || predecessors.size() > 1 || !TryToRide(number, predecessors.front()))
    TryToSendEarly(number, predecessors);
}

void Pipeline::DropSettledPredecessors(Follower& follower) {
  Window::Numbers& predecessors = follower.predecessors;
  Slot& slot = window_.at(follower.number);
  const auto is_settled = [this](Number other) { return window_.IsSettled(other); };
  const auto first_settled = std::ranges::find_if(predecessors, is_settled);
  if (first_settled == predecessors.end()) return;
  for (auto other = first_settled; slot.sent_early && other != predecessors.end(); ++other) {
    if (is_settled(*other)) HeedPredecessor(follower, *other);
  }
  predecessors.erase(std::remove_if(first_settled, predecessors.end(), is_settled),
                     predecessors.end());
  slot.follows = !predecessors.empty();
  if (slot.settled()) window_.OnSettled(follower.number);
}

void Pipeline::TryToPass(Number number, const Window::Numbers& predecessors) {
  Slot& write = window_.at(number);
  if (write.is_scan() ||
      !std::ranges::all_of(predecessors, [this](Number other) { return LetsWritesPass(other); })) {
    return;
  }
  for (const Number other : predecessors) {
    const std::optional<Number> lookup = LookupAtRisk(other);
    if (!lookup) continue;
    if (loop_.now() < marks_from_) return;
    // It may be ahead for its hash alone.
    if (!MayBeMarked(write) || number - *lookup > UINT16_MAX ||
        window_.LeastKeyOf(window_.at(*lookup)) != window_.LeastKeyOf(write)) {
      return;
    }
    write.is_marked = true;
    write.leader_distance = number - *lookup;
  }
  for (const Number other : predecessors) {
    if (window_.at(other).state == State::kRiding) window_.at(LeaderOf(other)).overtaken = true;
  }
  Send(number);
}

bool Pipeline::LetsWritesPass(Number number) const {
  // The store orders transactions across groups only within a party.
  if (LeaderOf(number) < party_since_) return false;
  const Slot& slot = window_.at(LeaderOf(number));
  if (!slot.is_write()) return slot.passable && IsUnderWay(slot);
  // Once the leader has failed, the riders ahead of this one may be reading the store.
  if (window_.at(number).state == State::kRiding) return !slot.failed;
  // An EXEC needs the answer to its WATCH, and the store orders no write behind a DELRANGE.
  if (slot.watches || slot.is_scan()) return slot.state == State::kDone;
  return slot.state != State::kWaiting;
}

// The last unsettled lookup that a write would pass together with this command, which lets it.
std::optional<Pipeline::Number> Pipeline::LookupAtRisk(Number number) const {
  const Number leading = LeaderOf(number);
  const Slot& slot = window_.at(leading);
  if (!slot.is_write()) return leading;
  const Number passed = leading - slot.leader_distance;
  return slot.is_marked && !window_.IsSettled(passed) ? std::optional(passed) : std::nullopt;
}

// The one that the store is working on for a command that is sent or riding.
Pipeline::Number Pipeline::LeaderOf(Number number) const {
  const Slot& slot = window_.at(number);
  return slot.state == State::kRiding ? number - slot.leader_distance : number;
}

bool Pipeline::TryToRide(Number number, Number ahead) {
  if (const State state = window_.at(ahead).state; state != State::kSent && state != State::kRiding)
    return false;
  Slot& read = window_.at(number);
  const Number leading = LeaderOf(ahead);
  Slot& leader = window_.at(leading);
  if (static_cast<int32_t>(leader.batch - read.batch) < 0) return false;
  // A user who may write a key need not be one who may read it.
  const bool needs_owner = options_.store_has_user && read.kind == Kind::kGet;
  const bool tells_value =
      (leader.kind == Kind::kPut && (leader.request || leading >= run_start_) && !needs_owner) ||
      ReplyAlike(leader, read);
  if (!tells_value || window_.LeastKeyOf(leader) != window_.LeastKeyOf(read)) return false;
  if (number - leading > UINT16_MAX) return false;
  if (leader.kind == Kind::kPut && !leader.request) KeepFreshValue(leading);
  leader.ridden = true;
  read.state = State::kRiding;
  read.rode_put = leader.is_write();
  read.leader_distance = number - leading;
  return true;
}

void Pipeline::KeepFreshValue(Number number) {
  Slot& put = window_.at(number);
  put.request = requests_.Take();
  put.request->plan.steps.push_back(
      {Operation::Kind::kPut, {}, {put.sent.fresh_value, put.sent.fresh_size}});
  put.request->Describe();
  put.request->Detach();
}

void Pipeline::FinishRide(Number number) {
  Slot& rider = window_.at(number);
  const Number leading = LeaderOf(number);
  const Slot& leader = window_.at(leading);
  if (!leader.is_write()) {
    window_.CopyReply(leading, number);
    rider.at = leader.at;
    rider.failed = leader.failed;
  } else if (!leader.failed) {
    Request& request = *rider.request;
    const Outcome outcome =
        OutcomeOf(request.plan.steps.front(), leader.request->plan.steps.front().value);
    WriteOutcomes(request.writer(), request.plan, {&outcome, 1});
    window_.KeepReply(number, request.reply);
  } else if (leader.overtaken) {
    Fail(number, {Status::Code::kBusy, "the write ahead of this read failed"});
    rider.failed = true;
    refused_by_store.Add();
  } else {
    rider.state = State::kWaiting;
    rider.rode_put = false;
    return;
  }
  if (rider.expected_size > 0 && rider.reply == Reply::kSmall && !rider.failed)
    NoteValueSize(rider.reply_size);
  Finish(number);
}

// Whether it is a read whose answer is likely to say where in a log it was served.
bool Pipeline::HasStamp(const Slot& read) const {
  if (read.simple) return !read.is_write() && !WantsOnlySize(read);
  if (read.kind != Kind::kScan) return false;
  const ScanPlan& scan = *read.request->plan.scan;
  if (scan.action != ScanPlan::Action::kRead || scan.snapshot || scan.foreign_cursor != 0)
    return false;
  if (options_.locator == nullptr) return true;
  const RouteMap::Entry& route = options_.locator->routes().Find(scan.bounds.start);
  return route != nullptr && route->range.bounds.Intersect(scan.bounds) == scan.bounds;
}

void Pipeline::TryToSendEarly(Number number, const Window::Numbers& predecessors) {
  Slot& read = window_.at(number);
  if (read.must_wait || predecessors.size() > wire::kFollowedCountMax) return;
  // The last is the likeliest to be waiting itself.
  if (window_.at(predecessors.back()).state == State::kWaiting || !HasStamp(read)) return;
  absl::InlinedVector<client::Ticket, 8> tickets;
  bool at_end = false;
  bool shields = false;  // A lookup that no write may pass.
  for (const Number other : predecessors) {
    const Slot& ahead = window_.at(LeaderOf(other));
    if (LeaderOf(other) < party_since_ || ahead.state == State::kWaiting || ahead.failed) return;
    if (ahead.is_write() ? !ahead.is_blind : !HasStamp(ahead)) return;
    // It may be ahead for its hash alone.
    if (read.simple && ahead.simple && window_.LeastKeyOf(ahead) != window_.LeastKeyOf(read))
      return;
    // Such a lookup is served where its key was last written, which is mostly too early.
    if (read.simple && !ahead.simple && ahead.at_end) return;
    if (ahead.is_write() && ahead.state == State::kSent) tickets.push_back(ahead.sent.ticket);
    at_end = at_end || ahead.is_write() || ahead.at_end;
    shields = shields || (ahead.simple && !ahead.is_write() && !ahead.passable);
  }
  // A load's writes may wait for longer than a read would.
  if (at_end && (patient_ || read.load > Quota::kSmallSize || !store_.keeps_order())) return;
  // A write may pass this read, so the riders ahead of it can no longer read the store.
  for (const Number other : predecessors) {
    if (window_.at(other).state == State::kRiding) window_.at(LeaderOf(other)).overtaken = true;
  }
  read.sent_early = true;
  read.at_end = at_end;
  Send(number, {tickets, at_end});
  if (shields) read.passable = false;
}

// One that has failed shows nothing about those ahead of it.
void Pipeline::HeedPredecessor(Follower& follower, Number ahead) {
  const Slot& other = window_.at(ahead);
  std::optional<wire::Stamp>& earliest = follower.earliest;
  if (other.failed) return earliest.reset();
  if (other.is_write() || other.rode_put || !earliest) return;
  if (other.at.position == 0 || (earliest->position != 0 && earliest->epoch != other.at.epoch))
    return earliest.reset();
  if (other.at.position > earliest->position) earliest = other.at;
  // Its own answer was fresh. So any later state of the log came about after it had arrived, too.
  Slot& read = window_.at(follower.number);
  if (read.state == State::kRead && IsNoEarlier(other.at, read.at) && other.at != read.at &&
      ReplyAlike(read, other) && read.reply == Reply::kSmall && other.reply == Reply::kSmall) {
    window_.CopyReply(ahead, follower.number);
    read.at = other.at;
  }
}

bool Pipeline::AwaitsJudgement(Number number) {
  Slot& read = window_.at(number);
  const bool may_be_passed = read.passable && read.followed && read.at.position == 0;
  if (read.failed || !(read.sent_early || may_be_passed)) return false;
  const auto place = std::ranges::lower_bound(followers_, number, {}, &Follower::number);
  if (place == followers_.end() || place->number != number) followers_.insert(place, {number});
  read.state = State::kRead;
  EndFlight(read);
  CountMemory(read);
  followers_may_move_ = true;
  return true;
}

// All its predecessors have settled.
void Pipeline::Judge(Follower& follower) {
  const Number number = follower.number;
  Slot& read = window_.at(number);
  const std::optional<wire::Stamp>& earliest = follower.earliest;
  const bool is_late_enough =
      earliest && (earliest->position == 0 || IsNoEarlier(read.at, *earliest));
  const bool is_settled = is_late_enough && read.at.position != 0;
  const Slot* const write = is_settled ? nullptr : FirstWritePast(number);
  if (write == nullptr && is_late_enough) return Finish(number);
  if (write != nullptr && write->state == State::kSent) return;
  repeated_reads.Add();
  if (read.reply == Reply::kLarge) window_.TakeLargeReply(number);
  read.reply = Reply::kNone;
  read.reply_size = 0;
  read.at = {};
  read.state = State::kWaiting;
  read.must_wait = true;
  read.sent_early = read.at_end = false;
  follower.earliest = wire::Stamp();
  if (write == nullptr) return;
  if (write->failed || !write->is_marked || write->at.position == 0) {
    refused_by_store.Add();
    return Refuse(number, "BUSY a later write may have overtaken this read");
  }
  if (RefusalOf(read)) return BeginOrRefuse(number);
  marks_from_ = loop_.now() + kMarkPause;
  Send(number, {.mark = write->at});
}

// The first later write of its key that has been sent, and may take effect. Null if there is none.
const Slot* Pipeline::FirstWritePast(Number lookup) const {
  const Slot& read = window_.at(lookup);
  if (!read.passable || !read.followed) return nullptr;
  const std::string_view key = window_.LeastKeyOf(read);
  for (Number number = lookup + 1; number < window_.end_number(); ++number) {
    const Slot& slot = window_.at(number);
    if (!slot.planned || !slot.simple || !slot.is_write() || window_.LeastKeyOf(slot) != key)
      continue;
    if (slot.state == State::kWaiting) break;
    if (!slot.failed || slot.is_unknown) return &slot;
  }
  return nullptr;
}

}  // namespace weir::resp
