#include "testing/sim/actors/workload.h"

#include "client/router.h"
#include "common/base/lists.h"
#include "testing/sim/scenarios/tally.h"

namespace weir::sim {
namespace {

// Only one party's transactions across groups keep their order. This one never reads.
constexpr uint64_t kChainParty = 100;

}  // namespace

KeySpace::KeySpace(const Settings& settings, Chance& chance)
    : has_deadlines(chance.OneIn(2)), has_clears(chance.OneIn(2)) {
  for (size_t group = 0; group < settings.group_count; ++group) {
    if (group % 2 == 1) {
      chain_keys.push_back(keys.size());
      keys.push_back(fmt::format("{:02}chain", group));
      continue;
    }
    std::vector<KeyId>& members = shared_groups.emplace_back();
    for (char member = 'a', last = 'a' + chance.Below(3); member <= last; ++member) {
      members.push_back(keys.size());
      keys.push_back(fmt::format("{:02}{{g}}{}", group, member));
    }
    if (!chance.OneIn(3)) {
      const auto kind = static_cast<Operation::Kind>(static_cast<int>(Operation::Kind::kIncrement) +
                                                     chance.Below(4));
      tallies[members.front()] = keys.size();
      keys.push_back(TallyName(GroupOf(keys.back()), kind));
    }
    for (size_t index = 0; index < settings.wallet_count; ++index) {
      wallets[members.front()].push_back(keys.size());
      keys.push_back(WalletName(GroupOf(keys.back()), index));
    }
  }
  linked_set_count = (shared_groups.size() - 1) / settings.linked_group_count + 1;
}

// A set's groups lie far apart, so that splits part them.
const std::vector<KeyId>& KeySpace::PickLinked(const std::vector<KeyId>& group,
                                               Chance& chance) const {
  const size_t first = (&group - shared_groups.data()) % linked_set_count;
  const size_t count = (shared_groups.size() - 1 - first) / linked_set_count + 1;
  return shared_groups[first + chance.Below(count) * linked_set_count];
}

Client::Client(Network& network, const Settings& settings, const KeySpace& space,
               Recorder& recorder, uint32_t index)
    : Node(network, settings, fmt::format("client-{}", index)),
      space_(space),
      recorder_(recorder),
      index_(index),
      identity_(index),
      freeze_at_(chance().Below(2 * settings.storm_length.count())) {
  for (size_t i = index; i < space.chain_keys.size(); i += settings.client_count) {
    own_chain_keys_.push_back(space.chain_keys[i]);
  }
  Restart();
}

void Client::Restart() {
  if (process_) {
    process_->Stop();
    // Nothing orders the old client's open writes before the new one's.
    if (in_flight_ > 0 || front_end_) identity_ += settings_.client_count;
  }
  store_.reset();
  front_end_.reset();
  timer_.reset();
  in_flight_ = 0;
  loop_ = &process_.emplace(network_, host_).AddLoop();
  std::vector<std::string> addresses(settings_.compute_count);
  for (size_t i = 0; i < settings_.compute_count; ++i) {
    addresses[i] = fmt::format("compute-{}", (i + index_) % settings_.compute_count);
  }
  if (index_ % 2 == 1 && !settings_.physics.skewed_clocks && !settings_.physics.one_wrong_machine) {
    front_end_.emplace(world(), process_->AddLoop(), addresses, lease_length());
    for (Connection& connection : connections_) connection = {loop_->Random()};
    front_end_->Watch(*loop_);
  }
  store_ = client::MakeRouter(*loop_, addresses, client::Shedding::kOn,
                              front_end_ ? &front_end_->origin() : nullptr);
  timer_.emplace(*loop_, [this] { Burst(); });
  Stir();
}

void Client::Stir() {
  loop_->Post([this] { Burst(); });
}

void Client::Allow(size_t call_count, Duration pause) {
  calls_left_ = call_count;
  pause_ = pause;
  Stir();
}

void Client::Burst() {
  const bool one_group = chance().OneIn(2);
  const std::vector<KeyId>& group = PickGroup();
  const uint64_t size = chance().Between(1, settings_.calls_in_flight_max);
  for (uint64_t i = 0; i < size && MayCall(); ++i) Issue(one_group ? group : PickGroup());
  if (front_end_ && !world().calm() && world().now() >= freeze_at_) Freeze();
  if (calls_left_ > 0) timer_->Within(chance().Spread(pause_, 8 * pause_) * size);
}

// The usual faults seldom outlast a lease while the network holds a write, which only its owner can
// then stop.
void Client::Freeze() {
  freeze_at_ = Duration::max();
  const Duration length = chance().Spread(2 * lease_length(), 4 * lease_length());
  if (length > settings_.storm_length) return;
  world().Note("{} is frozen with its calls on their way", name());
  network_.HoldBack(host_, length);
  const Duration end = world().Disturb(length);
  if (chance().OneIn(2)) return loop_->StallUntil(end);
  for (Thread* thread : process_->threads()) thread->StallUntil(end);
}

const std::vector<KeyId>& Client::PickGroup() {
  // A few groups are hot. They lie at both ends, so that splits part them.
  const auto& groups = space_.shared_groups;
  const size_t rank = chance().Spread(1, groups.size()) - 1;
  return chance().OneIn(2) ? groups[rank] : groups[groups.size() - 1 - rank];
}

// A connection's read does not count against its own writes. So it is sent only once those have
// been answered, and under a new party if one of them may yet land.
Recorder::Caller Client::NewCall(std::function<void()> then, bool writes,
                                 std::optional<uint64_t> party) {
  ++in_flight_;
  std::function<void()> end = [this, then = std::move(then)] {
    --in_flight_;
    then();
  };
  if (!front_end_) {
    if (!party) party = settings_.linked_group_count > 1 ? chance().Spread(1, 16) : 0;
    store_->ActFor(*party);
    return {*store_, identity_, std::move(end), std::nullopt, *party};
  }
  front_end_->Stamp();
  Connection& connection = connections_[chance().Below(connections_.size())];
  if (!party) party = writes || connection.open_count == 0 ? connection.party : loop_->Random();
  store_->ActFor(*party);
  ++connection.open_count;
  return {*store_, identity_,
          [this, &connection, end = std::move(end), index = recorder_.history().calls.size()] {
            --connection.open_count;
            if (recorder_.history().calls.at(index).end == Call::End::kUnknown)
              connection.party = loop_->Random();
            end();
          },
          lease_length(), *party};
}

Step Client::Put(KeyId key) {
  const size_t size = chance().Spread(4, settings_.value_size_max);
  return {.kind = Operation::Kind::kPut, .key = key, .value = recorder_.NewValue(size)};
}

void Client::Issue(const std::vector<KeyId>& group) {
  const auto request = static_cast<Request>(chance().Weighted(settings_.requests));
  if (request == Request::kChain && !own_chain_keys_.empty()) return ExtendChain();
  --calls_left_;
  if (space_.has_deadlines && chance().OneIn(8)) return Expire(group);
  if (space_.has_clears && chance().OneIn(20)) return EraseRange(group);
  if (request == Request::kTransact) return chance().OneIn(2) ? Guard(group) : Transact(group, {});
  if (request == Request::kTransfer) return Transfer(group);
  if (request == Request::kSnapshot) return UseSnapshot();
  if (request == Request::kScan || request == Request::kMultiGet) return Read(request);

  if (const auto addition =
          request == Request::kPut && chance().OneIn(4) ? Addition(group) : std::nullopt) {
    return recorder_.Run(NewCall(), {*addition}, /*plain=*/false);
  }
  Step step = {.key = chance().Pick(group)};
  if (request == Request::kPut) step = Put(step.key);
  if (request == Request::kErase) step.kind = Operation::Kind::kErase;
  if (!step.writes() && chance().OneIn(4)) step.key = chance().Pick(space_.chain_keys);
  // A call that directly follows an answer is the likeliest to find a stale copy.
  const auto follow = [this, &group] {
    if (chance().OneIn(2) && MayCall()) Issue(group);
  };
  const bool counts = request == Request::kErase && chance().OneIn(2);
  if (counts) step.report = Operation::Report::kPresence;
  recorder_.Run(NewCall(follow, step.writes()), {step}, /*plain=*/!counts);
}

// Puts a value that expires, or moves the deadline of the last one that was seen.
void Client::Expire(const std::vector<KeyId>& group) {
  if (group.size() > 1 && settings_.linked_group_count > 1 && chance().OneIn(4))
    return PutTwins(group);
  Step step = Put(chance().Pick(group));
  if (const ValueId seen = recorder_.LastSeen(step.key); seen != kNoValue && chance().OneIn(3)) {
    step = {.kind = Operation::Kind::kIf,
            .key = step.key,
            .condition = Operation::Condition::kEquals,
            .expected = seen};
  } else if (chance().OneIn(3)) {
    step = OnCondition(step);
  }
  step.ttl = ceil<std::chrono::milliseconds>(
      chance().Spread(100us, std::max<Duration>(1ms, settings_.storm_length / 8)));
  recorder_.Run(NewCall(), {step}, /*plain=*/false);
}

// Two keys get one deadline, and are then read until it has passed.
void Client::PutTwins(const std::vector<KeyId>& group) {
  std::vector<Step> steps = {Put(group[0]), Put(group[1])};
  const auto ttl = std::chrono::milliseconds(chance().Spread(1, 16));
  for (Step& step : steps) step.ttl = ttl;
  const auto follow = [this, &group, ttl] {
    for (const bool locks : {true, false}) ReadTwins(group, locks, world().now() + ttl);
  };
  recorder_.Run(NewCall(follow, /*writes=*/true), std::move(steps), /*plain=*/false);
}

// By transactions of other homes that read the first key, or by readers of both and of other
// ranges.
void Client::ReadTwins(const std::vector<KeyId>& group, bool locks, Duration until) {
  if (!MayCall() || world().now() > until) return;
  --calls_left_;
  const auto again = [=, this, &group] { ReadTwins(group, locks, until); };
  const KeyId key_count = space_.keys.size();
  if (locks) {
    const Step read = {.key = group[0], .report = Operation::Report::kValue};
    const Step put = Put(space_.PickLinked(group, chance()).back());
    recorder_.Run(NewCall(again, /*writes=*/true), {read, put}, /*plain=*/false);
  } else if (chance().OneIn(2)) {
    const std::vector keys = {group[0], group[1], static_cast<KeyId>(chance().Below(key_count))};
    recorder_.MultiGet(NewCall(again), keys);
  } else {
    recorder_.Scan(NewCall(again), {{0, key_count}, UINT64_MAX});
  }
}

void Client::EraseRange(const std::vector<KeyId>& group) {
  const Recorder::Interval keys = PartOf({group.front(), group.back() + 1});
  std::vector<Step> steps;
  for (KeyId key = keys.first; key < keys.end; ++key) {
    steps.push_back({.kind = Operation::Kind::kErase, .key = key, .by_range = true});
  }
  recorder_.Run(NewCall(), std::move(steps), /*plain=*/false);
}

// Each link begins when the one before it was acknowledged.
void Client::ExtendChain() {
  --calls_left_;
  const auto follow = [this] {
    if (!chance().OneIn(4) && MayCall()) ExtendChain();
  };
  std::vector<Step> steps = {Put(chance().Pick(own_chain_keys_))};
  while (settings_.linked_group_count > 1 && chance().OneIn(3)) {
    const KeyId key = chance().Pick(own_chain_keys_);
    if (std::ranges::count(steps, key, &Step::key) == 0) steps.push_back(Put(key));
  }
  const bool plain = steps.size() == 1;
  const auto party = settings_.linked_group_count > 1 ? std::optional(kChainParty) : std::nullopt;
  recorder_.Run(NewCall(follow, /*writes=*/false, party), std::move(steps), plain);
}

Step Client::OnCondition(Step step) {
  step.condition = static_cast<Operation::Condition>(chance().Between(1, 4));
  if (step.condition < Operation::Condition::kEquals) return step;
  step.expected = recorder_.LastSeen(step.key);
  if (step.expected == kNoValue) step.expected = recorder_.NewValue(0);
  return step;
}

// A tally's bits are spread over the storm.
std::optional<Step> Client::Addition(const std::vector<KeyId>& group) {
  const auto tally = space_.tallies.find(group.front());
  if (tally == space_.tallies.end()) return std::nullopt;
  const Duration storm = settings_.storm_length;
  const auto count_max = 8 + (kTallyBitCount - 8) * std::min(world().now(), storm) / storm;
  const ValueId value = recorder_.NewAddition(tally->second, static_cast<int>(count_max));
  if (value == kNoValue) return std::nullopt;
  return Step{.kind = *TallyKind(space_.keys[tally->second]),
              .key = tally->second,
              .value = value,
              .report = Operation::Report::kValue};
}

// The wallets' bits are spread over the storm, in lots that are large enough for bursts.
void Client::Transfer(const std::vector<KeyId>& group) {
  if (space_.wallets.empty()) return Transact(group, {});
  const int count_max =
      world().calm() ? kTallyBitCount
                     : std::min<int>(40, 10 + 10 * (4 * world().now() / settings_.storm_length));
  std::vector<KeyId> wallets;
  for (uint64_t count = chance().Between(2, 4); count > 0; --count) {
    const std::vector<KeyId>& own = space_.wallets.at(space_.PickLinked(group, chance()).front());
    const auto has_bits = [&](KeyId key) { return recorder_.AdditionCount(key) < count_max; };
    // The first that has any is hot.
    auto wallet = own.begin() + (chance().OneIn(3) ? chance().Below(own.size()) : 0);
    wallet = std::find_if(wallet, own.end(), has_bits);
    if (wallet != own.end() && !Has(wallets, *wallet)) wallets.push_back(*wallet);
  }
  if (wallets.size() < 2) return Guard(group);

  std::vector<Step> steps;
  const auto any_key = [&] { return chance().Pick(space_.PickLinked(group, chance())); };
  if (chance().OneIn(8)) steps.push_back(OnCondition({Operation::Kind::kCheck, any_key()}));
  int64_t sum = 0;
  for (const KeyId& wallet : wallets) {
    const int64_t money =
        &wallet == &wallets.back() ? -sum : static_cast<int64_t>(chance().Below(11)) - 5;
    sum += money;
    AddPayment(wallet, money, steps);
    if (chance().OneIn(8)) steps.push_back(Put(any_key()));
  }
  // A read that directly follows the answer is the likeliest to find a part unfinished.
  const auto follow = [this, wallets] {
    if (!chance().OneIn(4) || !MayCall()) return;
    --calls_left_;
    if (chance().OneIn(2)) return recorder_.MultiGet(NewCall(), wallets);
    const Step read = {.key = chance().Pick(wallets)};
    recorder_.Run(NewCall(), {read}, /*plain=*/true);
  };
  recorder_.Run(NewCall(follow, /*writes=*/true), std::move(steps), /*plain=*/false);
}

// Bounds lie near the money that was last seen, so that they both hold and fail.
void Client::AddPayment(KeyId wallet, int64_t money, std::vector<Step>& steps) {
  const auto bound = [&](Operation::Condition condition) {
    const auto slack = static_cast<int64_t>(chance().Spread(1, 32)) - 2;
    const int64_t seen = recorder_.history().MoneyIn(recorder_.LastSeen(wallet));
    steps.push_back(
        {.kind = Operation::Kind::kCheck,
         .key = wallet,
         .condition = condition,
         .bound = condition == Operation::Condition::kAtLeast ? seen - slack : seen + slack});
  };
  if (chance().OneIn(10))
    bound(chance().OneIn(2) ? Operation::Condition::kAtLeast : Operation::Condition::kAtMost);
  const bool wants_sum = chance().OneIn(8);
  steps.push_back({.kind = wants_sum ? Operation::Kind::kIncrement : Operation::Kind::kAdd,
                   .key = wallet,
                   .value = recorder_.NewPayment(wallet, money),
                   .report = wants_sum ? Operation::Report::kValue : Operation::Report::kNothing});
  if (money < 0 ? !chance().OneIn(4) : chance().OneIn(8)) bound(Operation::Condition::kAtLeast);
}

void Client::Guard(const std::vector<KeyId>& group) {
  using Kind = Operation::Kind;
  const std::vector<KeyId>& guarded = space_.PickLinked(group, chance());
  const KeyId key = chance().Pick(guarded);
  switch (chance().Below(6)) {
    case 1:
      return Transact(group, {recorder_.CheckOfLastWatch(key)});
    case 2:
      return Transact(group, {OnCondition({.kind = Kind::kCheck, .key = key})});
    case 3:
      return Transact(group, {OnCondition({.kind = Kind::kIf, .key = key, .skip_count = 1}),
                              Put(chance().Pick(guarded))});
    case 4:
      return Transact(group, {{.key = key, .report = Operation::Report::kPart},
                              {.key = key, .report = Operation::Report::kSize}});
    default:
      return Watch(group);
  }
}

void Client::Watch(const std::vector<KeyId>& group) {
  std::vector<Step> watches;
  do {
    const KeyId key = chance().Pick(space_.PickLinked(group, chance()));
    const auto report = static_cast<Operation::Report>(chance().Below(3));
    if (std::ranges::count(watches, key, &Step::key) == 0)
      watches.push_back({.kind = Operation::Kind::kWatch, .key = key, .report = report});
  } while (chance().OneIn(4));
  const auto follow = [this, &group, watches] {
    if (chance().OneIn(4) || !MayCall()) return;
    --calls_left_;
    std::vector<Step> checks;
    checks.reserve(watches.size());
    for (const Step& watch : watches) checks.push_back(recorder_.CheckOfLastWatch(watch.key));
    Transact(group, checks);
  };
  recorder_.Run(NewCall(follow), watches, /*plain=*/false);
}

void Client::Transact(const std::vector<KeyId>& group, const std::vector<Step>& first_steps) {
  std::vector<Step> steps = first_steps;
  const bool spans = !chance().OneIn(4);
  const auto pick_group = [&]() -> const std::vector<KeyId>& {
    return spans ? space_.PickLinked(group, chance()) : group;
  };
  for (uint64_t index = 0, count = chance().Between(1, 3); index < count; ++index) {
    Step& step = steps.emplace_back(Step{.key = chance().Pick(pick_group())});
    // The first of these always writes, so the call is sure to be treated as a write.
    if (index > 0 && chance().OneIn(3)) {
      step.report = static_cast<Operation::Report>(chance().Between(1, 2));
      continue;
    }
    step =
        chance().OneIn(5) ? Step{.kind = Operation::Kind::kErase, .key = step.key} : Put(step.key);
    if (chance().OneIn(2)) step.report = static_cast<Operation::Report>(chance().Between(1, 2));
    if (chance().OneIn(2)) step = OnCondition(step);
  }
  if (const auto addition = chance().OneIn(4) ? Addition(pick_group()) : std::nullopt) {
    steps.push_back(*addition);
  }
  recorder_.Run(NewCall([] {}, /*writes=*/true), std::move(steps), /*plain=*/false);
}

void Client::Read(Request request) {
  const KeyId key_count = space_.keys.size();
  if (request == Request::kMultiGet) {
    std::vector<KeyId> keys(chance().Between(1, 8));
    for (KeyId& key : keys) {
      key = chance().OneIn(2) ? chance().Pick(space_.chain_keys) : chance().Below(key_count);
    }
    return recorder_.MultiGet(NewCall(), keys);
  }
  const Recorder::Interval keys = PartOf({0, key_count});
  const uint64_t limit = chance().OneIn(2) ? UINT64_MAX : chance().Spread(1, key_count);
  recorder_.Scan(NewCall(), {keys, limit, chance().OneIn(2)});
}

Recorder::Interval Client::PartOf(Recorder::Interval whole) {
  if (chance().OneIn(2)) whole.first = chance().Between(whole.first, whole.end - 1);
  if (chance().OneIn(2)) whole.end = chance().Between(whole.first + 1, whole.end);
  return whole;
}

// Any client uses any snapshot, also one that is gone.
void Client::UseSnapshot() {
  const std::vector<Recorder::Snapshot>& all = recorder_.snapshots();
  const Duration storm = settings_.storm_length;
  if (all.size() <= settings_.snapshot_count * std::min(world().now(), storm) / storm) {
    const Duration ttl = std::min<Duration>(
        settings_.ttl_max, chance().OneIn(4) ? 1h : chance().Spread(storm / 32, 2 * storm));
    // A close that directly follows is the likeliest to overtake a copy of a pin.
    const auto follow = [this, &all, count = all.size()] {
      if (all.size() == count || !MayCall() || !chance().OneIn(4)) return;
      --calls_left_;
      recorder_.Close(NewCall(), all.size() - 1);
    };
    return recorder_.Open(NewCall(follow), PartOf({0, static_cast<KeyId>(space_.keys.size())}),
                          ceil<std::chrono::milliseconds>(ttl));
  }
  // The newest is the likeliest to be unknown to a deposed owner.
  size_t snapshot = chance().OneIn(2) ? all.size() - 1 : chance().Below(all.size());
  for (int tries = 0; tries < 4 && all[snapshot].end < world().now(); ++tries) {
    snapshot = chance().Below(all.size());
  }
  if (chance().OneIn(settings_.close_odds)) return recorder_.Close(NewCall(), snapshot);
  const Recorder::Interval keys = PartOf(all[snapshot].keys);
  Page(snapshot, keys, chance().OneIn(2));
}

void Client::Page(size_t snapshot, Recorder::Interval keys, bool reverse) {
  const KeyId size = chance().Spread(1, keys.end - keys.first);
  // A page of so many rows reaches at least so many keys.
  const Recorder::Interval rest = reverse ? Recorder::Interval{keys.first, keys.end - size}
                                          : Recorder::Interval{keys.first + size, keys.end};
  const auto follow = [=, this] {
    if (rest.first == rest.end || !MayCall()) return;
    --calls_left_;
    Page(snapshot, rest, reverse);
  };
  recorder_.ReadPage(NewCall(follow), snapshot, {keys, size, reverse});
}

void Client::ReadBack() {
  loop_->Post([this] {
    const KeyId key_count = space_.keys.size();
    for (KeyId key = 0; key < key_count; ++key) {
      recorder_.Run(NewCall(), {Step{.key = key}}, /*plain=*/true);
    }
    for (const bool reverse : {false, true}) {
      recorder_.Scan(NewCall(), {.keys = {0, key_count}, .reverse = reverse});
    }
    for (size_t index = 0; index < recorder_.snapshots().size(); ++index) {
      const Recorder::Snapshot& snapshot = recorder_.snapshots()[index];
      recorder_.ReadPage(NewCall(), index, {snapshot.keys});
      // Any one of its ranges might have opened it again.
      if (snapshot.closed == kNever) continue;
      const KeyId key = chance().Between(snapshot.keys.first, snapshot.keys.end - 1);
      recorder_.ReadPage(NewCall(), index, {{key, key + 1}});
    }
    --in_flight_;
  });
  ++in_flight_;  // It is not idle while the task waits.
}

}  // namespace weir::sim
