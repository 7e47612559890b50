#include "compute/owner/replication/replicator.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>

#include "common/base/lists.h"

namespace weir::owner {
namespace {

using Role = Follower::Role;

constexpr size_t kRecordSizeWanted = 32 * kKiB;
constexpr size_t kWaiterCountMax = 100'000;
// A quorum that has committed nothing for this long gets no new writes.
constexpr Duration kUnresponsiveAfter = 250ms;
// A commit waits for the third copy alone for a usual round trip, which a note would take too, but
// within these bounds. Then it also tries the witnesses or etcd.
constexpr Duration kThirdCopyPatienceMin = 3ms;
constexpr Duration kThirdCopyPatienceMax = 10ms;
// Without witnesses it waits for so many. A mark goes through etcd, and costs that much CPU.
constexpr int kRoundTripsPerMark = 4;
// They are tried at once while more than this share of the last few commits has done without it.
constexpr float kLateShareMax = 0.25F;
constexpr float kLateShareWeight = 0.125F;
constexpr Duration kIdleAfter = 50ms;
constexpr Duration kShrinkAfter = 1s;
// How long a rival that has fenced a minority gets to fence a majority.
constexpr Duration kRivalGrace = 200ms;
// Long enough to fence the replicas again and hear of a rival.
constexpr Duration kLostLogGrace = 20ms;
constexpr Duration kLostNodeLookPeriod = 250ms;

void Succeed(Replicator::Waiter& waiter) { waiter(true); }
void GiveUp(Replicator::Waiter& waiter) { waiter(false); }

}  // namespace

Replicator::Replicator(Lane& lane, Listener& listener, Adoption adoption)
    : lane_(lane),
      listener_(listener),
      state_(std::move(adoption.state)),
      window_(state_.position() - adoption.tail.size(), lane.window_bytes),
      began_(lane.loop.now()),
      sole_copy_(adoption.sole_copy),
      commit_(adoption.commit),
      uncommitted_since_(began_),
      commit_waiters_(lane.loop, kPatience, GiveUp),
      round_waiters_(lane.loop, kPatience, GiveUp),
      floor_(adoption.floor.value_or(Floor(began_))),
      news_(lane.loop, [this] { TakeNews(); }),
      turn_end_(
          lane.loop, [this] { EndTurn(); }, io::Deferred::Runs::kLast),
      idle_timer_(lane.loop, [this] { OnIdle(); }),
      third_timer_(lane.loop, [this] { ScheduleTurnEnd(); }),
      rival_timer_(lane.loop, [this] { OnRivalTimeout(); }),
      lost_log_timer_(lane.loop, [this] { listener_.OnStuck(epoch()); }),
      lost_node_timer_(lane.loop, [this] { LookForLostNode(); }) {
  for (std::string_view tail = adoption.tail; const auto record = log::Record::Peek(tail);) {
    Buffer copy;
    copy.Append(record->bytes());
    tail.remove_prefix(copy.size());
    window_.Append(std::move(copy));
  }
  WEIR_CHECK(commit_ <= window_.start());
  WEIR_CHECK(window_.end() == state_.position());
  // Release 0.1.0 logged no join for most recoveries, so the ranges that they replaced live on.
  const bool lacks_join = RecoveredBetween(range().joined, state_.history.epoch());
  Append(log::Kind::kStart, log::Start{adoption.epoch});
  if (adoption.recovery_order)
    Append(log::Kind::kReplicas, log::Replicas{adoption.recovery_order->replicas});
  // A join, if only of no keys, ends any other range that turns up with some of these.
  if ((adoption.recovery_order || lacks_join) && !adoption.join && state_.sealed == 0) {
    const std::string retries = Encoded(log::RetryTable::Image{});
    Append(log::Kind::kJoin, log::Join{.end = range().bounds.end, .retries = retries});
  }
  if (adoption.join) Append(log::Kind::kJoin, *adoption.join);
  for (const auto& [name, fenced] : adoption.fenced) Enrol(name, fenced.continuity);
  first_commit_ = enrolled_at_ = window_.end();
  // The adopted log may hold a split that the replicas have not applied.
  MarkUrgent();
  for (const std::string& name : range().replicas) {
    Follower& follower = followers_.emplace_back(lane, *this, name, Role::kMember);
    if (const auto fenced = adoption.fenced.find(name); fenced != adoption.fenced.end()) {
      follower.Inherit(fenced->second, Has(adoption.voters, name));
    } else {
      const auto late = adoption.unanswered.find(name);
      late != adoption.unanswered.end() ? follower.Await(*late->second) : follower.Attach();
    }
  }
  witnesses_.Update();
  witness_keeper_.Hurry();
}

size_t Replicator::SizeOf(std::span<const log::Mutation> mutations, std::string_view outcomes) {
  const auto size_of = [](std::string_view text) {
    return text.size() + (std::bit_width(text.size() | 1) + 6) / 7;
  };
  size_t size =
      log::Record::kHeaderSize + 2 * sizeof(Fixed64) + 2 * kVarintSizeMax + size_of(outcomes);
  for (const auto& [key, value, deadline] : mutations) {
    size += size_of(key) + 1 + (value ? size_of(*value) : 0) + (deadline != 0 ? kVarintSizeMax : 0);
  }
  return size;
}

void Replicator::AppendEntry(const log::Entry& entry, std::span<const log::Mutation> mutations) {
  const bool is_plain = entry.kind == log::Entry::Kind::kWrite && entry.sent_at == 0;
  if (!is_plain && coder_.record_kind() == log::Kind::kWrites) CloseWrites();
  if (writes_.empty()) {
    coder_ = log::EntryCoder(is_plain ? log::Kind::kWrites : log::Kind::kEntries);
    writes_ = window_.TakeSpare();
    writes_.Reserve(record_size_expected_);
    writes_.Extend(log::Record::kHeaderSize);
    ScheduleSends();
  }
  const size_t size_before = writes_.size();
  coder_.Put(writes_, entry);
  for (const log::Mutation& mutation : mutations) {
    // The time may have moved on while a long write was evaluated. A feed would never end that
    // value.
    const bool is_gone = mutation.deadline != 0 && mutation.deadline <= state_.time;
    is_gone ? Encode(writes_, log::Mutation{mutation.key}) : Encode(writes_, mutation);
    state_.Note(mutation);
  }
  writes_.PrefetchRoom(writes_.size() - size_before);
  WEIR_CHECK(state_.Note(entry));
  if (entry.kind == log::Entry::Kind::kOpen) opened_at_ = appended();
  if (writes_.size() >= kRecordSizeWanted) CloseWrites();
}

void Replicator::CloseWrites() {
  if (writes_.empty()) return;
  state_.history.end = CloseRecord(writes_, coder_.record_kind()).end();
  record_size_expected_ = std::clamp(2 * writes_.size(), kKiB, kRecordSizeWanted + kKiB);
  window_.Append(std::exchange(writes_, {}));
}

log::Record Replicator::CloseRecord(Buffer& record, log::Kind kind) {
  appended_at_ = lane_.loop.now();
  if (commit_ == window_.end()) uncommitted_since_ = appended_at_;
  ScheduleSends();
  return log::Record::Close(record, range().id, state_.history.end, kind, progress(), state_.level);
}

void Replicator::AfterCommit(Waiter waiter) {
  if (commit_ >= appended()) return waiter(true);
  if (commit_waiters_.size() >= kWaiterCountMax) return waiter(false);
  commit_waiters_.Add(appended(), std::move(waiter));
}

void Replicator::SetLearner(const std::string& name) {
  bool known = name.empty();
  for (Follower& follower : followers_) {
    if (follower.member()) continue;
    known = known || follower.peer().name() == name;
    follower.Become(follower.peer().name() == name ? Role::kLearner : Role::kRetired);
  }
  if (!known) followers_.emplace_back(lane_, *this, name, Role::kLearner).Attach();
}

const Follower* Replicator::learner() const {
  const auto found = std::ranges::find(followers_, Role::kLearner, &Follower::role);
  return found == followers_.end() ? nullptr : &*found;
}

void Replicator::ChangeReplicas(std::vector<std::string> names, bool swapping) {
  WEIR_CHECK(settled());
  former_sets_.Retire(range().replicas, state_.swapping, lane_.loop.ExactNow());
  Append(swapping ? log::Kind::kSwap : log::Kind::kReplicas, log::Replicas{std::move(names)});
  MarkUrgent();
  newcomer_ = nullptr;
  newcomer_added_at_ = window_.end();
  for (Follower& follower : followers_) {
    const bool stays = Has(range().replicas, follower.peer().name());
    if (stays && !follower.member()) newcomer_ = &follower;
    follower.Become(stays ? Role::kMember : Role::kRetired);
  }
  witness_keeper_.Hurry();
}

void Replicator::ChangeWitnesses(const log::Witnesses& named) {
  WEIR_CHECK(serving() && settled());
  Append(log::Kind::kWitnesses, named);
  MarkUrgent();
  witnesses_.Update();
  witness_keeper_.Hurry();
}

void Replicator::RaiseLevel(uint32_t level) {
  // Never among a term's opening records, whose bytes SettledEpoch() counts.
  if (state_.level >= level || !serving() || state_.sealed != 0) return;
  bool reached = true;
  for (Follower& follower : followers_) {
    if (follower.attached()) reached = follower.Reach(level) && reached;
  }
  if (!reached || !OfMajority(&Follower::attached)) return;
  Append(log::Kind::kLevel, log::Level{level});
  witness_keeper_.Hurry();
}

uint64_t Replicator::NextRound() {
  if (std::exchange(round_posted_, false)) ++round_;
  ScheduleSends();
  return round_;
}

uint64_t Replicator::LastConfirmed() {
  return confirmed_round_ = std::max(confirmed_round_, OnMajority(&Follower::confirmed_round));
}

void Replicator::AfterRound(uint64_t round, Waiter waiter) {
  if (confirmed(round)) return waiter(true);
  if (round_waiters_.size() >= kWaiterCountMax) return waiter(false);
  round_waiters_.Add(round, std::move(waiter));
}

void Replicator::GiveUpWaiters() {
  commit_waiters_.GiveUpAll();
  round_waiters_.GiveUpAll();
}

void Replicator::Freeze(bool frozen) {
  frozen_ = frozen;
  // At once, so that a write never has to wait for a second hold.
  if (!frozen) AdvanceQuorum();
  ScheduleTurnEnd();
}

template <class Measure>
uint64_t Replicator::OnMajority(Measure measure) const {
  const Votes votes = state_.votes();
  absl::InlinedVector<uint64_t, 6> values;  // One for each vote.
  for (const Follower& follower : followers_) {
    if (!follower.counts()) continue;
    const uint64_t value = std::invoke(measure, follower);
    values.push_back(value);
    if (votes.Stays(follower.peer().name())) values.push_back(value);
  }
  uint64_t reached = 0;
  for (const uint64_t value : values) {
    const size_t count =
        std::ranges::count_if(values, [&](uint64_t other) { return other >= value; });
    reached = std::max(reached, count >= votes.needed() ? value : 0);
  }
  return reached;
}

template <class Test>
bool Replicator::HaveMostVotes(Test test) const {
  const Votes votes = state_.votes();
  size_t count = 0;
  return std::ranges::any_of(followers_, [&](const Follower& follower) {
    if (follower.member() && test(follower)) count += votes.Of(follower.peer().name());
    return count >= votes.needed();
  });
}

template <class Test>
bool Replicator::OfMajority(Test test) const {
  return HaveMostVotes(
      [&](const Follower& follower) { return follower.counts() && std::invoke(test, follower); });
}

bool Replicator::delayed_by_freeze() const { return frozen_ && Committable() > commit_; }

// What only a freeze keeps from committing is no sign of overload, and a freeze is short.
size_t Replicator::backlog() const {
  const Position held = frozen_ ? std::max(commit_, Committable()) : commit_;
  return window_.end() + writes_.size() - held;
}

bool Replicator::responsive() const {
  const bool overdue = lane_.loop.now() - uncommitted_since_ > kUnresponsiveAfter;
  return (!overdue || backlog() <= writes_.size()) && OfMajority(&Follower::streaming);
}

bool Replicator::FindRoom(Need need) {
  const auto fits = [&] {
    const Need together{need.size + writes_.size(), need.priority};
    return OfMajority([&](const Follower& follower) { return follower.HasRoom(together); });
  };
  if (fits()) return true;
  // The write may yet fit in a record of its own.
  CloseWrites();
  std::ranges::for_each(followers_, &Follower::Book);
  return fits();
}

wire::Shortage Replicator::ShortageFor(Need need) const {
  constexpr auto kWorst = static_cast<uint64_t>(wire::Shortage::kDisk);
  const uint64_t ease = OnMajority([&](const Follower& follower) -> uint64_t {
    if (!follower.streaming()) return 0;
    if (follower.HasRoom(need)) return kWorst;
    // One that lacks room for the log so far is asking for that.
    const bool behind = follower.booked() < window_.end();
    const wire::Priority asked = behind ? PriorityAt(follower.booked()) : need.priority;
    return kWorst - static_cast<uint64_t>(follower.ShortageFor(asked));
  });
  return static_cast<wire::Shortage>(kWorst - ease);
}

void Replicator::Want(const Wants& wants) {
  if (std::exchange(wants_, wants) != wants) ScheduleTurnEnd();
}

// A replica that merely lags keeps its reserve while the others can do without it. Once they are
// full too, it must get past the last puts to learn of the erasures that will make room.
wire::Priority Replicator::PriorityAt(Position position) const {
  using enum wire::Priority;
  if (OnMajority(&Follower::booked) <= position) return kLogged;
  const bool spared = OfMajority([](const Follower& follower) {
    return follower.streaming() && follower.ShortageFor(kPut) <= wire::Shortage::kPace;
  });
  return spared ? kPut : kErase;
}

bool Replicator::quorum_keeps_up() const { return OfMajority(&Follower::keeps_up); }

Position Replicator::Enrol(const std::string& node, const wire::Continuity& continuity) {
  const log::Identity identity{node, continuity.disk_id, continuity.boot_id()};
  if (!Has(state_.identities.latest, identity)) {
    Append(log::Kind::kIdentity, identity);
    enrolled_at_ = window_.end();
  }
  return enrolled_at_;
}

Position Replicator::held_by_all() const {
  Position lowest = commit_;
  for (const Follower& follower : followers_) {
    if (follower.role() != Role::kRetired) lowest = std::min(lowest, follower.held());
  }
  return lowest;
}

const Follower* Replicator::SourceFor(const Follower& follower, Position target) const {
  absl::InlinedVector<const Follower*, 4> sources;
  for (const Follower& other : followers_) {
    if (&other != &follower && other.CanSupply(target)) {
      sources.push_back(&other);
    }
  }
  const auto silent = std::ranges::remove_if(sources, &Follower::silent);
  if (silent.size() < sources.size()) sources.erase(silent.begin(), silent.end());
  // At random, so that a source that cannot be reached or read is not chosen for ever.
  return sources.empty() ? nullptr : sources[lane_.loop.Random() % sources.size()];
}

bool Replicator::CanSpare(const Follower& follower) const {
  return OfMajority(
      [&](const Follower& other) { return &other != &follower && other.streaming(); });
}

// A lane's ranges do not all fit in its cache. This takes the misses side by side.
void Replicator::JoinTurn() {
  PrefetchFromTo(this, &rival_timer_);
  for (const Follower& follower : followers_) follower.Prefetch();
  turn_end_.Schedule();
}

// This may admit waiting writes and start reads, which then leave with the rest.
void Replicator::TakeNews() {
  if (std::exchange(has_news_, false)) AdvanceQuorum();
}

void Replicator::EndTurn() {
  TakeNews();
  if (CompleteIsDue()) Append(log::Kind::kComplete, log::Complete{});
  CloseWrites();
  turn_end_scheduled_ = false;  // Only now, as what the steps above have added leaves at once.
  round_posted_ = true;
  for (Follower& follower : followers_) follower.Pump();
  TrimWindow();
  if (!idle_timer_.armed()) idle_timer_.After(kIdleAfter);
}

bool Replicator::CompleteIsDue() const {
  const bool wants_trimming = state_.history.wants_trimming() && serving();
  if (state_.identities.founders.empty() && !wants_trimming) return false;
  return std::ranges::all_of(followers_, [](const Follower& follower) {
    return !follower.member() || (follower.votes() && follower.streaming());
  });
}

// One in quarantine will do, as a take-over that lacks voters reads the log of every member.
// But it would not ask a newcomer, if two disks went back to before the record that adds it.
// And one in quarantine may have forgotten its promise to a later owner, whom the other two would
// then know of. So it counts only once a quorum has confirmed this owner since its fence.
// An adopted set of four needs all four until the start record commits: any one of them may hold a
// record that drops another, whom a take-over from that log would not ask.
Position Replicator::HeldByThree() const {
  std::array<Position, Votes::kSwapSize> highest{};  // Descending.
  for (const Follower& follower : followers_) {
    const bool is_known = &follower != newcomer_ || commit_ >= newcomer_added_at_;
    const bool is_ours = follower.counts() || IsConfirmed(follower.attached_round());
    Position held = follower.member() && is_known && is_ours ? follower.held() : 0;
    for (Position& place : highest) {
      if (held > place) std::swap(held, place);
    }
  }
  const bool needs_four = !serving() && range().replicas.size() > wire::kReplicaCount;
  return needs_four ? highest.back() : highest[wire::kReplicaCount - 1];
}

bool Replicator::IsConfirmed(uint64_t round) const {
  return OnMajority(&Follower::confirmed_round) >= round;
}

Position Replicator::HeldByQuorumWithout(const std::string& node) const {
  return OnMajority([&](const Follower& follower) {
    return follower.peer().name() == node ? 0 : follower.held();
  });
}

Position Replicator::Committable() const {
  const Position on_three = std::min(OnMajority(&Follower::held), HeldByThree());
  return std::max({on_three, witnesses_.Noted(), OnMajority(&Follower::marked)});
}

bool Replicator::ThirdCopyIsLate(Position committable) {
  const Position on_majority = OnMajority(&Follower::held);
  const Position on_three = HeldByThree();
  const Instant now = lane_.loop.now();
  if (on_majority <= std::max(committable, commit_) || on_majority < first_commit_) {
    third_timer_.Cancel();
    return false;
  }
  if (on_three >= third_target_) {
    third_target_ = on_majority;
    const Duration round_trip(OnMajority([](const Follower& follower) -> uint64_t {
      return follower.peer().round_trip().value_or(0ns).count();
    }));
    const int trip_count = state_.witnesses.empty() ? kRoundTripsPerMark : 1;
    third_due_ =
        now + std::clamp(trip_count * round_trip, kThirdCopyPatienceMin, kThirdCopyPatienceMax);
  }
  // Under --ack memory each replica is asked only once.
  if (now >= third_due_ || late_share_ > kLateShareMax || !lane_.options.ack_disk) return true;
  third_timer_.NoLaterThan(third_due_);
  return false;
}

void Replicator::AdvanceQuorum() {
  const Position held = Committable();
  // Records of earlier epochs commit only together with this epoch's start record.
  if (!frozen_ && held > commit_ && held >= first_commit_) {
    const bool urgent_commits = commit_ < urgent_ && held >= urgent_;
    commit_ = held;
    late_share_ += kLateShareWeight * ((HeldByThree() < held ? 1.0F : 0.0F) - late_share_);
    uncommitted_since_ = lane_.loop.now();
    if (urgent_commits) std::ranges::for_each(followers_, &Follower::Tell);
    commit_waiters_.Release(commit_, Succeed);
  }
  // Only now, as a witness may count from this commit point on.
  wants_marks_ = ThirdCopyIsLate(held) && !witnesses_.Ask();
  round_waiters_.Release(LastConfirmed(), Succeed);
  listener_.OnProgress();
}

void Replicator::TrimWindow() {
  Position keep_from = commit_;
  if (lane_.window_bytes <= lane_.options.shares.log) {
    for (const Follower& follower : followers_) {
      const std::optional<Position> needed = follower.needs_from();
      if (needed && window_.end() - *needed <= lane_.options.window_bytes_max) {
        keep_from = std::min(keep_from, *needed);
      }
    }
  }
  window_.DropBelow(keep_from);
  // A follower that was left behind finds out when it is next pumped.
  for (Follower& follower : followers_) {
    if (follower.streaming() && *follower.needs_from() < window_.start()) follower.Pump();
  }
}

// Records carry the commit point, so only a range that has gone quiet needs to send it.
void Replicator::OnIdle() {
  const Duration quiet = lane_.loop.now() - appended_at_;
  bool settled = quiet >= kShrinkAfter;
  if (settled) window_.TakeSpare();
  for (Follower& follower : followers_) {
    if (quiet >= kIdleAfter) settled = follower.Tell() && settled;
    if (quiet >= kShrinkAfter) settled = follower.Shrink() && settled;
  }
  if (!settled) idle_timer_.After(quiet < kIdleAfter ? kIdleAfter : 5 * kIdleAfter);
}

size_t Replicator::CountLost() const {
  return std::ranges::count_if(
      range().replicas, [&](const std::string& node) { return lane_.directory.IsLost(node); });
}

size_t Replicator::CountQuarantined() const {
  return std::ranges::count_if(followers_, [](const Follower& follower) {
    return follower.member() && follower.attached() && !follower.counts();
  });
}

bool Replicator::CannotStart() const {
  return !serving() && CountQuarantined() > 0 && !OfMajority(&Follower::counts);
}

// A replica in quarantine would wait for ever for the word of a node that is declared lost.
void Replicator::LookForLostNode() {
  if (CountQuarantined() == 0 || commit_ >= enrolled_at_) return;
  if (CountLost() > 0) return listener_.OnStuck(epoch());
  lost_node_timer_.After(kLostNodeLookPeriod);
}

void Replicator::OnFollowerChanged() {
  const size_t in_quarantine = CountQuarantined();
  // One replica can rejoin on the word of all the others. Two can only in a swap.
  const auto may_vouch = [](const Follower& other) { return !other.attached() || other.counts(); };
  if (in_quarantine > 1 && !HaveMostVotes(may_vouch)) return listener_.OnStuck(epoch());
  if (in_quarantine == 1) lost_node_timer_.Within(kLostNodeLookPeriod);
  // Before the start record commits, the adopted log may have gone with its only holder. A rival's
  // fence looks the same at first, and two lanes that both struck back at once would never stop.
  const bool log_lost = !serving() && std::ranges::none_of(followers_, [&](const Follower& holder) {
    return holder.written() >= window_.start();
  });
  log_lost ? lost_log_timer_.Within(kLostLogGrace) : lost_log_timer_.Cancel();
  ScheduleTurnEnd();
}

void Replicator::OnOutranked(Epoch epoch, const LaneId& rival) {
  if (epoch >= rival_epoch_ && !rival.node.empty()) rival_ = rival;
  rival_epoch_ = std::max(rival_epoch_, epoch);
  const auto is_left = [](const Follower& follower) { return !follower.outranked(); };
  if (!HaveMostVotes(is_left)) return listener_.OnDeposed(rival_);
  rival_timer_.Within(kRivalGrace);
  // An idle range would not otherwise notice that the other replicas were fenced too.
  NextRound();
}

// If a majority is still ours, the rival gave up, and only a higher epoch regains the rest.
void Replicator::OnRivalTimeout() {
  // With the third replica away, a round would only keep clients waiting until it timed out.
  if (!OfMajority(&Follower::attached)) return listener_.OnDeposed(rival_);
  AfterRound(NextRound(), [this](bool ours) {
    ours ? listener_.OnStuck(rival_epoch_) : listener_.OnDeposed(rival_);
  });
}

}  // namespace weir::owner
