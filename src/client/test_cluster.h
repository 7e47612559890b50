#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <deque>

#include "client/router.h"
#include "common/rpc/server.h"
#include "common/rpc/test_loop.h"
#include "protocol/lease/clock.h"
#include "protocol/wire/batches.h"
#include "protocol/wire/feed_calls.h"
#include "protocol/wire/home_step.h"
#include "protocol/wire/operations.h"
#include "protocol/wire/standby_calls.h"

namespace weir::client::test {

using enum Status::Code;
using enum wire::OwnerCall;
using Code = rpc::Code;
using Rows = std::vector<std::pair<std::string, std::string>>;

// Takes a call's answer: a failure's detail, or else the encoded reply.
using Respond = std::function<void(Code, std::string_view)>;

// A request that has reached a node, alone or in a batch. The script may serve, refuse or put it
// off.
struct Call {
  void Serve() const { serve(respond); }
  void ServeWithoutReply() const {
    serve([](Code /*code*/, std::string_view /*body*/) {});
  }
  void Fail(Code code, std::string_view detail = {}) const { respond(code, detail); }
  template <class Message>
  void Reply(const Message& reply) const {
    respond(Code::kOk, Encoded(reply));
  }

  std::string node;
  wire::OwnerCall type;
  std::string key;
  std::string value;  // Of a write's first step.
  uint64_t number = 0;
  uint64_t floor_distance = 0;
  uint64_t recovery = 0;
  bool in_doubt = false;
  bool withdrawn = false;
  bool insists = false;
  bool presence_only = false;
  bool freeze = false;
  uint64_t drain = 0;
  std::string listed;
  Instant due;                    // Of a port's write.
  std::optional<uint64_t> party;  // Of a read, unless it only asks for a route.
  bool sheddable = false;
  Respond respond;
  std::function<void(const Respond&)> serve;
};

// For tests: three one-lane nodes "a", "b" and "c" that keep the owner's side of the calls over one
// shared map, a script that makes them misbehave, and a router. At first "a" owns every key.
class TestCluster {
 public:
  struct Answer {
    std::optional<Status::Code> code;
    std::string message;
    Duration wait{};
    Rows rows;       // Of a scan, or the keys that a Get or a MultiGet found.
    std::string id;  // Of a snapshot.
  };

  explicit TestCluster(uint64_t seed = 1, const std::vector<std::string>& seeds = {"a", "b", "c"})
      : loop(seed) {
    ranges_[""].route = {.range = {.id = 1}, .epoch = 1, .owner = {"a", 0, "a"}};
    for (const char* node : {"a", "b", "c"}) {
      Start(node);
      Handle<wire::Write>(node);
      Handle<wire::Get>(node);
      Handle<wire::Scan>(node);
      Handle<wire::Hold>(node);
      Handle<wire::Release>(node);
      Handle<wire::HoldLane>(node);
      Handle<wire::ReleaseLane>(node);
      Handle<wire::Pin>(node);
      Handle<wire::Unpin>(node);
      HandleBatches<wire::WriteBatch>(node);
      HandleBatches<wire::GetBatch>(node);
      HandleAsides(servers_[node]);
    }
    router = MakeRouter(loop, seeds);
  }

  void Start(const std::string& node) {
    loop.listeners[node] = [this, node](auto stream) { servers_[node].Accept(std::move(stream)); };
  }
  void Kill(const std::string& node) {
    loop.listeners.erase(node);
    loop.Break(node);
  }
  const Route& RouteOf(std::string_view key) { return RangeOf(key).route; }
  void Move(std::string_view key, const std::string& node, Epoch leap = 0) {
    Range& range = RangeOf(key);
    range.route.owner = {node, 0, node};
    range.route.epoch += 1 + leap;
    range.holds.clear();
  }
  // Gives the keys from `key` to the end of its range to the node.
  void Split(const std::string& key, const std::string& node) {
    Range& lower = RangeOf(key);
    lower.holds.clear();
    if (Range& upper = ranges_.try_emplace(key, lower).first->second; &upper != &lower) {
      upper.route.range.id = ranges_.size();
      upper.route.range.bounds.start = lower.route.range.bounds.end = key;
    }
    Move(key, node);
  }
  bool IsHeld(std::string_view key) { return IsHeld(RangeOf(key)); }
  size_t PinCount() const {
    size_t count = 0;
    for (const auto& [start, range] : ranges_) count += range.pinned.size();
    return count;
  }
  void ForgetPositions() {
    for (Pin& pin : pins_) pin.last_used = {};
  }

  // The answer is filled in when it comes.
  Answer& Put(std::string_view key, std::string_view value) {
    Answer& answer = answers_.emplace_back();
    router->Put(key, value, Recorder(answer));
    return answer;
  }
  Answer& Get(const std::string& key) {
    Answer& answer = answers_.emplace_back();
    router->Get(key, [&answer, key, record = Recorder(answer)](Status status, Value value) {
      record(status);
      if (value) answer.rows.emplace_back(key, *value);
    });
    return answer;
  }
  Answer& MultiGet(const std::vector<std::string>& keys) {
    Answer& answer = answers_.emplace_back();
    router->MultiGet(std::vector<std::string_view>(keys.begin(), keys.end()),
                     [&answer, keys, record = Recorder(answer)](Status status, auto values) {
                       record(status);
                       ASSERT_EQ(values.size(), status.ok() ? keys.size() : 0);
                       for (size_t i = 0; i < values.size(); ++i) {
                         if (values[i]) answer.rows.emplace_back(keys[i], *values[i]);
                       }
                     });
    return answer;
  }
  Answer& Scan(const ScanQuery& query) {
    Answer& answer = answers_.emplace_back();
    router->Scan(query, [&answer, record = Recorder(answer)](Status status, auto rows) {
      record(status);
      for (const Row& row : rows) answer.rows.emplace_back(row.key, row.value);
    });
    return answer;
  }
  Answer& Open(const SnapshotQuery& query) {
    Answer& answer = answers_.emplace_back();
    router->OpenSnapshot(query, [&answer, record = Recorder(answer)](Status status, auto id) {
      record(status);
      answer.id = id;
    });
    return answer;
  }
  Answer& Close(std::string_view id) {
    Answer& answer = answers_.emplace_back();
    router->CloseSnapshot(id, Recorder(answer));
    return answer;
  }
  Status::Code Await(const Answer& answer) {
    EXPECT_TRUE(loop.RunUntil([&] { return answer.code.has_value(); }));
    return answer.code.value_or(Status::Code::kDamaged);
  }
  void Drain() {
    EXPECT_TRUE(loop.RunUntil([&] { return router->idle(); }));
  }

  // Scripts the next `count` calls of a type, and serves all others.
  void Next(wire::OwnerCall type, int count, std::function<void(const Call&)> act) {
    script = [type, count, act = std::move(act)](const Call& call) mutable {
      call.type == type&& count-- > 0 ? act(call) : call.Serve();
    };
  }
  void After(Duration delay, Task task) {
    timers_.emplace_back(loop, std::move(task)).After(delay);
  }

  rpc::TestLoop loop;
  std::function<void(const Call&)> script = &Call::Serve;
  std::map<std::string, std::string, std::less<>> data;
  Rows applied;                                // Every put, in order.
  std::map<wire::OwnerCall, int> call_counts;  // Each item of a batch counts as its single call.
  int batch_count = 0;
  std::string garbled_answers;  // If set, they replace the next part of a reply.
  int freeze_count = 0;
  uint64_t horizon = 0;  // Lower numbers are stale.
  // Lets a write pass whose predecessor is below any floor, not only below its own.
  bool lenient = false;
  size_t page_rows_max = 3;
  // Pings and rosters pass the script by.
  Duration ping_delay{};
  int ping_count = 0;
  std::vector<RunningNode> roster;
  // So do readings of the clock.
  const lease::Clock clock{loop};
  Duration clock_lead{};
  std::unique_ptr<Router> router;

 private:
  struct Range {
    Route route;
    uint64_t floor = 0;
    std::set<uint64_t> logged;
    std::set<uint64_t> holds;
    Instant held_until;
    std::map<uint64_t, wire::Stamp> pinned;  // By snapshot.
  };

  struct Pin {
    Bounds bounds;
    std::map<std::string, std::string, std::less<>> data;
    Instant last_used;
    size_t applied_count = 0;
  };

  struct Requester {
    void Fail(Code code, std::string_view detail = {}) const { respond(code, detail); }
    template <class Message>
    void Reply(const Message& reply) const {
      respond(Code::kOk, Encoded(reply));
    }

    const std::string& node;
    const Respond& respond;
  };

  WriteCallback Recorder(Answer& answer) {
    return [this, &answer, start = loop.now()](Status status) {
      EXPECT_FALSE(answer.code) << "answered twice";
      answer = {status.code, std::string(status.message), loop.now() - start};
    };
  }

  template <class Request>
  void Handle(const std::string& node) {
    rpc::Server& server = servers_[node];
    server.Handle<Request>([this, &server, node](rpc::ReplyTo to, const Request& request) {
      Run(node, request, server.sheddable() == rpc::Sheddable::kYes,
          [&server, to](Code code, std::string_view body) {
            if (code != Code::kOk) return server.Fail(to, code, body);
            typename Request::Reply reply;
            ASSERT_TRUE(Decode(body, reply));
            server.Reply(to, reply);
          });
    });
  }

  // Each item is answered in a part of its own.
  template <class Batch>
  void HandleBatches(const std::string& node) {
    struct Open {
      rpc::ReplyTo to;
      std::set<uint32_t> unanswered;
    };
    rpc::Server& server = servers_[node];
    server.Handle<Batch>([this, &server, node](rpc::ReplyTo to, const Batch& batch) {
      using Item = typename Batch::Item;
      ++batch_count;
      std::vector<Item> items;
      ASSERT_TRUE(wire::ReadItems<Item>(batch.items, [&](auto item) { items.push_back(item); }));
      const auto open = std::make_shared<Open>(Open{to});
      for (uint32_t index = 0; index < items.size(); ++index) open->unanswered.insert(index);
      for (uint32_t index = 0; index < items.size(); ++index) {
        Run(node, Unpacked(batch, items[index]), server.sheddable() == rpc::Sheddable::kYes,
            [this, &server, open, index](Code code, std::string_view body) {
              if (open->unanswered.erase(index) == 0) return;
              wire::Write::Reply reply{body};
              if (Batch::kType == kWriteBatch && code == Code::kOk) {
                ASSERT_TRUE(Decode(body, reply));
              }
              std::string part = std::exchange(garbled_answers, {});
              if (part.empty()) part = Encoded(wire::Answer{index, code, reply.outcomes});
              if (open->unanswered.empty()) return server.Reply(open->to, wire::Answers{part});
              std::ignore = server.ReplyInPart(open->to, wire::Answers{part});
            });
      }
    });
  }

  static wire::Write Unpacked(const wire::WriteBatch& batch, const wire::WriteBatch::Item& item) {
    return {batch.client,    item.number,    item.floor_distance, item.after_distance,
            item.operations, item.party,     item.in_doubt,       batch.lease_period,
            item.deadline,   item.withdrawn, batch.unreached,     {item.overdue_us},
            {item.insists}};
  }
  static wire::Get Unpacked(const wire::GetBatch& /*batch*/, const wire::GetBatch::Item& item) {
    return {item.key, item.at, item.unchanged, item.presence_only, {item.party}};
  }

  template <class Request>
  void Run(const std::string& node, const Request& request, bool sheddable,
           const Respond& respond) {
    Call call{.node = node, .type = Request::kType, .sheddable = sheddable, .respond = respond};
    Describe(request, call);
    call.serve = [this, node, bytes = Encoded(request)](const Respond& to) {
      Request copy;
      ASSERT_TRUE(Decode(bytes, copy));
      Serve({node, to}, copy);
    };
    ++call_counts[call.type];
    script(call);
  }

  void HandleAsides(rpc::Server& server) {
    server.Handle<wire::Ping>([this, &server](rpc::ReplyTo to, const wire::Ping& /*ping*/) {
      ++ping_count;
      After(ping_delay, [&server, to] { server.Reply(to, rpc::Done{}); });
    });
    server.Handle<wire::Extend>([this, &server](rpc::ReplyTo to, const wire::Extend& /*call*/) {
      server.Reply(to, wire::Extend::Reply{clock.Read() + clock_lead.count()});
    });
    server.Handle<wire::AwaitMoves>([](rpc::ReplyTo /*to*/, const wire::AwaitMoves& /*call*/) {});
    server.Handle<wire::PollFeed>([&server](rpc::ReplyTo to, const wire::PollFeed& /*call*/) {
      server.Reply(to, wire::PollFeed::Reply{});
    });
    server.Handle<wire::Roster>([this, &server](rpc::ReplyTo to, const wire::Roster& /*call*/) {
      server.Reply(to, wire::Roster::Reply{roster});
    });
  }

  template <class Request>
  void Describe(const Request& request, Call& call) const {
    if constexpr (requires { request.key; }) call.key = request.key;
    if constexpr (requires { request.presence_only; }) call.presence_only = request.presence_only;
    if constexpr (requires { request.freeze; }) call.freeze = request.freeze;
    if constexpr (requires { request.drain; }) call.drain = request.drain.value.id;
    if constexpr (requires { request.listed; }) call.listed = request.listed.value;
    if constexpr (requires { request.interval; }) call.key = request.interval.start;
    if constexpr (requires { request.operations; }) {
      call.key = StepsOf(request).front().key;
      call.value = StepsOf(request).front().value;
      call.recovery = wire::RecoveryNamedBy(StepsOf(request).front());
      call.floor_distance = request.floor_distance;
      call.number = request.number;
      call.in_doubt = request.in_doubt;
      call.withdrawn = request.withdrawn;
      call.insists = request.insists.value;
      if (request.deadline == 0) return;
      call.due = loop.now() + lease::Distance(clock.Read() + clock_lead.count(), request.deadline) -
                 static_cast<int64_t>(request.overdue_us.value) * 1us;
    }
    if constexpr (requires { request.party.value; }) call.party = request.party.value;
    if constexpr (requires { request.route_only; }) {
      if (request.route_only) call.party.reset();
    }
  }

  static std::vector<Operation> StepsOf(const wire::Write& write) {
    std::vector<Operation> steps;
    EXPECT_TRUE(wire::DecodeOperations(write.operations, steps));
    return steps;
  }

  Range& RangeOf(std::string_view key) { return std::prev(ranges_.upper_bound(key))->second; }

  static bool Owns(const Requester& requester, const Range& range) {
    if (range.route.owner.node == requester.node) return true;
    requester.Fail(Code::kElsewhere, Encoded(std::optional(range.route)));
    return false;
  }

  bool IsHeld(Range& range) const {
    if (loop.now() >= range.held_until) range.holds.clear();
    return !range.holds.empty();
  }

  wire::Stamp NewPosition(const Range& range) {
    pins_.push_back({range.route.range.bounds, data, loop.now(), applied.size()});
    return {range.route.epoch, pins_.size()};
  }

  // Null, after failing the call, if the position has expired.
  const Pin* Use(const Requester& requester, wire::Stamp at) {
    Pin& pin = pins_.at(at.position - 1);
    if (loop.now() - pin.last_used > 1s) {
      requester.Fail(Code::kExpired);
      return nullptr;
    }
    pin.last_used = loop.now();
    return &pin;
  }

  void Serve(const Requester& requester, const wire::Write& write) {
    const std::vector<Operation> steps = StepsOf(write);
    Range& range = RangeOf(steps.front().key);
    if (!Owns(requester, range)) return;
    if (IsHeld(range)) {
      range.held_until = std::min(range.held_until, loop.now() + wire::Hold::kDelayMax);
      return requester.Fail(Code::kRetry);
    }
    const uint64_t floor = std::max(range.floor, horizon);
    if (write.number < floor) {
      return requester.Fail(Code::kStaleNumber, Encoded(Fixed64(floor)));
    }
    if (!range.logged.contains(write.number)) {
      const uint64_t own_floor = write.number - write.floor_distance;
      const uint64_t after = write.number - write.after_distance;
      if (after != write.number && !range.logged.contains(after) &&
          after >= std::max(own_floor, lenient ? floor : 0)) {
        return requester.Fail(Code::kOutOfOrder);
      }
      range.floor = std::max(range.floor, own_floor);
      range.logged.insert(write.number);
      for (const Operation& step : steps) {
        if (!wire::Writes(step)) continue;
        data[std::string(step.key)] = applied.emplace_back(step.key, step.value).second;
        if (step.kind == Operation::Kind::kErase) data.erase(std::string(step.key));
      }
    }
    requester.Reply(wire::Write::Reply{});
  }

  void Serve(const Requester& requester, const wire::Get& get) {
    if (!Owns(requester, RangeOf(get.key))) return;
    const auto* state = &data;
    if (get.at != wire::kLatest) {
      const Pin* pin = Use(requester, get.at);
      if (pin == nullptr) return;
      EXPECT_TRUE(pin->bounds.Contains(get.key));
      state = &pin->data;
      const auto is_key = [&](const auto& write) { return write.first == get.key; };
      if (get.unchanged &&
          (get.at.epoch != RouteOf(get.key).epoch ||
           std::ranges::any_of(std::span(applied).subspan(pin->applied_count), is_key))) {
        return requester.Fail(Code::kExpired);
      }
    }
    const auto found = state->find(get.key);
    requester.Reply(wire::Get::Reply{found == state->end() ? Value() : found->second});
  }

  void Serve(const Requester& requester, const wire::Scan& scan) {
    const Bounds& interval = scan.interval;
    ASSERT_FALSE(interval.empty());
    const auto above = interval.end.empty() ? ranges_.end() : ranges_.lower_bound(interval.end);
    const Range& range = scan.reverse ? std::prev(above)->second : RangeOf(interval.start);
    if (!Owns(requester, range)) return;
    wire::Scan::Reply reply{.at = scan.at == wire::kLatest ? NewPosition(range) : scan.at};
    if (scan.snapshot != 0) {
      if (!range.pinned.contains(scan.snapshot)) return requester.Fail(Code::kExpired);
      reply.at = range.pinned.at(scan.snapshot);
      pins_.at(reply.at.position - 1).last_used = loop.now();
    }
    const Pin* pin = Use(requester, reply.at);
    if (pin == nullptr) return;
    if (scan.at == wire::kLatest) reply.bounds = pin->bounds;
    EXPECT_TRUE(scan.at == wire::kLatest || pin->bounds.Intersect(interval) == interval);

    Bounds reached = interval.Intersect(range.route.range.bounds);
    std::vector<Row> rows;
    for (const auto& [key, value] : pin->data) {
      if (reached.Contains(key)) rows.push_back({key, value});
    }
    if (scan.reverse) std::ranges::reverse(rows);
    if (const size_t count = std::min<size_t>(scan.limit, page_rows_max); rows.size() > count) {
      rows.resize(count);
      const std::string last(rows.back().key);
      scan.reverse ? reached.start = last : reached.end = last + '\0';
    }
    if (reached != interval) {
      reply.rest =
          scan.reverse ? Bounds{interval.start, reached.start} : Bounds{reached.end, interval.end};
    }
    Buffer encoded;
    for (const Row& row : rows) wire::EncodeRow(encoded, {row.key, row.value});
    reply.rows = encoded.view();
    requester.Reply(reply);
  }

  void Serve(const Requester& requester, const wire::Hold& hold) {
    EXPECT_LE(hold.key.size(), kKeySizeMax);
    Range& range = RangeOf(hold.key);
    if (!Owns(requester, range)) return;
    const wire::Stamp at = NewPosition(range);
    if (hold.freeze) Freeze(range, at);
    requester.Reply(wire::Hold::Reply{at, range.route, at.position});
  }

  void Freeze(Range& range, wire::Stamp at) {
    ++freeze_count;
    if (!IsHeld(range)) range.held_until = loop.now() + wire::Hold::kLengthMax;
    range.holds.insert(at.position);
  }

  void Serve(const Requester& requester, const wire::HoldLane& hold) {
    if (!Owns(requester, RangeOf(hold.key))) return;
    wire::HoldLane::Reply reply{.route = RouteOf(hold.key), .hold = lane_holds_.size()};
    std::vector<wire::HeldPart>& parts = lane_holds_.emplace_back();
    for (auto& [start, range] : ranges_) {
      const Bounds& bounds = range.route.range.bounds;
      if (range.route.owner.node != requester.node || bounds.Intersect(hold.interval).empty())
        continue;
      if (hold.freeze) {
        parts.push_back({bounds, NewPosition(range)});
        Freeze(range, parts.back().at);
      } else if (!bounds.Contains(hold.key)) {
        reply.others.push_back(range.route);
      }
    }
    requester.Reply(reply);
  }

  void Serve(const Requester& requester, const wire::ReleaseLane& release) {
    wire::ReleaseLane::Reply reply;
    for (const wire::HeldPart& part : lane_holds_.at(release.hold)) {
      Range& range = RangeOf(part.bounds.start);
      if (IsHeld(range) && range.holds.erase(part.at.position) > 0) reply.parts.push_back(part);
    }
    requester.Reply(reply);
  }

  void Serve(const Requester& requester, const wire::Release& release) {
    for (auto& [start, range] : ranges_) {
      if (range.route.range.id == release.range && IsHeld(range) &&
          range.holds.erase(release.hold)) {
        return requester.Reply(rpc::Done{});
      }
    }
    requester.Fail(Code::kRetry);
  }

  void Serve(const Requester& requester, const wire::Pin& pin) {
    Range& range = RangeOf(pin.interval.start);
    if (!Owns(requester, range)) return;
    if (!range.pinned.contains(pin.snapshot)) {
      const Pin* state = Use(requester, pin.at);
      if (state == nullptr) return;
      EXPECT_EQ(state->bounds.Intersect(pin.interval), pin.interval);
      range.pinned[pin.snapshot] = pin.at;
    }
    requester.Reply(wire::Pin::Reply{range.route.range.bounds});
  }

  void Serve(const Requester& requester, const wire::Unpin& unpin) {
    Range& range = RangeOf(unpin.key);
    if (!Owns(requester, range)) return;
    const bool found = range.pinned.erase(unpin.snapshot) > 0;
    requester.Reply(wire::Unpin::Reply{range.route.range.bounds, found});
  }

  std::map<std::string, rpc::Server> servers_;
  std::map<std::string, Range, std::less<>> ranges_;
  std::vector<Pin> pins_;  // A position is a place here, counted from 1.
  std::vector<std::vector<wire::HeldPart>> lane_holds_;
  std::deque<Answer> answers_;
  std::deque<io::Timer> timers_;
};

}  // namespace weir::client::test
