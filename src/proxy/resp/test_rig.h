#pragma once

// A server with a loop, streams and a store that tests drive by hand.

#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "client/reads/snapshot_id.h"
#include "common/io/net/input_dates.h"
#include "common/rpc/overload.h"
#include "protocol/wire/operations.h"
#include "protocol/wire/owner_calls.h"
#include "proxy/resp/server.h"
#include "proxy/resp/syntax/writer.h"

namespace weir::resp {

inline std::string Encoding(const std::vector<std::string>& words) {
  Buffer out;
  Writer writer(out);
  writer.Array(words.size());
  for (const std::string& word : words) writer.Bulk(word);
  return std::string(out.view());
}

class ManualLoop : public io::Loop {
 public:
  ManualLoop() : Loop(1) {}

  void Turn(Duration length = 1us) {
    BeginTurn(now() + length);
    FinishTurn();
    NoteBacklog(/*in_sockets=*/false);
  }
  using Loop::behind;

  uint64_t WallTime() const override { return 0; }
  void Post(Task task) override { Defer(std::move(task)); }
  std::unique_ptr<io::Stream> Dial(const io::Endpoint& /*endpoint*/) override { return nullptr; }
};

// The client's side of a stream.
struct Peer {
  // Moves bytes both ways, as one turn would.
  void Exchange() {
    if (closed()) return;
    if (!paused && unsent.empty()) dates.OnEmpty(now);
    if (!paused && (resumed || !unsent.empty())) {
      if (!std::exchange(resumed, false)) {
        const std::string_view arriving = unsent.view().substr(0, packet_size);
        unused.Append(arriving);
        dates.OnRead(arriving.size(), /*emptied=*/true, now, now, now, [this] {
          return io::InputDates::Flow{.packet_size_max = inflow.packet_size_max};
        });
        dates.OnAcknowledged(now, 0ns);
        unsent.Consume(arriving.size());
      }
      if (!unused.empty()) unused.Consume(receiver->OnData(unused.view()));
    }
    if (reads && !output.empty()) {
      received += output.view();
      output.Clear();
      if (backed_up) receiver->OnDrained();
    }
    backed_up = !output.empty();
  }

  bool closed() const { return receiver == nullptr; }

  size_t packet_size = 256 * kKiB;
  bool reads = true;
  Buffer unsent;
  std::string received;

  io::Stream::Receiver* receiver = nullptr;
  Buffer unused;
  Buffer output;
  bool paused = false;
  bool resumed = false;
  bool backed_up = false;
  bool finished = false;
  io::Stream::Inflow inflow;
  Instant now;
  io::InputDates dates{Instant()};
};

class FakeStream : public io::Stream {
 public:
  explicit FakeStream(Peer& peer) : peer_(peer) {}
  ~FakeStream() override { peer_.receiver = nullptr; }

  void Start(Receiver& receiver) override { peer_.receiver = &receiver; }
  Buffer& Output() override { return peer_.output; }
  size_t unsent() const override { return peer_.output.size(); }
  void Pause(bool paused) override { peer_.resumed |= std::exchange(peer_.paused, paused); }
  void Finish() override { peer_.finished = true; }
  bool ever_connected() const override { return true; }
  Instant input_sent_after() const override { return peer_.dates.sent_after(); }
  void NoteWholeInput() override {
    if (peer_.unsent.empty()) peer_.dates.OnEmptyAfterMessage(peer_.now);
  }
  Inflow Acknowledge() override { return peer_.inflow; }

 private:
  Peer& peer_;
};

// Each operation takes effect at one step and is answered at a later one, in any order that
// Store allows.
class FakeStore : public client::Submitter {
 public:
  void Put(std::string_view key, std::string_view value, WriteCallback done) override {
    const Operation step = {Operation::Kind::kPut, key, value};
    Transact({&step, 1}, [done](Status status, auto /*outcomes*/) { done(status); });
  }
  void Erase(std::string_view key, WriteCallback done) override {
    const Operation step = {Operation::Kind::kErase, key};
    Transact({&step, 1}, [done](Status status, auto /*outcomes*/) { done(status); });
  }
  void Transact(std::span<const Operation> steps, TransactionCallback done) override {
    const Status validity = wire::Validate(steps);
    Pending& pending = Add(steps, validity.ok() ? admit_write() : validity, std::move(done));
    for (const Operation& step : steps) pending.ordered_keys.emplace(step.key);
  }
  void Get(std::string_view key, GetCallback done) override {
    MultiGet({&key, 1}, [done](Status status, std::span<const Value> values) {
      done(status, status.ok() ? values[0] : std::nullopt);
    });
  }
  void Read(std::string_view key, bool /*presence_only*/, client::Completion& to,
            uint64_t tag) override {
    Get(key,
        [this, &to, tag](Status status, Value value) { to.OnRead(tag, status, value, read_at_); });
  }
  bool keeps_order() const override { return has_order; }
  client::Ticket WriteInOrder(std::span<const Operation> steps, bool is_marked,
                              client::Completion& to, uint64_t tag) override {
    const size_t count = pending_.size();
    Write(steps, to, tag);
    if (pending_.size() == count) return client::kNoTicket;
    Pending& write = pending_.back();
    write.ticket = ++last_ticket_;
    if (!is_marked) return write.ticket;
    write.apply = [=, this, &to, apply = write.apply,
                   ticket = write.ticket](Status status) -> Task {
      if (!status.ok()) return apply(status);
      const wire::Stamp mark = now;
      at_marks_[mark.position] = data;
      last_marked_ = std::max(last_marked_, ticket);
      return [=, &to, answer = apply(status)]() mutable {
        to.OnMarked(tag, mark);
        answer();
      };
    };
    return write.ticket;
  }
  void ReadInOrder(std::string_view key, bool presence_only, const client::ReadOrder& order,
                   client::Completion& to, uint64_t tag) override {
    const size_t count = pending_.size();
    Read(key, presence_only, to, tag);
    if (pending_.size() == count) return;
    Pending& read = pending_.back();
    read.after.assign(order.after.begin(), order.after.end());
    read.issue = last_ticket_;
    read.mark = order.mark;
  }
  void ScanInOrder(const ScanQuery& query, const client::ReadOrder& order, wire::Stamp& read_at,
                   ScanCallback done) override {
    const size_t count = pending_.size();
    Scan(query, [this, &read_at, done](Status status, std::span<const Row> rows) {
      read_at = read_at_;
      done(status, rows);
    });
    if (pending_.size() > count)
      pending_.back().after.assign(order.after.begin(), order.after.end());
  }
  void MultiGet(std::span<const std::string_view> keys, MultiGetCallback done) override {
    std::vector<Operation> steps;
    for (const auto key : keys) steps.push_back({.key = key, .report = Operation::Report::kValue});
    Add(steps, {}, [done](Status status, std::span<const Outcome> outcomes) {
      std::vector<Value> values;
      for (const Outcome& it : outcomes) values.push_back(it.was_present ? it.old_value : Value());
      done(status, values);
    });
  }
  void MultiGetInto(std::span<const std::string_view> keys, ValueSink* sink,
                    MultiGetCallback done) override {
    MultiGet(keys, [=](Status status, auto values) { done(status, SinkPages(sink, values)); });
  }
  void Scan(const ScanQuery& query, ScanCallback done) override {
    const Bounds bounds = {std::string(query.start), std::string(query.end)};
    const std::optional<std::string> id(query.snapshot);
    pending_.emplace_back().apply = [=, this, query = query](Status status) -> Task {
      if (id && !snapshots.contains(*id)) return [=] { done(client::kSnapshotGone, {}); };
      std::vector<std::pair<std::string, std::string>> found;
      for (const auto& row : id ? snapshots[*id].data : data) {
        if (bounds.Contains(row.first)) found.emplace_back(row);
      }
      if (query.reverse) std::ranges::reverse(found);
      found.resize(std::min<size_t>(found.size(), query.limit));
      rows_scanned += found.size();
      if (found.size() > row_count_max) status = {Status::Code::kInvalid, "too large: page"};
      return [=] {
        std::vector<Row> rows;
        rows.reserve(found.size());
        for (const auto& [key, value] : found) rows.push_back({key, value});
        const auto rest = SinkPages<Row>(query.sink, rows);
        done(status, status.ok() ? rest : std::span<const Row>());
      };
    };
  }
  void OpenSnapshot(const SnapshotQuery& query, OpenCallback done) override {
    const client::SnapshotId id = {++opened_count_,
                                   {std::string(query.start), std::string(query.end)}};
    pending_.emplace_back().apply = [=, this, ttl = query.ttl](Status status) -> Task {
      if (status.ok()) snapshots[id.Text()] = {data, ttl};
      return [=] { done(status, id.Text()); };
    };
  }
  void CloseSnapshot(std::string_view id, CloseCallback done) override {
    pending_.emplace_back().apply = [this, done, id = std::string(id)](Status status) -> Task {
      if (status.ok() && snapshots.erase(id) == 0) status = client::kSnapshotGone;
      return [=] { done(status); };
    };
  }
  void OpenFeed(const FeedQuery& /*query*/, OpenCallback done) override { Expire(std::move(done)); }
  void ReadFeed(const FeedRead& /*read*/, FeedCallback done) override { Expire(std::move(done)); }
  void ActFor(uint64_t for_party) override { party = for_party; }
  void AllowShedding(bool allowed) override { sheddable_ = allowed; }

  // Refuses what an owner that lacks CPU would, up to the first operation that it serves.
  void Shed(rpc::Overload& overload, Instant time) {
    for (auto it = pending_.rbegin(); it != pending_.rend() && !it->seen; ++it) it->seen = time;
    while (!pending_.empty() && !pending_.front().answer) {
      const Pending& first = pending_.front();
      using enum rpc::Overload::Kind;
      overload.Observe(time, time - *first.seen);
      const auto kind = first.ordered_keys.empty() ? kRead : kWrite;
      if (!first.sheddable || !overload.Sheds(time, time - *first.seen, kind)) return;
      Step(0, {Status::Code::kBusy, "the key's owner is overloaded"});
      Step(0);
    }
  }

  // Applies one of the unanswered operations, or fails it, or else answers it.
  void Step(size_t index, Status status = {}) {
    const auto chosen = std::next(pending_.begin(), static_cast<ptrdiff_t>(index));
    if (chosen->answer) {
      Task answer = std::move(chosen->answer);
      read_at_ = chosen->at;
      pending_.erase(chosen);
      return answer();
    }
    for (auto earlier = pending_.begin(); status.ok() && earlier != chosen; ++earlier) {
      for (const std::string& key : chosen->ordered_keys) {
        if (!earlier->answer && earlier->ordered_keys.contains(key)) return;
      }
      if (!earlier->answer && std::ranges::count(chosen->after, earlier->ticket) > 0) return;
    }
    const bool is_at_mark = chosen->mark != wire::kLatest;
    if (is_at_mark) data.swap(at_marks_.at(chosen->mark.position));
    chosen->answer = chosen->apply(status);
    if (is_at_mark) data.swap(at_marks_.at(chosen->mark.position));
    ++now.position;
    chosen->at = is_at_mark ? chosen->mark : last_marked_ > chosen->issue ? wire::Stamp() : now;
  }
  // Without regard to the order of keys.
  void AnswerLast() {
    pending_.splice(pending_.begin(), pending_, std::prev(pending_.end()));
    Step(0);
    Step(0);
  }
  // One round trip.
  void AnswerAll(Status status = {}) {
    for (size_t count = pending_.size(); count > 0; --count) {
      if (!pending_.front().answer) Step(0, status);
      Step(0);
    }
  }
  size_t pending_count() const { return pending_.size(); }

  bool has_order = true;
  uint64_t party = 0;
  std::function<Status()> admit_write = [] { return Status{}; };

  using Data = std::map<std::string, std::string, std::less<>>;
  template <class Callback>
  void Expire(Callback done) {
    pending_.emplace_back().apply = [done = std::move(done)](Status /*status*/) -> Task {
      return [=] { done({Status::Code::kExpired, "this store keeps no changes"}, {}); };
    };
  }

  struct Snapshot {
    Data data;
    Duration ttl{};
  };

  Data data;
  wire::Stamp now = {1, 1};
  std::map<std::string, Snapshot> snapshots;  // By id.
  size_t rows_scanned = 0;
  size_t row_count_max = SIZE_MAX;

 private:
  // Returns the last page.
  template <class Item>
  static std::span<const Item> SinkPages(Sink<Item>* sink, std::span<const Item> items) {
    for (; sink && items.size() > 2; items = items.subspan(2)) sink->Add(items.first(2));
    return items;
  }

  struct Pending {
    std::set<std::string> ordered_keys;
    std::function<Task(Status)> apply;
    Task answer;
    wire::Stamp at;
    client::Ticket ticket = 0;
    std::vector<client::Ticket> after;
    client::Ticket issue = client::kNoTicket;  // Of a lookup in order: the last write before it.
    wire::Stamp mark;
    bool sheddable = false;
    std::optional<Instant> seen;
  };

  Pending& Add(std::span<const Operation> steps, Status validity, TransactionCallback done) {
    Buffer encoded;
    for (const Operation& step : steps) wire::EncodeOperation(encoded, step);
    pending_.emplace_back().apply = [=, this, done = std::move(done),
                                     bytes = std::string(encoded.view())](Status status) -> Task {
      std::vector<Operation> copies;
      if (!validity.ok() || !wire::DecodeOperations(bytes, copies)) status = validity;
      if (!status.ok()) return [=] { done(status, {}); };
      std::list<std::string> old_values;
      std::vector<Outcome> outcomes;
      outcomes.reserve(copies.size());
      for (const Operation& step : copies)
        outcomes.push_back(Apply(step, old_values.emplace_back()));
      return [=, kept = std::move(old_values)] { done({}, outcomes); };
    };
    pending_.back().sheddable = sheddable_;
    return pending_.back();
  }

  Outcome Apply(const Operation& step, std::string& old_value) {
    using enum Operation::Condition;
    const auto found = data.find(step.key);
    const bool present = found != data.end();
    const bool holds = step.condition == kEquals ? present && found->second == step.expected
                                                 : step.condition != (present ? kAbsent : kPresent);
    if (present && step.report == Operation::Report::kValue) old_value = found->second;
    const size_t old_size = present ? found->second.size() : 0;
    if (holds && step.kind == Operation::Kind::kPut) data[std::string(step.key)] = step.value;
    if (holds && step.kind == Operation::Kind::kErase && present) data.erase(found);
    Outcome outcome{holds, present && step.report != Operation::Report::kNothing, old_value,
                    old_size};
    if (step.kind == Operation::Kind::kWatch) outcome.watch = now.position;
    return outcome;
  }

  std::list<Pending> pending_;
  wire::Stamp read_at_;
  client::Ticket last_ticket_ = 0;
  client::Ticket last_marked_ = 0;  // Of those that have been applied.
  std::map<Position, Data> at_marks_;
  bool sheddable_ = false;
  uint64_t opened_count_ = 0;
};

struct Rig {
  explicit Rig(std::string password = "")
      : server(Server::Create(loop, store,
                              {.node_name = "compute-7", .password = std::move(password)})) {}

  Peer& Connect() {
    server->Accept(std::make_unique<FakeStream>(peers.emplace_back()));
    return peers.back();
  }

  // The store does nothing.
  void Turn(Duration length = 1us) {
    loop.Turn(length);
    for (Peer& each : peers) {
      each.now = loop.now();
      each.Exchange();
    }
  }
  void Send(std::string_view bytes) {
    peer.unsent.Append(bytes);
    Turn();
  }

  // Runs until nothing more happens, and returns the number of round trips to the store.
  size_t Settle() {
    size_t round_trips = 0;
    const auto state = [this] {
      size_t sum = 0;
      for (Peer& it : peers) sum += 3 * it.unsent.size() + it.unused.size() - it.received.size();
      return sum;
    };
    for (int quiet_turns = 0; quiet_turns < 4; ++quiet_turns) {
      const size_t before = state();
      Turn();
      if (store.pending_count() > 0 || state() != before) quiet_turns = 0;
      round_trips += store.pending_count() > 0;
      store.AnswerAll();
    }
    return round_trips;
  }

  std::string Ask(Peer& client, std::string_view bytes) {
    client.unsent.Append(bytes);
    Settle();
    return std::exchange(client.received, "");
  }
  std::string Ask(std::string_view bytes) { return Ask(peer, bytes); }
  // An inline command.
  std::string Run(const std::string& line) { return Ask(line + "\r\n"); }

  ManualLoop loop;
  FakeStore store;
  std::list<Peer> peers;
  std::unique_ptr<Server> server;
  Peer& peer = Connect();
};

}  // namespace weir::resp
