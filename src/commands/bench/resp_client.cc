#include "commands/bench/resp_client.h"

#include <algorithm>
#include <array>
#include <deque>
#include <map>

#include "commands/bench/driver.h"
#include "commands/bench/resp_pool.h"
#include "common/base/hash.h"
#include "common/base/keys.h"

namespace weir::bench {
namespace {

constexpr Status kUnsupported = {Status::Code::kInvalid, "the load does not use this command"};

template <class... Words>
std::array<std::string_view, sizeof...(Words)> Command(const Words&... words) {
  return {words...};
}

class RespClient final : public Client {
 public:
  explicit RespClient(const RespOptions& options)
      : wait_replicas_(options.wait_replicas), loop_(io::EventLoop::Create(options.credentials)) {
    // By address, so that all clients number the shards alike.
    std::map<std::string, Shard> shards;
    for (const std::string& address : options.addresses) {
      shards[options.sharded ? address : ""].lines.push_back(&lines_.emplace_back(Line{
          std::make_unique<RespConnection>(*loop_, address, options.credentials.password.text(),
                                           options.pipeline == 0 ? SIZE_MAX : options.pipeline)}));
    }
    for (auto& [address, shard] : shards) {
      std::vector<const RespConnection*> pooled;
      for (const Line* line : WritersOf(shard)) pooled.push_back(line->connection.get());
      if (options.pipeline > 0) shard.pool.emplace(std::move(pooled), options.batch);
      shards_.push_back(std::move(shard));
    }
  }

  void Put(std::string_view key, std::string_view value, WriteCallback done) override {
    Write(Command("SET", key, value), std::move(done));
  }

  void Erase(std::string_view key, WriteCallback done) override {
    Write(Command("DEL", key), std::move(done));
  }

  void Get(std::string_view key, GetCallback done) override {
    ForRead(key).Send(Command("GET", key), std::move(done));
  }

  void Scan(const ScanQuery& query, ScanCallback done) override {
    const std::string limit = std::to_string(query.limit);
    std::vector<std::string_view> words = {"RANGE", query.start, query.end};
    if (query.limit != UINT64_MAX) words.insert(words.end(), {"LIMIT", limit});
    if (query.reverse) words.emplace_back("REV");
    ForRead(query.start).Send(words, std::move(done));
  }

  void Transact(std::span<const Operation> steps, TransactionCallback done) override {
    if (steps.size() == 1 && steps[0].expiry == Operation::Expiry::kAfter) {
      return Write(
          Command("SET", steps[0].key, steps[0].value, "PX", std::to_string(steps[0].expiry_ms)),
          [done = std::move(done)](Status status) { done(status, {}); });
    }
    if (steps[0].kind == Operation::Kind::kAdd && shards_.size() == 1 && wait_replicas_ == 0)
      return Transfer(steps, std::move(done));
    loop_->Defer([done = std::move(done)] { done(kUnsupported, {}); });
  }

  void MultiGet(std::span<const std::string_view>, MultiGetCallback done) override {
    loop_->Defer([done = std::move(done)] { done(kUnsupported, {}); });
  }

  void OpenSnapshot(const SnapshotQuery&, OpenCallback done) override {
    loop_->Defer([done = std::move(done)] { done(kUnsupported, {}); });
  }

  void CloseSnapshot(std::string_view, CloseCallback done) override {
    loop_->Defer([done = std::move(done)] { done(kUnsupported); });
  }

  void OpenFeed(const FeedQuery&, OpenCallback done) override {
    loop_->Defer([done = std::move(done)] { done(kUnsupported, {}); });
  }

  void ReadFeed(const FeedRead&, FeedCallback done) override {
    loop_->Defer([done = std::move(done)] { done(kUnsupported, {}); });
  }

  void Poll(std::chrono::nanoseconds timeout) override {
    for (Shard& shard : shards_) {
      if (shard.pool) shard.pool->EndBatch();
    }
    loop_->Turn(timeout);
  }

  void Drain() override {
    Poll(0s);
    while (!std::ranges::all_of(lines_, &RespConnection::idle, &Line::connection)) Poll(1s);
  }

 private:
  struct Line {
    std::unique_ptr<RespConnection> connection;
    std::vector<WriteCallback> unconfirmed;  // Answered since the last WAIT was.
    bool uncovered = false;                  // A write was sent after the last WAIT.
    bool waiting = false;
  };

  struct Shard {
    std::vector<Line*> lines;
    size_t read_count = 0;
    std::optional<RespPool> pool;  // Of the lines that write.
  };

  Shard& ShardOf(std::string_view key) {
    // The high bits, because a key's own hash picks among the shard's connections.
    return shards_[shards_.size() == 1 ? 0 : (Hash(GroupOf(key)) >> 32) % shards_.size()];
  }

  // A WAIT holds up what is behind it, so lookups then keep to a connection of their own.
  size_t ReservedCount(const Shard& shard) const {
    return wait_replicas_ > 0 && shard.lines.size() > 1 ? 1 : 0;
  }

  std::span<Line* const> WritersOf(const Shard& shard) const {
    return std::span(shard.lines).subspan(ReservedCount(shard));
  }

  RespConnection& ForRead(std::string_view key) {
    Shard& shard = ShardOf(key);
    const size_t index = ReservedCount(shard) > 0 ? 0
                         : shard.pool             ? shard.pool->ForRead()
                                                  : shard.read_count++ % shard.lines.size();
    return *shard.lines[index]->connection;
  }

  // Additions, each perhaps with a floor behind it. They need no order, so any connection will do.
  void Transfer(std::span<const Operation> steps, TransactionCallback done) {
    const WriteCallback ignore = [](Status /*exec_tells_of_it*/) {};
    RespConnection& connection = ForRead(steps[0].key);
    connection.Send(Command("MULTI"), ignore);
    for (size_t index = 0; index < steps.size(); ++index) {
      const std::string_view key = steps[index].key;
      const std::string amount = std::to_string(steps[index].amount);
      if (index + 1 < steps.size() && steps[index + 1].kind == Operation::Kind::kCheck) {
        connection.Send(Command("ADDBY", key, amount, "MIN", steps[++index].expected), ignore);
      } else {
        connection.Send(Command("ADDBY", key, amount), ignore);
      }
    }
    connection.Send(Command("EXEC"), std::move(done));
  }

  // A key's writes share a connection, which orders them.
  void Write(std::span<const std::string_view> words, WriteCallback done) {
    Shard& shard = ShardOf(words[1]);
    const auto lines = WritersOf(shard);
    const uint64_t hash = Hash(words[1]);
    Line& line = *lines[shard.pool ? shard.pool->ForWrite(hash) : hash % lines.size()];
    if (wait_replicas_ == 0) return line.connection->Send(words, std::move(done));
    line.connection->Send(
        words, WriteCallback([&line, done = std::move(done)](Status status) mutable {
          status.ok() ? line.unconfirmed.push_back(std::move(done)) : done(status);
        }));
    line.uncovered = true;
    if (!std::exchange(line.waiting, true)) loop_->Defer([this, &line] { Wait(line); });
  }

  // A WAIT costs its connection a round trip, so there is one at a time, for all the writes since
  // the last. Without a time-out, any count that it returns is enough.
  void Wait(Line& line) {
    line.waiting = std::exchange(line.uncovered, false);
    if (!line.waiting) return;
    const WriteCallback on_answer = [this, &line](Status status) {
      if (!status.ok() && status.code != Status::Code::kInvalid) {
        status = {Status::Code::kUnknown, kConnectionBroke};
      }
      for (const WriteCallback& done : std::exchange(line.unconfirmed, {})) done(status);
      loop_->Defer([this, &line] { Wait(line); });
    };
    line.connection->Send(Command("WAIT", std::to_string(wait_replicas_), "0"), on_answer);
  }

  const uint32_t wait_replicas_;
  std::unique_ptr<io::EventLoop> loop_;
  std::deque<Line> lines_;
  std::vector<Shard> shards_;
};

}  // namespace

std::unique_ptr<Client> CreateRespClient(const RespOptions& options) {
  return std::make_unique<RespClient>(options);
}

}  // namespace weir::bench
